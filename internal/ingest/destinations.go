package ingest

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// destinationIndex is an index in requestState.destinations.
type destinationIndex int32

// noDestination marks a row that awaits its route, or that the directory has refused.
const noDestination destinationIndex = -1

// destinationState describes the rows that a request has for one destination.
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
	// schemaChecksum covers the rows that the line parser has numbered.
	schemaChecksum row.SchemaChecksum
	omittedRows    row.Fingerprints
	// omittedLines describes the last elements of omittedRows. They are reported unless another attempt has stored them.
	omittedLines []omittedLine
	// lookup is the one that has numbered rows of the part, or nil.
	lookup *partLookup
}

// useDestination returns the index of the state of destination. The first call fixes the epoch of its rows.
func (r *requestState) useDestination(destination sharding.Destination) destinationIndex {
	if missingCount := int(destination.Shard) + 1 - len(r.destinationsByShard); missingCount > 0 { // The shard was added.
		r.destinationsByShard = append(r.destinationsByShard, make([]destinationIndex, missingCount)...)
	}
	first := r.destinationsByShard[destination.Shard] - 1
	for index := first; index != noDestination; index = r.destinations[index].next {
		if r.destinations[index].Generation == destination.Generation {
			return index
		}
	}
	epoch := sharding.JoinEpochs(r.directoryEpoch, r.writer.router.LoadEpoch(destination.Shard))
	r.destinations = append(r.destinations, destinationState{Destination: destination, epoch: epoch, next: first})
	r.destinationsByShard[destination.Shard] = destinationIndex(len(r.destinations))
	return destinationIndex(len(r.destinations) - 1)
}

// findState returns the state from which part was built.
func (r *requestState) findState(part *replica.Part) *destinationState {
	header, _, _ := row.ParseBatch(part.Command) // splitRows has written the header.
	state := &r.destinations[r.destinationsByShard[part.Shard]-1]
	for state.DeriveBatchKey(r.key).ID != header.Key.ID {
		state = &r.destinations[state.next]
	}
	return state
}

// unroutedRow is a named row that awaits the route of a demand.
type unroutedRow struct{ record, demand int32 }

// findRoutes returns the routes of requestState.demands, all of one directory epoch. It gives up the CPU slot if it must wait.
func (r *requestState) findRoutes() ([]sharding.Route, sharding.DirectoryEpoch, error) {
	demands := r.demands.ListDemands()
	if routes, epoch, ok := r.writer.router.FindCachedRoutes(demands); ok {
		return routes, epoch, nil
	}
	r.releaseSlots()
	resolveRoutes := r.writer.router.ResolveRoutesWithoutReserving
	if r.hasID {
		resolveRoutes = r.writer.router.ResolveRoutes
	}
	routes, epoch, err := resolveRoutes(demands, r.deadline)
	if err != nil {
		return nil, 0, newError(Rejected, "this node could not look up the shard of a turbine: %v; nothing was stored, send the batch again", err)
	}
	return routes, epoch, nil
}

var errRebuiltDirectory = newError(Rejected, "the directory was rebuilt during the request; nothing was stored, send the batch again")

// routeRows gives every row its destination, before any part is sent and in one directory epoch. Otherwise a
// shard could record the batch ID for some of its rows, and take the complete retry for a duplicate.
func (r *requestState) routeRows() error {
	if len(r.unroutedRows) == 0 {
		return nil
	}
	routes, epoch, err := r.findRoutes()
	if err != nil {
		return err
	}
	if epoch != r.directoryEpoch {
		if len(r.namedHashes) < len(r.records) {
			return errRebuiltDirectory
		}
		r.directoryEpoch = epoch
		for index := range r.destinations {
			r.destinations[index].epoch = sharding.JoinEpochs(epoch, r.destinations[index].epoch)
		}
	}
	var reservedRoutes map[int]sharding.Route
	if r.hasID {
		reservedRoutes, err = r.findReservedRoutes(r.demands.ListDemands(), routes, epoch)
		if err != nil {
			return err
		}
	}
	for _, unrouted := range r.unroutedRows {
		record := &r.records[unrouted.record]
		route := routes[unrouted.demand]
		if route.Shard == sharding.NoShard {
			if len(reservedRoutes) == 0 {
				r.rejectLine(int(record.line), directoryLimitProblem, nil)
			}
			r.readingCount -= int(record.readingCount)
			continue
		}
		record.destination = r.useRoute(route)
	}
	if len(reservedRoutes) > 0 {
		r.omitReservedRows(reservedRoutes)
	}
	return nil
}

