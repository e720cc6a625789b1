package tiering

import (
	"cmp"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
)

const (
	// maxPartialDelay is how long due segments wait for enough others to make a full object.
	maxPartialDelay = 24 * time.Hour
	// The due segments of all replicas wait for others only while they take less than the disk's spare space over spareDivisor.
	spareDivisor = 4
	// minPartialBytes keeps a full disk from causing an upload for every flush.
	minPartialBytes = 16 << 10
)

// isOlder reports whether stored was flushed at least age ago. A flush time in the future does not show which clock was wrong.
// That segment is at least as old as the next one with a plausible flush time, so it blocks no later upload.
func (w *Worker) isOlder(current *manifest.Version, stored *manifest.Segment, age time.Duration) bool {
	now := w.Now()
	isPlausible := func(flushed *manifest.Segment) bool { return flushed.FlushSeconds <= now.Add(clockSkewMargin).Unix() }
	if !isPlausible(stored) {
		later := current.Segments[current.FindRankAfter(stored.Last.Index):]
		rank := slices.IndexFunc(later, isPlausible)
		if rank < 0 {
			return false
		}
		stored = later[rank]
	}
	return now.Sub(time.Unix(stored.FlushSeconds, 0)) >= age
}

// planUpload returns the oldest neighbors that the list does not cover, and that make an object now, or nil.
func (w *Worker) planUpload(current *manifest.Version, request Request, settings Settings) []*manifest.Segment {
	var covered segment.TimeSet
	for _, listing := range current.Objects.Listings {
		if !w.isLost(listing) { // Otherwise the local segments are the only copy, and are uploaded again.
			covered = covered.Add(listing.Range())
		}
	}
	isUnlisted := func(stored *manifest.Segment) bool {
		return !stored.IsStub() && !stored.Damaged() && !covered.Covers(stored.Range())
	}
	isDue := func(stored *manifest.Segment) bool {
		return stored.First <= request.ForcedIndex || w.isOlder(current, stored, settings.After)
	}
	start := slices.IndexFunc(current.Segments, isUnlisted)
	if start < 0 || !isDue(current.Segments[start]) {
		return nil
	}
	rest := current.Segments[start:]
	if w.Policy.IsFull(rest[0]) {
		return rest[:1]
	}
	count := 1
	for count < len(rest) && isUnlisted(rest[count]) && isDue(rest[count]) && !w.Policy.IsFull(rest[count]) && rest[count].First <= rest[count-1].Last.Index+1 {
		count++
	}
	inputs := w.Policy.LimitInputs(rest[:count])
	// Such a run cannot grow.
	isClosed := len(inputs) < count || count < len(rest) && (rest[count].IsStub() || w.Policy.IsFull(rest[count]))
	if isClosed || rest[0].First <= request.ForcedIndex {
		return inputs
	}
	var sizeBytes, readingCount int64
	for _, stored := range inputs {
		sizeBytes, readingCount = sizeBytes+stored.Size, readingCount+stored.ReadingCount
	}
	// Each listing causes a segment without readings, which must not cause another listing.
	if readingCount == 0 {
		return nil
	}
	shareBytes := w.Versions.Disk.Measure()[diskspace.Optional] / int64(spareDivisor*max(request.ReplicaCount, 1))
	if sizeBytes >= min(w.Policy.FullBytes(), max(shareBytes, minPartialBytes)) || w.isOlder(current, rest[0], settings.After+maxPartialDelay) {
		return inputs
	}
	return nil
}

// planExchange returns the stubs whose objects merge next, or one whose object has deleted or expired data, or nil.
func (w *Worker) planExchange(current *manifest.Version) []*manifest.Segment {
	policy := w.Policy
	policy.UnmergedSegments, policy.KeepsEmptyTail = 0, nil
	policy.CanRewrite = func(current *manifest.Version, stored *manifest.Segment) bool {
		return stored.IsStub() && !stored.Damaged() && current.Objects.FindListing(stored.Listing.URL) != nil && !w.isDelayed(stored.Listing.URL)
	}
	// A lost object is rewritten alone, which succeeds once all that it lacks is deleted or has expired.
	policy.CanMerge = func(current *manifest.Version, stored *manifest.Segment) bool {
		return policy.CanRewrite(current, stored) && stored.ObjectFault() == nil
	}
	for rank, stored := range current.Segments { // The stub has all the contents of an object without readings.
		if stored.ObjectFault() != nil && stored.Times == segment.NoTime && stored.ArchiveTimes == segment.NoTime && policy.CanRewrite(current, stored) {
			return current.Segments[rank : rank+1]
		}
	}
	if inputs := policy.PlanCleanup(current); inputs != nil {
		return inputs
	}
	policy.MaxSegmentBytes = min(policy.MaxSegmentBytes, w.Versions.Disk.Measure()[diskspace.Optional]/2) // The output is a local file first.
	return policy.PlanMerge(current)
}

// findUnlistedStub returns the oldest listing of a stub that is not in the list, and that no later listing replaces, or nil. The stub came
// from a backup, or from a peer before a forced recovery discarded its entry. The leader logs it again, so that the list keeps its object from deletion.
func findUnlistedStub(current *manifest.Version) (oldest *segment.Listing) {
	firstIndexes := map[string]topology.LogIndex{} // By URL. An object that is listed again is no newer than before.
	for _, stored := range current.Segments {
		if stored.IsStub() {
			firstIndexes[stored.Listing.URL] = stored.Listing.Index
		}
	}
	for _, stored := range current.Segments {
		if !stored.IsStub() || current.Objects.FindListing(stored.Listing.URL) != nil || oldest != nil && oldest.Index < stored.Listing.Index {
			continue
		}
		var replaced segment.TimeSet
		for _, listing := range current.Objects.Listings {
			if cmp.Or(firstIndexes[listing.URL], listing.Index) > stored.Listing.Index {
				replaced = replaced.Add(listing.Range())
			}
		}
		if !replaced.Covers(stored.Range()) {
			oldest = stored.Listing
		}
	}
	return oldest
}
