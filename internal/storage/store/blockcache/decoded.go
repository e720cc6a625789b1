package blockcache

import (
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

// The memory of a field and of a reading in a decodedFields, without text.
const (
	decodedFieldBytes   = 4
	decodedReadingBytes = 17
)

// decodedFields holds the readings that consecutive selected fields have in one block.
type decodedFields struct {
	// ends[i] is the end of the readings of the selected field with the index firstIndex+i.
	firstIndex int
	ends       []int32
	timestamps []int64
	values     codec.Column
}

func (d *decodedFields) reset(firstIndex int) {
	d.firstIndex, d.ends, d.timestamps = firstIndex, d.ends[:0], d.timestamps[:0]
	d.values.Reset()
}

func (d *decodedFields) containsField(index int) bool {
	return index >= d.firstIndex && index < d.firstIndex+len(d.ends)
}

func (d *decodedFields) prefetchEnd(index int) {
	if d.containsField(index) {
		prefetch.Bytes(unsafe.Pointer(&d.ends[index-d.firstIndex]), 1)
	}
}

// prefetchReadings starts to load the last reading of a field.
func (d *decodedFields) prefetchReadings(index int) {
	if d.containsField(index) && d.ends[index-d.firstIndex] > 0 {
		last := d.ends[index-d.firstIndex] - 1
		prefetch.Bytes(unsafe.Pointer(&d.timestamps[last]), 1)
		prefetch.Bytes(unsafe.Pointer(&d.values.Bits[last]), 1)
		prefetch.Bytes(unsafe.Pointer(&d.values.Kinds[last]), 1)
	}
}

func (d *decodedFields) sumLength() int {
	return decodedFieldBytes*len(d.ends) + decodedReadingBytes*len(d.timestamps) + len(d.values.Text)
}

func (d *decodedFields) sumCapacity() int {
	return decodedFieldBytes*cap(d.ends) + 8*cap(d.timestamps) + cap(d.values.Kinds) + 8*cap(d.values.Bits) + cap(d.values.Text)
}

// copyFrom replaces the contents of d with those of other. It adds no spare capacity.
func (d *decodedFields) copyFrom(other *decodedFields) {
	d.firstIndex, d.ends, d.timestamps = other.firstIndex, copySlice(d.ends, other.ends), copySlice(d.timestamps, other.timestamps)
	from, to := &other.values, &d.values
	to.Kinds, to.Bits, to.Text = copySlice(to.Kinds, from.Kinds), copySlice(to.Bits, from.Bits), copySlice(to.Text, from.Text)
}

// copySlice returns a copy of src, in the memory of dst if that suffices.
func copySlice[Element any](dst, src []Element) []Element {
	if cap(dst) < len(src) {
		return slices.Clone(src)
	}
	return append(dst[:0], src...)
}

// decodeFields appends the leading fields to dst while its length stays within maxBytes. s.header.timestamps must be empty or belong to columns.
func (s *Series) decodeFields(dst *decodedFields, reader *segment.Reader, columns *segment.ColumnSet, fields []row.FieldIndex, maxBytes int) error {
	for _, field := range fields {
		freeBytes := maxBytes - dst.sumLength() - decodedFieldBytes
		index, found := columns.FindField(field)
		if freeBytes < 0 || found && decodedReadingBytes*columns.CountMinValues(index) > freeBytes {
			return nil
		}
		if found {
			timestamps, err := s.header.timestamps.loadList(reader, columns, index)
			if err == nil {
				err = reader.ReadColumn(&s.column, columns, index)
			}
			values := &s.column.Values
			if err != nil || decodedReadingBytes*values.Len()+measureText(values) > freeBytes {
				return err
			}
			dst.timestamps = append(dst.timestamps, s.column.SelectTimestamps(timestamps, &s.timestampBuffer)...)
			dst.values.AppendRange(values, 0, values.Len())
		}
		dst.ends = append(dst.ends, int32(len(dst.timestamps)))
	}
	return nil
}

// measureText returns the most text that codec.Column.AppendRange adds for all of values. It copies a repeated string once.
func measureText(values *codec.Column) (textBytes int) {
	for index := 0; index < values.Len() && len(values.Text) > 0; index++ {
		if values.Kinds[index] == row.KindString && (index == 0 || values.Kinds[index-1] != row.KindString || values.Bits[index] != values.Bits[index-1]) {
			textBytes += len(values.Value(index).Text)
		}
	}
	return textBytes
}

// setDecodedField takes the readings of the selected field that has the given index, and reports whether decoded holds that field.
func (s *Series) setDecodedField(decoded *decodedFields, index int) bool {
	if !decoded.containsField(index) {
		return false
	}
	index -= decoded.firstIndex
	start, end := int32(0), decoded.ends[index]
	if index > 0 {
		start = decoded.ends[index-1]
	}
	all := &decoded.values
	s.decodedValues = codec.Column{Kinds: all.Kinds[start:end], Bits: all.Bits[start:end], Text: all.Text}
	s.Timestamps, s.Values = decoded.timestamps[start:end], &s.decodedValues
	if len(s.Deleted) > 0 { // SetColumn modifies its column.
		s.column.Sparse = s.column.Sparse[:0]
		s.column.Values.Reset()
		s.column.Values.AppendRange(all, int(start), int(end))
		s.SetColumn(&s.column, s.Timestamps)
	}
	return true
}
