package query

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// If a node fails after a part of its answer has been visited, its shards are read again, from new snapshots. Two snapshots
// must not be mixed, since that could show half of a write. So the visited part is compared with the new answer by
// digests, and only the rest is visited. If they agree, the result is exactly the new answer. Otherwise the query fails.

// Estimates of heap use per series, with the slack of slices and maps.
const (
	deliveredSeriesBytes = 48
	deliveredIndexBytes  = 48
)

var (
	errAnswerChanged = errors.New("the part of the answer that was already sent has changed since")
	errSkippedSeries = errors.New("series preceded the unfinished one")
)

// deliveredSeries describes the readings or buckets of one series that have been visited.
type deliveredSeries struct {
	identity xxh3.Uint128
	digest   uint64
	count    int
}

// deliveryLog passes the series of some shards to the visitors of target, once, however often the shards are read.
type deliveryLog struct {
	target  *pageDecoder
	decoder pageDecoder // Its visitors are methods of the log.
	memory  reservation
	series  []deliveredSeries
	// isUnfinished means that the last of series may continue, and that no other series has been visited since.
	isUnfinished bool
	// isAbandoned means that series has exceeded the memory limit, and so is incomplete.
	isAbandoned    bool
	deliveredCount int // Of series, readings and buckets.

	// The current pass over the shards.
	unverified map[xxh3.Uint128]int // The indexes in series of those that it has not reached.
	hasSkipped bool
	ordinal    int
	index      int             // Of the current series, or -1 if that is skipped.
	received   deliveredSeries // Of the current series.
}

func newDeliveryLog(target *pageDecoder, budget *memoryBudget) *deliveryLog {
	l := &deliveryLog{target: target, memory: reservation{budget: budget}, index: -1}
	l.decoder.decoderBuffers = new(decoderBuffers)
	switch {
	case target.visitReadings != nil:
		l.decoder.visitReadings = l.visitReadings
	case target.visitLatest != nil:
		l.decoder.visitLatest = l.visitLatest
	case target.visitBuckets != nil:
		l.decoder.visitBuckets = l.visitBuckets
	default:
		l.decoder.visitSeries = l.visitSeries
	}
	return l
}

func mixDigest(digest uint64, words ...uint64) uint64 {
	for _, word := range words {
		high, low := bits.Mul64(digest^word^0xa0761d6478bd642f, 0x9e3779b97f4a7c15)
		digest = high ^ low
	}
	return digest
}

// digestValue does not depend on the scale at which a replica stores a decimal.
func digestValue(value row.Value) uint64 {
	switch valueType := value.Type(); valueType {
	case row.TypeString:
		return xxh3.Hash(value.Text)
	case row.TypeFloat:
		return math.Float64bits(value.Float64())
	default:
		return mixDigest(0, uint64(valueType), value.Bits)
	}
}

func (l *deliveryLog) recordReadings(series *Series, timestamps []int64, values *codec.Column) (first int, err error) {
	return l.recordChunk(series, len(timestamps), func(digest uint64, index int) uint64 {
		return mixDigest(digest, uint64(timestamps[index]), digestValue(values.Value(index)))
	})
}

func sliceColumn(values *codec.Column, start, end int) codec.Column {
	return codec.Column{Kinds: values.Kinds[start:end], Bits: values.Bits[start:end], Text: values.Text}
}

func (l *deliveryLog) visitReadings(series *Series, timestamps []int64, values *codec.Column) error {
	first, err := l.recordReadings(series, timestamps, values)
	if err != nil || first == len(timestamps) {
		return err
	}
	rest := sliceColumn(values, first, len(timestamps))
	return l.target.visitReadings(&l.target.series, timestamps[first:], &rest)
}

// visitLatest passes on each run of series that have not been visited.
func (l *deliveryLog) visitLatest(readings *LatestReadings) error {
	run := LatestReadings{Key: readings.Key}
	var start, end int
	finishRun := func() error {
		if start == end {
			return nil
		}
		run.FirstOrdinal = l.target.series.Ordinal - (end - start) + 1
		run.Timestamps, run.Values = readings.Timestamps[start:end], sliceColumn(&readings.Values, start, end)
		return l.target.visitLatest(&run)
	}
	err := readings.VisitSeries(func(series *Series, timestamps []int64, values *codec.Column) error {
		first, err := l.recordReadings(series, timestamps, values)
		if first == 0 {
			run.Names = row.AppendName(run.Names, series.Name)
		} else {
			err = finishRun()
			start, run.Names = end+1, nil
		}
		end++
		return err
	})
	if err != nil {
		return err
	}
	return finishRun()
}

func (l *deliveryLog) visitBuckets(series *Series, buckets []aggregate.Bucket) error {
	first, err := l.recordChunk(series, len(buckets), func(digest uint64, index int) uint64 {
		b := &buckets[index]
		for _, number := range [...]float64{b.Sum, b.M2, b.SineSum, b.CosineSum, b.Integral, b.CoveredNanoseconds} {
			digest = mixDigest(digest, math.Float64bits(number))
		}
		return mixDigest(digest, uint64(b.Start), b.Count, digestValue(b.Min.Value()), digestValue(b.Max.Value()), digestValue(b.First.Value()), digestValue(b.Last.Value()))
	})
	if err != nil || first == len(buckets) {
		return err
	}
	return l.target.visitBuckets(&l.target.series, buckets[first:])
}

