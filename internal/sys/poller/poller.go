// Package poller provides TCP sockets and timers that wake the process less often than those of the standard library.
//
// On Linux they are outside the runtime's network poller. One goroutine polls them all, and the goroutines of the
// events that it finds run on its thread: see package runqueue. A busy node can also poll its client sockets at a fixed
// interval, so that one wake-up serves several requests. journal/event-loop.md has the measurements.
package poller

import (
	"errors"
	"net"
)

// Class says how soon a socket's data must be noticed.
type Class uint8

const (
	// Immediate sockets wake the process at once.
	Immediate Class = iota
	// Deferrable sockets wait for the interval of SetInterval, except during a handshake or a bulk transfer.
	Deferrable
)

type listener struct {
	net.Listener
	class Class
}

// NewListener returns a listener whose connections are of type *Socket. inner must be a TCP listener.
func NewListener(inner net.Listener, class Class) net.Listener { return listener{inner, class} }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if errors.Is(err, net.ErrClosed) {
		return nil, err
	} else if err != nil {
		return nil, temporaryError{err}
	}
	socket, err := Adopt(accepted, l.class)
	if err != nil {
		return nil, temporaryError{&net.OpError{Op: "accept", Net: "tcp", Addr: l.Addr(), Err: err}}
	}
	return socket, nil
}

// temporaryError makes an http.Server back off and accept again. On any other error it stops for good,
// although a lack of kernel memory or of epoll watches concerns only one connection.
type temporaryError struct{ error }

func (e temporaryError) Unwrap() error { return e.error }
func (temporaryError) Temporary() bool { return true }
func (temporaryError) Timeout() bool   { return false }

// signal wakes the goroutine that waits on a channel of capacity 1, or else its next wait.
func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
