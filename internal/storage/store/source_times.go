package store

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
)

// ListDeletedSources returns the sources of the series that the deletions in (after, through] name, and that isSelected accepts.
// It includes those that the catalog has dropped.
func (s *Snapshot) ListDeletedSources(after, through topology.LogIndex, isSelected func(key []byte, name string) bool) (sources []row.SourceID, err error) {
	err = s.VisitDeletions(after, through, func(_ *segment.Tombstone, deleted keep.Series, _ bool) error {
		if source := deleted.ID.Source(); (len(sources) == 0 || sources[len(sources)-1] != source) && isSelected(deleted.SourceKey, deleted.FieldName) {
			sources = append(sources, source)
		}
		return nil
	})
	return sources, err
}

// WidenTimesBySources is BoundTimesAfter for the ascending sources alone, and returns the union with bounds.
// It reads the directories of files, and the rows of memtables through the log index through.
func (s *Snapshot) WidenTimesBySources(bounds row.TimeRange, sources []row.SourceID, after, through topology.LogIndex) (row.TimeRange, error) {
	for index := max(after, s.DurableIndex()); index < through && len(sources) > 0; {
		entries, err := s.OpenEntries(index, through, nil)
		if err != nil {
			return bounds, err
		} else if entries == nil {
			break
		}
		entries.IncludesExpired = true
		for _, encoded := range entries.IterateRows() {
			if timestamp := encoded.Timestamp(); !bounds.Contains(timestamp) {
				if _, isSelected := slices.BinarySearch(sources, encoded.Source()); isSelected {
					bounds = segment.Union(bounds, row.TimeRange{Min: timestamp, Max: timestamp})
				}
			}
		}
		index = entries.Last
	}

	files := s.listFilesAfter(after)
	var reader segment.Reader
	for step := range files {
		// The oldest and the newest files come first, since they leave most others within bounds.
		stored := files[step/2]
		if step%2 == 1 {
			stored = files[len(files)-1-step/2]
		}
		if segment.Union(bounds, stored.times) == bounds {
			continue
		}
		reader.Reset(stored.file, nil, segment.RandomAccess)
		for _, source := range sources {
			if entry, isFound, err := reader.FindSource(source | stored.sourceFlag); err != nil { // A damaged old file must not stop the feed.
				bounds = segment.Union(bounds, stored.times)
				break
			} else if isFound {
				bounds = segment.Union(bounds, entry.Times)
			}
		}
	}
	return bounds, nil
}

// timedFile is a segment or a rollup file, with the bounds of its sources whose IDs have sourceFlag.
type timedFile struct {
	file       *segment.File
	times      row.TimeRange
	sourceFlag row.SourceID
}

// listFilesAfter returns the files that may have data of the entries after the log index after, roughly oldest first.
func (s *Snapshot) listFilesAfter(after topology.LogIndex) (files []timedFile) {
	version := s.state.Version
	if after < version.Durable.Index {
		for _, stored := range version.Rollups.Finals {
			files = append(files, timedFile{stored.File, stored.Info.Times.Bounds(), 0})
		}
	}
	for _, stored := range version.Segments[version.FindRankAfter(after):] {
		if stored.ArchiveTimes.Min <= stored.ArchiveTimes.Max {
			files = append(files, timedFile{stored.File, stored.ArchiveTimes, segment.ArchiveSource})
		}
		files = append(files, timedFile{stored.File, stored.Times, 0})
	}
	return files
}
