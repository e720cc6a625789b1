package query

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// latestReadingBytes is the size of a timestamp, a kind and a value in a page.
const latestReadingBytes = 17

// maxPageNameLists is the number of lists of names to which a packed page can refer again. A farm mixes a few turbine models.
const maxPageNameLists = 8

// LatestReadings holds one reading for each of some series of a source. Dashboards
// ask for thousands of them at a time, so they travel by source and not by series.
type LatestReadings struct {
	FirstOrdinal int // The Series.Ordinal of the first name.
	Key          []byte
	Names        []byte  // Encoded like a catalog.NameList. Read them with row.NextName.
	Timestamps   []int64 // One per name, like Values.
	Values       codec.Column
}

// A LatestVisitor is like a ReadingsVisitor, for latest readings.
type LatestVisitor func(*LatestReadings) error

// VisitSeries passes the readings to visit one series at a time.
func (r *LatestReadings) VisitSeries(visit ReadingsVisitor) error {
	series := Series{Key: r.Key}
	value := codec.Column{Text: r.Values.Text}
	names := r.Names
	for index := range r.Timestamps {
		series.Ordinal = r.FirstOrdinal + index
		series.Name, names = row.NextName(names)
		value.Kinds = r.Values.Kinds[index : index+1]
		value.Bits = r.Values.Bits[index : index+1]
		if err := visit(&series, r.Timestamps[index:index+1], &value); err != nil {
			return err
		}
	}
	return nil
}

// copyLatest writes a recordLatest, or several if the source outgrows a page.
func (w *worker) copyLatest(selection catalog.Selection) error {
	if w.plan.listsSilentSeries() {
		return w.listSilentSeries(selection)
	}
	readings, err := w.reader.FindLatestRow(selection, w.plan.Range)
	if err != nil {
		return err
	}
	return w.appendLatestRow(readings)
}

func (w *worker) appendLatestRow(readings *latest.Row) (err error) {
	names := readings.Names
	count := len(readings.Timestamps)
	for start := 0; start < count && err == nil; {
		end := count
		rest := catalog.NameList("")
		if len(names)+latestReadingBytes*(count-start) > pageBytes || len(readings.Values.Text) > 0 {
			end = start
			rest = names
			for size := 0; end < count && size+len(names)-len(rest) < pageBytes; end++ {
				size, rest = size+latestReadingBytes+len(readings.Values.Value(end).Text), rest.SkipName()
			}
		}
		err = w.encoder.appendLatest(names[:len(names)-len(rest)], readings, start, end)
		start = end
		names = rest
	}
	return err
}

// appendLatest writes the readings [start, end) of a row, which have the given names.
func (e *pageEncoder) appendLatest(names catalog.NameList, readings *latest.Row, start, end int) error {
	page := wire.AppendBytes(append(e.page, recordSource), e.key)
	if names != e.names {
		page = e.appendNames(page, names)
	}
	timestamps := readings.Timestamps[start:end]
	if bytes.Equal(viewBytes(timestamps[1:]), viewBytes(timestamps[:len(timestamps)-1])) {
		timestamps = timestamps[:1]
	}
	layout := chooseLatestLayout(e.isPacked)
	page = appendPacked(binary.AppendUvarint(append(page, layout.record), uint64(len(timestamps))), timestamps, layout.timestamps)
	e.page = appendColumn(page, &readings.Values, start, end, layout.values)
	if len(e.page) < pageBytes {
		return nil
	}
	return e.emitPage(false)
}

// decodeNames makes encoded, which lies in the page, the current names.
func (d *pageDecoder) decodeNames(decoder *wire.Decoder, encoded []byte) {
	count := 0
	offset := 0
	for ; offset < len(encoded); count++ {
		if length := encoded[offset]; length < 0x80 {
			offset += 1 + int(length)
			continue
		}
		length, size := binary.Uvarint(encoded[offset:])
		if size <= 0 || length > uint64(len(encoded)) || encoded[offset+size-1] == 0 {
			break
		}
		offset += size + int(length)
	}
	if offset != len(encoded) {
		decoder.Fail()
		count = 0
	}
	d.latest.Names = encoded
	d.nameCount = count
}

func (d *pageDecoder) decodeLatest(decoder *wire.Decoder, layout recordLayout) {
	latest := &d.latest
	count := d.nameCount
	timestampCount := decoder.Count()
	if count == 0 || timestampCount != 1 && timestampCount != count {
		decoder.Fail()
		return
	}
	latest.FirstOrdinal = d.series.Ordinal + 1
	latest.Key = d.series.Key
	latest.Timestamps = decodePacked(latest.Timestamps, decoder, timestampCount, layout.timestamps)
	if len(latest.Timestamps) == 1 {
		timestamps := slices.Grow(latest.Timestamps, count)[:count]
		for index := range timestamps {
			timestamps[index] = timestamps[0]
		}
		latest.Timestamps = timestamps
	}
	decodeColumn(&latest.Values, decoder, count, layout.values)
	d.series.Ordinal += count
}
