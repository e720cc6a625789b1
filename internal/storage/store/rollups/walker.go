package rollups

import (
	"errors"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// levelBase stands for the data below the derived levels: readings, or final rollups where those have expired.
const levelBase = segment.LevelFinal

// levelWalker sends a range of one series to a scanner: as the records of one derived level where those are
// exact and accepted, and otherwise through a finer level.
type levelWalker struct {
	reader  *Reader
	scanner *Scanner
	level   segment.Level
	depth   uint8 // The finest stored level. In the day level, each record has its own.

	remaining row.TimeRange
	stale     segment.TimeSet
	records   []rollup.Record

	// The range that is to be sent through a finer level. Neighbors are joined, since each descent has a fixed cost.
	deferred      row.TimeRange
	deferredLevel segment.Level
	deferredDepth uint8
}

// walkLevel sends the scanner's field within times, for which the given level is stored.
func (r *Reader) walkLevel(level segment.Level, depth uint8, times row.TimeRange, scanner *Scanner) error {
	if level == levelBase {
		return r.sendBase(times, scanner)
	}
	if finalFloor := r.version.FinalFloor; level == segment.LevelTenMinutes && times.Min < finalFloor {
		if err := r.sendBase(segment.Intersect(times, segment.Before(finalFloor)), scanner); err != nil {
			return err
		}
		times.Min = finalFloor
	}
	w := &r.walkers[level]
	*w = levelWalker{reader: r, scanner: scanner, level: level, depth: depth, records: w.records}
	w.remaining = times
	w.stale = r.stale[level]
	w.deferred = segment.NoTime
	buckets := segment.Widen(times, level.Width())
	var err error
	if level == segment.LevelDay { // Its size is bounded by the data, and its range may be unbounded.
		err = w.walkSpan(buckets)
	} else {
		err = splitIntoSpans(buckets, level.Width(), spanBuckets, w.walkSpan)
	}
	if err != nil {
		return err
	}
	return w.sendDeferred()
}

func (w *levelWalker) isOffered(level segment.Level) bool { return level.Width() <= w.scanner.MaxWidth }

func (w *levelWalker) walkSpan(span row.TimeRange) (err error) {
	omitted := w.scanner.Omitted
	if !w.isOffered(w.level) {
		omitted |= rollup.AllFields &^ rollup.FieldIntegrals // Terminators are decoded with the integrals.
	}
	r := w.reader
	w.records, err = r.loadRecords(w.records, r.version.Rollups.Derived[w.level], w.scanner.field, span, omitted)
	if errors.Is(err, segment.ErrCorruption) {
		r.versions.HasDamagedRollups.Store(true)
		return w.deferRange(span, levelBase, 0)
	}
	for records := w.records; len(records) > 0 && err == nil; {
		var count int
		count, err = w.sendNext(records)
		records = records[count:]
	}
	if err != nil {
		return err
	}
	return w.deferStale(span.Max)
}

// deferStale defers the stale ranges through last. They have no records, and so no finer ones either.
func (w *levelWalker) deferStale(last int64) error {
	for ; len(w.stale) > 0 && w.stale[0].Min <= last; w.stale = w.stale[1:] {
		stale := w.stale[0]
		if err := w.deferRange(row.TimeRange{Min: stale.Min, Max: min(stale.Max, last)}, levelBase, 0); err != nil {
			return err
		}
		if stale.Max > last {
			break
		}
	}
	return nil
}

// sendNext sends or defers the leading records, and returns their number.
func (w *levelWalker) sendNext(records []rollup.Record) (count int, err error) {
	first := &records[0]
	if len(w.stale) > 0 && w.stale[0].Min <= first.FirstTimestamp {
		bucket := segment.LocateBucket(first.FirstTimestamp, w.level.Width())
		if bucket.Min > w.stale[0].Min {
			err = w.deferStale(bucket.Min - 1)
		}
		if err == nil && len(w.stale) > 0 && w.stale[0].Min <= bucket.Min {
			return 1, w.deferToFinerLevel(bucket, first)
		}
	}
	if err != nil || !w.scanner.usesRecord(first) && !first.IsStale || !first.Times().Overlaps(w.remaining) {
		return 1, err
	}
	count = w.countSendable(records)
	if count > 0 {
		if err := w.sendDeferred(); err != nil {
			return 0, err
		}
		count, err = w.scanner.VisitRecords(w.scanner.field, records[:count])
	}
	if err != nil {
		return 0, err
	}
	if count == 0 {
		return 1, w.deferToFinerLevel(first.Times(), first)
	}
	w.skipThrough(records[count-1].LastTimestamp)
	return count, nil
}

// countSendable returns the number of leading records that are exact and lie within the remaining range.
func (w *levelWalker) countSendable(records []rollup.Record) (count int) {
	if !w.isOffered(w.level) || records[0].FirstTimestamp < w.remaining.Min {
		return 0
	}
	limit := w.remaining.Max
	if len(w.stale) > 0 {
		limit = min(limit, w.stale[0].Min-1)
	}
	const maxCount = 128 // It bounds the work that a refusal wastes.
	for count < min(len(records), maxCount) && w.scanner.usesRecord(&records[count]) && records[count].LastTimestamp <= limit {
		count++
	}
	return count
}

func (w *levelWalker) skipThrough(last int64) {
	w.remaining = segment.Intersect(w.remaining, segment.After(last))
}

// deferToFinerLevel defers times, which lies in the bucket of record, to the next level that is stored and of use.
func (w *levelWalker) deferToFinerLevel(times row.TimeRange, record *rollup.Record) error {
	depth := w.depth
	if w.level == segment.LevelDay {
		depth = record.Depth
	}
	for level := w.level + 1; uint8(level) <= depth; level++ {
		if w.isOffered(level) {
			return w.deferRange(times, level, depth)
		}
	}
	return w.deferRange(times, levelBase, 0)
}

func (w *levelWalker) deferRange(times row.TimeRange, level segment.Level, depth uint8) error {
	times = segment.Intersect(times, w.remaining)
	if times.Min > times.Max {
		return nil
	}
	w.skipThrough(times.Max)
	// A day in between has no record, and the finer levels may hold outdated ones for it.
	isJoinable := w.deferred.Min <= w.deferred.Max && level == w.deferredLevel && depth == w.deferredDepth &&
		(level == levelBase || uint64(times.Min-w.deferred.Max) <= uint64(segment.Day))
	if isJoinable {
		w.deferred.Max = times.Max
		return nil
	}
	err := w.sendDeferred()
	w.deferred = times
	w.deferredLevel = level
	w.deferredDepth = depth
	return err
}

func (w *levelWalker) sendDeferred() error {
	times := w.deferred
	if times.Min > times.Max {
		return nil
	}
	w.deferred = segment.NoTime
	return w.reader.walkLevel(w.deferredLevel, w.deferredDepth, times, w.scanner)
}

// splitIntoSpans calls visit for consecutive parts of times, which consists of whole buckets, that have at most
// bucketCount buckets each.
func splitIntoSpans(times row.TimeRange, width, bucketCount int64, visit func(span row.TimeRange) error) error {
	for times.Min <= times.Max {
		span := times
		if uint64(times.Max-times.Min) >= uint64(width*bucketCount) {
			span.Max = segment.LocateBucket(times.Min+width*(bucketCount-1), width).Max
		}
		if err := visit(span); err != nil {
			return err
		}
		times = segment.Intersect(times, segment.After(span.Max))
	}
	return nil
}
