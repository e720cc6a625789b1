package ingest

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A retry, or any request behind a round-robin proxy, can reach a node that has not cached its sources. Rows with names would
// cost every replica several times as much as numbered ones, just when the cluster is overloaded. So the node first asks
// the leaders for the IDs. It caches them whatever becomes of the write (journal/source-lookup.md).

const (
	// maxLookupBytes bounds the keys in the lookup of one part. Further sources keep their names.
	maxLookupBytes = 1 << 20
	// With less than minLookupTime to spare, a lookup is omitted.
	minLookupTime = 100 * time.Millisecond
)

// partLookup is the lookup for the named rows of one part.
type partLookup struct {
	part  *replica.Part
	state *destinationState
	// request lists the source keys, and descriptions is its answer.
	request      []byte
	descriptions row.Descriptions
	// keyOrdinals holds, for each named row, the position of its source key in the lookup.
	keyOrdinals []int32
	// numberedCommand is the part's command with every row numbered whose series exist.
	numberedCommand []byte
}

// lookUpUncachedSources numbers the named rows of parts whose series exist, if the cache lacks one of their sources.
func (r *requestState) lookUpUncachedSources() error {
	if len(r.namedHashes) == 0 || !r.writer.config.Format.Allows(topology.Format6) {
		return nil
	}
	if r.hasOnlyNewSources {
		return r.reenterWindow(int(sumCommandBytes(r.parts)))
	}
	var lookups []partLookup
	var requests []replica.Part
	stalls := r.flow.loadStalls()
	for index := range r.parts {
		lookup := partLookup{part: &r.parts[index], state: r.findState(&r.parts[index])}
		if !stalls.Includes(lookup.part.Shard) && r.hasUncachedSource(lookup.state) {
			lookup.request = lookup.encodeRequest()
			requests = append(requests, replica.Part{Shard: lookup.part.Shard, Command: lookup.request})
			lookups = append(lookups, lookup)
		}
	}
	if len(lookups) == 0 {
		return nil
	}
	isOverloaded, err := r.sendLookups(requests, int(sumCommandBytes(r.parts)))
	if err != nil {
		return err
	}
	slotErr := r.acquireSlot()
	r.beginLearning()
	for index := range lookups {
		if requests[index].Outcome == replica.Described {
			r.numberRows(&lookups[index], requests[index].Resolution)
		}
	}
	r.finishLearning()
	for _, lookup := range lookups {
		if lookup.numberedCommand != nil {
			lookup.part.Command = append(lookup.part.Command[:0], lookup.numberedCommand...)
			r.putHeader(lookup.part.Command, lookup.state)
		}
	}
	if isOverloaded { // Rows with names would cost several times as much, and probably time out too.
		return ErrQueueFull
	}
	return slotErr
}

// reenterWindow follows a possible wait for the directory, during which the write window did not count the request.
func (r *requestState) reenterWindow(sizeBytes int) error {
	if r.windowSlot.IsHeld() || r.isBackfill() {
		return nil
	}
	r.slot.Release()
	return r.enterWindow(sizeBytes)
}

// findLookupDeadline leaves the request its minCommitTime, since a lookup is optional. Once requests are delayed it is not:
// each would be too late for one, and its names would add to the delay.
func (r *requestState) findLookupDeadline() time.Time {
	if time.Since(r.receiveTime) >= longQueueDelay || r.flow.window.IsShedding(admission.LiveWrite) {
		return r.findStepDeadline()
	}
	return r.deadline.Add(-minCommitTime)
}

// sendLookups releases the request's core, and gives requests their outcomes unless too little time is left.
// isOverloaded means that they have timed out while writes queue. sizeBytes is the request's size in the write window.
func (r *requestState) sendLookups(requests []replica.Part, sizeBytes int) (isOverloaded bool, err error) {
	r.slot.Release()
	if err := r.reenterWindow(sizeBytes); err != nil {
		return false, err
	}
	deadline := r.findLookupDeadline()
	if time.Until(deadline) < minLookupTime {
		return false, nil
	}
	r.writer.config.Engine.Write(requests, deadline, r.isBackfill())
	return !time.Now().Before(deadline) && (r.hasQueued || r.flow.window.IsShedding(admission.LiveWrite)), nil
}

