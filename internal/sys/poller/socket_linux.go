package poller

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
	"github.com/juniper-grid/sensorlog/internal/sys/zerocopy"
)

// bulkBytes is how much a Deferrable socket must have read between two waits, without a write, to be polled at once.
// Otherwise the interval would limit an upload to one receive window each.
const bulkBytes = 32 << 10

// handshakeWaitCount is the number of a Deferrable socket's first waits, which are for the flights of a TLS handshake.
const handshakeWaitCount = 2

// Socket is a TCP connection. It implements net.Conn.
type Socket struct {
	loop                        *eventLoop
	class                       Class
	localAddress, remoteAddress net.Addr

	// descriptorMutex is held for reading during system calls, none of which blocks.
	descriptorMutex sync.RWMutex
	descriptor      int // -1 once closed.

	read, write direction
	// isDrained means that nothing can be read before the next event. read.mutex guards it.
	isDrained bool
	// waitCount is the number of waits for input so far. read.mutex guards it.
	waitCount int64
	// hasSmallSendBuffer is set by limitSendBuffer. write.mutex guards it.
	hasSmallSendBuffer bool
	// isWaiting is set while AwaitInput blocks.
	isWaiting atomic.Bool
	// hasEnded means that an event has reported the end of the input, which a short read may precede.
	hasEnded atomic.Bool
	// burstBytes counts the bytes read since the last write, or the last wait for more.
	burstBytes atomic.Int64
	// stallStart is when a write began to wait for room, in Unix nanoseconds, or zero.
	stallStart atomic.Int64
	// sentBytes counts all bytes that the kernel has accepted.
	sentBytes atomic.Int64

	eventsMutex sync.Mutex
	// immediateEvents is the socket's registration with eventLoop.immediate.
	immediateEvents uint32
}

// direction is the state for reading or for writing.
type direction struct {
	// mutex is held during a whole Read or Write.
	mutex sync.Mutex
	// ready has a value after an event, an expired deadline or Close.
	ready chan struct{}

	isExpired     atomic.Bool
	deadlineMutex sync.Mutex
	timer         *time.Timer
}

// Adopt moves a TCP connection to the poller. It closes original, also after an error.
func Adopt(original net.Conn, class Class) (*Socket, error) {
	defer original.Close()
	loop, err := startLoop()
	if err != nil {
		return nil, err
	}
	raw, err := original.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &Socket{loop: loop, class: class, localAddress: original.LocalAddr(), remoteAddress: original.RemoteAddr()}
	s.read.ready = make(chan struct{}, 1)
	s.write.ready = make(chan struct{}, 1)
	controlError := raw.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if controlError != nil || err != nil {
		return nil, cmp.Or(controlError, os.NewSyscallError("fcntl", err))
	}
	loop.setSource(s.descriptor, s)
	if class == Deferrable {
		err = changeRegistration(loop.deferrable, unix.EPOLL_CTL_ADD, s.descriptor, readEvents)
	} else {
		s.immediateEvents = readEvents
	}
	if err == nil {
		err = changeRegistration(loop.immediate, unix.EPOLL_CTL_ADD, s.descriptor, s.immediateEvents)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Socket) notify(events uint32) {
	if events&endEvents != 0 {
		s.hasEnded.Store(true)
	}
	if events&(readEvents|endEvents) != 0 {
		signal(s.read.ready)
	}
	if events&(unix.EPOLLOUT|endEvents) != 0 {
		signal(s.write.ready)
	}
}

// Control calls action, which must not block, with the descriptor. It returns net.ErrClosed after Close.
func (s *Socket) Control(action func(descriptor int) error) error {
	s.descriptorMutex.RLock()
	defer s.descriptorMutex.RUnlock()
	if s.descriptor < 0 {
		return net.ErrClosed
	}
	return action(s.descriptor)
}

// setImmediate adds events to, or removes them from, those that wake the process at once.
func (s *Socket) setImmediate(events uint32, isImmediate bool) error {
	s.eventsMutex.Lock()
	defer s.eventsMutex.Unlock()
	updated := s.immediateEvents &^ events
	if isImmediate {
		updated |= events
	}
	if updated == s.immediateEvents {
		return nil
	}
	s.immediateEvents = updated
	return s.Control(func(descriptor int) error {
		return changeRegistration(s.loop.immediate, unix.EPOLL_CTL_MOD, descriptor, updated)
	})
}

// wrapError gives err the type that the standard library's sockets return.
func (s *Socket) wrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: s.localAddress, Addr: s.remoteAddress, Err: err}
}

