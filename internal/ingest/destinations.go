package ingest

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// destinationIndex is an index in batch.destinations.
type destinationIndex int32

// noDestination marks a row that awaits its route, or that the directory has refused.
const noDestination destinationIndex = -1

// destinationState describes the rows that a batch has for one destination.
type destinationState struct {
	sharding.Destination
	epoch sharding.Epoch
	// next is the state of another generation on the same shard, or noDestination.
	next                    destinationIndex
	rowCount, namedRowCount int
	firstRecord, lastRecord int32
	sizeBytes               int
	command                 []byte
	unjoinedCommand         []byte // Set while the part has a joined command.
	omittedRows             row.Fingerprints
	// omittedLines describes the last elements of omittedRows. They are reported unless another attempt has stored them.
	omittedLines []omittedLine
	// lookup is the one that has numbered rows of the part, or nil.
	lookup *partLookup
}

// useDestination returns the index of the state of destination. The first call fixes the epoch of its rows.
func (b *batch) useDestination(destination sharding.Destination) destinationIndex {
	first := b.destinationsByShard[destination.Shard] - 1
	for index := first; index != noDestination; index = b.destinations[index].next {
		if b.destinations[index].Generation == destination.Generation {
			return index
		}
	}
	epoch := sharding.JoinEpochs(b.directoryEpoch, b.writer.router.LoadEpoch(destination.Shard))
	b.destinations = append(b.destinations, destinationState{Destination: destination, epoch: epoch, next: first})
	b.destinationsByShard[destination.Shard] = destinationIndex(len(b.destinations))
	return destinationIndex(len(b.destinations) - 1)
}

// findState returns the state from which part was built.
func (b *batch) findState(part *replica.Part) *destinationState {
	header, _, _ := row.ParseBatch(part.Command) // splitRows has written the header.
	state := &b.destinations[b.destinationsByShard[part.Shard]-1]
	for state.DeriveBatchKey(b.key).ID != header.Key.ID {
		state = &b.destinations[state.next]
	}
	return state
}

// unroutedRow is a named row that awaits the route of a demand.
type unroutedRow struct{ record, demand int32 }

// findRoutes returns the routes of batch.demands, all of one directory epoch. It gives up the CPU slot if it must wait.
func (b *batch) findRoutes() ([]sharding.Route, sharding.DirectoryEpoch, error) {
	demands := b.demands.ListDemands()
	if routes, epoch, ok := b.writer.router.FindCachedRoutes(demands); ok {
		return routes, epoch, nil
	}
	b.slot.Release()
	resolveRoutes := b.writer.router.ResolveRoutesWithoutReserving
	if b.hasID {
		resolveRoutes = b.writer.router.ResolveRoutes
	}
	routes, epoch, err := resolveRoutes(demands, b.deadline)
	if err != nil {
		return nil, 0, newError(Rejected, "a new turbine has no shard yet: %v; nothing was stored, send the batch again", err)
	}
	return routes, epoch, nil
}

var errRebuiltDirectory = newError(Rejected, "the directory was rebuilt during the request; nothing was stored, send the batch again")

// routeRows gives every row its destination, before any part is sent and in one directory epoch. Otherwise a
// shard could record the batch ID for some of its rows, and take the complete retry for a duplicate.
func (b *batch) routeRows() error {
	if len(b.unroutedRows) == 0 {
		return nil
	}
	routes, epoch, err := b.findRoutes()
	if err != nil {
		return err
	}
	if epoch != b.directoryEpoch {
		if len(b.namedHashes) < len(b.records) {
			return errRebuiltDirectory
		}
		b.directoryEpoch = epoch
		for index := range b.destinations {
			b.destinations[index].epoch = sharding.JoinEpochs(epoch, b.destinations[index].epoch)
		}
	}
	var reservedRoutes map[int]sharding.Route
	if b.hasID {
		reservedRoutes, err = b.findReservedRoutes(b.demands.ListDemands(), routes, epoch)
		if err != nil {
			return err
		}
	}
	for _, unrouted := range b.unroutedRows {
		record := &b.records[unrouted.record]
		route := routes[unrouted.demand]
		if route.Shard == sharding.NoShard {
			if len(reservedRoutes) == 0 {
				b.rejectLine(int(record.line), directoryLimitProblem, nil)
			}
			b.readingCount -= int(record.readingCount)
			continue
		}
		record.destination = b.useRoute(route)
	}
	if len(reservedRoutes) > 0 {
		b.omitReservedRows(reservedRoutes)
	}
	return nil
}

