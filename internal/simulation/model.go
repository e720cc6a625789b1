package simulation

import (
	"bytes"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// committedEntry is an entry that some replica has applied.
type committedEntry struct {
	consensus.Entry
	request *request
}

// shardModel is the reference for one shard: the committed log, replayed into plain arrays.
type shardModel struct {
	s       *simulation
	shard   topology.ShardID
	entries []committedEntry
	// membership is the last committed one.
	membership consensus.Membership
	requests   map[string]*request
	// visibleIndex is the greatest index that an acknowledgment or a leader read has shown to a client.
	visibleIndex   topology.LogIndex
	floor          int64
	leaders        map[topology.Term]topology.ReplicaID
	lastLeaderTerm topology.Term
	// listedRanges holds the log indexes that any committed listing has covered.
	listedRanges segment.TimeSet
	// scratch is the expected state of the read that is being checked.
	scratch shardState
}

func newShardModel(s *simulation, shard topology.ShardID, founders []topology.NodeID) *shardModel {
	model := &shardModel{s: s, shard: shard, requests: map[string]*request{}, leaders: map[topology.Term]topology.ReplicaID{}}
	for _, node := range founders {
		model.membership.Voters = append(model.membership.Voters, topology.NewReplicaID(node, 0))
	}
	return model
}

// observeEntry checks that all replicas apply the same entry at each index, and each request at most once.
func (model *shardModel) observeEntry(node topology.NodeID, index topology.LogIndex, entry *consensus.Entry) {
	s := model.s
	if index <= topology.LogIndex(len(model.entries)) {
		if expected := model.entries[index-1]; expected.Term != entry.Term || !bytes.Equal(expected.Data, entry.Data) {
			s.fail("shard %d diverged: node %d applied index %d of term %d, another replica that of term %d", model.shard, node, index, entry.Term, expected.Term)
		}
		return
	}
	if index != topology.LogIndex(len(model.entries))+1 {
		s.fail("node %d applied index %d of shard %d, but no replica applied index %d", node, index, model.shard, len(model.entries)+1)
	}
	committed := committedEntry{Entry: *entry}
	switch entry.Kind {
	case consensus.EntryMembership:
		decoder := wire.NewDecoder(entry.Data)
		model.membership = consensus.DecodeMembership(&decoder)
	case consensus.EntryCommand:
		command := entry.Data[replica.RequestIDBytes:]
		if header, _, err := row.ParseBatch(command); err == nil && header.Epoch != consensus.EpochOf(entry.Term) {
			s.fail("index %d of shard %d holds source IDs of epoch %d in term %d", index, model.shard, header.Epoch, entry.Term)
		}
		if listing := store.ParseListing(command); listing != nil {
			model.observeListing(listing, index, entry.Term)
			break
		}
		committed.request = model.requests[string(store.FindProposedCommand(command))]
		model.recordApplied(committed.request, index, entry.Term)
	}
	s.log("shard %d: node %d applied index %d, term %d, kind %d", model.shard, node, index, entry.Term, entry.Kind)
	model.entries = append(model.entries, committed)
}

func (model *shardModel) recordApplied(r *request, index topology.LogIndex, term topology.Term) {
	s := model.s
	if r == nil {
		s.fail("index %d of shard %d holds a command that no client sent", index, model.shard)
	}
	switch b := r.batch; {
	case r.floors.Readings != 0: // Equal floors are equal commands, and applying one twice changes nothing.
		s.counts["retention applied"]++
		model.floor = max(model.floor, r.floors.Readings)
	case r.rejectedCount == r.sendCount:
		s.fail("batch %d was rejected, but took effect at index %d", b.number, index)
	case r.appliedIndex != 0 && !model.isExpired(b):
		s.fail("batch %d took effect at both index %d and index %d", b.number, r.appliedIndex, index)
	case b.term != 0 && b.term != term:
		s.fail("batch %d is fenced to term %d, but took effect in term %d", b.number, b.term, term)
	case b.rival != nil && b.rival.requests[0].appliedIndex != 0 && !model.isExpired(b.rival) && s.settings.clockRate == 1:
		s.fail("batch %d took effect at index %d under the ID of batch %d", b.number, index, b.rival.number)
	case slices.ContainsFunc(r.lines, func(l line) bool { return model.floor != 0 && convertSlot(l.slot) < model.floor }):
		s.fail("batch %d took effect at index %d with a line below the retention floor %d", b.number, index, model.floor)
	case r.deletion != nil:
		s.counts["deletion applied"]++
	}
	r.appliedIndex = index
}

// isExpired reports whether all of a batch's readings are past retention, so that its ID may be forgotten.
func (model *shardModel) isExpired(b *batch) bool { return b.hasID && b.key.MaxTimestamp < model.floor }

// mayBeExpired reports whether ordinals name lines of r that are below a retention floor which was sent.
func (model *shardModel) mayBeExpired(r *request, ordinals []int) bool {
	var floor int64
	for _, sent := range model.requests {
		floor = max(floor, sent.floors.Readings)
	}
	return len(ordinals) > 0 && !slices.ContainsFunc(ordinals, func(ordinal int) bool { return convertSlot(r.lines[ordinal].slot) >= floor })
}

func (model *shardModel) hasDeletion() bool {
	for _, sent := range model.requests {
		if sent.deletion != nil {
			return true
		}
	}
	return false
}

func (model *shardModel) checkOutcome(r *request, part *replica.Part) {
	s := model.s
	b := r.batch
	isRetention := r.floors.Readings != 0
	switch outcome := part.Outcome; {
	case outcome == replica.Unknown:
		s.counts["write outcome unknown"]++
		return
	case outcome == replica.Committed && isRetention:
		if model.floor < r.floors.Readings && s.forced == nil {
			s.fail("retention floor %d was acknowledged, but the committed floor is %d", r.floors.Readings, model.floor)
		}
		return
	case outcome == replica.Committed:
		s.counts["write acknowledged"]++
		if r.appliedIndex == 0 && !r.mayBeLost {
			s.fail("batch %d was acknowledged before it committed", b.number)
		}
		model.visibleIndex = max(model.visibleIndex, r.appliedIndex)
		return
	case outcome == replica.Rejected:
		s.counts["write rejected"]++
	case outcome == replica.Conflict && b.rival != nil && (b.rival.requests[0].appliedIndex != 0 || b.rival.requests[0].mayBeLost):
		s.counts["reused batch ID refused"]++
	case outcome == replica.StaleEpoch && s.forced != nil:
		s.counts["stale epoch refused"]++
	case outcome == replica.Dropped && model.hasDeletion():
		s.counts["dropped series refused"]++
	case outcome == replica.Dropped && s.settings.keepsCaches:
		s.counts["IDs of a lost history refused"]++
	case outcome == replica.SeriesLimit && (s.settings.seriesLimit > 0 || s.settings.nodeWithoutSeriesMemory != 0) && len(part.RefusedRows) > 0:
		s.counts["series over the limit refused"]++
	case outcome == replica.Expired && model.mayBeExpired(r, part.RefusedRows):
		s.counts["expired readings refused"]++
	default:
		s.fail("batch %d is valid, but has outcome %d: %s", b.number, outcome, part.Reason)
	}
	r.rejectedCount++
	if r.rejectedCount == r.sendCount && r.appliedIndex != 0 && !isRetention {
		s.fail("batch %d was rejected, but took effect at index %d", b.number, r.appliedIndex)
	}
}

// checkLeader checks that a term has one leader, and that the newest leader holds every committed entry.
func (model *shardModel) checkLeader(status replica.Status) {
	if other, ok := model.leaders[status.Term]; ok && other != status.ID {
		model.s.fail("replicas %v and %v both lead term %d of shard %d", other, status.ID, status.Term, model.shard)
	}
	inheritedCount := max(status.LastIndex, 1) - 1
	if status.LastTerm < status.Term && len(status.Membership.Voters) == 1 { // A read-only leader appends no entry.
		inheritedCount = status.LastIndex
	}
	if status.Term > model.lastLeaderTerm && inheritedCount < topology.LogIndex(len(model.entries)) {
		model.s.fail("replica %v leads term %d of shard %d with %d of the %d committed entries",
			status.ID, status.Term, model.shard, inheritedCount, len(model.entries))
	}
	model.leaders[status.Term] = status.ID
	model.lastLeaderTerm = max(model.lastLeaderTerm, status.Term)
}

// seriesState holds a series' value at each slot, or nil.
type seriesState [slotCount]*row.Value

// shardState is the result of a prefix of the log. It keeps the readings that only rollups still show.
type shardState struct {
	series [turbineCount][fieldCount]seriesState
	floors store.Floors
}

// replay sets state to the result of the first count entries.
func (model *shardModel) replay(state *shardState, count uint64) {
	*state = shardState{}
	for _, entry := range model.entries[:count] {
		r := entry.request
		if r == nil {
			continue
		}
		state.floors = store.Floors{Readings: max(state.floors.Readings, r.floors.Readings), Rollups: max(state.floors.Rollups, r.floors.Rollups)}
		if d := r.deletion; d != nil {
			for field := range fieldCount {
				clear(state.series[d.turbine][field][d.firstDay*slotsPerDay : d.endDay*slotsPerDay])
			}
		}
		for _, l := range r.lines {
			for i := 0; i < len(l.fields) && convertSlot(l.slot) >= state.floors.Readings; i++ {
				state.series[l.turbine][parseOrdinal(l.fields[i].Name)][l.slot] = &l.fields[i].Value
			}
		}
	}
}

// parseOrdinal returns the digit in the name of a turbine or a field.
func parseOrdinal(name string) int { return int(name[1] - '0') }
