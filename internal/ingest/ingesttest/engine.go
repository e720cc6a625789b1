// Package ingesttest provides an in-memory stand-in for the replication engine.
package ingesttest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
)

// Reading identifies a reading. Series has the form field{name=value,name=value}.
type Reading struct {
	Series    string
	Timestamp int64
}

// Engine applies parts to a map. Its zero value is ready. Set its exported fields
// while no Write is running.
type Engine struct {
	SeriesLimit int // Per shard; 0 for none.
	// Floor, unless 0, is the timestamp below which rows are expired.
	Floor int64
	// Intercept, if set, replaces the handling of a part, other than a source lookup. apply is the normal handling.
	Intercept func(part *replica.Part, backfill bool, apply func())

	mutex            sync.Mutex
	epoch            uint32
	shards           map[topology.ShardID]*shard
	readings         map[Reading]string
	namedRowCount    int
	lookupCount      int
	schemaMatchCount int
}

type shard struct {
	// names answers source lookups. It assigns the same IDs as sources.
	names       *catalog.Catalog
	sourceIDs   map[string]row.SourceID
	sources     []*source
	seriesCount int
	contentByID map[uint64]uint64
	// omissionsByID serves to recognize a canceled ID, and the omitted rows of a retry if they have names.
	omissionsByID map[uint64]row.Fingerprints
}

type source struct {
	indexes    map[string]row.FieldIndex
	series     []string
	hash       row.SourceHash
	nameHashes []uint64
}

// PendingWriteBytes returns 0, so admission never waits for this engine.
func (e *Engine) PendingWriteBytes() int64 { return 0 }

// Readings returns the formatted value of every reading.
func (e *Engine) Readings() map[Reading]string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return maps.Clone(e.readings)
}

// ClearReadings forgets every reading, and keeps the IDs.
func (e *Engine) ClearReadings() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.readings = nil
}

// NamedRowCount returns the number of named rows that have been applied.
func (e *Engine) NamedRowCount() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.namedRowCount
}

// SchemaMatchCount returns the number of parts whose schema checksum has made a pass over their values unnecessary.
func (e *Engine) SchemaMatchCount() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.schemaMatchCount
}

// ChangeEpoch forgets every source ID and batch ID, and keeps the readings.
func (e *Engine) ChangeEpoch() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.epoch++
	e.shards = nil
}

// RollBackIDs is ChangeEpoch in the same epoch, as after a loss that nobody has noticed.
func (e *Engine) RollBackIDs() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.shards = nil
}

// Write implements ingest.Engine.
func (e *Engine) Write(parts []replica.Part, _ time.Time, backfill bool) {
	for index := range parts {
		part := &parts[index]
		switch {
		case store.IsSourceLookup(part.Command):
			e.describeSources(part)
		case e.Intercept == nil:
			e.applyPart(part)
		default:
			e.Intercept(part, backfill, func() { e.applyPart(part) })
		}
	}
}

// LookupCount returns the number of source lookups that have been answered.
func (e *Engine) LookupCount() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.lookupCount
}

func (e *Engine) describeSources(part *replica.Part) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.lookupCount++
	if epoch, _ := store.ParseEpoch(part.Command); epoch != e.epoch {
		part.Outcome = replica.StaleEpoch
		return
	}
	part.Outcome = replica.Described
	part.Resolution = e.findShard(part.Shard).names.DescribeSources(store.ListLookupKeys(part.Command)).Encode()
}

