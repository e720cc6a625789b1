package store

import (
	"bytes"
	"fmt"
	"sync"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// Apply applies the committed command at index, which exceeds that of every earlier call. It retains command,
// which must not change afterward. For a batch with named rows it returns their IDs (see row.NextResolution).
// A command that it cannot decode, such as a batch with a malformed row, has no effect, on every replica alike.
func (s *Store) Apply(index uint64, command []byte) (resolution []byte) {
	if !row.IsBatch(command) {
		s.applyMaintenance(index, command)
		return nil
	}
	s.active.prefetchSlots(command[min(len(command), row.BatchHeaderBytes):])
	header, rows, err := row.ParseCheckedBatch(command)
	if err != nil {
		s.shared.malformedBatches.Add(1)
		s.shared.options.Logger.Error("skipped a malformed log entry", "directory", s.directory, "index", index, "error", err)
		return nil
	}
	if header.HasNamedRows {
		rows, resolution = s.resolveNames(rows)
	}
	s.mutex.Lock()
	s.active.addRows(rows, s.catalog, s.floors.Readings)
	if header.HasID {
		s.active.batches.add(header.Key, s.shared.recent.add(header.Key.ID, header.Key.Content))
		s.active.sizeBytes += batchOverheadBytes
	}
	s.mutex.Unlock()
	return resolution
}

// maxCommandPrefetchBytes is where the processor's own prefetching takes over.
const maxCommandPrefetchBytes = 2048

// PrefetchCommand starts to load an entry's data, which has usually left the processor's cache by its commit.
// Called for several entries before the first is applied, it makes their cache misses overlap.
func PrefetchCommand(data []byte) {
	prefetch(unsafe.Pointer(unsafe.SliceData(data)), min(len(data), maxCommandPrefetchBytes))
}

// resolveWorkspace holds the growing buffers of resolveNames, whose results then take one allocation each.
type resolveWorkspace struct {
	numbered, resolution []byte
	fields               []row.FieldIndex
}

var resolveWorkspaces = sync.Pool{New: func() any { return new(resolveWorkspace) }}

// resolveNames defines the names in rows, and returns a copy in which every row is numbered.
func (s *Store) resolveNames(rows []byte) (numbered, resolution []byte) {
	workspace := resolveWorkspaces.Get().(*resolveWorkspace)
	defer resolveWorkspaces.Put(workspace)
	numbered, resolution = workspace.numbered[:0], workspace.resolution[:0]
	for len(rows) > 0 {
		var encoded row.Row
		if encoded, rows = row.NextRow(rows); !encoded.Named() {
			numbered = append(numbered, encoded...)
			continue
		}
		key, names := encoded.Names()
		source := s.catalog.DefineSource(key)
		workspace.fields = s.catalog.DefineFields(workspace.fields[:0], source, names)
		numbered = row.AppendResolvedRow(numbered, encoded, source, workspace.fields)
		resolution = row.AppendResolution(resolution, source, workspace.fields)
	}
	workspace.numbered, workspace.resolution = numbered, resolution
	return append([]byte(nil), numbered...), append([]byte(nil), resolution...)
}

// CheckBatch examines a well-formed batch before the leader appends it. It returns the ordinals of the rows
// that would raise the number of series above seriesLimit, where 0 means no limit. It returns an error if
// the batch is untrusted and uses an ID that is not defined.
func (s *Store) CheckBatch(command []byte, seriesLimit int) (refusedRows []int, err error) {
	header, rows, err := row.ParseBatch(command)
	if err != nil {
		return nil, err
	}
	// A new series takes at least a byte of the batch, so most batches cannot reach the limit.
	budget := seriesBudget{remaining: seriesLimit - s.catalog.SeriesCount()}
	checkLimit := seriesLimit > 0 && len(rows) > budget.remaining
	for ordinal := 0; len(rows) > 0 && (checkLimit || header.Untrusted); ordinal++ {
		var encoded row.Row
		encoded, rows = row.NextRow(rows)
		switch {
		case encoded.Named() && !header.HasNamedRows:
			return nil, fmt.Errorf("row %d is named, but the batch header declares no named rows", ordinal)
		case encoded.Named():
			if checkLimit && !s.reserveSeries(&budget, encoded) {
				refusedRows = append(refusedRows, ordinal)
			}
		case !header.Untrusted:
		case int(encoded.Source()) >= s.catalog.SourceCount():
			return nil, fmt.Errorf("row %d has the undefined source ID %d", ordinal, encoded.Source())
		case encoded.FieldLimit() > s.catalog.FieldCount(encoded.Source()):
			return nil, fmt.Errorf("row %d has the undefined field index %d of source %d",
				ordinal, encoded.FieldLimit()-1, encoded.Source())
		}
	}
	return refusedRows, nil
}

// seriesBudget tracks the series that a batch's accepted rows will define.
type seriesBudget struct {
	remaining int
	reserved  map[seriesName]struct{}
	// acceptedNames holds, by source key, the field names of the last accepted row. A repetition needs no lookups.
	acceptedNames map[string][]byte
}

type seriesName struct{ key, field string }

// reserveSeries reports whether the budget admits the new series of a named row, and if so deducts them.
func (s *Store) reserveSeries(budget *seriesBudget, named row.Row) bool {
	key, names := named.Names()
	if bytes.Equal(budget.acceptedNames[string(key)], names) {
		return true
	}
	source, sourceExists := s.catalog.LookupSource(key)
	keyText, rowNames := string(key), names
	var added []seriesName
	for len(names) > 0 && len(added) <= max(0, budget.remaining) {
		var name []byte
		name, names = row.NextName(names)
		if sourceExists {
			if _, exists := s.catalog.LookupField(source, name); exists {
				continue
			}
		}
		series := seriesName{key: keyText, field: string(name)}
		if _, exists := budget.reserved[series]; !exists {
			if budget.reserved == nil {
				budget.reserved = map[seriesName]struct{}{}
			}
			budget.reserved[series], added = struct{}{}, append(added, series)
		}
	}
	if len(added) > max(0, budget.remaining) {
		for _, series := range added {
			delete(budget.reserved, series)
		}
		return false
	}
	if budget.acceptedNames == nil {
		budget.acceptedNames = map[string][]byte{}
	}
	budget.remaining, budget.acceptedNames[keyText] = budget.remaining-len(added), rowNames
	return true
}