func (r *requestState) hasUncachedSource(state *destinationState) bool {
	if state.namedRowCount == 0 {
		return false
	}
	next := state.firstRecord
	for range state.rowCount {
		record := &r.records[next]
		if record.hashIndex >= 0 {
			cached := r.cache.readSource(r.cache.findNumber(r.namedHashes[record.hashIndex]))
			if cached.layout == nil || cached.epoch != state.epoch {
				return true
			}
		}
		next = record.next
	}
	return false
}

// encodeRequest returns the lookup command, and sets keyOrdinals.
func (l *partLookup) encodeRequest() []byte {
	command := store.BeginSourceLookup(l.state.epoch)
	ordinalByKey := map[string]int32{}
	l.keyOrdinals = make([]int32, 0, l.state.namedRowCount)
	for rows := l.part.Command[row.BatchHeaderBytes:]; len(rows) > 0; {
		var current row.Row
		current, rows = row.NextRow(rows)
		if !current.Named() {
			continue
		}
		key, _ := current.Names()
		ordinal, isListed := ordinalByKey[string(key)]
		if !isListed {
			ordinal = int32(len(ordinalByKey))
			if len(command) < maxLookupBytes {
				ordinalByKey[string(key)] = ordinal
				command = wire.AppendBytes(command, key)
			}
		}
		l.keyOrdinals = append(l.keyOrdinals, ordinal)
	}
	return command
}

// numberRows sets numberedCommand from the leader's answer, updates the records and the state of the part, and queues the IDs for the cache.
func (r *requestState) numberRows(lookup *partLookup, answer []byte) {
	descriptions, err := row.DecodeDescriptions(answer)
	if err != nil || len(descriptions.Names) == 0 {
		return
	}
	table := newNameTable(descriptions.Names)
	state, keyOrdinals := lookup.state, lookup.keyOrdinals
	lookup.descriptions = descriptions
	state.lookup = lookup
	firstResolved := len(r.resolvedRows)
	command := append(make([]byte, 0, len(lookup.part.Command)/4), lookup.part.Command[:row.BatchHeaderBytes]...)
	for rows, next := lookup.part.Command[row.BatchHeaderBytes:], state.firstRecord; len(rows) > 0; next = r.records[next].next {
		var current row.Row
		current, rows = row.NextRow(rows)
		start := len(command)
		if current.Named() {
			if ordinal := int(keyOrdinals[0]); ordinal < len(descriptions.Sources) {
				command = r.appendNumberedRow(command, current, &r.records[next], state, table, &descriptions.Sources[ordinal])
			}
			keyOrdinals = keyOrdinals[1:]
		}
		if len(command) == start {
			command = append(command, current...)
		}
	}
	lookup.numberedCommand = command
	groupBySpelling(r.resolvedRows[firstResolved:], r.resolvedGroups)
}

// appendNumberedRow appends nothing if named has a new field, or is the shorter form. So a command never grows.
func (r *requestState) appendNumberedRow(
	command []byte, named row.Row, record *rowRecord, state *destinationState, table *nameTable, source *row.DescribedSource,
) []byte {
	key, names := named.Names()
	start := len(r.resolvedIndexes)
	indexes, checksum, isComplete := table.appendIndexes(r.resolvedIndexes, source, key, names)
	if !isComplete {
		return command
	}
	extended := row.AppendResolvedRow(command, named, source.ID, indexes[start:])
	if len(extended)-len(command) > len(named) {
		return command
	}
	r.resolvedIndexes = indexes
	resolved := r.addResolvedRow(record, state, source.ID, named, indexes[start:])
	// A spelling of remote write has one field. A scope's entries of the cache hold only fields that it has checked.
	if r.hasTextLines && table.hasOnlyLineNames && !r.scope.HasFieldMatchers() {
		resolved.described = source.Fields
		resolved.describedNames = table
	}
	record.hashIndex = -1
	record.nameChecksum = checksum
	state.namedRowCount--
	r.numberedRowCount++
	return extended
}
