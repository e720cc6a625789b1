// Package pages encodes the results of queries as pages of records, and carries those between nodes in frames.
package pages

import (
	"encoding/binary"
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
	recordEditedNames           // The index of a recordNames of this page, and an edit of its names, whose result becomes current.
	recordNames                 // The names of the series in the recordPackedLatest that follow in this page.
	recordScaledBuckets         // Like recordBuckets, with two more bytes per bucket: whether its sums and its integral are scaled.
	recordPackedReadings        // Like recordReadings; see packing.go.
	recordPackedLatest          // One reading for each of some series of the current source, which have the current names.
	recordEarlierNames          // The index of a recordNames of this page, whose names become current.
	_                           // Optional in release 0.5.0.
	recordSketchedBucket        // A sketch, and then a record of the one bucket that it belongs to.
)

const (
	// targetBytes is the size from which a page ends at the next series. Within a series it ends at four times that.
	targetBytes = 32 << 10
)

// bufferPool recycles pages, since growing and clearing a fresh one costs as much as filling it.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// AcquireBuffer returns an empty buffer for a page.
func AcquireBuffer() []byte { return *bufferPool.Get().(*[]byte) }

// ReleaseBuffer ends the use of a buffer of AcquireBuffer.
func ReleaseBuffer(buffer []byte) {
	buffer = buffer[:0]
	if cap(buffer) > 0 && cap(buffer) <= 16*targetBytes {
		bufferPool.Put(&buffer)
	}
}

// Encoder builds pages. If unfinished is set, the next page resumes the last series of this one.
type Encoder struct {
	Emit     func(page []byte, unfinished bool) error
	Page     []byte
	IsPacked bool
	// EditsNames allows recordEditedNames.
	EditsNames bool
	edit       []byte       // Scratch memory.
	single     codec.Column // Scratch memory.

	key                        []byte
	name                       string
	names                      catalog.NameList   // Of the last recordNames in the page.
	pageNames                  []catalog.NameList // The first of them.
	isKeyInPage, isSeriesBegun bool
	HasUnfinishedSeries        bool
}

// SetSource starts a source. key must not change until the next call.
func (e *Encoder) SetSource(key []byte) { e.key, e.isKeyInPage = key, false }

// SetSeries starts a series of the current source. It is omitted unless a record follows.
func (e *Encoder) SetSeries(name string) { e.name, e.isSeriesBegun = name, false }

// BeginRecord writes what must precede a record of the current series.
func (e *Encoder) BeginRecord() error {
	seriesRecord := byte(recordSeries)
	if e.isSeriesBegun {
		if len(e.Page) < 4*targetBytes {
			return nil
		}
		seriesRecord = recordResumed
	}
	if len(e.Page) >= targetBytes || e.HasUnfinishedSeries {
		if err := e.EmitPage(e.isSeriesBegun); err != nil {
			return err
		}
	}
	if !e.isKeyInPage {
		e.Page = wire.AppendBytes(append(e.Page, recordSource), e.key)
	}
	e.Page = wire.AppendStrings(append(e.Page, seriesRecord), e.name)
	e.isKeyInPage = true
	e.isSeriesBegun = true
	return nil
}

// TakePage ends the current page, and returns it. It may be empty, and is valid until the next record.
func (e *Encoder) TakePage(unfinished bool) []byte {
	page := e.Page
	e.Page = e.Page[:0]
	e.isKeyInPage = false
	e.HasUnfinishedSeries = unfinished
	e.names = ""
	e.pageNames = e.pageNames[:0]
	return page
}

func (e *Encoder) EmitPage(unfinished bool) error {
	if page := e.TakePage(unfinished); len(page) > 0 {
		return e.Emit(page, unfinished)
	}
	return nil
}

func (e *Encoder) AppendText(text string) error {
	e.Page = wire.AppendStrings(append(e.Page, recordText), text)
	if len(e.Page) < targetBytes {
		return nil
	}
	return e.EmitPage(false)
}

func (e *Encoder) AppendReading(timestamp int64, value row.Value) error {
	e.single.Reset()
	e.single.Append(value)
	return e.AppendReadings([]int64{timestamp}, &e.single)
}

func (e *Encoder) AppendReadings(timestamps []int64, values *codec.Column) error {
	for start := 0; start < len(timestamps); {
		if err := e.BeginRecord(); err != nil {
			return err
		}
		end := min(len(timestamps), start+codec.MaxBlockValues)
		for index, textBytes := start, 0; index < end && len(values.Text) > 0; index++ {
			textBytes += len(values.Value(index).Text)
			if textBytes >= targetBytes {
				end = index + 1
			}
		}
		layout := chooseReadingsLayout(e.IsPacked)
		page := appendPacked(binary.AppendUvarint(append(e.Page, layout.record), uint64(end-start)), timestamps[start:end], layout.timestamps)
		e.Page = appendColumn(page, values, start, end, layout.values)
		start = end
	}
	return nil
}

// AppendBuckets takes 1 to MaxChunkBuckets buckets.
func (e *Encoder) AppendBuckets(buckets []aggregate.Bucket, needed aggregate.Statistics) error {
	if needed&aggregate.StatisticSketch != 0 {
		return e.appendSketchedBuckets(buckets, needed)
	}
	if err := e.BeginRecord(); err != nil {
		return err
	}
	e.Page = AppendBucketRecord(e.Page, buckets, needed)
	return nil
}

// appendSketchedBuckets gives each bucket its own record, since one sketch may fill a page.
func (e *Encoder) appendSketchedBuckets(buckets []aggregate.Bucket, needed aggregate.Statistics) (err error) {
	for index := 0; index < len(buckets) && err == nil; index++ {
		if err = e.BeginRecord(); err == nil {
			e.Page, err = aggregate.AppendSketch(append(e.Page, recordSketchedBucket), buckets[index].Sketch)
			e.Page = AppendBucketRecord(e.Page, buckets[index:index+1], needed)
		}
	}
	return err
}

// AppendBucketRecord appends one record with the needed statistics of buckets.
func AppendBucketRecord(page []byte, buckets []aggregate.Bucket, needed aggregate.Statistics) []byte {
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
			page = wire.AppendFloats(page, bucket.Sum)
		}
		if needed&aggregate.StatisticM2 != 0 {
			page = wire.AppendFloats(page, bucket.M2)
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
			page = wire.AppendFloats(page, bucket.SineSum, bucket.CosineSum)
		}
		if needed&aggregate.StatisticIntegral != 0 {
			page = wire.AppendFloats(page, bucket.Integral, bucket.CoveredNanoseconds)
		}
	}
	return page
}

func appendNumber(dst []byte, number rollup.Number) []byte {
	return binary.AppendVarint(append(dst, byte(number.Kind)), int64(number.Bits))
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

// NewGroupVisitor returns a visitor that encodes partial groups. Their receiver merges the chunks of one group.
func (e *Encoder) NewGroupVisitor(needed aggregate.Statistics) BucketsVisitor {
	return func(series *Series, buckets []aggregate.Bucket) error {
		e.SetSource(series.Key)
		e.SetSeries(string(series.Name))
		return e.AppendBuckets(buckets, needed)
	}
}
