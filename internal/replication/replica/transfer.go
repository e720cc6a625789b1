package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/failpoint"
	"github.com/juniper-grid/sensorlog/internal/sys/pacing"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const (
	// maxDownloads limits the downloads that no commit waits for; maxUrgentDownloads limits all.
	maxDownloads       = 12
	maxUrgentDownloads = 24
	transferChunkBytes = 1 << 20
	// chunkMemoryDivisor limits a chunk by the memory for memtables.
	chunkMemoryDivisor = 64
	transferTimeout    = 15 * time.Second
	// firstRepairTimeout applies to a repair's first call to each peer, so that a paused peer does not delay it for transferTimeout.
	firstRepairTimeout = 2 * time.Second
	// offerTicks is how long an offer stays valid. The leader repeats it with every heartbeat.
	offerTicks = 2 * HeartbeatTicks
	// transferRetryTicks is the delay after a failed download.
	transferRetryTicks = 2 * HeartbeatTicks
)

// chunkPolicy keeps a chunk well within transferTimeout and leaseTicks. At 256 kbit/s, maxUrgentDownloads chunks of MinBytes take 6 s.
var chunkPolicy = pacing.Policy{MinBytes: 8 << 10, TargetDuration: transferTimeout / 5}

// groupTransfer is a group's state as the receiver of segments.
type groupTransfer struct {
	offer       consensus.SegmentOffer
	offerExpiry uint64
	retryTick   uint64
	download    *download
	lacksSpace  bool // See Status.LacksDownloadSpace.
	// windowBytes is the size of the next chunk by chunkPolicy. It was measured for windowPeer, and is valid until windowExpiry.
	windowBytes  int64
	windowPeer   topology.NodeID
	windowExpiry uint64
	// isInstalling suspends apply and seal while the store switches its manifest.
	isInstalling bool
	// uncertainIndex is the greatest last index of a failed install, whose manifest a restart may bring up.
	uncertainIndex topology.LogIndex
	// repairIndex is the next index of a damaged range to fetch; repairCount rotates the peers.
	repairIndex topology.LogIndex
	repairCount int
	// markerRepairTick is when startMarkerRepair next asks a peer, markerRepairDelay after the last time.
	markerRepairTick, markerRepairDelay uint64
	// failureCount is the number of failed downloads since the last successful one.
	failureCount int
	// hasRepairFailed means that the last download was a repair that has failed, so that the next may be an offered segment.
	hasRepairFailed bool
	// repairsFromPollingPeers is set before a forced recovery, which would delete their segments.
	repairsFromPollingPeers bool
	verification            fileVerification
	// rollupEpoch is the epoch for which checkRollupEpoch has succeeded.
	rollupEpoch uint32
	// restoredIndex is the first entry of the last forced recovery for which startRollupRestore has succeeded.
	restoredIndex topology.LogIndex
	// isInstallingRollups and isDroppingRollups delay checkRollupEpoch for another epoch.
	isInstallingRollups, isDroppingRollups bool
	// copyFailureCount is the number of attempts since the replica has begun to need a rollupCopy.
	copyFailureCount int
	copyRetryTick    uint64
}

// download fetches and installs the segment that covers one index, and the final rollups that it needs first.
type download struct {
	group              *group
	from               topology.NodeID
	index              topology.LogIndex
	isRepair, isUrgent bool
	isOptional         bool // The sender may have no such file, and then replies with nothing.
	ctx                context.Context
	cancel             context.CancelFunc
	receivedBytes      int64

	receivedFile
	// waiting is the finished segment, while the current file holds rollups that it needs.
	waiting receivedFile
	// copy is set if the download fetches derived rollups instead.
	copy *rollupCopy
}

type receivedFile struct {
	senderTerm topology.Term
	descriptor store.Descriptor
	file       *store.Download
}

