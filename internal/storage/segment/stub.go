package segment

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A stub is the local file of a segment whose blocks are in an object; docs/formats/tiering.md has the layout. Its Info is the
// object's, with the listing added, so every extent refers to the object's payload. The stub holds copies of some extents.
//
//	| object's payload from tailOffset on | copied extents | last readings | table | info | trailer |

// stubCopy is an extent of the object's payload that the stub holds at stubOffset.
type stubCopy struct {
	Extent
	stubOffset int64
}

// stubSource locates the last readings of a source in the stub's own payload.
type stubSource struct {
	source       row.SourceID
	lastReadings Extent
}

// stubTable is the decoded table of a stub. Both lists ascend. It is immutable.
type stubTable struct {
	copies  []stubCopy
	sources []stubSource
}

// IsStub reports whether the segment's blocks are in an object.
func (info *Info) IsStub() bool { return info.Listing != nil }

// DataBytes returns the size of the file that holds the blocks: the object of a stub, or else the file itself.
func (f *File) DataBytes() int64 {
	if f.IsStub() {
		return f.Listing.Object.Size
	}
	return f.Size
}

func (l *Listing) locateTail() stubCopy {
	return stubCopy{Extent: Extent{Offset: l.tailOffset, Length: computePayloadSize(l.Object.Size) - l.tailOffset}}
}

func (t *stubTable) appendEncoding(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(t.copies)))
	var previousEnd int64
	for _, copied := range t.copies {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(copied.Offset-previousEnd)), uint64(copied.Length))
		previousEnd = copied.end()
	}
	var previous row.SourceID
	for _, entry := range t.sources {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(entry.source-previous)), uint64(entry.lastReadings.Length))
		previous = entry.source
	}
	return dst
}

// loadStubTable returns the table of a stub through the cache.
func (f *File) loadStubTable() (*stubTable, error) {
	if table, isCached := f.cache.stubTables.Get(f.id); isCached {
		return table, nil
	}
	buffer := readBuffer{isPhysical: true}
	encoded, err := buffer.read(f, Extent{Offset: f.Listing.tableOffset, Length: f.Listing.StubBody.Size - f.Listing.tableOffset})
	if err != nil {
		return nil, err
	}
	parser := NewParser(encoded)
	table := &stubTable{copies: make([]stubCopy, parser.Count())}
	stubOffset := f.Listing.locateTail().Length
	var previousEnd int64
	for i := range table.copies {
		extent := Extent{Offset: previousEnd + parser.Bounded(maxFileBytes-previousEnd), Length: parser.Bounded(f.Size)}
		table.copies[i] = stubCopy{Extent: extent, stubOffset: stubOffset}
		previousEnd, stubOffset = extent.end(), stubOffset+extent.Length
	}
	for source := row.SourceID(0); parser.remaining() > 0; {
		source += row.SourceID(parser.Uvarint())
		entry := stubSource{source: source, lastReadings: Extent{Offset: stubOffset, Length: parser.Bounded(f.Size)}}
		table.sources, stubOffset = append(table.sources, entry), entry.lastReadings.end()
	}
	if err := parser.Finish("stub table"); err != nil {
		return nil, f.ReportCorruption(err)
	}
	sizeBytes := cap(table.copies)*int(unsafe.Sizeof(stubCopy{})) + cap(table.sources)*int(unsafe.Sizeof(stubSource{}))
	f.cache.stubTables.Put(f.id, table, int64(sizeBytes))
	return table, nil
}

// findStubCopy returns the copy in a stub that contains an extent of the object's payload.
func (f *File) findStubCopy(extent Extent) (_ stubCopy, isFound bool, err error) {
	if extent.Offset >= f.Listing.tailOffset {
		return f.Listing.locateTail(), true, nil
	}
	table, err := f.loadStubTable()
	if err != nil {
		return stubCopy{}, false, err
	}
	index := sort.Search(len(table.copies), func(i int) bool { return table.copies[i].end() >= extent.end() })
	if index == len(table.copies) || table.copies[index].Offset > extent.Offset {
		return stubCopy{}, false, nil
	}
	return table.copies[index], true, nil
}

// loadThroughStub loads an extent of the object's payload, from the stub if that has a copy.
func (b *readBuffer) loadThroughStub(file *File, extent Extent) error {
	copied, isCopied, err := file.findStubCopy(extent)
	if err != nil {
		return err
	}
	if !isCopied {
		return b.loadFromObject(file, extent)
	}
	shift := copied.Offset - copied.stubOffset
	if err := b.load(file, Extent{Offset: extent.Offset - shift, Length: extent.Length}); err != nil {
		return err
	}
	// The pages also hold bytes that are not neighbors of the copy in the object.
	start := max(copied.stubOffset, b.offset)
	end := min(copied.stubOffset+copied.Length, b.offset+int64(len(b.payload)))
	b.payload = b.payload[:copy(b.payload, b.payload[start-b.offset:end-b.offset])]
	b.offset = start + shift
	return nil
}

// LastReading is the reading of a field with the greatest timestamp in a segment.
type LastReading struct {
	Field     row.FieldIndex
	Timestamp int64
	Value     row.Value
}

// appendLastReadings appends the encoding of readings, which ascend by field.
func appendLastReadings(dst []byte, readings []LastReading) []byte {
	var previous LastReading
	for _, reading := range readings {
		dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(reading.Field-previous.Field)), reading.Timestamp-previous.Timestamp)
		dst = binary.AppendUvarint(dst, uint64(reading.Value.Kind))
		if reading.Value.Kind == row.KindString {
			dst = AppendBytes(dst, reading.Value.Text)
		} else {
			dst = binary.AppendUvarint(dst, reading.Value.Bits)
		}
		previous = reading
	}
	return dst
}

// ReadLastReadings appends the last readings of a source in a stub to dst, ascending by field. It reads no object, and applies
// no tombstone. The texts are valid until the next call.
func (r *Reader) ReadLastReadings(dst []LastReading, source row.SourceID) ([]LastReading, error) {
	table, err := r.file.loadStubTable()
	if err != nil {
		return dst, err
	}
	index, isFound := slices.BinarySearchFunc(table.sources, source, func(entry stubSource, source row.SourceID) int {
		return cmp.Compare(entry.source, source)
	})
	if !isFound {
		return dst, r.file.ReportCorruption(fmt.Errorf("the stub lacks the last readings of source %d", source))
	}
	r.lastReadings.isPhysical = true
	encoded, err := r.lastReadings.read(r.file, table.sources[index].lastReadings)
	if err != nil {
		return dst, err
	}
	parser := NewParser(encoded)
	for reading := (LastReading{}); parser.remaining() > 0; dst = append(dst, reading) {
		reading.Field += row.FieldIndex(parser.Uvarint())
		reading.Timestamp += parser.Varint()
		reading.Value = row.Value{Kind: row.Kind(parser.Uvarint())}
		if reading.Value.Kind == row.KindString {
			reading.Value.Text = parser.Bytes()
		} else {
			reading.Value.Bits = parser.Uvarint()
		}
	}
	return dst, r.checkDecoding(parser.Finish("list of last readings"))
}