func (e *Engine) applyPart(part *replica.Part) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	header, rows, err := row.ParseBatch(part.Command)
	if err != nil {
		panic(err)
	}
	summary, err := row.Validate(rows)
	if err != nil || summary.RowCount == 0 && len(part.Command) == row.BatchHeaderBytes && !header.IsLookup || header.HasNamedRows != (summary.NamedRowCount > 0) || summary.Times.Max > header.Key.MaxTimestamp {
		panic(fmt.Sprintf("header %+v does not describe rows %+v (error: %v)", header, summary, err))
	}
	target := e.findShard(part.Shard)
	part.Epoch = e.epoch
	part.Outcome = replica.Committed
	if header.Epoch != e.epoch {
		part.Outcome = replica.StaleEpoch
		return
	}
	hasOtherNames := part.NameChecksum != 0 && part.NameChecksum != target.checksumNames(rows)
	if part.SchemaChecksum != 0 && part.SchemaChecksum == target.names.ChecksumSchemas(rows) {
		e.schemaMatchCount++
		if hasOtherNames {
			panic(fmt.Sprintf("schema checksum %x matches, but name checksum %x does not", part.SchemaChecksum, part.NameChecksum))
		}
	}
	if hasOtherNames {
		part.Outcome = replica.Dropped
		return
	}
	refusedRows, err := target.checkRows(rows, e.SeriesLimit)
	if err != nil {
		part.Outcome = replica.Invalid
		part.Reason = err.Error()
		return
	}
	if expiredRows := store.FindRowsBelow(rows, e.Floor); e.Floor != 0 && len(expiredRows) > 0 {
		part.Outcome, part.RefusedRows = replica.Expired, expiredRows
		if header.ListsExpiredRows {
			part.ExpiredFingerprints = dedup.FingerprintRows(rows, expiredRows, target.names)
		}
		return
	}
	part.RefusedRows = refusedRows
	content, isRetry := target.contentByID[header.Key.ID]
	switch {
	case len(part.RefusedRows) > 0:
		part.Outcome = replica.SeriesLimit
	case isRetry && content != header.Key.Content:
		part.Outcome = replica.Conflict
	case isRetry && bytes.Equal(target.omissionsByID[header.Key.ID], binary.LittleEndian.AppendUint64(nil, row.CancellationFingerprint)):
		part.Outcome = replica.Omitted
	case isRetry:
		if part.RefusedRows = findOmittedRows(rows, target.omissionsByID[header.Key.ID]); len(part.RefusedRows) > 0 {
			part.Outcome = replica.Omitted
			return
		}
		omissions := row.ParseOmissions(part.Command).Fingerprints
		if recorded := findOmissions(omissions, target.omissionsByID[header.Key.ID]); len(recorded) < omissions.Len() {
			part.Repetition = &frame.Repetition{ReadingsFloor: math.MinInt64, RecordedOmissions: recorded}
		}
	case header.IsLookup:
		part.Outcome = replica.Absent
	default:
		if header.HasID {
			target.omissionsByID[header.Key.ID] = bytes.Clone(row.ParseOmissions(part.Command).Fingerprints)
			target.contentByID[header.Key.ID] = header.Key.Content
		}
		part.Resolution = e.applyRows(target, rows)
	}
}

func findOmittedRows(rows []byte, omissions row.Fingerprints) (ordinals []int) {
	var fingerprints row.Fingerprints
	for len(rows) > 0 {
		var current row.Row
		current, rows = row.NextRow(rows)
		if current.Named() {
			fingerprints = fingerprints.AppendRow(current)
		} else {
			fingerprints = binary.LittleEndian.AppendUint64(fingerprints, 0) // It matches no omission.
		}
	}
	return findOmissions(fingerprints, omissions)
}

// findOmissions returns the ordinals of the fingerprints that are in omissions.
func findOmissions(fingerprints, omissions row.Fingerprints) (ordinals []int) {
	isOmitted := map[uint64]bool{}
	for index := range omissions.Len() {
		isOmitted[omissions.At(index)] = true
	}
	for ordinal := range fingerprints.Len() {
		if isOmitted[fingerprints.At(ordinal)] {
			ordinals = append(ordinals, ordinal)
		}
	}
	return ordinals
}

func (e *Engine) findShard(id topology.ShardID) *shard {
	if e.readings == nil {
		e.readings = map[Reading]string{}
	}
	if e.shards == nil {
		e.shards = map[topology.ShardID]*shard{}
	}
	if e.shards[id] == nil {
		e.shards[id] = &shard{names: catalog.New(), sourceIDs: map[string]row.SourceID{}, contentByID: map[uint64]uint64{}, omissionsByID: map[uint64]row.Fingerprints{}}
	}
	return e.shards[id]
}

