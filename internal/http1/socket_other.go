//go:build !linux

package http1

import "net"

// socketReader adds nothing on this system; see socket_linux.go.
type socketReader struct{ net.Conn }

func newSocketReader(socket net.Conn) *socketReader { return &socketReader{socket} }

func (r *socketReader) expectBytes(int64) {}

func (r *socketReader) restoreWakeUps() {}
