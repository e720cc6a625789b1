package replica

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/wal"
	"github.com/juniper-grid/sensorlog/internal/sys/failpoint"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A WAL frame holds the writes of all replicas since the previous one: docs/formats/replication.md.
const walVersion = 1

// WAL record kinds.
const (
	walState byte = iota
	walEntries
	walDrop
)

const (
	// stallTicks is how long a sync may take before this node hands over its leadership.
	stallTicks = 2 * ticksPerSecond
	// syncRetryTicks is the delay before a failed frame is written again.
	syncRetryTicks = 8
	// smallTailBytes is the size up to which entries are copied to each new WAL file, so that an idle shard pins none.
	smallTailBytes = 4 << 10
	// maxRetainedFrameBytes limits the buffer that is kept between frames.
	maxRetainedFrameBytes = 16 << 20
)

// walUse records which WAL files a group needs.
type walUse struct {
	// stateFile holds the latest hard state.
	stateFile uint64
	// spans ascend by file. Each file is needed until segments cover its lastIndex.
	spans []walSpan
}

type walSpan struct {
	file      uint64
	lastIndex topology.LogIndex
}

// recordEntries notes that file holds the log through lastIndex. A complete record starts within the segments.
func (use *walUse) recordEntries(file uint64, lastIndex topology.LogIndex, isComplete bool) {
	if isComplete {
		use.spans = use.spans[:0]
	}
	if count := len(use.spans); count > 0 && use.spans[count-1].file == file {
		use.spans[count-1].lastIndex = max(use.spans[count-1].lastIndex, lastIndex)
	} else {
		use.spans = append(use.spans, walSpan{file, lastIndex})
	}
}

// findOldestFile returns the first file that is needed once segments cover durableIndex.
func (use *walUse) findOldestFile(durableIndex topology.LogIndex) uint64 {
	for len(use.spans) > 0 && use.spans[0].lastIndex <= durableIndex {
		use.spans = slices.Delete(use.spans, 0, 1)
	}
	if len(use.spans) > 0 {
		return min(use.stateFile, use.spans[0].file)
	}
	return use.stateFile
}

// groupWrite is one group's share of the frame in flight.
type groupWrite struct {
	group                            *group
	receipt                          consensus.Receipt
	hasState, hasEntries, isComplete bool
	// messageEnd is the end of this group's messages in persistence.messages.
	messageEnd int
}

// persistence is the group commit: one frame is in flight, and everything else waits for the next.
type persistence struct {
	*groupSet
	maintenance *maintenance

	// syncQueue holds the groups that may have changes for the next frame.
	syncQueue []*group
	// tombstones lists the dropped replicas, which a delayed message must not recreate.
	tombstones []replicaKey

	log        *wal.Log
	isInFlight bool
	frame      []byte
	writes     []groupWrite
	messages   []consensus.Message
	startTick  uint64
	// lastSyncTick is when a frame last became durable.
	lastSyncTick uint64
	// failure is the error of the frame in flight, which is written again at retryTick.
	failure   error
	retryTick uint64
	// file holds the last frame; the files before releasedFile are recycled.
	file, releasedFile uint64
	// trimmedFile is the releasedFile that trimLog has last seen while isSpaceScarce.
	trimmedFile   uint64
	isSpaceScarce bool
	// startCount and syncCount number the frames that were started and completed.
	startCount, syncCount uint64
	// dropsFile holds the latest copy of the drop records, which hasDrops says are in the frame in flight.
	dropsFile             uint64
	areDropsDue, hasDrops bool

	// witnessMutex guards the witness and firstWitnessedFrame, the least startCount of a frame that the witness may call current.
	witnessMutex        sync.Mutex
	firstWitnessedFrame uint64
}

// canSync reports whether startSync has anything to write.
func (p *persistence) canSync() bool {
	return !p.isInFlight && (len(p.syncQueue) > 0 || p.areDropsDue)
}

