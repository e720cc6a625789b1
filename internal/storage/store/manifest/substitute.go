package manifest

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// Substitute is the object with which another history of the shard has replaced a lost one. It is immutable, and only in memory.
type Substitute struct {
	Stub *Segment
	// ListTerm is the term of the leader that has published it.
	ListTerm topology.Term
	// Differences contain all readings in which it may differ from the lost object, within the time range of each source there.
	Differences []Difference
	// Conflicts are the parts of Differences that this log has neither deleted nor let expire, as of Scope. Remedy describes one, or is empty.
	Conflicts []Difference
	Scope     CleanupScope
	Remedy    string
}

// DifferenceKind is what the other history has done to some readings.
type DifferenceKind uint8

// The kinds of a Difference.
const (
	DifferenceExpiry DifferenceKind = iota
	DifferenceDeletion
	DifferenceWrite // Or anything else, if the published list does not say.
)

// Difference has the series and the times of a change in another history.
type Difference struct {
	*segment.Tombstone
	Kind DifferenceKind
	// Keep and Floors are those of the other history in a DifferenceExpiry, which spares the series that they keep.
	Keep   string
	Floors segment.Floors
}

// CanServe reports whether the substitute has the same readings as the lost object in some fields of a source, within times.
func (s *Substitute) CanServe(source row.SourceID, fields []row.FieldIndex, times row.TimeRange) bool {
	return !slices.ContainsFunc(s.Differences, func(difference Difference) bool {
		return difference.TimesOf(source).Overlaps(times) &&
			slices.ContainsFunc(fields, func(field row.FieldIndex) bool { return difference.HasSeries(source, field) })
	})
}

// Substitute returns nil unless the stub's object is lost, and has one.
func (s *Segment) Substitute() *Substitute {
	if substitute := s.substitute.Load(); substitute != nil && s.ObjectFault() != nil {
		return substitute
	}
	return nil
}

// SetSubstitute keeps the substitute's stub for as long as the file of lost. The caller holds references to both.
func (s *VersionSet) SetSubstitute(lost *Segment, substitute *Substitute) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file := &substitute.Stub.StoredFile; !slices.Contains(lost.referencedFiles, file) {
		file.references++
		lost.referencedFiles = append(lost.referencedFiles, file)
	}
	lost.substitute.Store(substitute)
}