// Read implements net.Conn.
func (s *Socket) Read(dst []byte) (int, error) {
	if len(dst) == 0 {
		return 0, nil
	}
	s.read.mutex.Lock()
	defer s.read.mutex.Unlock()
	for {
		s.AwaitInput()
		count, err := s.TryRead(dst)
		if count > 0 || err != nil {
			return count, err
		}
	}
}

// AwaitInput returns once TryRead may have a result. The two must not overlap each other or Read.
func (s *Socket) AwaitInput() {
	if !s.isDrained || s.read.isExpired.Load() {
		return
	}
	if s.class == Deferrable {
		isBulk := s.burstBytes.Swap(0) >= bulkBytes
		s.waitCount++
		isUrgent := isBulk || s.waitCount <= handshakeWaitCount
		_ = s.setImmediate(readEvents, isUrgent && s.loop.isDeferring.Load()) // The next interval reports the event in any case.
	}
	s.isWaiting.Store(true)
	<-s.read.ready
	s.isWaiting.Store(false)
	s.isDrained = false
}

// TryRead is Read without blocking. It returns zero and no error if there is no input. dst must not be empty.
func (s *Socket) TryRead(dst []byte) (count int, err error) {
	if s.read.isExpired.Load() {
		return 0, s.wrapError("read", os.ErrDeadlineExceeded)
	}
	err = s.Control(func(descriptor int) (err error) {
		count, err = unix.Read(descriptor, dst)
		return err
	})
	switch {
	case errors.Is(err, unix.EAGAIN):
		s.isDrained = true
		return 0, nil
	case errors.Is(err, unix.EINTR):
		return 0, nil
	case err != nil:
		return 0, s.wrapError("read", err)
	case count == 0:
		return 0, io.EOF
	}
	// A short read has emptied the socket, which saves the read that would find nothing.
	s.isDrained = count < len(dst) && !s.hasEnded.Load()
	s.burstBytes.Add(int64(count))
	return count, nil
}

// Write implements net.Conn.
func (s *Socket) Write(data []byte) (int, error) { return s.WriteVectors(data) }

// WriteVectors writes the concatenation of vectors, usually with one system call. It may modify the list, but not the bytes.
// It copies no part of a zerocopy.Buffer while there is a pipe for it.
func (s *Socket) WriteVectors(vectors ...[]byte) (writtenBytes int, err error) {
	s.write.mutex.Lock()
	defer s.write.mutex.Unlock()
	runqueue.ShareIfDelayed()
	s.limitSendBuffer(vectors)
	var pipe *zerocopy.Pipe
	if slices.ContainsFunc(vectors, zerocopy.Contains) {
		if pipe = zerocopy.AcquirePipe(); pipe != nil {
			defer pipe.Release()
			defer s.recordZeroCopySends(slices.Clone(vectors))
		}
	}
	for {
		count, err := s.tryWrite(vectors, pipe)
		writtenBytes += count
		if count > 0 || err != nil {
			s.stallStart.Store(0)
		}
		vectors = skipBytes(vectors, count)
		if err == nil {
			err = s.setImmediate(unix.EPOLLOUT, len(vectors) > 0)
			err = s.wrapError("write", err)
		}
		if err != nil || len(vectors) == 0 {
			return writtenBytes, err
		}
		if count == 0 {
			s.stallStart.CompareAndSwap(0, time.Now().UnixNano())
			<-s.write.ready
		}
	}
}

// recordZeroCopySends follows a write of vectors through a pipe.
func (s *Socket) recordZeroCopySends(vectors [][]byte) {
	for _, vector := range vectors {
		if zerocopy.Contains(vector) {
			zerocopy.RecordSend(vector, s, s.sentBytes.Load())
		}
	}
}

// HasQueuedBytes implements zerocopy.Sender.
func (s *Socket) HasQueuedBytes(endOffset int64) bool {
	sentBytes := s.sentBytes.Load() // Loaded first, so that a concurrent write can only lower the acknowledged offset.
	var queuedBytes uint32
	err := s.Control(func(descriptor int) (err error) {
		queuedBytes, err = unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
		return err
	})
	return err == nil && sentBytes-int64(queuedBytes) < endOffset
}

// MeasureWriteStall returns for how long a write has been blocked without any progress at now, or zero.
func (s *Socket) MeasureWriteStall(now time.Time) time.Duration {
	if start := s.stallStart.Load(); start != 0 {
		return now.Sub(time.Unix(0, start))
	}
	return 0
}

