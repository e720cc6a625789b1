package keep

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// Examination concerns the series that had the readings floor Floor when a selector was added. Only a read of their rollups
// tells which of them have lost nothing, so the leader does that, and logs the result.
type Examination struct {
	Version  uint64 // Of the declaration in force.
	Selector string
	Floor    int64
	Series   series.Set
}

// FindExamination returns the next examination that is due, with all its series.
func (r *Rules) FindExamination() (_ Examination, isDue bool) {
	for index := 0; r != nil && index < len(r.rules); index++ {
		current := &r.rules[index]
		for _, listed := range current.starts {
			if current.end == isDeclared && !listed.isExamined {
				return Examination{r.version, current.selector, listed.floor, listed.series}, true
			}
		}
	}
	return Examination{}, false
}

// AwaitsExamination reports whether a due examination may still lower the floor of a series.
func (r *Rules) AwaitsExamination(id series.ID) bool {
	return r != nil && slices.ContainsFunc(r.rules, func(current rule) bool {
		return current.end == isDeclared && slices.ContainsFunc(current.starts, func(listed start) bool {
			return !listed.isExamined && listed.series.Contains(id.Source(), id.Field())
		})
	})
}

// FinishExamination returns the rules under which result.Series follow the rollups floor. It returns r unless result is that of the due examination.
func (r *Rules) FinishExamination(result Examination) *Rules {
	due, isDue := r.FindExamination()
	if !isDue || due.Version != result.Version || due.Selector != result.Selector || due.Floor != result.Floor {
		return r
	}
	next := &Rules{version: r.version, rules: slices.Clone(r.rules)}
	current := &next.rules[slices.IndexFunc(next.rules, func(other rule) bool { return other.end == isDeclared && other.selector == due.Selector })]
	current.starts = slices.Clone(current.starts)
	examined := &current.starts[slices.IndexFunc(current.starts, func(other start) bool { return other.floor == due.Floor })]
	examined.series, examined.isExamined = examined.series.Subtract(result.Series), true
	next.encoded = next.encode()
	return next
}
