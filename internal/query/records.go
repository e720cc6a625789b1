package query

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A result travels from the shards to the coordinator in pages of records, also
// within one node. docs/formats/query.md has the layout.
const (
	recordSource         = iota // The key of the series that follow in this page.
	recordSeries                // The name of a new series.
	recordResumed               // The name of the series that the previous page left unfinished.
	recordReadings              // A chunk of the current series.
	recordBuckets               // A chunk of the current series.
	recordText                  // A label name or value.
	recordLatest                // One reading for each of some series of the current source, which have the current names.
	recordNames                 // The names of the series in the recordLatest that follow in this page.
	recordScaledBuckets         // Like recordBuckets, with two more bytes per bucket: whether its sums and its integral are scaled.
	recordPackedReadings        // Like recordReadings; see packing.go.
	recordPackedLatest          // Like recordLatest.
	recordEarlierNames          // The index of a recordNames of this page, whose names become current.
)

const (
	// pageBytes is the size from which a page ends at the next series. Within a series it ends at four times that.
	pageBytes = 32 << 10
)

// bufferPool recycles pages, since growing and clearing a fresh one costs as much as filling it.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func acquireBuffer() []byte { return *bufferPool.Get().(*[]byte) }

func releaseBuffer(buffer []byte) {
	buffer = buffer[:0]
	if cap(buffer) > 0 && cap(buffer) <= 16*pageBytes {
		bufferPool.Put(&buffer)
	}
}

// pageEncoder builds pages. If unfinished is set, the next page resumes the last series of this one.
type pageEncoder struct {
	emit     func(page []byte, unfinished bool) error
	page     []byte
	isPacked bool
	single   codec.Column // Scratch memory of appendReading.

	key                        []byte
	name                       string
	names                      catalog.NameList   // Of the last recordNames in the page.
	pageNames                  []catalog.NameList // The first of them, if the page is packed.
	isKeyInPage, isSeriesBegun bool
	hasUnfinishedSeries        bool
}

// setSource starts a source. key must not change until the next call.
func (e *pageEncoder) setSource(key []byte) { e.key, e.isKeyInPage = key, false }

// setSeries starts a series of the current source. It is omitted unless a record follows.
func (e *pageEncoder) setSeries(name string) { e.name, e.isSeriesBegun = name, false }

// beginRecord writes what must precede a record of the current series.
func (e *pageEncoder) beginRecord() error {
	seriesRecord := byte(recordSeries)
	if e.isSeriesBegun {
		if len(e.page) < 4*pageBytes {
			return nil
		}
		seriesRecord = recordResumed
	}
	if len(e.page) >= pageBytes || e.hasUnfinishedSeries {
		if err := e.emitPage(e.isSeriesBegun); err != nil {
			return err
		}
	}
	if !e.isKeyInPage {
		e.page = wire.AppendBytes(append(e.page, recordSource), e.key)
	}
	e.page = appendStrings(append(e.page, seriesRecord), e.name)
	e.isKeyInPage = true
	e.isSeriesBegun = true
	return nil
}

// takePage ends the current page, and returns it. It may be empty, and is valid until the next record.
func (e *pageEncoder) takePage(unfinished bool) []byte {
	page := e.page
	e.page = e.page[:0]
	e.isKeyInPage = false
	e.hasUnfinishedSeries = unfinished
	e.names = ""
	e.pageNames = e.pageNames[:0]
	return page
}

func (e *pageEncoder) emitPage(unfinished bool) error {
	if page := e.takePage(unfinished); len(page) > 0 {
		return e.emit(page, unfinished)
	}
	return nil
}

func (e *pageEncoder) appendText(text string) error {
	e.page = appendStrings(append(e.page, recordText), text)
	if len(e.page) < pageBytes {
		return nil
	}
	return e.emitPage(false)
}

func (e *pageEncoder) appendReading(timestamp int64, value row.Value) error {
	e.single.Reset()
	e.single.Append(value)
	return e.appendReadings([]int64{timestamp}, &e.single)
}

func (e *pageEncoder) appendReadings(timestamps []int64, values *codec.Column) error {
	for start := 0; start < len(timestamps); {
		if err := e.beginRecord(); err != nil {
			return err
		}
		end := min(len(timestamps), start+codec.MaxBlockValues)
		for index, textBytes := start, 0; index < end && len(values.Text) > 0; index++ {
			textBytes += len(values.Value(index).Text)
			if textBytes >= pageBytes {
				end = index + 1
			}
		}
		layout := chooseReadingsLayout(e.isPacked)
		page := appendPacked(binary.AppendUvarint(append(e.page, layout.record), uint64(end-start)), timestamps[start:end], layout.timestamps)
		e.page = appendColumn(page, values, start, end, layout.values)
		start = end
	}
	return nil
}

// appendBuckets takes 1 to MaxChunkBuckets buckets.
func (e *pageEncoder) appendBuckets(buckets []aggregate.Bucket, needed aggregate.Statistics) error {
	if err := e.beginRecord(); err != nil {
		return err
	}
	e.page = appendBucketRecord(e.page, buckets, needed)
	return nil
}