// useRoute is useDestination for a route from the directory.
func (b *batch) useRoute(route sharding.Route) destinationIndex {
	index := b.useDestination(route.Destination)
	state := &b.destinations[index]
	state.epoch = min(state.epoch, route.Epoch)
	return index
}

// addDemands adds the keys of the named rows to batch.demands.
func (b *batch) addDemands(rows []byte, visit func(demandIndex, rowOrdinal int)) {
	for ordinal := 0; len(rows) > 0; ordinal++ {
		var current row.Row
		current, rows = row.NextRow(rows)
		if !current.Named() {
			continue
		}
		sourceKey, _ := current.Names()
		if key := b.writer.layout.FindKey(sourceKey); key != (sharding.Key{}) {
			visit(b.demands.AddRow(key, current.CountNames(), current.Timestamp()), ordinal)
		}
	}
}

// renewEpoch moves a part of named rows to its shard's new epoch, and reports whether they all still belong to it.
func (b *batch) renewEpoch(part *replica.Part, state *destinationState) bool {
	epoch := b.writer.router.LoadEpoch(part.Shard)
	b.demands.Reset()
	b.addDemands(part.Command[row.BatchHeaderBytes:], func(int, int) {})
	routes, _, err := b.findRoutes()
	if err != nil || slices.ContainsFunc(routes, func(route sharding.Route) bool { return route.Destination != state.Destination }) {
		return false
	}
	state.epoch = epoch
	return true
}

// linkRecords lists the records of each destination, and sums their sizes.
func (b *batch) linkRecords() {
	for index := range b.records {
		record := &b.records[index]
		if record.destination == noDestination {
			continue
		}
		state := &b.destinations[record.destination]
		if state.rowCount == 0 {
			state.firstRecord = int32(index)
		} else {
			b.records[state.lastRecord].next = int32(index)
		}
		state.lastRecord = int32(index)
		state.rowCount++
		state.sizeBytes += int(record.sizeBytes)
		if record.hashIndex >= 0 {
			state.namedRowCount++
		}
	}
}

// splitRows builds parts from rows.
func (b *batch) splitRows() error {
	if b.sumStagedBytes() >= maxRowsBytes {
		return errRowsSize
	}
	if err := b.chargeBytes(int64(b.recordBytes())); err != nil {
		return err
	}
	if err := b.routeRows(); err != nil {
		return err
	}
	b.linkRecords()
	commands, err := b.allocateBuffer(b.sumStagedBytes() + len(b.destinations)*row.BatchHeaderBytes)
	if err != nil {
		return err
	}
	offset := 0
	for index := range b.destinations {
		state := &b.destinations[index]
		if state.rowCount == 0 && len(state.omittedRows) == 0 {
			continue
		}
		end := offset + row.BatchHeaderBytes + state.sizeBytes
		state.command = commands[offset : offset+row.BatchHeaderBytes : end]
		b.putHeader(state.command, state)
		b.parts = append(b.parts, replica.Part{Shard: state.Shard, Command: commands[offset:end:end]})
		offset = end
	}
	b.visitStagedRows(func(record *rowRecord, encoded []byte) {
		if record.destination != noDestination {
			state := &b.destinations[record.destination]
			state.command = append(state.command, encoded...)
		}
	})
	b.freeStaging()
	return b.chargeOmissions()
}

func (b *batch) putHeader(command []byte, state *destinationState) {
	header := row.BatchHeader{
		Key: state.DeriveBatchKey(b.key), HasID: b.hasID, HasNamedRows: state.namedRowCount > 0, Epoch: state.epoch, HasCompleteOmissions: b.hasID,
	}
	row.PutBatchHeader(command, header)
}

func (b *batch) resetDestinations() {
	for index := range b.destinations {
		b.destinationsByShard[b.destinations[index].Shard] = 0
	}
	clear(b.destinations)
	b.destinations = b.destinations[:0]
	b.unroutedRows = b.unroutedRows[:0]
	b.refusedTurbines = nil
	b.hasOmittedLines = false
	b.demands.Reset()
}
