package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

var errLaterInstall = errors.New("a segment has defined further series since the snapshot was taken")

// definitionStep is one extension of the catalog. Steps form a list under catalogState.mutex, of which each
// snapshot retains the part that follows it.
type definitionStep struct {
	fields []series.Range
	// isInstall means that a received segment has defined series that fields does not list.
	isInstall bool
	next      *definitionStep
}

// addDefinitionStep requires catalogState.mutex.
func (s *Store) addDefinitionStep(step *definitionStep) {
	s.catalogState.lastStep.next = step
	s.catalogState.lastStep = step
}

// FindLaterSeries returns the series that Catalog has defined so far, and that did not exist at the snapshot's index.
// Without it, they look like series whose readings have all expired. It requires a result of Store.Snapshot.
func (s *Snapshot) FindLaterSeries() (later series.Set, err error) {
	var ranges []series.Range
	s.store.catalogState.mutex.Lock()
	for step := s.definitionStep.next; step != nil; step = step.next {
		ranges = append(ranges, step.fields...)
		if step.isInstall {
			err = errLaterInstall
		}
	}
	s.store.catalogState.mutex.Unlock()
	slices.SortFunc(ranges, func(left, right series.Range) int { return cmp.Compare(left.First, right.First) })
	for _, added := range ranges {
		later = later.Add(added)
	}
	return later, err
}