func appendBucketRecord(page []byte, buckets []aggregate.Bucket, needed aggregate.Statistics) []byte {
	record := byte(recordBuckets)
	for index := range buckets {
		if buckets[index].IsScaled || buckets[index].IsIntegralScaled {
			record = recordScaledBuckets
		}
	}
	page = binary.AppendUvarint(append(page, record, byte(needed)), uint64(len(buckets)))
	var deltas timestampDeltas
	for index := range buckets {
		bucket := &buckets[index]
		page = binary.AppendUvarint(binary.AppendVarint(page, deltas.encode(bucket.Start)), bucket.Count)
		if record != recordBuckets {
			page = wire.AppendBool(wire.AppendBool(page, bucket.IsScaled), bucket.IsIntegralScaled)
		}
		if needed&aggregate.StatisticSum != 0 {
			page = appendFloats(page, bucket.Sum)
		}
		if needed&aggregate.StatisticM2 != 0 {
			page = appendFloats(page, bucket.M2)
		}
		if needed&aggregate.StatisticMin != 0 {
			page = appendNumber(page, bucket.Min)
		}
		if needed&aggregate.StatisticMax != 0 {
			page = appendNumber(page, bucket.Max)
		}
		if needed&aggregate.StatisticFirst != 0 {
			page = binary.AppendVarint(appendNumber(page, bucket.First), bucket.FirstTimestamp-bucket.Start)
		}
		if needed&aggregate.StatisticLast != 0 {
			page = binary.AppendVarint(appendNumber(page, bucket.Last), bucket.LastTimestamp-bucket.Start)
		}
		if needed&aggregate.StatisticDirection != 0 {
			page = appendFloats(page, bucket.SineSum, bucket.CosineSum)
		}
		if needed&aggregate.StatisticIntegral != 0 {
			page = appendFloats(page, bucket.Integral, bucket.CoveredNanoseconds)
		}
	}
	return page
}

func appendNumber(dst []byte, number rollup.Number) []byte {
	return binary.AppendVarint(append(dst, byte(number.Kind)), int64(number.Bits))
}

func appendFloats(dst []byte, numbers ...float64) []byte {
	for _, number := range numbers {
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(number))
	}
	return dst
}

// timestampDeltas converts between timestamps and second differences, with wraparound.
type timestampDeltas struct{ previous, interval int64 }

func (d *timestampDeltas) encode(timestamp int64) int64 {
	difference := timestamp - d.previous - d.interval
	d.decode(difference)
	return difference
}

func (d *timestampDeltas) decode(difference int64) int64 {
	d.interval += difference
	d.previous += d.interval
	return d.previous
}

// pageDecoder passes the records of successive pages to its visitors, of which an operation needs one.
type pageDecoder struct {
	visitReadings ReadingsVisitor
	visitBuckets  BucketsVisitor
	visitSeries   func(*Series) error
	visitText     func([]byte) error
	visitLatest   LatestVisitor

	series    Series
	nameCount int // Of latest.Names, within a page.
	*decoderBuffers
}

// decoderBuffers is the memory that successive queries reuse.
type decoderBuffers struct {
	timestamps []int64
	values     codec.Column
	buckets    []aggregate.Bucket
	latest     LatestReadings
}

var decoderBuffersPool = sync.Pool{New: func() any { return new(decoderBuffers) }}

func (d *pageDecoder) decodePage(page []byte) (err error) {
	decoder := wire.NewDecoder(page)
	d.nameCount = 0
	pageNames := make([][]byte, 0, maxPageNameLists)
	for decoder.Len() > 0 && err == nil {
		switch record := decoder.Byte(); {
		case record == recordSource:
			d.series.Key = decoder.Bytes()
		case record == recordResumed:
			d.series.Name = decoder.Bytes()
		case record == recordSeries:
			d.series.Ordinal++
			d.series.Name = decoder.Bytes()
			if d.visitSeries != nil && decoder.Err() == nil {
				err = d.visitSeries(&d.series)
			}
		case (record == recordReadings || record == recordPackedReadings) && d.visitReadings != nil:
			d.decodeReadings(&decoder, chooseReadingsLayout(record == recordPackedReadings))
			if decoder.Err() == nil {
				err = d.visitReadings(&d.series, d.timestamps, &d.values)
			}
		case (record == recordBuckets || record == recordScaledBuckets) && d.visitBuckets != nil:
			d.decodeBuckets(&decoder, record)
			if decoder.Err() == nil {
				err = d.visitBuckets(&d.series, d.buckets)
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
		case (record == recordLatest || record == recordPackedLatest) && d.visitLatest != nil:
			d.decodeLatest(&decoder, chooseLatestLayout(record == recordPackedLatest))
			if decoder.Err() == nil {
				err = d.visitLatest(&d.latest)
			}
		case record == recordText && d.visitText != nil:
			if text := decoder.Bytes(); decoder.Err() == nil {
				err = d.visitText(text)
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

func (d *pageDecoder) decodeReadings(decoder *wire.Decoder, layout recordLayout) {
	count := decodeChunkLength(decoder, codec.MaxBlockValues)
	d.timestamps = decodePacked(d.timestamps, decoder, count, layout.timestamps)
	decodeColumn(&d.values, decoder, count, layout.values)
}

func (d *pageDecoder) decodeBuckets(decoder *wire.Decoder, record byte) {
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
			bucket.Sum = decodeFloat(decoder)
		}
		if needed&aggregate.StatisticM2 != 0 {
			bucket.M2 = decodeFloat(decoder)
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
			bucket.SineSum, bucket.CosineSum = decodeFloat(decoder), decodeFloat(decoder)
		}
		if needed&aggregate.StatisticIntegral != 0 {
			bucket.Integral, bucket.CoveredNanoseconds = decodeFloat(decoder), decodeFloat(decoder)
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

func decodeFloat(decoder *wire.Decoder) float64 { return math.Float64frombits(decoder.Uint64()) }

func decodeNumber(decoder *wire.Decoder) rollup.Number {
	kind := row.Kind(decoder.Byte())
	if kind >= row.KindString {
		decoder.Fail()
	}
	return rollup.Number{Kind: kind, Bits: uint64(decodeVarint(decoder))}
}
