// Package merge combines neighboring segments, and rewrites single ones without their deleted and expired data.
// A Policy chooses the inputs from a manifest.Version, and a Runner writes their net effect.
package merge

import (
	"math"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

const (
	// A segment of at least MaxSegmentBytes/fullSegmentDivisor is merged no further.
	fullSegmentDivisor = 8
	// MaxMergedDefinitionsBytes bounds the definitions in a merge's inputs, dropped ones included. Merges and starts load them whole.
	MaxMergedDefinitionsBytes = 16 << 20
	// Segments of less weight count as equal, so that tiny ones merge away.
	minSegmentWeight = 16 << 10
	// minExpiredQuantiles is the share of a segment, in eighths, that must have expired to justify a rewrite.
	minExpiredQuantiles = 2
	// minReclaimedQuantiles replaces it on a nearly full disk.
	minReclaimedQuantiles = 1
	// Below minStaggeredFanIn, the output of half as many inputs would not leave their tier.
	minStaggeredFanIn = 16
	// minIdleGrowth is the least weight of an idle merge's inputs, over that of its largest.
	minIdleGrowth = 1.5
)

// Policy chooses the segments that merge. It does no I/O, and replicas with equal files choose alike.
type Policy struct {
	// FanIn, UnmergedSegments and MaxSegmentBytes are those of store.SharedOptions, with their defaults.
	FanIn, UnmergedSegments int
	MaxSegmentBytes         int64
	Now                     func() time.Time

	// CanMerge selects the segments that merge with others, and CanRewrite those that are rewritten without deleted and expired data.
	// If nil, they select all but stubs.
	CanMerge, CanRewrite func(*manifest.Version, *manifest.Segment) bool
	// KeepsEmptyTail, unless nil, reports whether the newest segments without readings merge only with each other. No upload
	// is due for them, so no object would ever cover a segment that ends with them.
	KeepsEmptyTail func(*manifest.Version) bool
}

// computeWeight measures a segment by its readings, because its size shrinks with every merge.
func computeWeight(stored *manifest.Segment) float64 {
	return float64(max(stored.ReadingCount, stored.DataBytes()/16, minSegmentWeight))
}

// PlanMerge returns the neighbors that merge next, or one segment to rewrite, or nil.
func (p *Policy) PlanMerge(current *manifest.Version) []*manifest.Segment {
	eligible := current.Segments[:max(0, len(current.Segments)-p.UnmergedSegments)]
	var inputs []*manifest.Segment
	p.visitRuns(current, eligible, func(run []*manifest.Segment, closed bool) {
		if chosen := p.chooseTier(run); chosen != nil {
			inputs = chosen
		} else if closed && len(run) > 1 {
			inputs = p.LimitInputs(run)
		}
	})
	if inputs != nil {
		return inputs
	}
	return p.PlanCleanup(current)
}

// PlanCompaction is PlanMerge without the wait for a full tier and without sparing the newest segments.
func (p *Policy) PlanCompaction(current *manifest.Version) []*manifest.Segment {
	var inputs []*manifest.Segment
	p.visitRuns(current, current.Segments, func(run []*manifest.Segment, _ bool) {
		if len(run) > 1 {
			inputs = p.LimitInputs(run[max(0, len(run)-2*p.FanIn):])
		}
	})
	for rank, stored := range current.Segments {
		if inputs == nil && stored.HasBatchIDs && !dedup.IsRecent(stored.FlushSeconds, p.Now()) && !stored.Damaged() && isSelected(p.CanMerge, current, stored) {
			inputs = current.Segments[rank : rank+1]
		}
	}
	if inputs != nil {
		return inputs
	}
	return p.PlanCleanup(current)
}

// PlanIdleMerge returns the most neighbors at the end of a run of which none outweighs the others by far, or nil.
// Each rewrite thus grows a reading's segment by half, and a few late readings leave a large segment alone.
// Otherwise it returns a segment that has yet to get the dense encoding.
func (p *Policy) PlanIdleMerge(current *manifest.Version) (inputs []*manifest.Segment) {
	p.visitRuns(current, current.Segments, func(run []*manifest.Segment, _ bool) {
		var total, greatest float64
		var totalBytes int64
		for start := len(run) - 1; start >= max(0, len(run)-2*p.FanIn); start-- {
			weight := computeWeight(run[start])
			total, greatest, totalBytes = total+weight, max(greatest, weight), totalBytes+p.measureInput(run[start])
			if total >= minIdleGrowth*greatest && totalBytes <= p.MaxSegmentBytes {
				inputs = run[start:]
			}
		}
	})
	for rank, stored := range current.Segments {
		if inputs == nil && stored.IsFast && stored.ReadingCount > 0 && !p.IsFull(stored) && !stored.Damaged() && isSelected(p.CanMerge, current, stored) {
			inputs = current.Segments[rank : rank+1]
		}
	}
	return inputs
}

// IsFull reports whether a segment is merged no further.
func (p *Policy) IsFull(stored *manifest.Segment) bool {
	return p.measureInput(stored) >= p.FullBytes()
}

// FullBytes returns the size from which a segment is full.
func (p *Policy) FullBytes() int64 { return p.MaxSegmentBytes / fullSegmentDivisor }

func isSelected(selector func(*manifest.Version, *manifest.Segment) bool, current *manifest.Version, stored *manifest.Segment) bool {
	if selector == nil {
		return !stored.IsStub()
	}
	return selector(current, stored)
}

// measureInput returns the segment's share of MaxSegmentBytes: its size, or its share of MaxMergedDefinitionsBytes if that is greater.
func (p *Policy) measureInput(stored *manifest.Segment) int64 {
	return max(stored.DataBytes(), stored.Definitions.Length*(p.MaxSegmentBytes/MaxMergedDefinitionsBytes))
}

func sumSizes(segments []*manifest.Segment) (total int64) {
	for _, stored := range segments {
		total += stored.DataBytes()
	}
	return total
}

// ChooseEffort saves the slow encoding for outputs that are unlikely to be merged again. See journal/merges.md.
func (p *Policy) ChooseEffort(inputs []*manifest.Segment) codec.Effort {
	if len(inputs) > 1 && sumSizes(inputs) < p.MaxSegmentBytes/fullSegmentDivisor/2 {
		return codec.Fast
	}
	return codec.Compact
}

// visitRuns visits the maximal runs of neighbors that can merge, oldest first. A run is closed if a full
// segment follows it, so that it cannot grow.
func (p *Policy) visitRuns(current *manifest.Version, segments []*manifest.Segment, visit func(run []*manifest.Segment, closed bool)) {
	start, emptyTailRank := 0, len(current.Segments)
	for keeps := p.KeepsEmptyTail != nil && p.KeepsEmptyTail(current); keeps && emptyTailRank > 0 && current.Segments[emptyTailRank-1].ReadingCount == 0; {
		emptyTailRank--
	}
	for rank, stored := range segments {
		full := p.IsFull(stored)
		if canMerge := isSelected(p.CanMerge, current, stored); full || stored.Damaged() || !canMerge {
			visit(segments[start:rank], full && canMerge)
			start = rank + 1
		} else if rank > start && (rank == emptyTailRank || stored.First > segments[rank-1].Last.Index+1) { // Only a damaged segment covers such a gap.
			visit(segments[start:rank], false)
			start = rank
		}
	}
	visit(segments[start:], false)
}

// chooseTier divides run into tiers, and returns the oldest segments of the newest tier that has enough.
// A tier ends at the last segment whose weight is near the greatest remaining one. So a small segment between
// large ones merges with them, and the number of segments is logarithmic in the total weight.
func (p *Policy) chooseTier(run []*manifest.Segment) (inputs []*manifest.Segment) {
	fanIn := p.FanIn
	for len(run) > 1 {
		var greatest float64
		for _, stored := range run {
			greatest = max(greatest, computeWeight(stored))
		}
		end := len(run)
		for computeWeight(run[end-1]) < greatest/math.Sqrt(float64(fanIn)) {
			end--
		}
		if count := chooseInputCount(run[0], fanIn); end >= count {
			inputs = p.LimitInputs(run[:count])
		}
		run = run[end:]
	}
	return inputs
}

// chooseInputCount returns the number of segments that merge with oldest. Shards fill at the same rate, so the
// first merge of each tier takes between half and one and a half times fanIn, or else all shards would merge
// at once for good. Replicas with equal files choose alike.
func chooseInputCount(oldest *manifest.Segment, fanIn int) int {
	if oldest.First > 1 || fanIn < minStaggeredFanIn {
		return fanIn
	}
	return fanIn/2 + int(oldest.Hash[0])%fanIn
}

// LimitInputs returns the longest prefix of run that one merge admits.
func (p *Policy) LimitInputs(run []*manifest.Segment) []*manifest.Segment {
	var totalBytes int64
	for count, stored := range run {
		totalBytes += p.measureInput(stored)
		if totalBytes > p.MaxSegmentBytes || count == 2*p.FanIn {
			return run[:count]
		}
	}
	return run
}

// PlanCleanup returns a segment from which a rewrite can remove deleted or expired data, or nil.
func (p *Policy) PlanCleanup(current *manifest.Version) []*manifest.Segment {
	floors := current.ChoosePurgeFloors()
	for rank, stored := range current.Segments {
		if needsCleanup(current, stored, floors, minExpiredQuantiles) && isSelected(p.CanRewrite, current, stored) {
			return current.Segments[rank : rank+1]
		}
	}
	return nil
}

// NeedsReclaim reports whether a rewrite can remove deleted data from a segment, or enough data below floors for a nearly full disk.
func NeedsReclaim(current *manifest.Version, stored *manifest.Segment, floors segment.Floors) bool {
	return !stored.IsStub() && needsCleanup(current, stored, floors, minReclaimedQuantiles)
}

func needsCleanup(current *manifest.Version, stored *manifest.Segment, floors segment.Floors, minQuantiles int) bool {
	return !hasCleanupFailed(current, stored) && (hasExpiredData(current, stored, floors, minQuantiles) || len(current.FindPendingTombstones(stored)) > 0)
}

func hasExpiredData(current *manifest.Version, stored *manifest.Segment, floors segment.Floors, minQuantiles int) bool {
	// Batch records outlast the readings, so they can be all that a segment has left.
	if count := len(stored.BatchTimes); stored.ReadingCount == 0 && count > 0 && stored.BatchTimes[count-1].Max < floors.Rollups {
		return true
	}
	if current.Keep != "" {
		return hasExpiredBesideKept(stored, floors, minQuantiles)
	}
	// PurgedFloors.Readings does not count: below it, earlier releases left archives and sparse readings.
	if max(stored.FinalFloor(), stored.PurgedFloors.Rollups) >= floors.Readings {
		return false
	}
	expiredCount, _ := slices.BinarySearch(stored.Quantiles, floors.Readings)
	return expiredCount >= minQuantiles || stored.ReadingCount > 0 && stored.Times.Max < floors.Readings
}

func findCleanupScope(current *manifest.Version, stored *manifest.Segment) manifest.CleanupScope {
	scope := manifest.CleanupScope{Floors: current.ChoosePurgeFloors(), Keep: current.Keep}
	for _, tombstone := range current.FindPendingTombstones(stored) {
		scope.TombstoneIndex = tombstone.Index
	}
	return scope
}

// hasCleanupFailed reports whether a rewrite of the segment has met its damage, and would do so again.
func hasCleanupFailed(current *manifest.Version, stored *manifest.Segment) bool {
	failed := stored.FailedCleanup.Load()
	return failed != nil && *failed == findCleanupScope(current, stored)
}