// startSync writes the changes of all replicas as one frame, unless a frame is in flight.
func (p *persistence) startSync() {
	if !p.canSync() {
		return
	}
	// Growing by appends would allocate a burst five times over, and fault it in under the Host's mutex.
	p.frame = append(slices.Grow(p.frame[:0], p.unsyncedBytes+p.unsyncedBytes/8), walVersion)
	p.hasDrops = p.areDropsDue
	p.areDropsDue = false
	if p.hasDrops {
		for _, dropped := range p.tombstones {
			p.frame = appendWALHeader(p.frame, walDrop, dropped.shard, dropped.id)
		}
	}
	for _, g := range p.syncQueue {
		g.isQueuedForSync = false
		if !g.isDropped {
			p.appendWrite(g)
		}
	}
	p.syncQueue = p.syncQueue[:0]
	p.unsyncedBytes = 0
	p.disk.startedBytes += int64(len(p.frame))
	p.isInFlight = true
	p.startTick = p.now
	p.startCount++
	if len(p.frame) > 1 {
		p.writeFrame()
	} else { // Only messages wait, and what they certify is already durable.
		p.env.Run(func() {}, p.completeSync)
	}
}

func appendWALHeader(dst []byte, kind byte, shard topology.ShardID, id topology.ReplicaID) []byte {
	return wire.AppendUvarints(append(dst, kind), uint64(shard), uint64(id>>32))
}

func (p *persistence) appendWrite(g *group) {
	var write consensus.Write
	write, p.messages = g.core.TakeWrite(p.messages)
	if write.HardState != nil {
		p.frame = g.founding.Append(write.HardState.Append(appendWALHeader(p.frame, walState, g.shard, g.core.ID())))
	}
	// Even without entries the record marks the log's end, by which replay detects lost segments.
	if write.HardState != nil || len(write.Entries) > 0 {
		p.frame = wire.AppendUvarints(appendWALHeader(p.frame, walEntries, g.shard, g.core.ID()), uint64(write.Previous.Index), uint64(write.Previous.Term))
		p.frame = consensus.AppendEntries(binary.AppendUvarint(p.frame, uint64(write.Commit)), write.Entries)
	}
	p.writes = append(p.writes, groupWrite{
		group: g, receipt: write.Receipt, messageEnd: len(p.messages),
		hasState: write.HardState != nil, hasEntries: len(write.Entries) > 0, isComplete: write.Previous.Index <= g.durableIndex,
	})
}

func (p *persistence) writeFrame() {
	frameNumber := p.startCount
	var position wal.Position
	var err error
	p.env.Run(func() {
		failpoint.Stall()
		position, err = p.log.Append(p.frame)
		if err == nil {
			p.storeWitness(frameNumber, position.Sequence)
		}
	}, func() {
		if err != nil {
			if p.failure == nil {
				p.options.Logger.Error("cannot write the write-ahead log; refusing writes until it succeeds", "error", err)
			}
			p.counters.FailedSyncs++
			p.failure = err
			p.retryTick = p.now + syncRetryTicks
			return
		}
		p.counters.Syncs++
		p.lastSyncTick = p.now
		hasRolledOver := position.File != p.file
		p.failure = nil
		p.file = position.File
		p.completeSync()
		if hasRolledOver {
			p.checkpointGroups()
		}
	})
}

// storeWitness records a synced frame. It runs outside the Host's mutex.
func (p *persistence) storeWitness(frameNumber, sequence uint64) {
	p.witnessMutex.Lock()
	defer p.witnessMutex.Unlock()
	incarnation := p.options.WAL.Incarnation
	if frameNumber < p.firstWitnessedFrame {
		incarnation = ^incarnation
	}
	p.options.Witness.Store(incarnation, sequence)
}

// suspendWitness makes a start before the sync of the next frame count as one after a reboot.
// The witness gets another incarnation than the WAL's, and keeps its sequence, which still shows an old disk.
func (p *persistence) suspendWitness() {
	p.witnessMutex.Lock()
	defer p.witnessMutex.Unlock()
	p.firstWitnessedFrame = p.startCount + 1
	_, sequence, _ := p.options.Witness.Load()
	p.options.Witness.Store(^p.options.WAL.Incarnation, sequence)
}

