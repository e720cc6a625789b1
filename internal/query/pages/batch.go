package pages

import (
	"sync"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
)

// maxPooledBatchReadings bounds the batches that latestBatchPool keeps.
const maxPooledBatchReadings = 1 << 16

// BatchSink is the Sink of a query that its own node coordinates.
type BatchSink interface {
	Sink
	// AcceptsBatches reports whether WriteBatch may take the place of a shard's pages and marks.
	AcceptsBatches() bool
	// WriteBatch passes the complete result of shard.
	WriteBatch(shard topology.ShardID, batch *LatestBatch) error
}

// LatestBatch holds the latest readings of one shard for the coordinator on the same node, which visits them in place.
// It refers to no snapshot, and to each list of names and each pinned row without a copy.
type LatestBatch struct {
	sources    []batchSource
	timestamps []int64
	bits       []uint64
	kinds      []row.Kind
	text       []byte // The key and then the strings of each source.
	pins       []latest.Pin
	// readingCount includes the readings of pins.
	readingCount int
	// referencedBytes is the size of the lists of names that may be the batch's alone, and of the strings of pins.
	referencedBytes int
	// fingerprint is the memory of LatestRun.ComputeFingerprint.
	fingerprint RunFingerprint
}

// batchSource locates a source in the arrays of its batch.
type batchSource struct {
	names                               catalog.NameList
	start, end, keyStart, keyEnd, limit uint32
	// The batch has firstOrdinal readings before those of the source, and endOrdinal with them.
	firstOrdinal, endOrdinal uint32
	pinNumber                uint32 // One more than the index of its pin, or 0. A pinned source has only its key in the arrays.
}

const (
	sourceBytes = int(unsafe.Sizeof(batchSource{}))
	pinBytes    = int(unsafe.Sizeof(latest.Pin{}))
)

var latestBatchPool = sync.Pool{New: func() any { return new(LatestBatch) }}

// AcquireLatestBatch returns an empty batch.
func AcquireLatestBatch() *LatestBatch { return latestBatchPool.Get().(*LatestBatch) }

// Release ends the use of b.
func (b *LatestBatch) Release() {
	b.Reset()
	if max(cap(b.timestamps), cap(b.sources)) <= maxPooledBatchReadings && cap(b.text) <= latestReadingBytes*maxPooledBatchReadings {
		latestBatchPool.Put(b)
	}
}

// Reset empties b and keeps its memory.
func (b *LatestBatch) Reset() {
	for index := range b.pins {
		b.pins[index].Release()
	}
	clear(b.pins)
	clear(b.fingerprint.sources[:min(len(b.sources), cap(b.fingerprint.sources))])
	clear(b.sources)
	*b = LatestBatch{
		sources: b.sources[:0], timestamps: b.timestamps[:0], bits: b.bits[:0], kinds: b.kinds[:0], text: b.text[:0], pins: b.pins[:0],
		fingerprint: b.fingerprint,
	}
}

// SizeBytes returns the memory that the content of b takes.
func (b *LatestBatch) SizeBytes() int {
	return latestReadingBytes*b.readingCount + len(b.text) + b.referencedBytes + len(b.sources)*sourceBytes + len(b.pins)*pinBytes
}

// MeasureRow returns at least what AddRow adds to SizeBytes.
func MeasureRow(key []byte, readings *latest.Row) int {
	return latestReadingBytes*len(readings.Timestamps) + len(key) + len(readings.Values.Text) + len(readings.Names) + sourceBytes + pinBytes
}

// AddRow appends the readings of the source with the given key. The batch must stay below 4 GiB.
func (b *LatestBatch) AddRow(key []byte, readings *latest.Row) {
	if len(readings.Timestamps) == 0 {
		return
	}
	b.sources = append(b.sources, batchSource{}) // It is filled in place, since a copy would wait for the stores of its fields.
	added := &b.sources[len(b.sources)-1]
	added.names, added.start, added.keyStart, added.keyEnd = readings.Names, uint32(len(b.timestamps)), uint32(len(b.text)), uint32(len(b.text)+len(key))
	added.firstOrdinal = uint32(b.readingCount)
	b.readingCount += len(readings.Timestamps)
	added.endOrdinal = uint32(b.readingCount)
	b.text = append(b.text, key...)
	if readings.IsPinned() {
		b.pins = append(b.pins, readings.Pin())
		b.referencedBytes += len(readings.Values.Text)
		added.end, added.limit, added.pinNumber = added.start, added.keyEnd, uint32(len(b.pins))
		return
	}
	if len(readings.Timestamps) < latest.MinCachedFields { // Three calls of memmove would take longer.
		for index, timestamp := range readings.Timestamps {
			b.timestamps, b.bits, b.kinds = append(b.timestamps, timestamp), append(b.bits, readings.Values.Bits[index]), append(b.kinds, readings.Values.Kinds[index])
		}
	} else {
		b.timestamps = append(b.timestamps, readings.Timestamps...)
		b.bits = append(b.bits, readings.Values.Bits...)
		b.kinds = append(b.kinds, readings.Values.Kinds...)
	}
	b.text = append(b.text, readings.Values.Text...)
	added.end, added.limit = uint32(len(b.timestamps)), uint32(len(b.text))
	b.referencedBytes += len(readings.Names)
}

// CountSources returns the number of sources that have a reading in b.
func (b *LatestBatch) CountSources() int { return len(b.sources) }

// readSource makes dst refer to source.
func (b *LatestBatch) readSource(dst *LatestReadings, source *batchSource) {
	dst.Key = b.text[source.keyStart:source.keyEnd]
	dst.Names = viewNames(source.names)
	dst.SharedNames = string(source.names)
	if source.pinNumber != 0 {
		pin := &b.pins[source.pinNumber-1]
		dst.Timestamps, dst.Values = pin.Timestamps, pin.Values
		return
	}
	dst.Timestamps = b.timestamps[source.start:source.end]
	dst.Values.Bits = b.bits[source.start:source.end]
	dst.Values.Kinds = b.kinds[source.start:source.end]
	dst.Values.Text = b.text[source.keyEnd:source.limit]
}

// MoveBatch writes the content of batch as records, and empties it.
func (e *Encoder) MoveBatch(batch *LatestBatch) error {
	defer batch.Reset()
	defer e.SetSource(e.key)
	var source LatestReadings
	for index := range batch.sources {
		batch.readSource(&source, &batch.sources[index])
		e.SetSource(source.Key)
		if err := e.AppendLatestRow(&latest.Row{Names: batch.sources[index].names, Timestamps: source.Timestamps, Values: source.Values}); err != nil {
			return err
		}
	}
	return nil
}
