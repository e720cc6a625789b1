package pages

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// latestReadingBytes is the size of a timestamp, a kind and a value in a page.
const latestReadingBytes = 17

// maxPageNameLists is the number of lists of names to which a packed page can refer again. A farm mixes a few turbine models.
const maxPageNameLists = 8

// prefetchDistanceBytes is how far the loading of a local page runs ahead of its current record. A page that was held back has
// left the processor's cache, and the visitor does not read a record in the order of its addresses.
const prefetchDistanceBytes = 2 << 10

// AppendLatestRow writes one record, or several if the source outgrows a page.
func (e *Encoder) AppendLatestRow(readings *latest.Row) (err error) {
	names := readings.Names
	count := len(readings.Timestamps)
	for start := 0; start < count && err == nil; {
		end := count
		rest := catalog.NameList("")
		if len(names)+latestReadingBytes*(count-start)+len(readings.Values.Text) > targetBytes {
			end = start
			rest = names
			for size := 0; end < count && size+len(names)-len(rest) < targetBytes; end++ {
				size, rest = size+latestReadingBytes+len(readings.Values.Value(end).Text), rest.SkipName()
			}
		}
		err = e.appendLatest(names[:len(names)-len(rest)], readings, start, end)
		start = end
		names = rest
	}
	return err
}

// appendLatest writes the readings [start, end) of a row, which have the given names.
func (e *Encoder) appendLatest(names catalog.NameList, readings *latest.Row, start, end int) error {
	if e.IsPacked {
		e.appendPackedLatest(names, readings, start, end)
	} else {
		e.appendLocalLatest(names, readings, start, end)
	}
	if len(e.Page) < targetBytes {
		return nil
	}
	return e.EmitPage(false)
}

func (e *Encoder) appendPackedLatest(names catalog.NameList, readings *latest.Row, start, end int) {
	page := wire.AppendBytes(append(e.Page, recordSource), e.key)
	if names != e.names {
		page = e.appendNames(page, names)
	}
	timestamps := readings.Timestamps[start:end]
	if bytes.Equal(viewBytes(timestamps[1:]), viewBytes(timestamps[:len(timestamps)-1])) {
		timestamps = timestamps[:1]
	}
	page = appendPacked(binary.AppendUvarint(append(page, recordPackedLatest), uint64(len(timestamps))), timestamps, packingRepeats)
	e.Page = appendColumn(page, &readings.Values, start, end, packingPlain)
}

// localLatestHeader starts each record of a local page of latest readings. Such a page never leaves its node, so it holds the
// arrays of each row as they are in memory, and the visitor reads them in place. The header is followed by the timestamps, the bits,
// the kinds, the text, the key and the names, and by padding to a multiple of 8 bytes. Empty names repeat those of the previous record.
type localLatestHeader struct {
	record                                [8]byte // The first is recordLocalLatest.
	count, textBytes, keyBytes, nameBytes uint32
}

func isLocalPage(page []byte) bool { return len(page) > 0 && page[0] == recordLocalLatest }

func (e *Encoder) appendLocalLatest(names catalog.NameList, readings *latest.Row, start, end int) {
	values := &readings.Values
	if end-start < values.Len() { // The text of the other values would be repeated in each record.
		e.single.Reset()
		e.single.AppendRange(values, start, end)
		values = &e.single
	}
	if names == e.names {
		names = ""
	} else {
		e.names = names
	}
	header := localLatestHeader{[8]byte{recordLocalLatest}, uint32(end - start), uint32(len(values.Text)), uint32(len(e.key)), uint32(len(names))}
	page := e.Page
	page = append(page, unsafe.Slice((*byte)(unsafe.Pointer(&header)), unsafe.Sizeof(header))...)
	page = append(append(page, viewBytes(readings.Timestamps[start:end])...), viewBytes(values.Bits)...)
	page = append(append(append(append(page, viewBytes(values.Kinds)...), values.Text...), e.key...), names...)
	page = append(page, make([]byte, -len(page)&7)...)
	e.Page = page
}

// takeElements returns the first count elements of *page without a copy, and removes them from it.
func takeElements[Element int64 | uint64 | row.Kind | byte | localLatestHeader](page *[]byte, count uint32) []Element {
	var element Element
	taken := (*page)[:uintptr(count)*unsafe.Sizeof(element)]
	*page = (*page)[len(taken):]
	if count == 0 {
		return nil
	}
	return unsafe.Slice((*Element)(unsafe.Pointer(&taken[0])), count)
}

// decodeLocalLatest trusts page, because ReadAnswer accepts no such page from another node.
func (d *Decoder) decodeLocalLatest(page []byte) error {
	readings := &d.inPlace
	unloaded := page
	for len(page) > 0 {
		header := &takeElements[localLatestHeader](&page, 1)[0]
		readings.FirstOrdinal = d.Series.Ordinal + 1
		readings.Timestamps = takeElements[int64](&page, header.count)
		readings.Values.Bits = takeElements[uint64](&page, header.count)
		readings.Values.Kinds = takeElements[row.Kind](&page, header.count)
		readings.Values.Text = takeElements[byte](&page, header.textBytes)
		readings.Key = takeElements[byte](&page, header.keyBytes)
		if header.nameBytes > 0 {
			readings.Names = takeElements[byte](&page, header.nameBytes)
		}
		page = page[len(page)&7:]
		if sizeBytes := len(unloaded) - max(0, len(page)-prefetchDistanceBytes); sizeBytes > 0 {
			prefetch.Slice(unloaded[:sizeBytes])
			unloaded = unloaded[sizeBytes:]
		}
		d.Series.Ordinal += int(header.count)
		if err := d.VisitLatest(readings); err != nil {
			return err
		}
	}
	return nil
}

// decodeNames makes encoded, which lies in the page, the current names.
func (d *Decoder) decodeNames(decoder *wire.Decoder, encoded []byte) {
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

func (d *Decoder) decodePackedLatest(decoder *wire.Decoder) {
	latest := &d.latest
	count := d.nameCount
	timestampCount := decoder.Count()
	if count == 0 || timestampCount != 1 && timestampCount != count {
		decoder.Fail()
		return
	}
	latest.FirstOrdinal = d.Series.Ordinal + 1
	latest.Key = d.Series.Key
	latest.Timestamps = decodePacked(latest.Timestamps, decoder, timestampCount, packingRepeats)
	if len(latest.Timestamps) == 1 {
		timestamps := slices.Grow(latest.Timestamps, count)[:count]
		for index := range timestamps {
			timestamps[index] = timestamps[0]
		}
		latest.Timestamps = timestamps
	}
	decodeColumn(&latest.Values, decoder, count, packingPlain)
	d.Series.Ordinal += count
}
