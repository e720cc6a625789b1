package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/failpoint"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

const (
	// maxDownloads limits the downloads that no commit waits for; maxUrgentDownloads limits all.
	maxDownloads       = 12
	maxUrgentDownloads = 24
	transferChunkBytes = 1 << 20
	transferTimeout    = 15 * time.Second
	// offerTicks is how long an offer stays valid. The leader repeats it with every heartbeat.
	offerTicks = 2 * heartbeatTicks
	// transferRetryTicks is the delay after a failed download.
	transferRetryTicks = 2 * heartbeatTicks
)

// groupTransfer is a group's state as the receiver of segments.
type groupTransfer struct {
	offer       consensus.SegmentOffer
	offerExpiry uint64
	retryTick   uint64
	download    *download
	// isInstalling suspends apply and seal while the store switches its manifest.
	isInstalling bool
	// uncertainIndex is the greatest last index of a failed install, whose manifest a restart may bring up.
	uncertainIndex topology.LogIndex
	// repairIndex is the next index of a damaged range to fetch; repairCount rotates the peers.
	repairIndex topology.LogIndex
	repairCount int
}

// download fetches and installs the segment that covers one index, and the final rollups that it needs first.
type download struct {
	group              *group
	from               topology.NodeID
	index              topology.LogIndex
	isRepair, isUrgent bool
	ctx                context.Context
	cancel             context.CancelFunc

	receivedFile
	// waiting is the finished segment, while the current file holds rollups that it needs.
	waiting receivedFile
}

type receivedFile struct {
	senderTerm topology.Term
	descriptor store.Descriptor
	file       *store.Download
}

// transfers is the node's state as the receiver and sender of segments.
type transfers struct {
	count  int
	cursor int
	// budgetBytes may go negative by one chunk per download; paused downloads wait for it.
	budgetBytes int64
	paused      []*download
	leases      []*lease
	// sealTick is when the last seal for a follower was proposed.
	sealTick   uint64
	sealCursor int
}

func (h *Host) acceptOffer(g *group, offer consensus.SegmentOffer) {
	t := &g.transfer
	t.offer, t.offerExpiry = offer, h.now+offerTicks
	if d := t.download; d != nil && !d.isRepair {
		d.isUrgent = offer.IsUrgent
		if d.from != offer.From.Node() { // The former leader may be paused. The download resumes from the new one.
			d.cancel()
		}
	}
	if t.download == nil && h.transfers.count < maxUrgentDownloads {
		h.startOfferedDownload(g)
	}
}

func (h *Host) tickTransfers() {
	t := &h.transfers
	perTick := h.options.TransferBytesPerSecond / int64(ticksPerSecond)
	t.budgetBytes = min(t.budgetBytes+perTick, perTick)
	paused := t.paused
	t.paused = nil
	for _, d := range paused {
		h.fetchChunk(d)
	}
	h.startDownloads()
	h.proposeRequestedSeal()
	if h.now%(2*heartbeatTicks) == 0 {
		for _, g := range h.sortedGroups {
			h.startRepair(g)
		}
		h.releaseLeases(func(l *lease) bool { return h.now >= l.expiry })
	}
}

// proposeRequestedSeal seals one shard for a lagging follower. A returning node needs all
// shards sealed, and flushing them at once would delay live writes on both other nodes.
func (h *Host) proposeRequestedSeal() {
	t := &h.transfers
	if h.maintenance.flushCount > 0 && h.now < t.sealTick+heartbeatTicks {
		return
	}
	if g := h.findNextGroup(&t.sealCursor, func(g *group) bool { return g.core.IsSealRequested() }); g != nil {
		g.core.ProposeSeal()
		g.unstaggeredIndex, t.sealTick = g.core.LastIndex(), h.now
	}
}

func (h *Host) startDownloads() {
	for h.transfers.count < maxUrgentDownloads && h.findNextGroup(&h.transfers.cursor, h.startOfferedDownload) != nil {
		continue
	}
}

