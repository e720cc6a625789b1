package engine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/replica/readstate"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/transport"
)

const (
	readStatePath = "/replica/read-state"
	// readStateTimeout and applyTimeout bound what a paused peer and a slow local disk add to a read.
	readStateTimeout = 250 * time.Millisecond
	applyTimeout     = 100 * time.Millisecond
	// peerReadBackoff is how long a node is left out after a failure.
	peerReadBackoff = time.Second
)

var errPeerExcluded = errors.New("the previous read state exchange has failed")

// readExchange is one read state exchange with a peer, for all reads that arrived before its request was sent.
type readExchange struct {
	node   topology.NodeID
	shards []topology.ShardID // Distinct. readPeers.mutex guards it until the exchange starts.
	body   io.ReadCloser

	done  chan struct{} // Nil if the exchange belongs to one read. Closed once reply and err are final.
	reply []byte
	err   error
}

// addShard returns the ordinal of shard in the exchange.
func (r *readExchange) addShard(shard topology.ShardID) int {
	if ordinal := slices.Index(r.shards, shard); ordinal >= 0 {
		return ordinal
	}
	r.shards = append(r.shards, shard)
	return len(r.shards) - 1
}

func (r *readExchange) sendRequest(ctx context.Context, network *transport.Transport) {
	if r.err == nil {
		r.body, r.err = network.Exchange(ctx, r.node, readStatePath, readstate.AppendRequest(make([]byte, 0, 8+2*len(r.shards)), r.shards))
	}
}

func (r *readExchange) receiveReply() {
	if r.err != nil {
		return
	}
	defer r.body.Close()
	// The extra byte makes the read reach the end, which lets the connection be reused.
	size := readstate.EncodedBytes * len(r.shards)
	r.reply = make([]byte, size+1)
	actual, err := io.ReadFull(r.body, r.reply)
	if actual != size {
		r.err = fmt.Errorf("read state reply has %d bytes, expected %d: %w", actual, size, err)
	}
}

// readPeers keeps at most one exchange in flight per node. The reads that arrive meanwhile share the next.
type readPeers struct {
	mutex sync.Mutex
	peers map[topology.NodeID]*readPeer
}

type readPeer struct {
	isBusy        bool
	next          *readExchange
	excludedUntil time.Time
}

// findPeer requires the mutex.
func (p *readPeers) findPeer(node topology.NodeID) *readPeer {
	peer := p.peers[node]
	if peer == nil {
		if p.peers == nil {
			p.peers = map[topology.NodeID]*readPeer{}
		}
		peer = new(readPeer)
		p.peers[node] = peer
	}
	return peer
}

func (p *readPeer) isExcluded() bool {
	return !p.excludedUntil.IsZero() && time.Now().Before(p.excludedUntil)
}

// stateSource is where a read finds the peer's state of one shard.
type stateSource struct {
	node     topology.NodeID
	exchange *readExchange
	ordinal  int
}

// joinExchanges fills in sources. It returns the exchanges that the caller must run at once, or false if a node is excluded.
func (p *readPeers) joinExchanges(self topology.NodeID, nodes []topology.NodeID, shards []topology.ShardID, sources []stateSource) (own []*readExchange, ok bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.findPeer(self).isExcluded() || slices.ContainsFunc(nodes, func(node topology.NodeID) bool { return p.findPeer(node).isExcluded() }) {
		return nil, false
	}
	for _, node := range nodes {
		peer := p.findPeer(node)
		exchange := peer.next
		switch {
		case !peer.isBusy:
			peer.isBusy = true
			exchange = &readExchange{node: node}
			own = append(own, exchange)
		case exchange == nil:
			exchange = &readExchange{node: node, done: make(chan struct{})}
			peer.next = exchange
		}
		for slot := range sources {
			if sources[slot].node == node {
				sources[slot].exchange = exchange
				sources[slot].ordinal = exchange.addShard(shards[slot])
			}
		}
	}
	return own, true
}

// finishExchange returns the node's next exchange, which the caller must run, or nil.
func (p *readPeers) finishExchange(exchange *readExchange) *readExchange {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peer := p.findPeer(exchange.node)
	next := peer.next
	peer.next = nil
	peer.isBusy = next != nil
	if exchange.err != nil {
		peer.excludedUntil = time.Now().Add(peerReadBackoff)
		if next != nil {
			next.err = errPeerExcluded
		}
	}
	return next
}

func (p *readPeers) excludeNode(node topology.NodeID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.findPeer(node).excludedUntil = time.Now().Add(peerReadBackoff)
}

// runExchanges sends all requests before it reads the first reply. No read can cancel an exchange, since that would close its connection.
func (e *Engine) runExchanges(exchanges ...*readExchange) {
	ctx, cancel := context.WithTimeout(context.Background(), readStateTimeout)
	defer cancel()
	for _, exchange := range exchanges {
		exchange.sendRequest(ctx, e.transport)
	}
	for _, exchange := range exchanges {
		exchange.receiveReply()
		if exchange.done != nil {
			close(exchange.done)
		}
		next := e.readPeers.finishExchange(exchange)
		if next != nil {
			go e.runExchanges(next)
		}
	}
}

// fetchPeerStates returns the state that another replica of each shard had after the call began, or nil.
func (e *Engine) fetchPeerStates(shards []topology.ShardID) []consensus.ReadState {
	nodeBySlot, nodes := e.host.ReadStates().ChoosePeers(shards)
	if nodes == nil {
		return nil
	}
	sources := make([]stateSource, len(shards))
	for slot, node := range nodeBySlot {
		sources[slot].node = node
	}
	own, ok := e.readPeers.joinExchanges(e.node, nodes, shards, sources)
	if !ok {
		return nil
	}
	if len(own) > 0 {
		e.runExchanges(own...)
	}
	states := make([]consensus.ReadState, len(shards))
	for slot, source := range sources {
		if source.exchange.done != nil {
			<-source.exchange.done
		}
		if source.exchange.err != nil {
			return nil
		}
		states[slot] = readstate.Decode(source.exchange.reply, source.ordinal)
	}
	return states
}

// ReadWithPeers is a linearizable read of the local replicas, whether they lead or follow. It takes one exchange with
// each of a few nodes, and returns nil unless that confirms every shard. The caller then uses Read on the leaders.
func (e *Engine) ReadWithPeers(ctx context.Context, shards []topology.ShardID) []replica.ReadResult {
	states := e.fetchPeerStates(shards)
	if states == nil {
		return nil
	}
	attempt, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	results := e.awaitRead(attempt, &replica.Read{Shards: shards, PeerStates: states})
	if !slices.ContainsFunc(results, func(result replica.ReadResult) bool { return result.Err != nil }) {
		return results
	}
	releaseSnapshots(results)
	if attempt.Err() != nil && ctx.Err() == nil {
		e.readPeers.excludeNode(e.node)
	}
	return nil
}

// serveReadStates sends an empty reply, which the caller rejects, to a malformed request and after Stop.
func (e *Engine) serveReadStates(_ context.Context, request []byte, reply *transport.Reply) {
	var buffer [4 * readstate.EncodedBytes]byte
	answer, err := e.host.ReadStates().AppendReply(buffer[:0], request)
	select {
	case <-e.stopped:
	default:
		if err == nil {
			_, _ = reply.Write(answer) // A failed write ends the connection.
		}
	}
}
