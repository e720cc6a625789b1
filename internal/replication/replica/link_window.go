package replica

import (
	"math"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/sys/pacing"
)

const (
	// maxLinkWindowBytes leaves peerWindowBytes beside the half of a window that may have arrived without a receipt.
	maxLinkWindowBytes = 2 * peerWindowBytes
	// receiptRetryTicks is the interval at which an unanswered receipt request is repeated.
	receiptRetryTicks = ticksPerSecond / 2
)

// linkPacing bounds how long heartbeats and votes wait behind entries. Its MinBytes take 4 s at 256 kbit/s.
var linkPacing = pacing.Policy{MinBytes: 128 << 10, TargetDuration: 2 * time.Second}

// linkWindows limits the entries that all of this node's leaders have in transit to one peer to what the link carries in
// linkPacing.TargetDuration. The peer confirms their arrival with a receipt, which waits for no sync. So a slow disk shrinks no window.
type linkWindows struct {
	*groupSet
	links  []*linkWindow
	byNode map[topology.NodeID]*linkWindow
	// sendingGroup is the group whose messages are being collected.
	sendingGroup *group
}

// linkWindow is the state for one peer.
type linkWindow struct {
	node      topology.NodeID
	sizeBytes int64
	// The offsets count the bytes of entries. A request is unanswered while requestedOffset exceeds receivedOffset.
	receivedOffset, requestedOffset, sentOffset int64
	// The bytes that the request covers were sent from startTick to requestTick, and those after them from nextStartTick on.
	startTick, requestTick, nextStartTick uint64
	// waitingShards lists the shards that have found no room, in order, so that they take turns.
	waitingShards []topology.ShardID
	isWaiting     map[topology.ShardID]bool
}

// findRoom implements consensus.Config.FindLinkRoom.
func (w *linkWindows) findRoom(node topology.NodeID) int64 {
	if !w.options.Format.Allows(topology.Format7) {
		return math.MaxInt64
	}
	link := w.findOrAddLink(node)
	roomBytes := link.sizeBytes - (link.sentOffset - link.receivedOffset)
	if shard := w.sendingGroup.shard; roomBytes <= 0 && !link.isWaiting[shard] {
		link.isWaiting[shard] = true
		link.waitingShards = append(link.waitingShards, shard)
	}
	return roomBytes
}

func (w *linkWindows) findOrAddLink(node topology.NodeID) *linkWindow {
	link := w.byNode[node]
	if link == nil {
		link = &linkWindow{node: node, sizeBytes: linkPacing.MinBytes, isWaiting: map[topology.ShardID]bool{}}
		w.byNode[node] = link
		w.links = append(w.links, link)
	}
	return link
}

// recordAppend follows the addition of message, which has entries, to the outbox.
func (w *linkWindows) recordAppend(message *consensus.Message) {
	if !w.options.Format.Allows(topology.Format7) {
		return
	}
	link := w.findOrAddLink(message.To.Node())
	if link.sentOffset == link.requestedOffset {
		link.nextStartTick = w.now
	}
	for index := range message.Entries {
		link.sentOffset += int64(len(message.Entries[index].Data))
	}
	w.requestReceiptIfDue(link)
}

func (w *linkWindows) requestReceiptIfDue(link *linkWindow) {
	if link.requestedOffset == link.receivedOffset && link.sentOffset-link.receivedOffset >= link.sizeBytes/2 {
		link.requestedOffset, link.startTick, link.requestTick = link.sentOffset, link.nextStartTick, w.now
		w.outbox.AddReceiptRequest(link.node, uint64(link.requestedOffset))
	}
}

func (w *linkWindows) tick() {
	if w.now%receiptRetryTicks != 0 {
		return
	}
	for _, link := range w.links {
		if link.requestedOffset > link.receivedOffset && w.now >= link.requestTick+receiptRetryTicks {
			w.outbox.AddReceiptRequest(link.node, uint64(link.requestedOffset))
		}
	}
}

func (w *linkWindows) handleReceipt(node topology.NodeID, offset uint64) {
	link := w.byNode[node]
	if link == nil || offset != uint64(link.requestedOffset) || link.requestedOffset == link.receivedOffset {
		return
	}
	// If the entries took long but the receipt did not, the load was light, and that says nothing about the link.
	elapsed, receiptDelay := TickInterval*time.Duration(w.now-link.startTick), TickInterval*time.Duration(w.now-link.requestTick)
	if elapsed <= linkPacing.TargetDuration || receiptDelay > linkPacing.TargetDuration {
		link.sizeBytes = min(linkPacing.ResizeWindow(link.sizeBytes, link.requestedOffset-link.receivedOffset, elapsed), maxLinkWindowBytes)
	}
	link.receivedOffset = link.requestedOffset
	w.requestReceiptIfDue(link)
	w.resumeShards(link)
}

// handleDisconnect starts the window anew, since the next connection may take another path.
func (w *linkWindows) handleDisconnect(node topology.NodeID) {
	if link := w.byNode[node]; link != nil {
		link.sizeBytes, link.receivedOffset, link.requestedOffset = linkPacing.MinBytes, link.sentOffset, link.sentOffset
		w.resumeShards(link)
	}
}

func (w *linkWindows) resumeShards(link *linkWindow) {
	for _, shard := range link.waitingShards {
		if g := w.groups.find(shard); g != nil {
			w.queueAdvance(g)
		}
	}
	link.waitingShards = link.waitingShards[:0]
	clear(link.isWaiting)
}
