package poller

import (
	"errors"
	"net"
	"net/http"
	"syscall"
	"testing"
)

// failingListener first fails, and then returns a connection that cannot be adopted.
type failingListener struct {
	net.Listener
	callCount int
}

func (l *failingListener) Accept() (net.Conn, error) {
	l.callCount++
	if l.callCount == 1 {
		return nil, &net.OpError{Op: "accept", Err: syscall.ENOMEM}
	}
	if l.callCount > 2 {
		return nil, net.ErrClosed
	}
	connection, err := net.Dial("tcp", l.Addr().String())
	if err == nil {
		connection.Close()
	}
	return connection, err
}

func TestFailedConnectionDoesNotEndTheServer(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	failing := &failingListener{Listener: inner}
	err = http.Serve(NewListener(failing, Immediate), nil) //nolint:gosec // It serves no request.
	if !errors.Is(err, net.ErrClosed) || failing.callCount != 3 {
		t.Fatalf("the server ended with %v after %d calls of Accept, expected %v after 3", err, failing.callCount, net.ErrClosed)
	}
}
