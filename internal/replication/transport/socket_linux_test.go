package transport

import (
	"net"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/replication/transport/transporttest"
)

// A node's port may be in the ephemeral range of a machine that runs other nodes.
func TestSourcePortOfAPeerConnectionAcceptsAListener(t *testing.T) {
	dialer := newCallDialer()
	source, err := net.ResolveTCPAddr("tcp", transporttest.ChooseAddress())
	requireNoError(t, err)
	dialer.LocalAddr = source
	connection, err := dialer.DialContext(t.Context(), "tcp", startNode(t, 1, Config{}).Address())
	requireNoError(t, err)
	defer connection.Close()
	listener, err := Listen(Config{Address: connection.LocalAddr().String()})
	requireNoError(t, err)
	listener.Close()
}
