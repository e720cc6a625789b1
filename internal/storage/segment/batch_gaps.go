package segment

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// A gap is a Batch that stands for the unreadable records of a range of ticks. A segment has no other record in those ticks,
// and a lookup there fails, as it did in the damaged segment. So no retry is applied twice, and the file is intact again.
// A gap covers whole ticks, because a batch's omissions are records anywhere in its tick. It needs topology.Format7.

// ErrBatchesLost is the error of a lookup in a gap.
var ErrBatchesLost = errors.New("the batch IDs of this time were lost to a damaged disk")

// newBatchGap keeps lastTick in the field ID, so that the records of memtables do not grow.
func newBatchGap(firstTick, lastTick int64) Batch {
	return Batch{tick: firstTick, ID: uint64(lastTick), isGap: true}
}

func (b Batch) lastTick() int64 {
	if b.isGap {
		return int64(b.ID)
	}
	return b.tick
}

// IsGap reports whether b stands for unreadable records.
func (b Batch) IsGap() bool { return b.isGap }

// TrimAfter returns the part of b that follows gap, and false if there is none.
func (b Batch) TrimAfter(gap Batch) (Batch, bool) {
	if b.lastTick() <= gap.lastTick() {
		return Batch{}, false
	}
	b.tick = max(b.tick, gap.lastTick()+1)
	return b, true
}

func checkNoGap(batches []Batch, tick int64) error {
	for index := range batches {
		if gap := &batches[index]; gap.isGap && gap.tick <= tick && tick <= gap.lastTick() {
			times := expandTicks(gap.tick, gap.lastTick())
			return fmt.Errorf("%w, from %s to %s, so this batch may have been applied; to store it regardless, send it without a batch ID",
				ErrBatchesLost, time.Unix(0, times.Min).UTC().Format(time.RFC3339), time.Unix(0, times.Max).UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// FindBatchGaps returns the chunks of batch records that are damaged, and ascending gaps that cover all of their records.
// The gaps reach to the neighboring readable records, because the table of the chunks may be damaged too.
func (r *Reader) FindBatchGaps() (isDamaged map[int]bool, gaps []Batch, err error) {
	isDamaged = map[int]bool{}
	firstTick := toTick(math.MinInt64)
	addGaps := func(lastTick int64) {
		for _, times := range r.file.BatchTimes {
			if gap := newBatchGap(max(firstTick, toTick(times.Min)), min(lastTick, toTick(times.Max))); gap.tick <= gap.lastTick() {
				gaps = append(gaps, gap)
			}
		}
	}
	chunkCount := r.file.BatchChunkCount()
	for chunk := range chunkCount {
		switch r.batches, err = r.ReadBatches(r.batches[:0], chunk); {
		case errors.Is(err, ErrCorruption):
			isDamaged[chunk] = true
		case err != nil:
			return nil, nil, err
		case len(r.batches) > 0:
			if isDamaged[chunk-1] {
				addGaps(r.batches[0].tick)
			}
			firstTick = r.batches[len(r.batches)-1].tick
		}
	}
	if isDamaged[chunkCount-1] {
		addGaps(toTick(math.MaxInt64))
	}
	return isDamaged, gaps, nil
}
