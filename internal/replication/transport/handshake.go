package transport

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/poller"
)

const (
	framesPath      = "/frames"
	upgradeProtocol = "sensorlog-frames"

	// connectTimeout is short because a new attempt sends its SYN at once,
	// whereas the kernel retransmits with exponential backoff.
	connectTimeout = time.Second
	// retransmissionTimeout ends a frame connection whose data stays
	// unacknowledged, for the same reason: journal/transport.md.
	retransmissionTimeout = 2 * time.Second
	handshakeTimeout      = 5 * time.Second
	maxHandshakeBytes     = 16 << 10
)

// dialAndReceive runs a connection that this node opens.
func (link *connection) dialAndReceive() error {
	remote := link.peer
	transport := link.peer.transport
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1, Control: buildTimeoutControl(retransmissionTimeout)}
	plain, err := dialSocket(transport.lifetime, &dialer, link.dialedAddress)
	if err != nil {
		return err
	}
	defer plain.Close()
	defer context.AfterFunc(transport.lifetime, func() { plain.Close() })()
	socket := transport.encryptDialedSocket(plain, link.dialedAddress)
	header, err := transport.requestUpgrade(socket, remote.node, upgradeRoute{link.identity, link.dialedAddress, framesPath})
	if err != nil {
		return fmt.Errorf("handshake with %s: %w", link.dialedAddress, err)
	}
	remote.mutex.Lock()
	if link.closeError == nil {
		link.attachLocked(socket, header)
	}
	err = link.closeError
	remote.mutex.Unlock()
	if err != nil {
		return err
	}
	return link.receiveFrames()
}

// encryptDialedSocket returns plain unless the Transport uses TLS.
func (transport *Transport) encryptDialedSocket(plain *poller.Socket, address string) net.Conn {
	if transport.clientTLS == nil {
		return plain
	}
	config := transport.clientTLS.Clone()
	host, _, _ := net.SplitHostPort(address) // The dial has parsed it.
	config.ServerName = cmp.Or(config.ServerName, host)
	return tls.Client(&recordSocket{Socket: plain}, config)
}

// upgradeRoute is what makes two upgraded connections to a node interchangeable.
type upgradeRoute struct {
	identity      identity
	address, path string
}

// requestUpgrade performs the dialer's side of the handshake and returns the
// header of the peer's response.
func (transport *Transport) requestUpgrade(socket net.Conn, node topology.NodeID, route upgradeRoute) (http.Header, error) {
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	request := &http.Request{
		Method: http.MethodGet, URL: &url.URL{Host: route.address, Path: route.path},
		Header: transport.buildHeader(route.identity, node),
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", upgradeProtocol)
	request.Header.Set(instanceHeader, transport.instance)
	if err := request.Write(socket); err != nil {
		return nil, err
	}
	// The peer sends no frame before the confirmation, so none is buffered here.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(socket, maxHandshakeBytes)), request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		return nil, readStatusError(response)
	}
	if _, err := socket.Write(appendFrameHeader(nil, controlStream, nil)); err != nil {
		return nil, err
	}
	return response.Header, socket.SetDeadline(time.Time{})
}

// hijackConnection returns the socket of an upgrade request, and the identity that the request is for.
// If it refuses the request, it returns no socket.
func (transport *Transport) hijackConnection(writer http.ResponseWriter, request *http.Request) (net.Conn, identity) {
	self := *transport.identity.Load()
	if err := transport.checkRequest(self, request); err != nil {
		http.Error(writer, err.Error(), http.StatusMisdirectedRequest)
		return nil, self
	}
	socket, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return nil, self
	}
	return socket, self
}

// acceptFrames is the handler of framesPath.
func (transport *Transport) acceptFrames(writer http.ResponseWriter, request *http.Request) {
	socket, self := transport.hijackConnection(writer, request)
	if socket == nil {
		return
	}
	stopClosing := context.AfterFunc(transport.lifetime, func() { unwrapSocket(socket).Close() })
	defer stopClosing()
	remote := transport.findPeer(ParseCaller(request))
	err := configureAcceptedSocket(socket, retransmissionTimeout)
	if err == nil {
		err = transport.confirmUpgrade(socket)
	}
	if err != nil {
		transport.config.Logger.Debug("peer abandoned a handshake", "peer", remote.node, "error", err)
		unwrapSocket(socket).Close()
		return
	}
	link := newConnection(remote, self)
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	link.attachLocked(socket, request.Header)
	isStarted := false
	if !link.closed.Load() && self == *transport.identity.Load() {
		isStarted = remote.startConnectionLocked(link, link.receiveFrames)
	}
	if !isStarted {
		link.closeLocked(net.ErrClosed)
	}
}

// confirmUpgrade answers the request and waits for the dialer's confirmation. A
// process that was paused finds abandoned requests in its listen backlog; they
// fail here and do not disturb the current connection.
func (transport *Transport) confirmUpgrade(socket net.Conn) error {
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if _, err := fmt.Fprintf(socket, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n%s: %d\r\n\r\n",
		upgradeProtocol, instanceHeader, transport.instance, supportedHeader, topology.NewestFormat); err != nil {
		return err
	}
	confirmation := make([]byte, frameHeaderBytes)
	if _, err := io.ReadFull(socket, confirmation); err != nil {
		return err
	}
	if !bytes.Equal(confirmation, appendFrameHeader(nil, controlStream, nil)) {
		return fmt.Errorf("%w: handshake ends with %x, expected a control frame", ErrCorruption, confirmation)
	}
	return socket.SetDeadline(time.Time{})
}
