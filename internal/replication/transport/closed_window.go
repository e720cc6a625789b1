package transport

import (
	"errors"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

// The kernel applies retransmissionTimeout to a closed receive window too. A proxy before a slow link keeps its window closed
// for longer, and each timeout would lose the frame in transit. So while the window is closed, the timeout measures the peer's silence.
const (
	// minWindowBytes is the least receive window of a new connection. Fewer bytes do not close it.
	minWindowBytes      = 64 << 10
	windowCheckInterval = retransmissionTimeout / 4
	// closedWindowTimeout ends the connection to a peer that sends frames, but accepts none.
	closedWindowTimeout = time.Minute
)

var errSilentPeer = errors.New("the peer accepts no bytes and sends none")

// sendProgress describes the sending direction of a socket.
type sendProgress struct {
	acknowledgedBytes              uint64
	hasUnsentBytes, isWindowClosed bool
}

// windowMonitor is the state of the checks of one connection. They run only from a write of minWindowBytes until the socket has sent all.
type windowMonitor struct {
	uncheckedBytes int
	isRunning      bool
	// hasTakenOver means that the socket has closedWindowTimeout.
	hasTakenOver bool
	// silentCheckCount counts the checks since acknowledgedBytes, or the peer's readCount, has changed. A late check counts as one.
	silentCheckCount             int
	acknowledgedBytes, readCount uint64
}

func (link *connection) monitorWindowLocked(writtenBytes int) {
	monitor := &link.window
	monitor.uncheckedBytes += writtenBytes
	if monitor.uncheckedBytes >= minWindowBytes && !monitor.isRunning {
		*monitor = windowMonitor{isRunning: true}
		runqueue.AfterFunc(windowCheckInterval, link.checkWindow)
	}
}

func (link *connection) checkWindow() {
	link.peer.mutex.Lock()
	defer link.peer.mutex.Unlock()
	if link.closed.Load() {
		return
	}
	monitor := &link.window
	if link.socket != nil {
		_ = unwrapSocket(link.socket).Control(func(descriptor int) error { // The reader reports a failed socket.
			return monitor.update(descriptor, link.peer.liveness.readCount.Load(), link.flushing)
		})
	}
	switch {
	case monitor.hasTakenOver && time.Duration(monitor.silentCheckCount)*windowCheckInterval >= retransmissionTimeout:
		link.closeLocked(errSilentPeer)
	case monitor.isRunning:
		runqueue.AfterFunc(windowCheckInterval, link.checkWindow)
	}
}

func (monitor *windowMonitor) update(descriptor int, readCount uint64, isFlushing bool) error {
	progress := readSendProgress(descriptor)
	monitor.silentCheckCount++
	// Frames from the peer do not excuse bytes that are lost on the way to it.
	if progress.acknowledgedBytes != monitor.acknowledgedBytes || progress.isWindowClosed && readCount != monitor.readCount {
		monitor.silentCheckCount = 0
	}
	monitor.acknowledgedBytes, monitor.readCount = progress.acknowledgedBytes, readCount
	monitor.isRunning = progress.hasUnsentBytes || isFlushing
	monitor.uncheckedBytes = 0
	switch {
	case progress.isWindowClosed && !monitor.hasTakenOver:
		monitor.hasTakenOver = true
		return setUserTimeout(descriptor, closedWindowTimeout)
	case !monitor.isRunning && monitor.hasTakenOver:
		monitor.hasTakenOver = false
		return setUserTimeout(descriptor, retransmissionTimeout)
	}
	return nil
}