func (p *persistence) completeSync() {
	messageStart := 0
	for _, write := range p.writes {
		g := write.group
		if write.hasState {
			g.walUse.stateFile = p.file
		}
		if write.hasEntries || write.hasState && write.isComplete {
			g.walUse.recordEntries(p.file, write.receipt.Last.Index, write.isComplete)
		}
		g.core.HandleSynced(write.receipt)
		for i := messageStart; i < write.messageEnd && !g.isDropped; i++ {
			p.outbox.AddMessage(g.shard, &p.messages[i])
		}
		messageStart = write.messageEnd
		p.queueAdvance(g)
	}
	if p.hasDrops {
		p.dropsFile = p.file
	}
	clear(p.writes)
	p.writes = p.writes[:0]
	p.messages = p.messages[:0]
	p.isInFlight = false
	p.syncCount++
	p.disk.syncedBytes = p.disk.startedBytes
	if cap(p.frame) > maxRetainedFrameBytes {
		p.frame = nil
	}
}

// checkpointGroups copies each group's state to the new WAL file.
func (p *persistence) checkpointGroups() {
	p.areDropsDue = len(p.tombstones) > 0
	for _, g := range p.sortedGroups {
		after := g.core.LastIndex()
		if g.core.BytesAfter(g.durableIndex) <= min(smallTailBytes, p.options.WAL.FileBytes/int64(8*len(p.sortedGroups))) {
			after = g.durableIndex
		}
		g.core.RewriteAfter(after)
		p.queueAdvance(g)
	}
}

func (p *persistence) tick() {
	if p.failure != nil && p.retryTick != 0 && p.now >= p.retryTick {
		p.retryTick = 0
		p.writeFrame()
	}
	p.config.IsCampaignDisabled = p.isStopping || p.failure != nil || p.syncAge() > stallTicks
	if p.now%HeartbeatTicks == 0 {
		p.releaseWALFiles()
	}
}

// syncAge returns the ticks for which the frame in flight has been waiting.
func (p *persistence) syncAge() uint64 {
	if !p.isInFlight {
		return 0
	}
	return p.now - p.startTick
}

// releaseWALFiles recycles the files that no group needs, and makes groups let go of files beyond the limit.
func (p *persistence) releaseWALFiles() {
	oldest := p.file
	if len(p.tombstones) > 0 {
		oldest = min(oldest, p.dropsFile)
	}
	maxFileCount := uint64(p.maintenance.maxWALBytes/p.options.WAL.FileBytes) + 2
	for _, g := range p.sortedGroups {
		file := g.walUse.findOldestFile(g.durableIndex)
		oldest = min(oldest, file)
		if file == 0 || file >= p.file || g.sealedIndex > g.durableIndex || g.transfer.isInstalling {
			continue
		}
		// Copying a short tail costs less than a small segment, and uncommitted entries cannot be sealed.
		shortTailBytes := p.maintenance.sealBytes / 16
		// On a nearly full disk, a quiet group such as the metadata group must not keep whole files until the limit.
		isDueEarly := p.isSpaceScarce && g.core.BytesAfter(g.durableIndex) <= min(shortTailBytes, p.options.WAL.FileBytes/int64(4*len(p.sortedGroups)))
		if file+maxFileCount >= p.file && !isDueEarly {
			continue
		}
		if g.core.BytesAfter(g.durableIndex)-g.core.BytesAfter(g.core.Applied()) > shortTailBytes {
			g.sealMemtable()
		} else if !p.isInFlight || !slices.ContainsFunc(p.writes, func(w groupWrite) bool { return w.group == g && w.isComplete }) {
			g.core.RewriteAfter(g.durableIndex)
		}
	}
	if oldest > p.releasedFile {
		failpoint.Reach(failpoint.BeforeWALRelease)
		p.releasedFile = oldest
		p.log.Release(oldest)
	}
}

// awaitSync returns a Condition that holds once the changes made so far are durable.
func (p *persistence) awaitSync() Condition {
	target := p.startCount + 1
	return func() (bool, error) {
		return p.syncCount >= target || !p.isInFlight && !p.canSync() && len(p.advanceQueue) == 0, nil
	}
}

func (p *persistence) addTombstone(key replicaKey) {
	if !p.isDropped(key) {
		p.tombstones = append(p.tombstones, key)
	}
}

func (p *persistence) isDropped(key replicaKey) bool { return slices.Contains(p.tombstones, key) }

// queueSync includes the changes of g, if it has any, in the next frame.
func (p *persistence) queueSync(g *group) {
	if !g.isQueuedForSync && g.core.HasWrite() {
		g.isQueuedForSync = true
		p.syncQueue = append(p.syncQueue, g)
	}
}
