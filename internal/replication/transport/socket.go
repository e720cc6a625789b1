package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/juniper-grid/sensorlog/internal/sys/poller"
)

// unwrapSocket returns the TCP connection below an optional TLS layer.
func unwrapSocket(socket net.Conn) *poller.Socket {
	if encrypted, ok := socket.(*tls.Conn); ok {
		return encrypted.NetConn().(*recordSocket).Socket
	}
	return socket.(*poller.Socket)
}

// buildTimeoutControl returns a net.Dialer.Control function that makes the
// kernel end a connection whose data stays unacknowledged for timeout.
// It also sets SO_REUSEADDR, so that a node on the same machine can listen on the connection's source port.
func buildTimeoutControl(timeout time.Duration) func(network, address string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) error {
		var optionError error
		err := raw.Control(func(descriptor uintptr) {
			optionError = errors.Join(setUserTimeout(int(descriptor), timeout), unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
		})
		return errors.Join(err, optionError)
	}
}

// configureAcceptedSocket gives an upgraded socket the options of a dialed one.
func configureAcceptedSocket(socket net.Conn, timeout time.Duration) error {
	return unwrapSocket(socket).Control(func(descriptor int) error {
		return errors.Join(unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 0), setUserTimeout(descriptor, timeout))
	})
}

// dialSocket opens a connection that the poller serves.
func dialSocket(ctx context.Context, dialer *net.Dialer, address string) (*poller.Socket, error) {
	dialed, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return poller.Adopt(dialed, poller.Immediate)
}
