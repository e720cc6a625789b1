package store

import (
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

// Apply applies the committed command at index, which exceeds that of every earlier call. It retains command,
// which must not change afterward. For a batch with named rows it returns their IDs (see row.NextResolution).
// A command that it cannot decode, such as a batch with a malformed row, has no effect, on every replica alike.
func (s *Store) Apply(index topology.LogIndex, command []byte) (resolution []byte) {
	if !row.IsBatch(command) {
		s.applyMaintenance(index, command)
		return nil
	}
	s.active.PrefetchSlots(command[min(len(command), row.BatchHeaderBytes):])
	header, rows, err := row.ParseCheckedBatch(command)
	if err != nil {
		s.shared.malformedBatches.Add(1)
		s.shared.options.Logger.Error("skipped a malformed log entry", "directory", s.directory.Path, "index", index, "error", err)
		return nil
	}
	s.raiseDirectoryEpoch(sharding.DirectoryEpochOf(header.Epoch))
	if header.HasNamedRows {
		rows, resolution = s.resolveNames(rows)
	}
	s.mutex.Lock()
	s.active.RecordIndex(index)
	hasOldRow := false
	var keptFingerprintSum uint64
	undefinedCount := s.active.AddRows(rows, s.catalog.Load(), s.floors.Readings, func(encoded row.Row) bool {
		hasOldRow = true
		isKept := isRowKept(s.keep, s.floors, s.catalog.Load(), encoded)
		if isKept && header.HasID && !header.ListsExpiredRows {
			keptFingerprintSum += dedup.FingerprintRow(encoded, s.catalog.Load())
		}
		return isKept
	})
	if keptFingerprintSum != 0 {
		s.addUnlistedBatch(unlistedBatch{header.Key, keptFingerprintSum})
	}
	if len(s.expiredSeries) > 0 {
		s.removeWrittenFromExpired(rows)
	}
	s.definitionStep = s.catalogState.lastStep // Only this goroutine, or an install instead of it, changes that.
	if header.HasID {
		answer := dedup.Answer{
			Omitted: row.ParseOmissions(command).Fingerprints, IsComplete: header.HasCompleteOmissions && s.shared.NeedsCompletenessRecord(header),
		}
		// No other batch can have a row below UnlistedFloor, and so a retry that needs this record.
		answer.ListsExpiredRows = header.ListsExpiredRows && (hasOldRow || len(answer.Omitted) > 0) && s.findUnlistedFloor(s.floors.Readings) != math.MinInt64
		s.active.AddBatch(s.shared.recent, header.Key, row.ParseSharedKey(command, header.Key), answer)
	}
	s.mutex.Unlock()
	if undefinedCount > 0 { // Only a leader before 0.5.0 appends them.
		s.shared.malformedBatches.Add(1)
		s.shared.options.Logger.Error("skipped rows with undefined source IDs", "directory", s.directory.Path, "index", index, "rows", undefinedCount)
	}
	return resolution
}

// maxCommandPrefetchBytes is where the processor's own prefetching takes over.
const maxCommandPrefetchBytes = 2048

// PrefetchCommand starts to load an entry's data, which has usually left the processor's cache by its commit.
// Called for several entries before the first is applied, it makes their cache misses overlap.
func PrefetchCommand(data []byte) {
	prefetch.Bytes(unsafe.Pointer(unsafe.SliceData(data)), min(len(data), maxCommandPrefetchBytes))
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
	numbered = workspace.numbered[:0]
	resolution = workspace.resolution[:0]
	s.catalogState.mutex.Lock()
	defer s.catalogState.mutex.Unlock()
	definitions := s.catalog.Load()
	startMark := definitions.Mark()
	startCount := len(s.active.DefinedFields)
	for unprefetched := rows; len(rows) > 0; {
		if len(rows) == len(unprefetched) {
			unprefetched = definitions.PrefetchSources(rows)
		}
		var encoded row.Row
		encoded, rows = row.NextRow(rows)
		if !encoded.Named() {
			numbered = append(numbered, encoded...)
			continue
		}
		key, names := encoded.Names()
		source := definitions.DefineSource(key)
		oldCount := row.FieldIndex(definitions.FieldCount(source))
		workspace.fields = definitions.DefineFields(workspace.fields[:0], source, names)
		if newCount := row.FieldIndex(definitions.FieldCount(source)); newCount > oldCount {
			defined := series.Range{First: series.MakeID(source, oldCount), Last: series.MakeID(source, newCount-1)}
			s.active.DefinedFields = append(s.active.DefinedFields, defined)
		}
		numbered = row.AppendResolvedRow(numbered, encoded, source, workspace.fields)
		resolution = row.AppendResolution(resolution, source, workspace.fields)
	}
	if definitions.Mark() != startMark {
		s.chargeCatalog()
		s.addDefinitionStep(&definitionStep{fields: slices.Clone(s.active.DefinedFields[startCount:])})
	}
	workspace.numbered = numbered
	workspace.resolution = resolution
	return append([]byte(nil), numbered...), append([]byte(nil), resolution...)
}