// IsClosedByPeer reports whether the kernel has received the end of the input or a reset, even behind unread data.
func (s *Socket) IsClosedByPeer() bool { return s.hasEvent(unix.POLLRDHUP) }

// IsAwaitingInput reports whether a read is blocked, so that the reader has consumed its own buffers too.
func (s *Socket) IsAwaitingInput() bool { return s.isWaiting.Load() }

// HasUnreadInput reports whether a read would return at once.
func (s *Socket) HasUnreadInput() bool { return s.hasEvent(unix.POLLIN) }

// hasEvent also reports true for a socket that has failed or is closed.
func (s *Socket) hasEvent(event int16) bool {
	events := []unix.PollFd{{Events: event}}
	err := s.Control(func(descriptor int) error {
		events[0].Fd = int32(descriptor)
		_, err := unix.Poll(events, 0) // It returns EINTR only if there is no event.
		return err
	})
	return errors.Is(err, net.ErrClosed) || events[0].Revents != 0
}

// skipBytes removes the first count bytes of vectors, and the empty vectors after them.
func skipBytes(vectors [][]byte, count int) [][]byte {
	for len(vectors) > 0 && count >= len(vectors[0]) {
		count -= len(vectors[0])
		vectors = vectors[1:]
	}
	if len(vectors) > 0 {
		vectors[0] = vectors[0][count:]
	}
	return vectors
}

// TryWrite returns the number of bytes of vectors that the socket took without blocking. It must not overlap a write.
func (s *Socket) TryWrite(vectors ...[]byte) (count int, err error) { return s.tryWrite(vectors, nil) }

// tryWrite sends through pipe, unless that is nil.
func (s *Socket) tryWrite(vectors [][]byte, pipe *zerocopy.Pipe) (count int, err error) {
	if s.write.isExpired.Load() {
		return 0, s.wrapError("write", os.ErrDeadlineExceeded)
	}
	s.burstBytes.Store(0)
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = s.Control(func(descriptor int) (err error) {
			if pipe != nil {
				count, err = pipe.Send(descriptor, vectors)
			} else {
				count, err = unix.Writev(descriptor, vectors)
			}
			return err
		})
	}
	if errors.Is(err, unix.EAGAIN) {
		return 0, nil
	}
	count = max(count, 0)
	s.sentBytes.Add(int64(count))
	return count, s.wrapError("write", err)
}

// Close implements net.Conn.
func (s *Socket) Close() error {
	s.descriptorMutex.Lock()
	defer s.descriptorMutex.Unlock()
	if s.descriptor < 0 {
		return s.wrapError("close", net.ErrClosed)
	}
	s.loop.setSource(s.descriptor, nil)
	err := unix.Close(s.descriptor)
	s.descriptor = -1
	for _, d := range []*direction{&s.read, &s.write} {
		d.setDeadline(time.Time{})
		signal(d.ready)
	}
	return s.wrapError("close", err)
}

// CloseWrite ends the sending direction.
func (s *Socket) CloseWrite() error {
	return s.wrapError("close", s.Control(func(descriptor int) error { return unix.Shutdown(descriptor, unix.SHUT_WR) }))
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remoteAddress }

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(due time.Time) error {
	return cmp.Or(s.SetReadDeadline(due), s.SetWriteDeadline(due))
}

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(due time.Time) error { return s.setDeadline(&s.read, due) }

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(due time.Time) error { return s.setDeadline(&s.write, due) }

func (s *Socket) setDeadline(d *direction, due time.Time) error {
	return s.wrapError("set", s.Control(func(int) error {
		d.setDeadline(due)
		return nil
	}))
}

func (d *direction) setDeadline(due time.Time) {
	d.deadlineMutex.Lock()
	defer d.deadlineMutex.Unlock()
	if d.timer != nil {
		d.timer.Stop()
		d.timer = nil
	}
	delay := time.Until(due)
	switch {
	case due.IsZero():
		d.isExpired.Store(false)
	case delay <= 0:
		d.expire()
	default:
		d.isExpired.Store(false)
		var timer *time.Timer
		timer = time.AfterFunc(delay, func() {
			d.deadlineMutex.Lock()
			defer d.deadlineMutex.Unlock()
			if d.timer == timer {
				d.expire()
			}
		})
		d.timer = timer
	}
}

func (d *direction) expire() {
	d.isExpired.Store(true)
	signal(d.ready)
}
