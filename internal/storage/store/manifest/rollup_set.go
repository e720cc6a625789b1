package manifest

import (
	"cmp"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// RollupSet is an immutable list of rollup files. docs/storage.md explains how they stay exact.
type RollupSet struct {
	// Derived holds the files of each level, oldest first. The records of a series and bucket in a later file
	// replace those in earlier files.
	Derived [segment.LevelCount][]*Rollup
	// Finals ascend by their days, which may overlap. Unless files were lost, they cover all time before the last one ends.
	Finals []*Rollup
	// Index is the log index through which the derived files are exact: they reflect every tombstone up to it, and
	// every segment that ends by it.
	Index topology.LogIndex
	// Invalid holds the whole days for which the derived files must not be used.
	Invalid segment.TimeSet
	// Directions is the declaration that new records follow. Those of the whole days in Undeclared may predate it.
	Directions string
	Undeclared segment.TimeSet
	// Outdated holds the whole days whose derived records may ignore staleness markers, as those of release 0.5.0 and earlier do.
	Outdated segment.TimeSet
}

func (r *RollupSet) clone() *RollupSet {
	cloned := *r
	for level, files := range r.Derived {
		cloned.Derived[level] = slices.Clone(files)
	}
	cloned.Finals = slices.Clone(r.Finals)
	cloned.Invalid = slices.Clone(r.Invalid)
	cloned.Undeclared = slices.Clone(r.Undeclared)
	cloned.Outdated = slices.Clone(r.Outdated)
	return &cloned
}

// ListUnusableDays returns the whole days whose derived records a scan must not use.
func (v *Version) ListUnusableDays(needsIntegrals bool) segment.TimeSet {
	days := v.Rollups.Invalid
	if len(v.Objects.PendingRebuiltDays) > 0 {
		days = slices.Clone(days).AddWidened(v.Objects.PendingRebuiltDays, segment.Day)
	}
	if len(v.Rollups.Outdated) > 0 && needsIntegrals {
		days = slices.Clone(days).AddWidened(v.Rollups.Outdated, segment.Day)
	}
	return days
}

func (r *RollupSet) ListDerived() []*Rollup { return slices.Concat(r.Derived[:]...) }

func (r *RollupSet) ListFiles() []*Rollup { return append(r.ListDerived(), r.Finals...) }

// findFinalEnd returns the timestamp before which the final files end, or math.MinInt64.
func (r *RollupSet) findFinalEnd() int64 {
	end := int64(math.MinInt64)
	for _, stored := range r.Finals {
		end = max(end, stored.Info.Days.Max+1)
	}
	return end
}

// FindFinal returns the intact final file that covers timestamp and reaches furthest, or nil.
func (r *RollupSet) FindFinal(timestamp int64) *Rollup {
	end, _ := slices.BinarySearchFunc(r.Finals, timestamp, func(stored *Rollup, timestamp int64) int {
		return cmp.Or(cmp.Compare(stored.Info.Days.Min, timestamp), -1)
	})
	for _, stored := range slices.Backward(r.Finals[:end]) {
		if stored.Info.Days.Max >= timestamp && !stored.Damaged() {
			return stored
		}
	}
	return nil
}

// InsertFinal adds a final file, and drops those that intact ones make redundant. added is the last to be dropped.
func (r *RollupSet) InsertFinal(added *Rollup) {
	candidates := append(slices.Clone(r.Finals), added)
	r.Finals = append(r.Finals, added)
	slices.SortStableFunc(r.Finals, func(left, right *Rollup) int { return cmp.Compare(left.Info.Days.Min, right.Info.Days.Min) })
	for _, stored := range candidates {
		if stored.Info.Days.Overlaps(added.Info.Days) && r.isRedundant(stored) {
			r.Finals = slices.DeleteFunc(r.Finals, func(other *Rollup) bool { return other == stored })
		}
	}
}

func (r *RollupSet) HasDamagedDerived() bool {
	return slices.ContainsFunc(r.ListDerived(), (*Rollup).Damaged)
}

// DropDamaged removes the damaged derived files, and invalidates their days.
func (r *RollupSet) DropDamaged() {
	for level, files := range r.Derived {
		r.Derived[level] = slices.DeleteFunc(files, func(stored *Rollup) bool {
			isDamaged := stored.Damaged()
			if isDamaged {
				r.Invalid = r.Invalid.AddWidened(stored.Info.Times, segment.Day)
			}
			return isDamaged
		})
	}
}

// DropFinal removes a final file, and those on which no segment relies, which could otherwise follow a gap. The derived
// rollups of all final days are rebuilt.
func (r *RollupSet) DropFinal(dropped *Rollup, current *Version) {
	floor := current.FindSegmentsFinalFloor()
	r.Finals = slices.DeleteFunc(r.Finals, func(stored *Rollup) bool { return stored == dropped || stored.Info.Days.Min >= floor })
	r.Invalid = r.Invalid.Add(segment.Before(current.FinalFloor))
}

func (r *RollupSet) AppendDerived(written []*Rollup) {
	for level := range r.Derived {
		if written[level] != nil {
			r.Derived[level] = append(r.Derived[level], written[level])
		}
	}
}

// IsCutBy reports whether tombstone may cover part of a derived record that has not been recomputed since.
func (r *RollupSet) IsCutBy(tombstone *segment.Tombstone) bool {
	return tombstone.Index > r.Index && !segment.IsAligned(tombstone.Times, segment.Day) &&
		slices.ContainsFunc(r.Derived[segment.LevelDay], func(stored *Rollup) bool { return stored.Info.Times.Overlaps(tombstone.Times) })
}

// FindFinalGap returns the first timestamp from start on that no intact final file but excluded covers.
func FindFinalGap(finals []*Rollup, start int64, excluded *Rollup) int64 {
	for _, stored := range finals {
		if stored.Info.Days.Contains(start) && stored != excluded && !stored.Damaged() {
			start = stored.Info.Days.Max + 1
		}
	}
	return start
}