func (s *shard) checkRows(rows []byte, seriesLimit int) (refusedRows []int, err error) {
	seriesCount := s.seriesCount
	for ordinal := 0; len(rows) > 0; ordinal++ {
		var current row.Row
		current, rows = row.NextRow(rows)
		if !current.Named() {
			if id := int(current.Source()); id >= len(s.sources) || current.FieldLimit() > len(s.sources[id].series) {
				return nil, fmt.Errorf("row %d has an unknown source ID or field index", ordinal)
			}
			continue
		}
		key, names := current.Names()
		id, isDefined := s.sourceIDs[string(key)]
		newCount := 0
		for len(names) > 0 {
			var name []byte
			name, names = row.NextName(names)
			if !isDefined || !s.sources[id].hasField(name) {
				newCount++
			}
		}
		if seriesLimit > 0 && seriesCount+newCount > seriesLimit {
			refusedRows = append(refusedRows, ordinal)
		} else {
			seriesCount += newCount
		}
	}
	return refusedRows, nil
}

// checksumNames returns 0 if an ID is not defined.
func (s *shard) checksumNames(rows []byte) (checksum row.NameChecksum) {
	for len(rows) > 0 {
		var current row.Row
		current, rows = row.NextRow(rows)
		if current.Named() {
			continue
		}
		if id := int(current.Source()); id >= len(s.sources) || current.FieldLimit() > len(s.sources[id].series) {
			return 0
		}
		defined := s.sources[current.Source()]
		for field := range current.Fields() {
			checksum += defined.hash.ChecksumField(field, defined.nameHashes[field])
		}
	}
	return checksum
}

func (s *source) hasField(name []byte) bool {
	_, found := s.indexes[string(name)]
	return found
}

func (e *Engine) applyRows(target *shard, rows []byte) (resolution []byte) {
	for len(rows) > 0 {
		var current row.Row
		current, rows = row.NextRow(rows)
		if current.Named() {
			id, fields := target.defineNames(current)
			resolution = row.AppendResolution(resolution, id, fields)
			current = row.AppendResolvedRow(nil, current, id, fields)
			e.namedRowCount++
		}
		series := target.sources[current.Source()].series
		for cursor := current.Values(); cursor.Next(); {
			e.readings[Reading{series[cursor.Field], current.Timestamp()}] = cursor.Value.String()
		}
	}
	return resolution
}

func (s *shard) defineNames(named row.Row) (id row.SourceID, fields []row.FieldIndex) {
	key, names := named.Names()
	s.names.DefineFields(nil, s.names.DefineSource(key), names)
	id, found := s.sourceIDs[string(key)]
	if !found {
		id = row.SourceID(len(s.sources))
		s.sourceIDs[string(key)] = id
		s.sources = append(s.sources, &source{indexes: map[string]row.FieldIndex{}, hash: row.HashSource(id, row.HashName(key))})
	}
	defined := s.sources[id]
	for len(names) > 0 {
		var name []byte
		name, names = row.NextName(names)
		if !defined.hasField(name) {
			defined.indexes[string(name)] = row.FieldIndex(len(defined.series))
			defined.series = append(defined.series, FormatSeries(name, key))
			defined.nameHashes = append(defined.nameHashes, row.HashName(name))
			s.seriesCount++
		}
		fields = append(fields, defined.indexes[string(name)])
	}
	return id, fields
}

// FormatSeries returns the Reading.Series of a field and a source key.
func FormatSeries(field, key []byte) string {
	var labels []string
	if err := row.VisitLabels(key, func(name, value []byte) {
		labels = append(labels, string(name)+"="+string(value))
	}); err != nil {
		panic(err)
	}
	return string(field) + "{" + strings.Join(labels, ",") + "}"
}
