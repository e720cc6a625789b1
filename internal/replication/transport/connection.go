package transport

import (
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/poller"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

// maxRetainedQueueBytes limits the queue capacity kept between bursts.
const maxRetainedQueueBytes = 1 << 20

var errIdleCloseTimeout = errors.New("peer did not confirm the close of an idle connection")

// connection is one frame connection, from its dial or accept to its close. It
// has one goroutine, which reads. A second one exists only while bytes are queued.
type connection struct {
	peer          *peer
	identity      identity
	dialedAddress string // Empty if the peer dialed.

	closed atomic.Bool
	active atomic.Bool // A frame was sent or received since the last idle check.

	// The peer's mutex guards the fields below.
	socket          net.Conn               // Nil during the dial.
	instance        string                 // The peer's process.
	supportedFormat topology.FormatVersion // Of the peer's process.
	stream          uint32                 // Labels the frames sent on this connection.
	direct          *poller.Socket         // Nil with TLS. The sender writes to it itself, which saves a copy and a goroutine wake-up per frame.
	header          [frameHeaderBytes]byte
	queue, spare    []byte
	flushing        bool // flushQueue is running.
	flushingBytes   int
	flushed         sync.Cond
	retired         bool // The control frame that ends this direction is queued.
	closeError      error
	window          windowMonitor
}

func newConnection(remote *peer, self identity) *connection {
	link := &connection{peer: remote, identity: self}
	link.flushed.L = &remote.mutex
	link.active.Store(true)
	return link
}

// attachLocked completes the handshake and writes the frames queued meanwhile.
// header is the peer's part of the handshake.
func (link *connection) attachLocked(socket net.Conn, header http.Header) {
	link.instance = header.Get(instanceHeader)
	link.peer.closeOtherInstancesLocked(link.instance)
	link.socket = socket
	link.supportedFormat = parseSupportedFormat(header)
	link.checkFormatLocked()
	link.direct, _ = socket.(*poller.Socket)
	link.startFlushLocked()
}

// writeFrameLocked writes as much of the frame as the socket takes without
// blocking, and queues the rest.
func (link *connection) writeFrameLocked(stream uint32, payload []byte, flags uint32) {
	link.active.Store(true)
	link.monitorWindowLocked(len(payload))
	header := appendFlaggedHeader(link.header[:0], stream, payload, flags)
	if link.direct != nil && !link.flushing {
		count, _ := link.direct.TryWrite(header, payload) // The write of the queued remainder reports an error.
		payload = payload[max(0, count-len(header)):]
		header = header[min(count, len(header)):]
	}
	link.queue = append(append(link.queue, header...), payload...)
	link.startFlushLocked()
}

func (link *connection) startFlushLocked() {
	if len(link.queue) > 0 && link.socket != nil && !link.flushing {
		link.flushing = true
		runqueue.KeepLocal(func() { go link.flushQueue() })
	}
}

func (link *connection) flushQueue() {
	link.peer.mutex.Lock()
	defer link.peer.mutex.Unlock()
	for len(link.queue) > 0 {
		batch := link.queue
		link.queue = link.spare
		link.spare = nil
		link.flushingBytes = len(batch)
		link.peer.mutex.Unlock()
		err := WriteCoalesced(link.socket, batch)
		link.peer.mutex.Lock()
		if err != nil {
			link.closeLocked(err)
		} else if cap(batch) <= maxRetainedQueueBytes {
			link.spare = batch[:0]
		}
	}
	link.flushing = false
	link.flushingBytes = 0
	link.flushed.Broadcast()
}

// receiveFrames delivers frames until the connection fails, or until the peer
// retires it, in which case the result is nil.
func (link *connection) receiveFrames() error {
	reader := frameReader{source: &progressReader{source: link.socket, peer: link.peer}, allowsCompression: true}
	expiry := link.peer.transport.findSocketExpiry(link.socket)
	for {
		stream, payload, err := reader.readFrame()
		if err != nil {
			return err
		}
		if stream == controlStream {
			break
		}
		if expiry.hasPassed() {
			return errCertificateExpired
		}
		link.active.Store(true)
		if err := link.peer.deliverFrame(link, stream, payload); err != nil {
			return err
		}
	}
	link.peer.mutex.Lock()
	defer link.peer.mutex.Unlock()
	link.retireLocked()
	for link.flushing {
		link.flushed.Wait()
	}
	return link.closeError
}

// retireLocked ends the sending direction after the queued frames. The
// connection closes once both sides have done so, which loses no frame.
func (link *connection) retireLocked() {
	if link.retired || link.closed.Load() {
		return
	}
	link.retired = true
	if link.peer.sender == link {
		link.peer.sender = nil
	}
	link.writeFrameLocked(controlStream, nil, 0)
}

func (link *connection) checkIdleLocked() {
	switch {
	case link.active.Swap(false) || link.socket == nil:
	case link.retired:
		link.closeLocked(errIdleCloseTimeout)
	default:
		link.retireLocked()
	}
}

// closeLocked drops the queue and closes the socket, which ends the goroutines.
func (link *connection) closeLocked(cause error) {
	wasClosed := link.closed.Swap(true)
	if wasClosed {
		return
	}
	remote := link.peer
	link.closeError = cause
	link.queue = nil
	remote.connections = slices.DeleteFunc(remote.connections, func(other *connection) bool { return other == link })
	if remote.sender == link {
		remote.sender = nil
	}
	if link.socket != nil {
		unwrapSocket(link.socket).Close() // Closing the TLS layer could block.
	}
}