// segmentReceiver downloads and installs the segments that catch up or repair this node's replicas. It also paces the seals for lagging followers.
type segmentReceiver struct {
	*groupSet
	maintenance *maintenance

	count  int
	cursor int
	// budgetBytes may go negative by one chunk per download; paused downloads wait for it.
	budgetBytes int64
	paused      []*download
	// sealTick is when the last seal for a follower was proposed.
	sealTick   uint64
	sealCursor int
}

func (r *segmentReceiver) acceptOffer(g *group, offer consensus.SegmentOffer) {
	t := &g.transfer
	t.offer = offer
	t.offerExpiry = r.now + offerTicks
	if d := t.download; d != nil && d.copy != nil { // The log comes first.
		d.cancel()
	} else if d != nil && !d.isRepair {
		d.isUrgent = offer.IsUrgent
		if d.from != offer.From.Node() { // The former leader may be paused. The download resumes from the new one.
			d.cancel()
		}
	}
	if r.count < maxUrgentDownloads && r.canStartOfferedDownload(g) {
		r.startOfferedDownload(g)
	}
}

func (r *segmentReceiver) tick() {
	perTick := r.options.TransferBytesPerSecond / int64(ticksPerSecond)
	r.budgetBytes = min(r.budgetBytes+perTick, perTick)
	paused := r.paused
	r.paused = nil
	for _, d := range paused {
		r.fetchChunk(d)
	}
	r.startDownloads()
	r.proposeRequestedSeal()
	if r.now%(2*HeartbeatTicks) == 0 {
		for _, g := range r.sortedGroups {
			r.startRepair(g)
			r.startRollupCopy(g)
		}
	}
}

// proposeRequestedSeal seals one shard for a lagging follower. A returning node needs all
// shards sealed, and flushing them at once would delay live writes on both other nodes.
func (r *segmentReceiver) proposeRequestedSeal() {
	if r.maintenance.flushCount > 0 && r.now < r.sealTick+HeartbeatTicks {
		return
	}
	g := r.findNextGroup(&r.sealCursor, func(g *group) bool { return g.core.IsSealRequested() })
	if g != nil {
		g.core.ProposeSeal()
		g.unstaggeredIndex = g.core.LastIndex()
		r.sealTick = r.now
	}
}

func (r *segmentReceiver) startDownloads() {
	for r.count < maxUrgentDownloads {
		g := r.findNextGroup(&r.cursor, r.canStartOfferedDownload)
		if g == nil {
			return
		}
		r.startOfferedDownload(g)
	}
}

func (r *segmentReceiver) canStartOfferedDownload(g *group) bool {
	t := &g.transfer
	return r.now < t.offerExpiry && t.download == nil && r.now >= t.retryTick && (t.offer.IsUrgent || r.count < maxDownloads)
}

func (r *segmentReceiver) startOfferedDownload(g *group) {
	t := &g.transfer
	// A segment of the present epoch ends the chance to restore quarantined rollups, so their replacement comes first.
	applied, _ := g.core.AppliedState()
	timestamp, lacksRollups := g.store.FindMissingRollups()
	if lacksRollups && !t.hasRepairFailed && consensus.EpochOf(applied.Term) < consensus.EpochOf(g.core.Term()) {
		repair := &download{group: g, from: t.offer.From.Node(), isRepair: true, isUrgent: t.offer.IsUrgent}
		r.startDownload(repair, g.encodeDescribeCall(callDescribeRollups, uint64(timestamp)))
		return
	}
	t.offerExpiry = 0
	d := &download{group: g, from: t.offer.From.Node(), index: g.core.Applied() + 1, isUrgent: t.offer.IsUrgent}
	r.startDownload(d, encodeCall(callDescribe, g.shard, uint64(d.index)))
}

