package poller

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// Discard drops the next byteCount bytes of input without copying them.
func (s *Socket) Discard(byteCount int) error {
	s.read.mutex.Lock()
	defer s.read.mutex.Unlock()
	for byteCount > 0 {
		s.AwaitInput()
		if s.read.isExpired.Load() {
			return s.wrapError("read", os.ErrDeadlineExceeded)
		}
		// One byte more would show whether the socket is empty, but it may belong to the next request.
		var count uintptr
		err := s.Control(func(descriptor int) error {
			var errno unix.Errno
			count, _, errno = unix.Syscall6(unix.SYS_RECVFROM, uintptr(descriptor), 0, uintptr(byteCount), unix.MSG_TRUNC, 0, 0)
			if errno != 0 {
				return errno
			}
			return nil
		})
		switch {
		case errors.Is(err, unix.EAGAIN):
			s.isDrained = true
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return s.wrapError("read", err)
		case count == 0:
			return io.ErrUnexpectedEOF
		default:
			byteCount -= int(count)
			s.isDrained = byteCount > 0 && !s.hasEnded.Load()
			s.burstBytes.Add(int64(count))
		}
	}
	return nil
}
