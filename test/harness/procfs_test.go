package harness

import (
	"net"
	"syscall"
	"testing"
)

func TestFindDialerInode(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = dialed.Close() }()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = accepted.Close() }()
	file, err := dialed.(*net.TCPConn).File()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		t.Fatal(err)
	}
	expected := info.Sys().(*syscall.Stat_t).Ino
	if actual, err := findDialerInode(accepted); err != nil || uint64(actual) != expected {
		t.Fatalf("findDialerInode = %d, %v; expected %d", actual, err, expected)
	}
}