// startRepair fetches a peer's segments over a damaged one, from any member in turn.
func (r *segmentReceiver) startRepair(g *group) {
	t := &g.transfer
	if t.download != nil || t.isInstalling || r.now < t.retryTick || r.count >= maxUrgentDownloads {
		return
	}
	damaged := g.store.DamagedRanges()
	timestamp, lacksRollups := g.store.FindMissingRollups()
	if !lacksRollups {
		timestamp, lacksRollups = g.store.FindStubRollups()
	}
	if len(damaged) == 0 && !lacksRollups {
		r.startMarkerRepair(g)
		return
	}
	peers := g.listPeers()
	if len(peers) == 0 {
		return
	}
	t.repairCount++
	d := &download{group: g, from: peers[t.repairCount%len(peers)].Node(), isRepair: true}
	// With both kinds of damage, each gets a round of all peers in turn.
	if lacksRollups && (len(damaged) == 0 || t.repairCount/len(peers)%2 == 0) {
		r.startDownload(d, g.encodeDescribeCall(callDescribeRollups, uint64(timestamp)))
		return
	}
	if t.repairIndex < damaged[0].First || t.repairIndex > damaged[0].Last {
		t.repairIndex = damaged[0].First
	}
	d.index = t.repairIndex
	r.startDownload(d, g.encodeDescribeCall(callDescribe, uint64(d.index)))
}

func (g *group) listPeers() []topology.ReplicaID {
	return slices.DeleteFunc(g.core.Membership().Members(), func(id topology.ReplicaID) bool { return id == g.core.ID() })
}

// encodeDescribeCall adds the applied index if polling peers may serve the file.
func (g *group) encodeDescribeCall(kind byte, argument uint64) []byte {
	if g.transfer.repairsFromPollingPeers {
		return encodeCall(kind, g.shard, argument, uint64(g.core.Applied()))
	}
	return encodeCall(kind, g.shard, argument)
}

func (r *segmentReceiver) startDownload(d *download, describeCall []byte) {
	r.registerDownload(d)
	r.fetchFile(d, describeCall)
}

// registerDownload takes the slots that endDownload frees.
func (r *segmentReceiver) registerDownload(d *download) {
	g := d.group
	d.ctx, d.cancel = context.WithCancel(r.ctx)
	g.transfer.download = d
	g.jobCount++
	r.count++
}

// fetchFile receives and installs the file that the sender describes in reply to describeCall.
func (r *segmentReceiver) fetchFile(d *download, describeCall []byte) {
	timeout := transferTimeout
	if g := d.group; d.isOptional || d.isRepair && d.waiting.file == nil && g.transfer.failureCount < len(g.core.Membership().Members())-1 {
		timeout = firstRepairTimeout
	}
	describe := func(call []byte) (store.Descriptor, error) {
		reply, err := r.callSender(d, call, timeout)
		if err != nil || d.isOptional && len(reply) == 0 {
			return store.Descriptor{}, err
		}
		decoder := wire.NewDecoder(reply)
		d.senderTerm = topology.Term(decoder.Uvarint())
		return store.DecodeDescriptor(decoder.Bytes())
	}
	describeSegment := func(index topology.LogIndex) (store.Descriptor, error) {
		return describe(encodeCall(callDescribe, d.group.shard, uint64(index)))
	}
	isUrgent, compactedIndex := d.isUrgent, d.group.transfer.offer.CompactedIndex
	r.runDownloadStep(d, func() (err error) {
		d.descriptor, err = describe(describeCall)
		switch {
		case err != nil || d.isOptional && d.descriptor.Files == nil:
		case d.waiting.file != nil:
			d.file, err = d.waiting.file.BeginNeededRollups(d.descriptor)
		case d.descriptor.IsRollup():
			d.file, err = d.group.store.BeginDownload(d.descriptor)
		case isUrgent:
			d.file, err = d.group.store.BeginUrgentDownload(d.descriptor, describeSegment, compactedIndex)
		default:
			d.file, err = d.group.store.BeginDownloadOrMakeRoom(d.descriptor, describeSegment)
		}
		return err
	}, func(d *download) {
		if d.file == nil {
			r.endDownload(d, nil)
			return
		}
		if received := d.file.Descriptor(); received.Key() != d.descriptor.Key() {
			d.descriptor, d.isRepair = received, true
		}
		r.fetchChunk(d)
	})
}