// useRoute is useDestination for a route from the directory.
func (r *requestState) useRoute(route sharding.Route) destinationIndex {
	index := r.useDestination(route.Destination)
	state := &r.destinations[index]
	state.epoch = min(state.epoch, route.Epoch)
	return index
}

// addDemands adds the keys of the named rows to requestState.demands.
func (r *requestState) addDemands(rows []byte, visit func(demandIndex, rowOrdinal int)) {
	for ordinal := 0; len(rows) > 0; ordinal++ {
		var current row.Row
		current, rows = row.NextRow(rows)
		if !current.Named() {
			continue
		}
		sourceKey, _ := current.Names()
		if key := r.writer.layout.FindKey(sourceKey); key != (sharding.Key{}) {
			visit(r.demands.AddRow(key, current.CountNames(), current.Timestamp()), ordinal)
		}
	}
}

// renewEpoch moves a part of named rows to its shard's new epoch, and reports whether they all still belong to it.
func (r *requestState) renewEpoch(part *replica.Part, state *destinationState) bool {
	epoch := r.writer.router.LoadEpoch(part.Shard)
	r.demands.Reset()
	r.addDemands(part.Command[row.BatchHeaderBytes:], func(int, int) {})
	routes, _, err := r.findRoutes()
	if err != nil || slices.ContainsFunc(routes, func(route sharding.Route) bool { return route.Destination != state.Destination }) {
		return false
	}
	state.epoch = epoch
	return true
}

// linkRecords lists the records of each destination, and sums their sizes.
func (r *requestState) linkRecords() {
	for index := range r.records {
		record := &r.records[index]
		if record.destination == noDestination {
			continue
		}
		state := &r.destinations[record.destination]
		if state.rowCount == 0 {
			state.firstRecord = int32(index)
		} else {
			r.records[state.lastRecord].next = int32(index)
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
func (r *requestState) splitRows() error {
	if r.sumStagedBytes() >= maxRowsBytes {
		return errRowsSize
	}
	if err := r.chargeBytes(int64(r.recordBytes())); err != nil {
		return err
	}
	if err := r.routeRows(); err != nil {
		return err
	}
	r.linkRecords()
	spareBytes := 0 // It lets sendBatches extend a command without a copy.
	if r.hasSharedKey {
		spareBytes = row.SharedKeyBytes
	}
	commands, err := r.allocateBuffer(r.sumStagedBytes() + len(r.destinations)*(row.BatchHeaderBytes+spareBytes))
	if err != nil {
		return err
	}
	offset := 0
	for index := range r.destinations {
		state := &r.destinations[index]
		if state.rowCount == 0 && len(state.omittedRows) == 0 {
			continue
		}
		end := offset + row.BatchHeaderBytes + state.sizeBytes
		state.command = commands[offset : offset+row.BatchHeaderBytes : end]
		r.putHeader(state.command, state)
		r.parts = append(r.parts, replica.Part{Shard: state.Shard, Command: commands[offset : end : end+spareBytes]})
		offset = end + spareBytes
	}
	r.visitStagedRows(func(record *rowRecord, encoded []byte) {
		if record.destination != noDestination {
			state := &r.destinations[record.destination]
			state.command = append(state.command, encoded...)
		}
	})
	r.freeStaging()
	return r.chargeOmissions()
}

func (r *requestState) putHeader(command []byte, state *destinationState) {
	header := row.BatchHeader{
		Key: state.DeriveBatchKey(r.key), HasID: r.hasID, HasNamedRows: state.namedRowCount > 0, Epoch: state.epoch, HasCompleteOmissions: r.hasID,
		ListsExpiredRows: r.listsExpiredRows,
	}
	row.PutBatchHeader(command, header)
}

func (r *requestState) resetDestinations() {
	for index := range r.destinations {
		r.destinationsByShard[r.destinations[index].Shard] = 0
	}
	clear(r.destinations)
	r.destinations = r.destinations[:0]
	r.unroutedRows = r.unroutedRows[:0]
	r.refusedTurbines = nil
	r.hasOmittedLines = false
	r.demands.Reset()
}
