package fanout

import (
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var errAnswerChanged = fmt.Errorf("%w: a replica failed in mid-stream, and the part of the answer that was already sent has changed since", plan.ErrUnavailable)

// prefix identifies the first count elements of a shard's result: its readings, buckets or listed series.
// It does not depend on how a replica divides them into chunks and pages, or on the scale at which it stores a decimal.
type prefix struct {
	count  int
	digest uint64
}

// prefixFilter passes each element of a shard's result to the visitors of target once, however often the shard is read.
// Two snapshots must not be mixed, since that could show half of a write. So a later read must begin with the delivered prefix,
// and the visited result is then exactly that of the later read. All replicas produce a shard's series in the same order.
type prefixFilter struct {
	target              *pages.Decoder
	decoder             pages.Decoder // Its visitors are methods of the filter.
	delivered, received prefix
	// isUnfinished means that the last delivered series may continue, because target has received no other since.
	isUnfinished bool

	// The current series of the read.
	ordinal    int
	seed       uint64 // A hash of its key, its name and startCount.
	startCount int    // The value of received.count before it.

	// Scratch memory.
	digests []uint64 // One per element of the current chunk.
	floats  []float64
	rest    pages.LatestReadings
}

func newPrefixFilter(target *pages.Decoder) *prefixFilter {
	f := &prefixFilter{target: target}
	f.decoder.DecoderBuffers = new(pages.DecoderBuffers)
	switch {
	case target.VisitReadings != nil:
		f.decoder.VisitReadings = f.visitReadings
	case target.VisitLatest != nil:
		f.decoder.VisitLatest = f.visitLatest
	case target.VisitBuckets != nil:
		f.decoder.VisitBuckets = f.visitBuckets
	default:
		f.decoder.VisitSeries = f.visitSeries
	}
	return f
}

// restartRead prepares the filter for the first page of another read of the shard.
func (f *prefixFilter) restartRead() { f.received = prefix{} }

// decodePage takes the next page of the read. wasUnfinished and the result tell whether the last delivered series is unfinished
// before and after the page. That differs from the page's own flag unfinished if all its elements are skipped.
func (f *prefixFilter) decodePage(page []byte, wasUnfinished, unfinished bool) (bool, error) {
	previousCount := f.delivered.count
	f.isUnfinished = wasUnfinished
	err := f.decoder.DecodePage(page)
	if f.delivered.count == previousCount {
		return wasUnfinished, err
	}
	return unfinished, err
}

// checkEnd returns an error if the read has ended within the delivered prefix.
func (f *prefixFilter) checkEnd() error {
	if f.received != f.delivered {
		return errAnswerChanged
	}
	return nil
}

// addElements adds f.digests to the received prefix, and returns how many of them have been delivered before.
func (f *prefixFilter) addElements() (skippedCount int, err error) {
	skippedCount = min(len(f.digests), f.delivered.count-f.received.count)
	f.received.extend(f.digests[:skippedCount])
	if f.received.count < f.delivered.count {
		return skippedCount, nil
	}
	if f.received != f.delivered {
		return 0, errAnswerChanged
	}
	f.received.extend(f.digests[skippedCount:])
	f.delivered = f.received
	return skippedCount, nil
}

// extend adds up the digests of further elements. Those are independent of each other, so the processor overlaps their multiplications.
func (p *prefix) extend(digests []uint64) {
	sum := p.digest
	for _, digest := range digests {
		sum += digest
	}
	p.count, p.digest = p.count+len(digests), sum
}

// selectSeries makes series the current one. It precedes the digests of each chunk.
func (f *prefixFilter) selectSeries(series *pages.Series) {
	if series.Ordinal != f.ordinal {
		f.ordinal, f.startCount = series.Ordinal, f.received.count
		f.seed = xxh3.HashSeed(series.Key, xxh3.HashSeed(series.Name, uint64(f.startCount)))
	}
}

// addChunk is addElements for a chunk of the current series. Unless all elements are skipped, it sets target.Series.
func (f *prefixFilter) addChunk(series *pages.Series) (skippedCount int, err error) {
	isContinued := f.startCount < f.delivered.count
	if skippedCount, err = f.addElements(); err != nil || skippedCount == len(f.digests) {
		return skippedCount, err
	}
	if !isContinued {
		f.target.Series.Ordinal++
	} else if !f.isUnfinished { // The chunks of a series must be consecutive.
		return 0, errAnswerChanged
	}
	f.isUnfinished = true
	f.target.Series.Key, f.target.Series.Name = series.Key, series.Name
	return skippedCount, nil
}

func mixDigest(digest, word uint64) uint64 {
	high, low := bits.Mul64(digest^word^0xa0761d6478bd642f, 0x9e3779b97f4a7c15)
	return high ^ low
}

// digestReadings sets f.digests, with one multiplication per float. seed must be a hash, so that neither factor is likely to be zero.
func (f *prefixFilter) digestReadings(seed uint64, timestamps []int64, values *codec.Column) {
	f.floats = values.AppendFloats(f.floats[:0])
	f.digests = slices.Grow(f.digests[:0], len(timestamps))[:len(timestamps)]
	digests, floats, kinds := f.digests, f.floats[:len(timestamps)], values.Kinds[:len(timestamps)]
	valueSeed := mixDigest(seed, 0)
	digestReading := func(index int, word uint64) {
		high, low := bits.Mul64(uint64(timestamps[index])^seed, word^valueSeed)
		digests[index] = high ^ low
	}
	var maxKind row.Kind
	for index, number := range floats { // A call in this loop would move its variables from registers to the stack.
		digestReading(index, math.Float64bits(number))
		maxKind = max(maxKind, kinds[index])
	}
	for index := 0; maxKind.Type() != row.TypeFloat && index < len(kinds); index++ {
		digestReading(index, digestValue(values.Value(index)))
	}
}

// digestValue does not depend on the scale at which a replica stores a decimal.
func digestValue(value row.Value) uint64 {
	switch valueType := value.Type(); valueType {
	case row.TypeString:
		return xxh3.Hash(value.Text)
	case row.TypeFloat:
		return math.Float64bits(value.Float64())
	default:
		return mixDigest(mixDigest(0, uint64(valueType)), value.Bits)
	}
}

func sliceColumn(values *codec.Column, start int) codec.Column {
	return codec.Column{Kinds: values.Kinds[start:], Bits: values.Bits[start:], Text: values.Text}
}

func (f *prefixFilter) visitReadings(series *pages.Series, timestamps []int64, values *codec.Column) error {
	f.selectSeries(series)
	f.digestReadings(f.seed, timestamps, values)
	skippedCount, err := f.addChunk(series)
	if err != nil || skippedCount == len(timestamps) {
		return err
	}
	f.rest.Values = sliceColumn(values, skippedCount)
	return f.target.VisitReadings(&f.target.Series, timestamps[skippedCount:], &f.rest.Values)
}

func (f *prefixFilter) visitLatest(readings *pages.LatestReadings) error {
	f.digestReadings(xxh3.Hash(readings.Key), readings.Timestamps, &readings.Values)
	var name []byte
	names := readings.Names
	for index := range f.digests {
		name, names = row.NextName(names)
		f.digests[index] = mixDigest(f.digests[index], xxh3.HashSeed(name, uint64(f.received.count+index)))
	}
	skippedCount, err := f.addElements()
	if err != nil || skippedCount == len(f.digests) {
		return err
	}
	f.rest = pages.LatestReadings{
		FirstOrdinal: f.target.Series.Ordinal + 1, Key: readings.Key, Names: readings.Names,
		Timestamps: readings.Timestamps[skippedCount:], Values: sliceColumn(&readings.Values, skippedCount),
	}
	for range skippedCount {
		_, f.rest.Names = row.NextName(f.rest.Names)
	}
	f.target.Series.Ordinal += len(f.rest.Timestamps)
	return f.target.VisitLatest(&f.rest)
}

func (f *prefixFilter) visitBuckets(series *pages.Series, buckets []aggregate.Bucket) error {
	f.selectSeries(series)
	f.digests = f.digests[:0]
	for index := range buckets {
		b := &buckets[index]
		digest := mixDigest(mixDigest(f.seed, uint64(b.Start)), b.Count)
		for _, number := range [...]float64{b.Sum, b.M2, b.SineSum, b.CosineSum, b.Integral, b.CoveredNanoseconds} {
			digest = mixDigest(digest, math.Float64bits(number))
		}
		for _, value := range [...]row.Value{b.Min.Value(), b.Max.Value(), b.First.Value(), b.Last.Value()} {
			digest = mixDigest(digest, digestValue(value))
		}
		if b.Sketch != nil {
			encoded, _ := aggregate.AppendSketch(nil, b.Sketch) // Its sender has checked the limit.
			digest = mixDigest(digest, xxh3.Hash(encoded))
		}
		f.digests = append(f.digests, digest)
	}
	skippedCount, err := f.addChunk(series)
	if err != nil || skippedCount == len(buckets) {
		return err
	}
	return f.target.VisitBuckets(&f.target.Series, buckets[skippedCount:])
}

func (f *prefixFilter) visitSeries(series *pages.Series) error {
	f.selectSeries(series)
	f.digests = append(f.digests[:0], f.seed)
	skippedCount, err := f.addChunk(series)
	if err != nil || skippedCount == 1 {
		return err
	}
	return f.target.VisitSeries(&f.target.Series)
}