func (r *segmentReceiver) callSender(d *download, request []byte, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(d.ctx, timeout)
	defer cancel()
	return r.env.Call(ctx, d.from, request)
}

// runDownloadStep runs work in the background, and then next unless the download has failed.
func (r *segmentReceiver) runDownloadStep(d *download, work func() error, next func(*download)) {
	var err error
	r.env.Run(func() { err = work() }, func() {
		err = errors.Join(err, d.ctx.Err())
		if err != nil {
			r.endDownload(d, err)
		} else {
			next(d)
		}
	})
}

func (r *segmentReceiver) fetchChunk(d *download) {
	file, offset, remaining, isComplete := d.file.Next()
	if isComplete {
		r.runDownloadStep(d, d.file.Finish, r.install)
		return
	}
	if r.options.TransferBytesPerSecond > 0 && r.budgetBytes < 0 && !d.isUrgent && d.ctx.Err() == nil {
		r.paused = append(r.paused, d)
		return
	}
	t, startTick := &d.group.transfer, r.now
	if t.windowPeer != d.from || r.now >= t.windowExpiry {
		t.windowBytes, t.windowPeer = chunkPolicy.MinBytes, d.from
	}
	t.windowExpiry = 0 // A chunk that fails resets the window.
	size := min(remaining, t.windowBytes, transferChunkBytes, max(r.maintenance.sealBytes/4, r.options.MemoryBytes/chunkMemoryDivisor)+1)
	if !d.isUrgent {
		r.budgetBytes -= size
	}
	r.runDownloadStep(d, func() error {
		key := d.descriptor.Key()
		chunk, err := r.callSender(d, encodeCall(callRead, d.group.shard, key[0], key[1], uint64(file), uint64(offset), uint64(size)), transferTimeout)
		if err != nil {
			return err
		}
		if int64(len(chunk)) != size {
			return fmt.Errorf("received %d bytes at offset %d, expected %d", len(chunk), offset, size)
		}
		defer failpoint.Reach(failpoint.ChunkReceived)
		return d.file.Write(chunk)
	}, func(d *download) {
		r.counters.ReceivedSegmentBytes += size
		d.receivedBytes += size
		t.windowBytes = chunkPolicy.ResizeWindow(t.windowBytes, size, time.Duration(r.now-startTick)*TickInterval)
		t.windowExpiry = r.now + leaseTicks
		r.fetchChunk(d)
	})
}

// install checks the conditions for the segment and suspends apply, so that they still hold when the manifest switches.
func (r *segmentReceiver) install(d *download) {
	g := d.group
	if isChecked := r.maintenance.checkRollupEpoch(g, true); !isChecked {
		r.endDownload(d, errors.New("final rollups of an earlier epoch are still being removed"))
		return
	}
	if d.copy != nil {
		r.continueRollupCopy(d)
		return
	}
	if d.descriptor.IsRollup() {
		r.installRollups(d)
		return
	}
	if !d.isRepair && d.descriptor.Last.Index <= g.core.Applied() {
		r.endDownload(d, nil)
		return
	}
	if !g.core.CanInstall(d.descriptor.First, d.senderTerm) {
		r.endDownload(d, fmt.Errorf("segment [%d, %d] from term %d does not fit applied index %d in term %d",
			d.descriptor.First, d.descriptor.Last.Index, d.senderTerm, g.core.Applied(), g.core.Term()))
		return
	}
	if timestamp, isNeeded := d.file.FindNeededRollups(); isNeeded {
		d.waiting = d.receivedFile
		d.receivedFile = receivedFile{}
		r.fetchFile(d, g.encodeDescribeCall(callDescribeRollups, uint64(timestamp)))
		return
	}
	g.transfer.isInstalling = true
	applied := g.appliedPosition()
	var err error
	r.env.Run(func() {
		failpoint.Reach(failpoint.BeforeInstall)
		err = g.store.Install(d.file, applied)
		failpoint.Reach(failpoint.AfterInstall)
	}, func() {
		g.transfer.isInstalling = false
		if err == nil {
			g.core.Install(decodeStorePosition(d.descriptor.Last))
			g.transfer.repairIndex = d.descriptor.Last.Index + 1
			g.transfer.offerExpiry = 0
			if !d.isRepair && g.core.Applied() < g.transfer.offer.CompactedIndex { // The next offer would cost a sync and a round trip.
				g.transfer.offerExpiry = r.now + offerTicks
			}
			if d.isRepair {
				r.counters.Repairs++
			} else {
				r.counters.Installs++
				g.unstaggeredIndex = d.descriptor.Last.Index
			}
		} else {
			g.transfer.uncertainIndex = max(g.transfer.uncertainIndex, d.descriptor.Last.Index)
		}
		r.maintenance.updateDurableIndex(g) // Even a failed install may have flushed the memtable.
		g.sealedIndex = max(g.sealedIndex, g.durableIndex)
		r.endDownload(d, err)
	})
}