// startOfferedDownload reports whether it has started a download for g.
func (h *Host) startOfferedDownload(g *group) bool {
	t := &g.transfer
	if h.now >= t.offerExpiry || t.download != nil || h.now < t.retryTick || !t.offer.IsUrgent && h.transfers.count >= maxDownloads {
		return false
	}
	t.offerExpiry = 0
	d := &download{group: g, from: t.offer.From.Node(), index: g.core.Applied() + 1, isUrgent: t.offer.IsUrgent}
	h.startDownload(d, encodeCall(callDescribe, g.shard, uint64(d.index)))
	return true
}

// startRepair fetches a peer's segments over a damaged one, from any member in turn.
func (h *Host) startRepair(g *group) {
	t := &g.transfer
	if t.download != nil || t.isInstalling || h.now < t.retryTick || h.transfers.count >= maxUrgentDownloads {
		return
	}
	damaged := g.store.DamagedRanges()
	timestamp, lacksRollups := g.store.FindMissingRollups()
	if len(damaged) == 0 && !lacksRollups {
		return
	}
	peers := slices.DeleteFunc(g.core.Membership().Members(), func(id topology.ReplicaID) bool { return id == g.core.ID() })
	if len(peers) == 0 {
		return
	}
	t.repairCount++
	d := &download{group: g, from: peers[t.repairCount%len(peers)].Node(), isRepair: true}
	// With both kinds of damage, each gets a round of all peers in turn.
	if lacksRollups && (len(damaged) == 0 || t.repairCount/len(peers)%2 == 0) {
		h.startDownload(d, encodeCall(callDescribeRollups, g.shard, uint64(timestamp)))
		return
	}
	if t.repairIndex < topology.LogIndex(damaged[0].First) || t.repairIndex > topology.LogIndex(damaged[0].Last) {
		t.repairIndex = topology.LogIndex(damaged[0].First)
	}
	d.index = t.repairIndex
	h.startDownload(d, encodeCall(callDescribe, g.shard, uint64(d.index)))
}

func (h *Host) startDownload(d *download, describeCall []byte) {
	g := d.group
	d.ctx, d.cancel = context.WithCancel(h.ctx)
	g.transfer.download = d
	g.jobCount++
	h.transfers.count++
	h.fetchFile(d, describeCall)
}

// fetchFile receives and installs the file that the sender describes in reply to describeCall.
func (h *Host) fetchFile(d *download, describeCall []byte) {
	h.runDownloadStep(d, func() error {
		reply, err := h.callSender(d, describeCall)
		if err != nil {
			return err
		}
		decoder := wire.NewDecoder(reply)
		d.senderTerm = topology.Term(decoder.Uvarint())
		d.descriptor, err = store.DecodeDescriptor(decoder.Bytes())
		if err == nil {
			d.file, err = d.group.store.BeginDownload(d.descriptor)
		}
		return err
	}, h.fetchChunk)
}

func (h *Host) callSender(d *download, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(d.ctx, transferTimeout)
	defer cancel()
	return h.env.Call(ctx, d.from, request)
}

// runDownloadStep runs work in the background, and then next unless the download has failed.
func (h *Host) runDownloadStep(d *download, work func() error, next func(*download)) {
	var err error
	h.env.Run(func() { err = work() }, func() {
		err = errors.Join(err, d.ctx.Err())
		if err != nil {
			h.endDownload(d, err)
		} else {
			next(d)
		}
	})
}

func (h *Host) fetchChunk(d *download) {
	file, offset, remaining, isComplete := d.file.Next()
	if isComplete {
		h.runDownloadStep(d, d.file.Finish, h.install)
		return
	}
	if h.options.TransferBytesPerSecond > 0 && h.transfers.budgetBytes < 0 && !d.isUrgent && d.ctx.Err() == nil {
		h.transfers.paused = append(h.transfers.paused, d)
		return
	}
	size := min(remaining, transferChunkBytes, h.maintenance.sealBytes/4+1)
	if !d.isUrgent {
		h.transfers.budgetBytes -= size
	}
	h.runDownloadStep(d, func() error {
		key := d.descriptor.Key()
		chunk, err := h.callSender(d, encodeCall(callRead, d.group.shard, key[0], key[1], uint64(file), uint64(offset), uint64(size)))
		if err != nil {
			return err
		}
		if int64(len(chunk)) != size {
			return fmt.Errorf("received %d bytes at offset %d, expected %d", len(chunk), offset, size)
		}
		defer failpoint.Reach(failpoint.ChunkReceived)
		return d.file.Write(chunk)
	}, func(d *download) {
		h.counters.ReceivedSegmentBytes += size
		h.fetchChunk(d)
	})
}

