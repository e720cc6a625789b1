//go:build !linux

package poller

import (
	"cmp"
	"math"
	"net"
	"time"
)

// Socket is a connection of the standard library. socket_linux.go describes its methods.
type Socket struct{ *net.TCPConn }

// Adopt wraps a TCP connection.
func Adopt(original net.Conn, _ Class) (*Socket, error) { return &Socket{original.(*net.TCPConn)}, nil }

func (s *Socket) Control(action func(descriptor int) error) error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) { err = action(int(descriptor)) })
	return cmp.Or(controlError, err)
}

func (s *Socket) AwaitInput() {}

// TryRead blocks.
func (s *Socket) TryRead(dst []byte) (int, error) { return s.Read(dst) }

// TryWrite takes nothing.
func (s *Socket) TryWrite(...[]byte) (int, error) { return 0, nil }

func (s *Socket) WriteVectors(vectors ...[]byte) (int, error) {
	buffers := net.Buffers(vectors)
	count, err := buffers.WriteTo(s.TCPConn)
	return int(count), err
}

// MeasureWriteStall detects no stall.
func (s *Socket) MeasureWriteStall(time.Time) time.Duration { return 0 }

// IsClosedByPeer detects no disconnect.
func (s *Socket) IsClosedByPeer() bool { return false }

// IsAwaitingInput assumes that a read is blocked.
func (s *Socket) IsAwaitingInput() bool { return true }

// HasUnreadInput detects no input.
func (s *Socket) HasUnreadInput() bool { return false }

// SetInterval has no effect.
func SetInterval(time.Duration, time.Time) {}

// Alarm is a runtime timer. alarm_linux.go describes its methods.
type Alarm struct {
	timer   *time.Timer
	expired chan struct{}
}

// NewAlarm returns an Alarm that is not set.
func NewAlarm() (*Alarm, error) {
	a := &Alarm{expired: make(chan struct{}, 1)}
	a.timer = time.AfterFunc(math.MaxInt64, func() { signal(a.expired) })
	return a, nil
}

func (a *Alarm) Set(delay time.Duration) { a.timer.Reset(delay) }

func (a *Alarm) Expired() <-chan struct{} { return a.expired }

func (a *Alarm) Close() { a.timer.Stop() }
