package transport

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// dialBackoff is how long Send refuses frames after a failed dial.
	dialBackoff = 100 * time.Millisecond
	// At a cold start, all nodes dial most others. Unpaced, those handshakes delay each other beyond
	// connectTimeout. Later dials are not paced, so that unreachable peers cannot delay a reconnection.
	firstDialsPerSecond = 100
	firstDialBurst      = 64
)

var (
	errAddressChanged = errors.New("peer address changed")
	errPeerRestarted  = errors.New("peer restarted")
	errSuperseded     = errors.New("a newer connection has delivered frames")
)

// peer is the state kept for one other node. Both directions normally share one
// connection, so that a reply carries the TCP acknowledgment; after
// simultaneous dials each direction has its own.
type peer struct {
	transport *Transport
	node      topology.NodeID

	// mutex guards these fields and the send state of the connections. Nothing
	// blocks while it is held.
	mutex         sync.Mutex
	address       string
	connections   []*connection
	idleExchanges []*exchangeConnection // Oldest first.
	// exchangeDialCounts has the number of dials in progress by path. The end of one, or an idle connection, closes exchangesChanged.
	exchangeDialCounts map[string]int
	exchangesChanged   chan struct{}
	sender             *connection // The connection that Send uses, or nil.
	lastStream         uint32      // Counts the changes of sender.
	nextDial           time.Time
	lastWarning        string

	compressor compressor
	liveness   liveness

	// receiveMutex is held during calls to the Receiver.
	receiveMutex    sync.Mutex
	receiveInstance string
	receiveStream   uint32 // The greatest stream delivered from receiveInstance.
}

func (remote *peer) setAddress(address string) {
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	if address == remote.address {
		return
	}
	remote.address = address
	remote.nextDial = time.Time{}
	if sender := remote.sender; sender != nil && sender.dialedAddress != "" {
		sender.closeLocked(errAddressChanged)
	}
}

func (remote *peer) sendFrame(frame []byte) bool {
	compressed := remote.compressor.compressFrame(frame, remote.isCongested)
	if compressed == nil {
		return remote.sendPayload(frame, 0)
	}
	defer compressionBuffers.Put(compressed)
	return remote.sendPayload(*compressed, compressedFlag)
}

func (remote *peer) sendPayload(frame []byte, flags uint32) bool {
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	if remote.sender == nil {
		remote.startDialLocked()
	}
	sender := remote.sender
	if sender == nil {
		return false
	}
	if queued := len(sender.queue) + sender.flushingBytes; queued > 0 && queued+len(frame) > remote.transport.config.MaxQueueBytes {
		return false
	}
	sender.writeFrameLocked(sender.stream, frame, flags)
	return true
}

// startDialLocked sets remote.sender, unless no dial may start now.
func (remote *peer) startDialLocked() {
	self := *remote.transport.identity.Load()
	if self.node == 0 || remote.address == "" || time.Now().Before(remote.nextDial) {
		return
	}
	link := newConnection(remote, self)
	link.dialedAddress = remote.address
	isFirstDial := remote.lastStream == 0
	remote.startConnectionLocked(link, func() error {
		if isFirstDial {
			if err := remote.transport.firstDials.Wait(remote.transport.lifetime); err != nil {
				return err
			}
		}
		return link.dialAndReceive()
	})
}

// startConnectionLocked registers link, sends on it if there is no sender, and
// starts its goroutine.
func (remote *peer) startConnectionLocked(link *connection, run func() error) bool {
	isStarted := remote.transport.startGoroutine(func() { remote.finishConnection(link, run()) })
	if !isStarted {
		return false
	}
	remote.connections = append(remote.connections, link)
	if remote.sender == nil {
		remote.lastStream = max(remote.lastStream+1, controlStream+1)
		remote.sender = link
		link.stream = remote.lastStream
	}
	return true
}

// closeOtherInstancesLocked closes the connections to earlier processes of the
// peer, which a reboot leaves open on this side.
func (remote *peer) closeOtherInstancesLocked(instance string) {
	for _, link := range slices.Clone(remote.connections) {
		if link.socket != nil && link.instance != instance {
			link.closeLocked(errPeerRestarted)
		}
	}
}

// finishConnection closes link and reports err, which is nil after an idle close.
func (remote *peer) finishConnection(link *connection, err error) {
	remote.mutex.Lock()
	if link.socket == nil && remote.sender == link {
		remote.nextDial = time.Now().Add(dialBackoff)
	}
	link.closeLocked(err)
	if err != nil {
		err = link.closeError
	}
	// A peer that stays down fails ten dials a second: warn once.
	warn := err != nil && (link.socket != nil || remote.lastWarning != describeCause(err))
	remote.lastWarning = ""
	if err != nil && link.socket == nil {
		remote.lastWarning = describeCause(err)
	}
	remote.mutex.Unlock()

	if err == nil || remote.transport.lifetime.Err() != nil {
		return
	}
	if warn {
		remote.transport.config.Logger.Warn("peer connection failed", "peer", remote.node, "error", err)
	}
	if receiver := remote.transport.receiver.Load(); receiver != nil {
		remote.receiveMutex.Lock()
		defer remote.receiveMutex.Unlock()
		(*receiver).HandleDisconnect(remote.node)
	}
}

// describeCause returns the innermost message of err, which omits port numbers.
func describeCause(err error) string {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err.Error()
}

// deliverFrame passes frame to the Receiver, unless that would reorder it after
// a frame that the peer sent later on another connection.
func (remote *peer) deliverFrame(link *connection, stream uint32, frame []byte) error {
	remote.receiveMutex.Lock()
	defer remote.receiveMutex.Unlock()
	if link.instance != remote.receiveInstance {
		if link.closed.Load() { // Possibly by closeOtherInstancesLocked.
			return errSuperseded
		}
		remote.receiveInstance = link.instance
		remote.receiveStream = stream
	}
	if int32(stream-remote.receiveStream) < 0 {
		return errSuperseded
	}
	remote.receiveStream = stream
	if receiver := remote.transport.receiver.Load(); receiver != nil {
		(*receiver).HandleFrame(remote.node, frame)
	}
	return nil
}