// install checks the conditions for the segment and suspends apply, so that they still hold when the manifest switches.
func (h *Host) install(d *download) {
	g := d.group
	if d.descriptor.IsRollup() {
		h.installRollups(d)
		return
	}
	if !d.isRepair && topology.LogIndex(d.descriptor.Last.Index) <= g.core.Applied() {
		h.endDownload(d, nil)
		return
	}
	if !g.core.CanInstall(topology.LogIndex(d.descriptor.First), d.senderTerm) {
		h.endDownload(d, fmt.Errorf("segment [%d, %d] from term %d does not fit applied index %d in term %d",
			d.descriptor.First, d.descriptor.Last.Index, d.senderTerm, g.core.Applied(), g.core.Term()))
		return
	}
	if timestamp, isNeeded := d.file.FindNeededRollups(); isNeeded {
		d.waiting = d.receivedFile
		d.receivedFile = receivedFile{}
		h.fetchFile(d, encodeCall(callDescribeRollups, g.shard, uint64(timestamp)))
		return
	}
	g.transfer.isInstalling = true
	applied := g.appliedPosition()
	var err error
	h.env.Run(func() {
		failpoint.Reach(failpoint.BeforeInstall)
		err = g.store.Install(d.file, applied)
		failpoint.Reach(failpoint.AfterInstall)
	}, func() {
		g.transfer.isInstalling = false
		if err == nil {
			g.core.Install(decodeStorePosition(d.descriptor.Last))
			g.transfer.repairIndex, g.transfer.offerExpiry = topology.LogIndex(d.descriptor.Last.Index+1), 0
			if d.isRepair {
				h.counters.Repairs++
			} else {
				h.counters.Installs++
				g.unstaggeredIndex = topology.LogIndex(d.descriptor.Last.Index)
			}
		} else {
			g.transfer.uncertainIndex = max(g.transfer.uncertainIndex, topology.LogIndex(d.descriptor.Last.Index))
		}
		h.updateDurableIndex(g) // Even a failed install may have flushed the memtable.
		g.sealedIndex = max(g.sealedIndex, g.durableIndex)
		h.endDownload(d, err)
	})
}

// installRollups installs a final rollup file, and then returns to the segment that needed it, if any.
func (h *Host) installRollups(d *download) {
	g := d.group
	if !g.core.CanInstall(1, d.senderTerm) { // They leave no gap in the log, but the sender's term must fit.
		h.endDownload(d, fmt.Errorf("rollups from term %d do not fit term %d", d.senderTerm, g.core.Term()))
		return
	}
	h.runDownloadStep(d, func() error {
		defer d.file.Close()
		return g.store.Install(d.file, store.Position{})
	}, func(d *download) {
		if d.waiting.file == nil {
			h.counters.Repairs++
			h.endDownload(d, nil)
			return
		}
		d.receivedFile = d.waiting
		d.waiting = receivedFile{}
		h.install(d)
	})
}

func (h *Host) endDownload(d *download, err error) {
	g := d.group
	if err != nil && d.ctx.Err() == nil {
		g.transfer.retryTick = h.now + transferRetryTicks
		h.options.Logger.Info("segment download failed and is retried", "shard", g.shard, "from", d.from, "index", d.index, "error", err)
	}
	d.cancel()
	h.env.Run(func() {
		for _, file := range []*store.Download{d.file, d.waiting.file} {
			if file != nil {
				file.Close()
			}
		}
	}, func() {
		g.transfer.download = nil
		g.jobCount--
		h.transfers.count--
		h.startDownloads()
	})
	h.queueAdvance(g)
}

func (h *Host) cancelTransfer(g *group) {
	if d := g.transfer.download; d != nil {
		d.cancel()
	}
}
