package zerocopy

import (
	"maps"
	"sync"
)

// minPrunedSenderCount is the least number of senders of a page at which RecordSend drops those that are done with it.
const minPrunedSenderCount = 64

// Sender is a socket that has sent parts of buffers.
type Sender interface {
	// HasQueuedBytes reports whether the socket is open, and its send queue may hold one of the first endOffset bytes of its stream.
	HasQueuedBytes(endOffset int64) bool
}

// pageSenders lists the sockets whose send queues may refer to one page.
type pageSenders struct {
	mutex      sync.Mutex
	endOffsets map[Sender]int64
	pruneCount int // The size of endOffsets above which it is pruned.
}

// findSenders requires that data is part of a page.
func findSenders(data []byte) *pageSenders {
	r := region.Load()
	return &r.senders[(findAddress(data)-r.start)/PageBytes]
}

// RecordSend keeps the page of data within the limit of its pool while sender has queued bytes before endOffset.
// data must be part of an extent of a Buffer that still has a reference.
func RecordSend(data []byte, sender Sender, endOffset int64) {
	senders := findSenders(data)
	senders.mutex.Lock()
	defer senders.mutex.Unlock()
	if senders.endOffsets == nil {
		senders.endOffsets = map[Sender]int64{}
	}
	senders.endOffsets[sender] = endOffset
	if len(senders.endOffsets) > max(senders.pruneCount, minPrunedSenderCount) { // An unchanged text outlasts many connections.
		maps.DeleteFunc(senders.endOffsets, func(other Sender, offset int64) bool { return !other.HasQueuedBytes(offset) })
		senders.pruneCount = 2 * len(senders.endOffsets)
	}
}

// isPageQueued reports whether a send queue may refer to the page that starts at data.
func isPageQueued(data []byte) bool {
	senders := findSenders(data)
	senders.mutex.Lock()
	defer senders.mutex.Unlock()
	for sender, endOffset := range senders.endOffsets {
		if sender.HasQueuedBytes(endOffset) {
			return true
		}
		delete(senders.endOffsets, sender)
	}
	senders.pruneCount = 0
	return false
}
