package query

import (
	"encoding/binary"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// LatestReadings holds one reading for each of some series of a source. Dashboards
// ask for thousands of them at a time, so they travel by source and not by series.
type LatestReadings struct {
	FirstOrdinal int // The Series.Ordinal of Names[0].
	Key          []byte
	Names        [][]byte
	Timestamps   []int64 // Parallel to Names, like Values.
	Values       codec.Column
}

// A LatestVisitor is like a ReadingsVisitor, for latest readings.
type LatestVisitor func(*LatestReadings) error

// VisitSeries passes the readings to visit one series at a time.
func (r *LatestReadings) VisitSeries(visit ReadingsVisitor) error {
	series, value := Series{Key: r.Key}, codec.Column{Text: r.Values.Text}
	for index, name := range r.Names {
		series.Ordinal, series.Name = r.FirstOrdinal+index, name
		value.Kinds, value.Bits = r.Values.Kinds[index:index+1], r.Values.Bits[index:index+1]
		if err := visit(&series, r.Timestamps[index:index+1], &value); err != nil {
			return err
		}
	}
	return nil
}

// copyLatest writes a recordLatest, or several if the source outgrows a page.
func (w *worker) copyLatest(selection catalog.Selection) error {
	encoder, names, isOpen, previous := &w.encoder, w.catalog.FieldNames(w.source), false, int64(0)
	closeRecord := func() error {
		encoder.page, isOpen = append(encoder.page, 0), false
		if len(encoder.page) < pageBytes {
			return nil
		}
		return encoder.emitPage(false)
	}
	err := w.reader.Latest(selection, w.plan.Range, func(field row.FieldIndex, timestamp int64, value row.Value) error {
		if timestamp > w.plan.latestBefore {
			return nil
		}
		page, name := encoder.page, names.At(field)
		if !isOpen {
			page, isOpen, previous = append(wire.AppendBytes(append(page, recordSource), encoder.key), recordLatest), true, 0
		}
		page = append(binary.AppendUvarint(append(page, 1), uint64(len(name))), name...)
		page, previous = append(binary.AppendVarint(page, timestamp-previous), byte(value.Kind)), timestamp
		if value.Kind == row.KindString {
			page = wire.AppendBytes(page, value.Text)
		} else {
			page = binary.AppendVarint(page, int64(value.Bits))
		}
		if encoder.page = page; len(page) >= 2*pageBytes {
			return closeRecord()
		}
		return nil
	})
	if err != nil || !isOpen {
		return err
	}
	return closeRecord()
}

func (d *pageDecoder) decodeLatest(decoder *wire.Decoder) {
	latest := &d.latest
	latest.FirstOrdinal, latest.Key, latest.Names, latest.Timestamps = d.series.Ordinal+1, d.series.Key, latest.Names[:0], latest.Timestamps[:0]
	latest.Values.Reset()
	var timestamp int64
	for decoder.Bool() {
		latest.Names = append(latest.Names, decoder.Bytes())
		timestamp += decodeVarint(decoder)
		latest.Timestamps = append(latest.Timestamps, timestamp)
		decodeValue(&latest.Values, decoder)
	}
	d.series.Ordinal += len(latest.Names)
}
