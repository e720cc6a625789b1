package importer

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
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
// A write into a gap before a series' last reading does not show in that query, so the readings for a gap are always compared again.
type recheck struct {
	comparison
	series     []recheckedSeries
	blockCount int
	dueAt      time.Time
}

// recheckedSeries is what a recheck knows of one series.
type recheckedSeries struct {
	lastFound int64 // The last stored timestamp at the comparison.
	// visited spans its readings through the block with blockNumber, and earlier those before that block.
	visited, earlier row.TimeRange
	blockNumber      int
}

// isInGap reports whether a reading of the current block precedes one that the comparison has found. It is false between the readings of earlier blocks:
// comparing those times again would take quadratic time for rows in random order.
func (s *recheckedSeries) isInGap(timestamp int64) bool {
	return timestamp <= s.lastFound && !s.earlier.Contains(timestamp)
}

func newRecheck(compared *comparison) *recheck {
	r := &recheck{comparison: *compared.newComparison(), series: make([]recheckedSeries, len(compared.index.series)), dueAt: time.Now().Add(minRecheckInterval)}
	for series := range r.series {
		r.series[series] = recheckedSeries{lastFound: math.MinInt64, visited: row.TimeRange{Min: math.MaxInt64, Max: math.MinInt64}}
	}
	for series, timestamp := range compared.lastStored {
		r.series[series].lastFound = timestamp
	}
	return r
}

func (r *recheck) findOtherWrites(ctx context.Context) error {
	start, current := time.Now(), r.newComparison()
	if err := current.findLastStored(ctx); err != nil {
		return err
	}
	for series, timestamp := range current.lastStored {
		if timestamp > max(r.series[series].lastFound, r.series[series].visited.Max) {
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
	if hasGap := r.visitBlock(b); hasGap || len(r.lastStored) > 0 {
		r.addReadings(fileIndex, b, omitted, omitted.mask, func(series uint32, timestamp int64) bool {
			return r.series[series].isInGap(timestamp) || r.isUpToLastStored(series, timestamp)
		})
		r.readings = slices.DeleteFunc(r.readings, func(reading comparedReading) bool { return !reading.isFinal })
	}
	if err := r.compareReadings(ctx, r.readings); err != nil {
		return fmt.Errorf("comparing with the stored values: %w", err)
	}
	if r.conflicts.Count > 0 && r.OnConflict != KeepStored {
		return r.newConflictError("which another client has written during the import")
	}
	return nil
}

// visitBlock makes b the current block, and reports whether one of its readings is in a gap.
func (r *recheck) visitBlock(b *reader.Block) (hasGap bool) {
	r.blockCount++
	for _, current := range b.AllRows() {
		timestamp := current.Timestamp()
		for _, index := range r.index.resolveRow(current) {
			series := &r.series[index]
			if series.blockNumber != r.blockCount {
				series.earlier, series.blockNumber = series.visited, r.blockCount
			}
			series.visited = row.TimeRange{Min: min(series.visited.Min, timestamp), Max: max(series.visited.Max, timestamp)}
			hasGap = hasGap || series.isInGap(timestamp)
		}
	}
	return hasGap
}