// installRollups installs a final rollup file, and then returns to the segment that needed it, if any.
func (r *segmentReceiver) installRollups(d *download) {
	g := d.group
	if !g.core.CanInstall(1, d.senderTerm) { // They leave no gap in the log, but the sender's term must fit.
		r.endDownload(d, fmt.Errorf("rollups from term %d do not fit term %d", d.senderTerm, g.core.Term()))
		return
	}
	var rollupTerm topology.Term // Stays 0 before the first forced recovery, and for a survivor whose files are unchecked.
	if epoch := consensus.EpochOf(d.senderTerm); epoch != 0 && epoch == g.transfer.rollupEpoch {
		rollupTerm = d.senderTerm
	}
	g.transfer.isInstallingRollups = true
	r.runDownloadStep(d, func() error {
		defer d.file.Close()
		if err := g.store.SetRollupTerm(rollupTerm); err != nil {
			return err
		}
		return g.store.Install(d.file, store.Position{})
	}, func(d *download) {
		g.transfer.isInstallingRollups = false
		g.transfer.markerRepairTick, g.transfer.markerRepairDelay = 0, 0
		if d.waiting.file == nil {
			r.counters.Repairs++
			r.endDownload(d, nil)
			return
		}
		d.receivedFile = d.waiting
		d.waiting = receivedFile{}
		r.install(d)
	})
}

func (r *segmentReceiver) endDownload(d *download, err error) {
	g := d.group
	g.transfer.isInstallingRollups = false
	g.transfer.hasRepairFailed = d.isRepair && err != nil && d.ctx.Err() == nil
	hasLackedSpace := g.transfer.lacksSpace
	g.transfer.lacksSpace = err != nil && (g.transfer.lacksSpace || errors.Is(err, syscall.ENOSPC))
	if err == nil {
		g.transfer.failureCount = 0
	} else if d.ctx.Err() == nil {
		g.transfer.failureCount++
		g.transfer.retryTick = r.now + transferRetryTicks
		isFull := errors.Is(err, syscall.ENOSPC) // That may last for days, and the status reports it.
		if isFull {
			g.transfer.retryTick = r.now + ticksPerSecond
		}
		if !isFull || !hasLackedSpace {
			r.options.Logger.Info("segment download failed and is retried", "shard", g.shard, "from", d.from, "index", d.index, "error", err)
		}
	}
	d.cancel()
	r.env.Run(func() {
		files := []*store.Download{d.file, d.waiting.file}
		if d.copy != nil {
			files = append(files, d.copy.finished...)
		}
		for _, file := range files {
			if file != nil {
				file.Close()
			}
		}
	}, func() {
		g.transfer.download = nil
		g.jobCount--
		r.count--
		r.startDownloads()
	})
	r.queueAdvance(g)
}

func (g *group) cancelTransfer() {
	if d := g.transfer.download; d != nil {
		d.cancel()
	}
}
