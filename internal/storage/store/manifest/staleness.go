package manifest

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// Release 0.5.0 omits staleness markers from final files. A day that expires during a rolling upgrade therefore has them on some
// replicas only. The others fetch such a file, which then overrides their own for its days (journal/staleness-in-rollups.md).

// indexMarkers sets daysWithoutMarkers and overridingFinals.
func (v *Version) indexMarkers() {
	for _, stored := range v.Rollups.Finals {
		if !stored.Info.KnowsMarkers() {
			v.daysWithoutMarkers = v.daysWithoutMarkers.Add(stored.Info.Days)
		}
	}
	for _, stored := range v.Rollups.Finals {
		if stored.Info.KnowsMarkers() && v.daysWithoutMarkers.Overlaps(stored.Info.Days) {
			v.overridingFinals = append(v.overridingFinals, stored)
		}
	}
}

// ListDaysWithoutMarkers returns the retained days that only final files which may omit staleness markers cover.
func (v *Version) ListDaysWithoutMarkers() segment.TimeSet {
	days := slices.Clone(v.daysWithoutMarkers).Clip(segment.From(max(v.Floors.Rollups, v.PurgedFloors.Rollups)))
	for _, stored := range v.overridingFinals {
		if !stored.Damaged() {
			days = days.Remove(stored.Info.Days)
		}
	}
	return days
}

// ChooseFinal returns the intact final file that a reader uses for the days from timestamp on, or nil.
func (v *Version) ChooseFinal(timestamp int64) (chosen *Rollup, days row.TimeRange) {
	if chosen = v.Rollups.FindFinal(timestamp); chosen == nil {
		return nil, segment.NoTime
	}
	days = chosen.Info.Days
	for _, stored := range v.overridingFinals {
		switch {
		case stored.Damaged():
		case stored.Info.Days.Contains(timestamp):
			return stored, stored.Info.Days
		case stored.Info.Days.Min > timestamp:
			days.Max = min(days.Max, stored.Info.Days.Min-1)
		}
	}
	return chosen, days
}

// SplitFinals returns the runs of final files that may merge. A merge of other files would replace none that knows markers.
func (r *RollupSet) SplitFinals() (runs [][]*Rollup) {
	start := 0
	for index, stored := range r.Finals {
		if next := index + 1; next == len(r.Finals) || r.Finals[next].Info.KnowsMarkers() != stored.Info.KnowsMarkers() ||
			r.Finals[next].Info.Days.Min > stored.Info.Days.Max+1 {
			runs, start = append(runs, r.Finals[start:next]), next
		}
	}
	return runs
}

// isRedundant reports whether other intact final files cover the days of stored, and know staleness markers if it does.
func (r *RollupSet) isRedundant(stored *Rollup) bool {
	others := r.Finals
	if stored.Info.KnowsMarkers() && !stored.Damaged() {
		others = slices.DeleteFunc(slices.Clone(others), func(other *Rollup) bool { return !other.Info.KnowsMarkers() })
	}
	return FindFinalGap(others, stored.Info.Days.Min, stored) > stored.Info.Days.Max
}
