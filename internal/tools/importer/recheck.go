package importer

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

const (
	minRecheckInterval = 500 * time.Millisecond
	// recheckCostFactor is the least ratio of that interval to the duration of a recheck.
	recheckCostFactor = 20
)

// recheck keeps a long import from overwriting what another client writes after the comparison, such as a logger's backlog.
// It repeats the query for each series' last reading. One that is later than all which the import has sent or found is another
// client's, and that series is from then on compared before each block. Its comparison's lastStored holds only such series.
type recheck struct {
	comparison
	lastKnown []int64 // By series.
	dueAt     time.Time
}

func newRecheck(compared *comparison) *recheck {
	r := &recheck{comparison: *compared.newComparison(), lastKnown: make([]int64, len(compared.index.series)), dueAt: time.Now().Add(minRecheckInterval)}
	for series := range r.lastKnown {
		r.lastKnown[series] = math.MinInt64
	}
	for series, timestamp := range compared.lastStored {
		r.lastKnown[series] = timestamp
	}
	return r
}

func (r *recheck) findOtherWrites(ctx context.Context) error {
	start, current := time.Now(), r.newComparison()
	if err := current.findLastStored(ctx); err != nil {
		return err
	}
	for series, timestamp := range current.lastStored {
		if timestamp > r.lastKnown[series] {
			r.lastStored[series] = math.MaxInt64 // That client may continue.
		}
	}
	r.dueAt = time.Now().Add(max(minRecheckInterval, recheckCostFactor*time.Since(start)))
	return nil
}

// omitNewlyStored adds to omitted the readings of b that another client has written since the comparison. It fails at a conflict, unless that is to be kept.
func (r *recheck) omitNewlyStored(ctx context.Context, fileIndex int, b *reader.Block, omitted *omissions) error {
	if time.Now().After(r.dueAt) {
		if err := r.findOtherWrites(ctx); err != nil {
			return fmt.Errorf("comparing with the stored values: %w", err)
		}
	}
	r.readings = r.readings[:0]
	if len(r.lastStored) > 0 {
		r.addReadings(fileIndex, b, omitted, omitted.mask)
		r.readings = slices.DeleteFunc(r.readings, func(reading comparedReading) bool { return !reading.isFinal })
	}
	if err := r.compareReadings(ctx, r.readings); err != nil {
		return fmt.Errorf("comparing with the stored values: %w", err)
	}
	if r.conflicts.Count > 0 && r.OnConflict != KeepStored {
		return r.newConflictError("which another client has written during the import")
	}
	for _, current := range b.AllRows() {
		for _, series := range r.index.resolveRow(current) {
			r.lastKnown[series] = max(r.lastKnown[series], current.Timestamp())
		}
	}
	return nil
}
