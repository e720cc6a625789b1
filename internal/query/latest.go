package query

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/store/latest"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// latestReadingBytes is the size of a timestamp, a kind and a value in a page.
const latestReadingBytes = 17

// RecentNameLists is the number of consecutive values of LatestReadings.NamesOrdinal that can recur. A farm mixes a few turbine models.
const RecentNameLists = 8

// LatestReadings holds one reading for each of some series of a source. Dashboards
// ask for thousands of them at a time, so they travel by source and not by series.
type LatestReadings struct {
	FirstOrdinal int // The Series.Ordinal of Names[0].
	Key          []byte
	Names        [][]byte
	NamesOrdinal int     // Positive. Within one result, calls with the same value have the same Names.
	Timestamps   []int64 // Parallel to Names, like Values.
	Values       codec.Column
}

// A LatestVisitor is like a ReadingsVisitor, for latest readings.
type LatestVisitor func(*LatestReadings) error

// VisitSeries passes the readings to visit one series at a time.
func (r *LatestReadings) VisitSeries(visit ReadingsVisitor) error {
	series := Series{Key: r.Key}
	value := codec.Column{Text: r.Values.Text}
	for index, name := range r.Names {
		series.Ordinal = r.FirstOrdinal + index
		series.Name = name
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

// nameList is a decoded recordNames.
type nameList struct {
	encoded []byte
	names   [][]byte // They point into encoded.
}

func (d *pageDecoder) decodeNames(decoder *wire.Decoder, encoded []byte) {
	for ordinal := d.namesOrdinal; ordinal > max(0, d.namesOrdinal-RecentNameLists); ordinal-- {
		if recent := &d.nameLists[ordinal%RecentNameLists]; bytes.Equal(recent.encoded, encoded) {
			d.latest.Names = recent.names
			d.latest.NamesOrdinal = ordinal
			return
		}
	}
	d.namesOrdinal++
	list := &d.nameLists[d.namesOrdinal%RecentNameLists]
	list.encoded = append(list.encoded[:0], encoded...)
	list.names = list.names[:0]
	for rest := list.encoded; len(rest) > 0; {
		length, size := binary.Uvarint(rest)
		if size <= 0 || length > uint64(len(rest)-size) {
			decoder.Fail()
			return
		}
		list.names = append(list.names, rest[size:size+int(length)])
		rest = rest[size+int(length):]
	}
	d.latest.Names = list.names
	d.latest.NamesOrdinal = d.namesOrdinal
}

func (d *pageDecoder) decodeLatest(decoder *wire.Decoder, layout recordLayout) {
	latest, count, timestampCount := &d.latest, len(d.latest.Names), decoder.Count()
	if d.namesOrdinal == 0 || count == 0 || timestampCount != 1 && timestampCount != count {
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
