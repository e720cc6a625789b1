package pages

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// latestReadingBytes is the size of a timestamp, a kind and a value in a page.
const latestReadingBytes = 17

// maxPageNameLists is the number of lists of names to which a packed page can refer again. A farm mixes a few turbine models.
const maxPageNameLists = 8

// AppendLatestRow writes one record, or several if the source outgrows a page.
func (e *Encoder) AppendLatestRow(readings *latest.Row) (err error) {
	names := readings.Names
	count := len(readings.Timestamps)
	for start := 0; start < count && err == nil; {
		end := count
		rest := catalog.NameList("")
		// A row that has been divided is not measured again as a whole.
		if start > 0 || len(names)+latestReadingBytes*count+readings.Values.SumTextLengths(0, count) > targetBytes {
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
	if len(e.Page) < targetBytes {
		return nil
	}
	return e.EmitPage(false)
}

// decodeNames makes encoded, without a copy, the current names.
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
