package harness

import (
	"net"
	"testing"
)

func TestClosedListenerFreesItsPortBesideACopyOfItsDescriptor(t *testing.T) {
	address := New(t, Options{Nodes: 1, Binary: "unused"}).AllocateAddress()
	for range 2 {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		duplicate, err := listener.(*net.TCPListener).File()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { duplicate.Close() })
		if err := closeListener(listener); err != nil {
			t.Fatal(err)
		}
	}
}
