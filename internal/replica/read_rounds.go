package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/transport"
)

const (
	// maxReadPeers bounds the exchanges of one read. Past it, heartbeat rounds are cheaper, since they share frames.
	maxReadPeers = 3
	// readStateTimeout and applyTimeout bound what a paused peer and a slow local disk add to a read.
	readStateTimeout = 250 * time.Millisecond
	applyTimeout     = 100 * time.Millisecond
	// peerReadBackoff is how long a node is left out after a failure.
	peerReadBackoff = time.Second
)

var errPeerExcluded = errors.New("the previous read state exchange has failed")

// readRound is one read state exchange with a peer, for all reads that arrived before its request was sent.
type readRound struct {
	node   topology.NodeID
	shards []topology.ShardID // Distinct. readPeers.mutex guards it until the round starts.
	body   io.ReadCloser

	done  chan struct{} // Nil if the round belongs to one read. Closed once reply and err are final.
	reply []byte
	err   error
}

// addShard returns the ordinal of shard in the round.
func (r *readRound) addShard(shard topology.ShardID) int {
	if ordinal := slices.Index(r.shards, shard); ordinal >= 0 {
		return ordinal
	}
	r.shards = append(r.shards, shard)
	return len(r.shards) - 1
}

func (r *readRound) sendRequest(ctx context.Context, network *transport.Transport) {
	if r.err == nil {
		r.body, r.err = network.Exchange(ctx, r.node, readStatePath, EncodeReadStateRequest(make([]byte, 0, 8+2*len(r.shards)), r.shards))
	}
}

func (r *readRound) receiveReply() {
	if r.err != nil {
		return
	}
	defer r.body.Close()
	// The extra byte makes the read reach the end, which lets the connection be reused.
	size := readStateBytes * len(r.shards)
	r.reply = make([]byte, size+1)
	if actual, err := io.ReadFull(r.body, r.reply); actual != size {
		r.err = fmt.Errorf("read state reply has %d bytes, expected %d: %w", actual, size, err)
	}
}

// readPeers keeps at most one round in flight per node. The reads that arrive meanwhile share the next.
type readPeers struct {
	mutex sync.Mutex
	peers map[topology.NodeID]*readPeer
}

type readPeer struct {
	isBusy        bool
	next          *readRound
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
	node    topology.NodeID
	round   *readRound
	ordinal int
}

// choosePeers returns, for each shard, the leader, or a voter where the local replica leads. It also returns the distinct nodes.
func choosePeers(table *readStateTable, shards []topology.ShardID) (sources []stateSource, nodes []topology.NodeID) {
	sources = make([]stateSource, len(shards))
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, isLed := range [...]bool{false, true} { // The leaders go first, since they leave no choice.
		for slot, shard := range shards {
			state := table.findState(shard)
			if (state.Commit != 0) != isLed {
				continue
			}
			node := state.leader
			if isLed {
				node = state.Voters[0].Replica.Node()
				if other := state.Voters[1].Replica.Node(); slices.Contains(nodes, other) {
					node = other
				}
			}
			if !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
			if state.Term == 0 || node == 0 || len(nodes) > maxReadPeers {
				return nil, nil
			}
			sources[slot].node = node
		}
	}
	return sources, nodes
}

// joinRounds fills in sources. It returns the rounds that the caller must run at once, or false if a node is excluded.
func (p *readPeers) joinRounds(self topology.NodeID, nodes []topology.NodeID, shards []topology.ShardID, sources []stateSource) (own []*readRound, ok bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.findPeer(self).isExcluded() || slices.ContainsFunc(nodes, func(node topology.NodeID) bool { return p.findPeer(node).isExcluded() }) {
		return nil, false
	}
	for _, node := range nodes {
		peer := p.findPeer(node)
		round := peer.next
		switch {
		case !peer.isBusy:
			peer.isBusy = true
			round = &readRound{node: node}
			own = append(own, round)
		case round == nil:
			round = &readRound{node: node, done: make(chan struct{})}
			peer.next = round
		}
		for slot := range sources {
			if sources[slot].node == node {
				sources[slot].round = round
				sources[slot].ordinal = round.addShard(shards[slot])
			}
		}
	}
	return own, true
}

// finishRound returns the node's next round, which the caller must run, or nil.
func (p *readPeers) finishRound(round *readRound) *readRound {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peer := p.findPeer(round.node)
	next := peer.next
	peer.next = nil
	peer.isBusy = next != nil
	if round.err != nil {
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

// runRounds sends all requests before it reads the first reply. No read can cancel a round, since that would close its connection.
func (e *Engine) runRounds(rounds ...*readRound) {
	ctx, cancel := context.WithTimeout(context.Background(), readStateTimeout)
	defer cancel()
	for _, round := range rounds {
		round.sendRequest(ctx, e.transport)
	}
	for _, round := range rounds {
		round.receiveReply()
		if round.done != nil {
			close(round.done)
		}
		if next := e.readPeers.finishRound(round); next != nil {
			go e.runRounds(next)
		}
	}
}

// fetchPeerStates returns the state that another replica of each shard had after the call began, or nil.
func (e *Engine) fetchPeerStates(shards []topology.ShardID) []consensus.ReadState {
	sources, nodes := choosePeers(&e.host.readStates, shards)
	if sources == nil {
		return nil
	}
	own, ok := e.readPeers.joinRounds(e.node, nodes, shards, sources)
	if !ok {
		return nil
	}
	if len(own) > 0 {
		e.runRounds(own...)
	}
	states := make([]consensus.ReadState, len(shards))
	for slot, source := range sources {
		if source.round.done != nil {
			<-source.round.done
		}
		if source.round.err != nil {
			return nil
		}
		states[slot] = DecodeReadState(source.round.reply, source.ordinal)
	}
	return states
}

// ReadWithPeers is a linearizable read of the local replicas, whether they lead or follow. It takes one exchange with
// each of a few nodes, and returns nil unless that confirms every shard. The caller then uses Read on the leaders.
func (e *Engine) ReadWithPeers(ctx context.Context, shards []topology.ShardID) []ReadResult {
	states := e.fetchPeerStates(shards)
	if states == nil {
		return nil
	}
	attempt, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	results := e.awaitRead(attempt, &Read{Shards: shards, PeerStates: states})
	if !slices.ContainsFunc(results, func(result ReadResult) bool { return result.Err != nil }) {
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
	var buffer [4 * readStateBytes]byte
	answer, err := e.host.AnswerReadStates(buffer[:0], request)
	select {
	case <-e.stopped:
	default:
		if err == nil {
			_, _ = reply.Write(answer) // A failed write ends the connection.
		}
	}
}