func (l *deliveryLog) visitSeries(series *Series) error {
	first, err := l.recordChunk(series, 1, func(digest uint64, _ int) uint64 { return digest })
	if err != nil || first == 1 {
		return err
	}
	return l.target.visitSeries(&l.target.series)
}

// recordChunk takes the next count elements of series, and returns the index of the first that has to be visited, as target.series.
func (l *deliveryLog) recordChunk(series *Series, count int, mixElement func(digest uint64, index int) uint64) (first int, err error) {
	if series.Ordinal != l.ordinal {
		if err = l.finishSeries(); err != nil {
			return 0, err
		}
		l.beginSeries(series)
	}
	if l.index < 0 {
		return count, nil
	}
	delivered := &l.series[l.index]
	first = min(count, delivered.count-l.received.count)
	for index := range count {
		l.received.digest = mixElement(l.received.digest, index)
		l.received.count++
		if l.received.count == delivered.count && l.received != *delivered {
			return 0, errAnswerChanged
		}
	}
	if first < count {
		if !l.isAtUnfinishedSeries() {
			return 0, errAnswerChanged
		}
		*delivered = l.received
		l.deliveredCount += count - first
		l.target.series.Key, l.target.series.Name = series.Key, series.Name
	}
	return first, nil
}

func (l *deliveryLog) isAtUnfinishedSeries() bool {
	return l.isUnfinished && l.index == len(l.series)-1
}

func (l *deliveryLog) beginSeries(series *Series) {
	l.ordinal = series.Ordinal
	l.received = deliveredSeries{identity: xxh3.Hash128Seed(series.Key, xxh3.Hash(series.Name))}
	index, isKnown := l.unverified[l.received.identity]
	switch {
	case isKnown:
		delete(l.unverified, l.received.identity)
		l.index = index
	case l.isUnfinished: // The chunks of a series must be consecutive, so this one needs another pass.
		l.hasSkipped = true
	default:
		if !l.isAbandoned && l.memory.grow(deliveredSeriesBytes) != nil && len(l.unverified) == 0 {
			l.isAbandoned, l.series, l.unverified = true, nil, nil
			l.memory.release()
		}
		if l.isAbandoned {
			l.series = l.series[:0]
		}
		l.index, l.isUnfinished = len(l.series), true
		l.series = append(l.series, l.received)
		l.target.series.Ordinal++
	}
}

func (l *deliveryLog) finishSeries() error {
	if l.index < 0 {
		return nil
	}
	if l.received != l.series[l.index] {
		return errAnswerChanged
	}
	if l.isAtUnfinishedSeries() {
		l.isUnfinished = false
		if l.hasSkipped {
			return errSkippedSeries
		}
	}
	l.index = -1
	return nil
}

// runPass calls read, which must decode the complete answer of the shards with l.decoder.
func (l *deliveryLog) runPass(read func() error) error {
	indexMemory := reservation{budget: l.memory.budget}
	defer indexMemory.release()
	if l.isAbandoned || indexMemory.grow(len(l.series)*deliveredIndexBytes) != nil {
		return errors.New("the list of the series that were already sent exceeds the memory limit of queries")
	}
	l.unverified = make(map[xxh3.Uint128]int, len(l.series))
	for index := range l.series {
		l.unverified[l.series[index].identity] = index
	}
	if len(l.unverified) < len(l.series) { // Two shards have reported one series.
		return errAnswerChanged
	}
	l.index, l.hasSkipped = -1, false
	err := read()
	if err == nil {
		err = l.finishSeries()
	}
	if err == nil && len(l.unverified) > 0 {
		return errAnswerChanged
	}
	return err
}

// resumeAnswer completes the answer of a stream that has failed with cause after it delivered a page.
func (s *stream) resumeAnswer(cause error) error {
	failure := fmt.Errorf("%w: node %d %w: %s", ErrUnavailable, s.node, errMidStream, cause.Error())
	if isNewDamage := s.service.recordFailure(s.node, cause); isNewDamage {
		failure = fmt.Errorf("%w (%w)", failure, errNewDamage)
	}
	log := s.delivered
	if log == nil {
		return failure
	}
	s.buffers.release()
	log.isUnfinished = log.isUnfinished && s.output.isHeld
	s.output.lock()
	resumed := *s.plan
	resumed.isRepeatable = true
	if s.node == s.service.config.Node {
		resumed.avoidsOwnReplicas, resumed.avoidsRelays = true, true
	}
	// The order of the shards varies, so a pass can get further than all earlier ones and still deliver nothing new.
	longestPassBytes := 0
	for {
		previousCount, previousBytes := log.deliveredCount, longestPassBytes
		err := RepeatAfterNodeFailure(s.ctx, resumed.Timeout, func(ctx context.Context) error {
			s.service.metrics.retries.Inc()
			log.decoder.decodedBytes = 0
			defer func() { longestPassBytes = max(longestPassBytes, log.decoder.decodedBytes) }()
			return log.runPass(func() error {
				return s.service.coordinate(ctx, &resumed, directory.ReadPlan{Shards: s.shards, Conditions: s.conditions}, &log.decoder, nil)
			})
		})
		switch {
		case err == nil:
			return nil
		case errors.Is(err, errSkippedSeries), errors.Is(err, errMidStream) && (log.deliveredCount > previousCount || longestPassBytes > previousBytes):
		default:
			return fmt.Errorf("%w; resuming failed: %s", failure, err.Error())
		}
	}
}
