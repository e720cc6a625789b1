package replica

import (
	"context"
	"encoding/binary"
	"math"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/store/tiering"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const (
	// tieringPollTicks is the time between searches for work in unchanged files, since segments also become due by age.
	tieringPollTicks = 2 * ticksPerSecond
	// tieringLogTicks is the least time between two logged failures. An outage of the object store fails every shard's jobs.
	tieringLogTicks = 10 * ticksPerSecond
	// tieringJobFactor is the ratio of the concurrent jobs, which mostly wait for the object store, to HostOptions.WorkerCount.
	tieringJobFactor = 2
)

// groupTiering is the state of a group's tiering jobs.
type groupTiering struct {
	// cancel is set while a job runs, and term is the term in which that job may log a listing, or 0.
	cancel context.CancelFunc
	term   topology.Term
	// proposedIndex is the last listing that this replica has appended as the leader of proposedTerm.
	proposedIndex topology.LogIndex
	proposedTerm  topology.Term
	forcedIndex   topology.LogIndex // See tiering.Request.
	pollTick      uint64
}

// tieringScheduler runs the jobs that move segments to the object store, and logs their listings. These jobs have slots of
// their own, so no flush or merge waits for the object store.
type tieringScheduler struct {
	*groupSet
	maintenance      *maintenance
	jobCount, cursor int
	nextLogTick      uint64
}

func (t *tieringScheduler) tick() {
	if t.now%HeartbeatTicks == 0 {
		t.startJobs()
	}
}

func (t *tieringScheduler) startJobs() {
	for t.jobCount < tieringJobFactor*t.options.WorkerCount && t.ctx.Err() == nil {
		g := t.findNextGroup(&t.cursor, t.needsJob)
		if g == nil {
			return
		}
		t.startJob(g)
	}
}

// needsJob excludes the metadata group, which every start must be able to read.
func (t *tieringScheduler) needsJob(g *group) bool {
	if g.shard == topology.MetadataShard || g.tiering.cancel != nil {
		return false
	}
	isActive, hasChanged := g.store.CheckTiering()
	return isActive && (hasChanged || t.now >= g.tiering.pollTick)
}

func (t *tieringScheduler) startJob(g *group) {
	state := &g.tiering
	request := tiering.Request{
		Shard: g.shard, ReplicaCount: len(t.sortedGroups), ForcedIndex: state.forcedIndex,
		Random: [2]uint64{t.options.Random.Uint64(), t.options.Random.Uint64()},
		Peers:  g.listPeers(), ListMemberStubs: t.prepareMemberCalls(g),
	}
	if g.core.IsReady() && t.options.Format.Allows(topology.Format6) {
		request.Term = g.core.Term()
		request.HasPendingListing = state.proposedTerm == request.Term && state.proposedIndex > g.core.Applied() || g.store.HasUnflushedListing()
	}
	ctx, cancel := context.WithCancel(t.ctx)
	state.cancel, state.term = cancel, request.Term
	t.jobCount++
	var command []byte
	var hasWorked bool
	var err error
	t.runGroupJob(g, func() { command, hasWorked, err = g.store.RunTiering(ctx, request) }, func() {
		if err != nil && ctx.Err() == nil && t.now >= t.nextLogTick {
			t.nextLogTick = t.now + tieringLogTicks
			t.options.Logger.Error("a job of tiering failed and is retried", "shard", g.shard, "error", err)
		}
		cancel()
		state.cancel, state.pollTick = nil, t.now+tieringPollTicks
		t.jobCount--
		if command != nil {
			t.proposeListing(g, request.Term, command)
		}
		if hasWorked { // A failed job is delayed, and the next one must get its turn before that delay ends.
			state.pollTick = t.now
			if g.store.CanInstallStub() { // That frees space, so it waits for no retry of a merge that has lacked space.
				g.mergeRetryTick = 0
				t.maintenance.startMerges()
			}
			t.startJobs()
		}
	})
}

