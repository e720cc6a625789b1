package harness

import (
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// network proxies the peer connections. It identifies the dialing node by the
// process that owns the socket, so it needs no knowledge of the peer protocol.
//
// A blocked link holds its bytes and its end of stream, as TCP does during a
// partition, and delivers them late when it is unblocked.
type network struct {
	mutex       sync.Mutex
	changed     *sync.Cond
	nodes       []*Node
	blocked     map[link]bool
	limiters    map[link]*rate.Limiter
	connections map[net.Conn]bool
	owners      socketOwners
	// delay is added to every byte between two nodes, in each direction.
	delay time.Duration
}

// link is one direction between two nodes.
type link struct{ from, to *Node }

func newNetwork(delay time.Duration) *network {
	created := &network{delay: delay, blocked: map[link]bool{}, limiters: map[link]*rate.Limiter{}, connections: map[net.Conn]bool{}}
	created.changed = sync.NewCond(&created.mutex)
	return created
}

// Block holds everything that one node sends to another. The opposite direction
// keeps working on established connections. HTTP clients are not affected.
func (c *Cluster) Block(from, to *Node) {
	c.t.Helper()
	if !c.options.Proxies {
		c.t.Fatal("a partition requires Options.Proxies")
	}
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.network.blocked[link{from, to}] = true
}

// Partition blocks both directions between each node of left and each of right.
func (c *Cluster) Partition(left, right []*Node) {
	c.t.Helper()
	for _, leftNode := range left {
		for _, rightNode := range right {
			c.Block(leftNode, rightNode)
			c.Block(rightNode, leftNode)
		}
	}
}

// Isolate partitions one node from all others.
func (c *Cluster) Isolate(node *Node) {
	c.t.Helper()
	c.Partition([]*Node{node}, c.Others(node))
}

// LimitRate gives all peer traffic to a node one link of bitsPerSecond, and all traffic from it another. Heal does not undo that.
func (c *Cluster) LimitRate(node *Node, bitsPerSecond int) {
	c.t.Helper()
	if !c.options.Proxies {
		c.t.Fatal("LimitRate requires Options.Proxies")
	}
	inbound, outbound := rate.NewLimiter(rate.Limit(bitsPerSecond/8), chunkBytes), rate.NewLimiter(rate.Limit(bitsPerSecond/8), chunkBytes)
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for _, other := range c.Others(node) {
		c.network.limiters[link{other, node}], c.network.limiters[link{node, other}] = inbound, outbound
	}
}

// RefuseConnections isolates a node behind a firewall that rejects connections to it, until its next Start.
func (c *Cluster) RefuseConnections(node *Node) {
	c.t.Helper()
	c.Isolate(node)
	node.process.Load().stopProxy()
	c.ResetConnections()
}

// Heal unblocks every link. Held bytes are delivered, unless ResetConnections
// was called first.
func (c *Cluster) Heal() { c.network.unblockLinks() }

// ResetConnections closes every proxied connection, and drops the bytes in transit.
func (c *Cluster) ResetConnections() { c.network.closeConnections() }

func (w *network) unblockLinks() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	clear(w.blocked)
	w.changed.Broadcast()
}

func (w *network) closeConnections() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for connection := range w.connections {
		_ = connection.Close()
	}
}

func (w *network) close() {
	w.closeConnections()
	w.unblockLinks()
}

func (w *network) addNode(node *Node) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.nodes = append(w.nodes, node)
}

// serve proxies connections to the node until stop is called. The proxy listens
// only while the process exists, so that a dial to a dead node is refused.
func (w *network) serve(node *Node) (stop func()) {
	if node.PeerAddress == node.listenAddress {
		return func() {}
	}
	listener, err := net.Listen("tcp", node.PeerAddress)
	if err != nil {
		node.cluster.t.Errorf("proxy of %s: %v", node.Name, err)
		return func() {}
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			go w.proxyConnection(accepted, node)
		}
	}()
	return func() { _ = closeListener(listener) }
}

// closeListener frees the port at once. Close alone does not while a child that another test has forked
// holds a copy of the descriptor, which it does until its exec.
func closeListener(listener net.Listener) error {
	raw, err := listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		return err
	}
	var shutdownErr error
	err = raw.Control(func(descriptor uintptr) { shutdownErr = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	return errors.Join(err, shutdownErr, listener.Close())
}

func (w *network) proxyConnection(accepted net.Conn, to *Node) {
	defer w.trackConnection(accepted)()
	from := w.findDialer(accepted)
	if from == nil {
		return // The dialer has closed its socket.
	}
	dialed, err := net.DialTimeout("tcp", to.listenAddress, 5*time.Second)
	if err != nil {
		return
	}
	defer w.trackConnection(dialed)()
	var copies sync.WaitGroup
	copies.Go(func() { w.copyStream(dialed, accepted, link{from, to}) })
	copies.Go(func() { w.copyStream(accepted, dialed, link{to, from}) })
	copies.Wait()
}

func (w *network) trackConnection(connection net.Conn) (release func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.connections[connection] = true
	return func() {
		_ = connection.Close()
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.connections, connection)
	}
}

func (w *network) findDialer(accepted net.Conn) *Node {
	inode, err := findDialerInode(accepted)
	if err != nil {
		return nil
	}
	w.mutex.Lock()
	nodes := slices.Clone(w.nodes)
	w.mutex.Unlock()
	return w.owners.findOwner(inode, nodes)
}

// chunk is the result of one read of a proxied connection.
type chunk struct {
	data    []byte
	dueTime time.Time
}

// chunkBytes is the size of one read of a proxied connection.
const chunkBytes = 64 << 10

// maxChunksInTransit bounds what a delayed link takes from its sender, like a TCP window.
const maxChunksInTransit = 64

func (w *network) copyStream(destination, source net.Conn, direction link) {
	defer func() { _ = destination.Close() }()
	buffer := make([]byte, chunkBytes)
	if w.delay == 0 {
		for {
			count, err := source.Read(buffer)
			if !w.forwardBytes(destination, buffer[:count], direction) || err != nil {
				return
			}
		}
	}
	chunks := make(chan chunk, maxChunksInTransit)
	go func() {
		defer close(chunks)
		for {
			count, err := source.Read(buffer)
			chunks <- chunk{slices.Clone(buffer[:count]), time.Now().Add(w.delay)}
			if err != nil {
				return
			}
		}
	}()
	for next := range chunks {
		time.Sleep(time.Until(next.dueTime))
		if !w.forwardBytes(destination, next.data, direction) {
			_ = source.Close() // Ends the reader.
		}
	}
}

// forwardBytes waits while direction is blocked or at its rate limit, and reports whether it then wrote data.
func (w *network) forwardBytes(destination net.Conn, data []byte, direction link) bool {
	w.mutex.Lock()
	for w.blocked[direction] {
		w.changed.Wait()
	}
	limiter := w.limiters[direction]
	w.mutex.Unlock()
	if limiter != nil {
		time.Sleep(limiter.ReserveN(time.Now(), len(data)).Delay())
	}
	_, err := destination.Write(data)
	return err == nil
}
