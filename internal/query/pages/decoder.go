package pages

import (
	"sync"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// Decoder passes the records of successive pages to its visitors, of which an operation needs one.
type Decoder struct {
	VisitReadings ReadingsVisitor
	VisitBuckets  BucketsVisitor
	VisitSeries   func(*Series) error
	VisitText     func([]byte) error
	VisitLatest   LatestVisitor
	// VisitPage replaces the others for the pages of the change feed, which have records of their own.
	VisitPage func([]byte) error

	Series    Series
	nameCount int            // Of latest.Names, within a page.
	inPlace   LatestReadings // Its arrays lie in a LatestBatch.
	run       LatestRun
	*DecoderBuffers
}

// DecoderBuffers is the memory that successive queries reuse.
type DecoderBuffers struct {
	timestamps  []int64
	values      codec.Column
	buckets     []aggregate.Bucket
	latest      LatestReadings
	editedNames []byte
}

// DecoderBuffersPool holds the *DecoderBuffers of finished queries.
var DecoderBuffersPool = sync.Pool{New: func() any { return new(DecoderBuffers) }}

func (d *Decoder) DecodePage(page []byte) (err error) {
	if d.VisitPage != nil {
		return d.VisitPage(page)
	}
	decoder := wire.NewDecoder(page)
	d.nameCount = 0
	pageNames := make([][]byte, 0, maxPageNameLists)
	for decoder.Len() > 0 && err == nil {
		switch record := decoder.Byte(); {
		case record == recordSource:
			d.Series.Key = decoder.Bytes()
		case record == recordResumed:
			d.Series.Name = decoder.Bytes()
		case record == recordSeries:
			d.Series.Ordinal++
			d.Series.Name = decoder.Bytes()
			if d.VisitSeries != nil && decoder.Err() == nil {
				err = d.VisitSeries(&d.Series)
			}
		case (record == recordReadings || record == recordPackedReadings) && d.VisitReadings != nil:
			d.decodeReadings(&decoder, chooseReadingsLayout(record == recordPackedReadings))
			if decoder.Err() == nil {
				err = d.VisitReadings(&d.Series, d.timestamps, &d.values)
			}
		case (record == recordBuckets || record == recordScaledBuckets) && d.VisitBuckets != nil:
			d.decodeBuckets(&decoder, record)
			if decoder.Err() == nil {
				err = d.VisitBuckets(&d.Series, d.buckets)
			}
		case record == recordSketchedBucket && d.VisitBuckets != nil:
			sketch := aggregate.DecodeSketch(&decoder)
			if d.decodeBuckets(&decoder, decoder.Byte()); len(d.buckets) != 1 {
				decoder.Fail()
			}
			if decoder.Err() == nil {
				d.buckets[0].Sketch = sketch
				err = d.VisitBuckets(&d.Series, d.buckets)
				d.buckets[0].Sketch = nil // The buffers outlast the query.
			}
		case record == recordNames:
			encoded := decoder.Bytes()
			if len(pageNames) < maxPageNameLists {
				pageNames = append(pageNames, encoded)
			}
			d.decodeNames(&decoder, encoded)
		case record == recordEarlierNames:
			if index := int(decoder.Byte()); index < len(pageNames) {
				d.decodeNames(&decoder, pageNames[index])
			} else {
				decoder.Fail()
			}
		case record == recordEditedNames:
			index, edit, isValid := int(decoder.Byte()), decoder.Bytes(), false
			if index < len(pageNames) {
				d.editedNames, isValid = applyNameEdit(d.editedNames[:0], pageNames[index], edit)
			}
			if d.decodeNames(&decoder, d.editedNames); !isValid {
				decoder.Fail()
			}
		case record == recordPackedLatest && d.VisitLatest != nil:
			d.decodePackedLatest(&decoder)
			if decoder.Err() == nil {
				err = d.VisitLatest(&d.latest)
			}
		case record == recordText && d.VisitText != nil:
			if text := decoder.Bytes(); decoder.Err() == nil {
				err = d.VisitText(text)
			}
		default:
			decoder.Fail()
		}
	}
	if err != nil {
		return err
	}
	return decoder.Err()
}

func (d *Decoder) decodeReadings(decoder *wire.Decoder, layout recordLayout) {
	count := decodeChunkLength(decoder, codec.MaxBlockValues)
	d.timestamps = decodePacked(d.timestamps, decoder, count, layout.timestamps)
	decodeColumn(&d.values, decoder, count, layout.values)
}

func (d *Decoder) decodeBuckets(decoder *wire.Decoder, record byte) {
	d.buckets = d.buckets[:0]
	needed := aggregate.Statistics(decoder.Byte())
	var deltas timestampDeltas
	for range decodeChunkLength(decoder, aggregate.MaxChunkBuckets) {
		d.buckets = append(d.buckets, aggregate.Bucket{Start: deltas.decode(decodeVarint(decoder))})
		bucket := &d.buckets[len(d.buckets)-1]
		bucket.Count = decoder.Uvarint()
		if record != recordBuckets {
			bucket.IsScaled, bucket.IsIntegralScaled = decoder.Bool(), decoder.Bool()
		}
		if needed&aggregate.StatisticSum != 0 {
			bucket.Sum = decoder.Float64()
		}
		if needed&aggregate.StatisticM2 != 0 {
			bucket.M2 = decoder.Float64()
		}
		if needed&aggregate.StatisticMin != 0 {
			bucket.Min = decodeNumber(decoder)
		}
		if needed&aggregate.StatisticMax != 0 {
			bucket.Max = decodeNumber(decoder)
		}
		if needed&aggregate.StatisticFirst != 0 {
			bucket.First, bucket.FirstTimestamp = decodeNumber(decoder), bucket.Start+decodeVarint(decoder)
		}
		if needed&aggregate.StatisticLast != 0 {
			bucket.Last, bucket.LastTimestamp = decodeNumber(decoder), bucket.Start+decodeVarint(decoder)
		}
		if needed&aggregate.StatisticDirection != 0 {
			bucket.SineSum, bucket.CosineSum = decoder.Float64(), decoder.Float64()
		}
		if needed&aggregate.StatisticIntegral != 0 {
			bucket.Integral, bucket.CoveredNanoseconds = decoder.Float64(), decoder.Float64()
		}
	}
}

func decodeChunkLength(decoder *wire.Decoder, limit int) int {
	count := decoder.Count()
	if count == 0 || count > limit {
		decoder.Fail()
		return 0
	}
	return count
}

func decodeVarint(decoder *wire.Decoder) int64 {
	zigzag := decoder.Uvarint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func decodeNumber(decoder *wire.Decoder) rollup.Number {
	kind := row.Kind(decoder.Byte())
	if kind >= row.KindString {
		decoder.Fail()
	}
	return rollup.Number{Kind: kind, Bits: uint64(decodeVarint(decoder))}
}