// prepareMemberCalls returns tiering.Request.ListMemberStubs for the present members. One that joins later receives only their stubs.
func (t *tieringScheduler) prepareMemberCalls(g *group) func(context.Context) (tiering.Stubs, bool) {
	peers, epoch := g.listPeers(), consensus.EpochOf(g.core.Term())
	call, needsDiskID := encodeCall(callListStubs, g.shard), t.options.Format.Allows(topology.Format7)
	if needsDiskID {
		call = encodeCall(callListStubs, g.shard, 1)
	}
	return func(ctx context.Context) (_ tiering.Stubs, isComplete bool) {
		stubs, answerCount := tiering.Stubs{DurableIndex: math.MaxUint64, DiskSeconds: math.MaxInt64}, 0
		ctx, cancel := context.WithTimeout(ctx, firstRepairTimeout)
		defer cancel()
		for _, peer := range peers {
			reply, err := t.env.Call(ctx, peer.Node(), call)
			decoder := wire.NewDecoder(reply)
			isMember := topology.ReplicaID(decoder.Uvarint()) == peer && consensus.EpochOf(topology.Term(decoder.Uvarint())) == epoch
			durableIndex := topology.LogIndex(decoder.Uvarint())
			var values []uint64
			for decoder.Len() > 0 {
				values = append(values, decoder.Uvarint())
			}
			if err != nil || !isMember || decoder.Err() != nil || needsDiskID && (len(values) < 2 || values[1] > uint64(len(values)-2)) {
				continue
			}
			if needsDiskID {
				diskSeconds, end := int64(values[0]), 2+values[1]
				stubs.DiskSeconds, stubs.DiskIDs, values = min(stubs.DiskSeconds, diskSeconds), append(stubs.DiskIDs, values[2:end]...), values[end:]
			}
			stubs.DurableIndex, stubs.URLHashes = min(stubs.DurableIndex, durableIndex), append(stubs.URLHashes, values...)
			answerCount++
		}
		return stubs, answerCount == len(peers)
	}
}

func (g *group) prepareListStubs(needsDiskID bool) Reply {
	header := wire.AppendUvarints(nil, uint64(g.core.ID()), uint64(g.core.Term()))
	return func(context.Context) ([]byte, error) {
		stubs := g.store.ListStubs()
		reply := binary.AppendUvarint(header, uint64(stubs.DurableIndex))
		if needsDiskID {
			reply = wire.AppendUvarints(reply, uint64(stubs.DiskSeconds), uint64(len(stubs.DiskIDs)))
			reply = wire.AppendUvarints(reply, stubs.DiskIDs...)
		}
		return wire.AppendUvarints(reply, stubs.URLHashes...), nil
	}
}

// proposeListing logs a listing that was planned in term. Only this leader's jobs change the list during that term, and they run one
// at a time, so the list is still the one that the job has seen. A later leader may delete the uploads of earlier terms that it finds unlisted.
func (t *tieringScheduler) proposeListing(g *group, term topology.Term, command []byte) {
	if g.isDropped || !g.core.IsReady() || g.core.Term() != term {
		return
	}
	data := append(binary.LittleEndian.AppendUint64(nil, t.options.Random.Uint64()), command...)
	g.tiering.proposedIndex, g.tiering.proposedTerm = g.core.Propose(consensus.EntryCommand, data), term
	t.counters.Listings++
}

// cancelLeaderTiering ends a job whose listing could no longer be logged.
func (g *group) cancelLeaderTiering() {
	if state := &g.tiering; state.cancel != nil && (state.term != 0 || g.isDropped) {
		state.cancel()
	}
}

// TieringStatus is the state of the tiering of one local replica.
type TieringStatus struct {
	Shard    topology.ShardID
	IsLeader bool
	// LastIndex is that of the log, and DurableIndex that of the segments.
	LastIndex, DurableIndex topology.LogIndex
	// Describe returns the rest. It does no I/O, and may run concurrently with the Host.
	Describe func(limit topology.LogIndex) (_ tiering.Status, backlogIndex topology.LogIndex)
}

// TieringStatus returns the state of every local replica of a data shard, ascending by shard.
func (h *Host) TieringStatus() (statuses []TieringStatus) {
	for _, g := range h.sortedGroups {
		if g.shard != topology.MetadataShard {
			statuses = append(statuses, TieringStatus{
				Shard: g.shard, IsLeader: g.core.IsReady(), LastIndex: g.core.LastIndex(), DurableIndex: g.durableIndex, Describe: g.store.DescribeTiering,
			})
		}
	}
	return statuses
}

// ForceTiering makes the local replica, if it leads, log a seal if needsSeal, and upload the segments that start by uploadIndex.
func (h *Host) ForceTiering(shard topology.ShardID, needsSeal bool, uploadIndex topology.LogIndex) {
	g := h.groups.find(shard)
	if g == nil || !g.core.IsReady() {
		return
	}
	g.isSealDue = g.isSealDue || needsSeal
	if uploadIndex > g.tiering.forcedIndex {
		g.tiering.forcedIndex, g.tiering.pollTick = uploadIndex, h.now
	}
}
