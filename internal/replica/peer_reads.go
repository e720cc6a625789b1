package replica

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/timeout"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/transport"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// A read state exchange fetches the consensus.ReadState of some replicas: docs/formats/replication.md.
const (
	readStatePath    = "/replica/read-state"
	readStateVersion = 1
	readStateBytes   = 48
	// maxReadPeers bounds the exchanges of one read. Past it, heartbeat rounds are cheaper, since they share frames.
	maxReadPeers = 3
	// readStateTimeout and applyTimeout bound what a paused peer and a slow local disk add to a read.
	readStateTimeout = 250 * time.Millisecond
	applyTimeout     = 100 * time.Millisecond
	// peerReadBackoff is how long a node is left out after a failure.
	peerReadBackoff = time.Second
)

// readStateTable holds the ReadState of each local replica, in contiguous memory and outside the Host's lock.
//
// Invariant: a replica's entry is updated before the replica applies an entry or sends a message.
type readStateTable struct {
	mutex  sync.Mutex
	states []publishedState // By shard.
}

type publishedState struct {
	consensus.ReadState
	leader topology.NodeID
}

func (t *readStateTable) publish(g *group) {
	if g.shard >= denseShardCount { // The metadata shard, whose reads heartbeat rounds confirm, or a number that no cluster has.
		return
	}
	var state publishedState
	if !g.isDropped {
		state = publishedState{g.core.ReadState(), g.core.Leader().Node()}
	}
	t.mutex.Lock()
	if missing := int(g.shard) + 1 - len(t.states); missing > 0 {
		t.states = append(t.states, make([]publishedState, missing)...)
	}
	t.states[g.shard] = state
	t.mutex.Unlock()
}

// findState requires the mutex.
func (t *readStateTable) findState(shard topology.ShardID) publishedState {
	if uint64(shard) < uint64(len(t.states)) {
		return t.states[shard]
	}
	return publishedState{}
}

// AnswerReadStates appends the reply to a request from EncodeReadStateRequest. It may run concurrently with the Host.
func (h *Host) AnswerReadStates(dst, request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	if version := decoder.Byte(); version != readStateVersion {
		return nil, fmt.Errorf("read state request has version %d, expected %d", version, readStateVersion)
	}
	table := &h.readStates
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if count := decoder.Count(); count > len(table.states) {
		decoder.Fail()
	} else {
		for range count {
			state := table.findState(topology.ShardID(decoder.Uvarint()))
			dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, state.Term), state.Commit)
			for _, voter := range &state.Voters {
				dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, uint64(voter.Replica)), voter.Number)
			}
		}
	}
	return dst, decoder.Err()
}

// EncodeReadStateRequest appends a request for the states of shards.
func EncodeReadStateRequest(dst []byte, shards []topology.ShardID) []byte {
	dst = binary.AppendUvarint(append(dst, readStateVersion), uint64(len(shards)))
	for _, shard := range shards {
		dst = binary.AppendUvarint(dst, uint64(shard))
	}
	return dst
}

// DecodeReadState returns the state with the given ordinal in a complete reply.
func DecodeReadState(reply []byte, ordinal int) consensus.ReadState {
	encoded := (*[readStateBytes]byte)(reply[ordinal*readStateBytes:])
	state := consensus.ReadState{Term: binary.LittleEndian.Uint64(encoded[:]), Commit: binary.LittleEndian.Uint64(encoded[8:])}
	for i := range state.Voters {
		state.Voters[i].Replica = topology.ReplicaID(binary.LittleEndian.Uint64(encoded[16+16*i:]))
		state.Voters[i].Number = binary.LittleEndian.Uint64(encoded[24+16*i:])
	}
	return state
}

// peerRead is the memory of one Engine.ReadWithPeers.
type peerRead struct {
	exchanges [maxReadPeers]stateExchange
	count     int // Of the exchanges in use.
	states    []consensus.ReadState
	buffer    []byte
}

type stateExchange struct {
	node   topology.NodeID
	slots  []int // Indexes into the read's shards.
	shards []topology.ShardID
	reply  io.ReadCloser
}

var peerReads = sync.Pool{New: func() any { return new(peerRead) }}

// assignPeers chooses the node to ask for each shard: the leader, or a voter where the local replica leads.
func (p *peerRead) assignPeers(table *readStateTable, shards []topology.ShardID) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	p.count = 0
	for _, isLed := range [...]bool{false, true} { // The leaders go first, since they leave no choice.
		for slot, shard := range shards {
			state := table.findState(shard)
			if (state.Commit != 0) != isLed {
				continue
			}
			node := state.leader
			if isLed {
				if node = state.Voters[1].Replica.Node(); p.findExchange(node) == nil {
					node = state.Voters[0].Replica.Node()
				}
			}
			if state.Term == 0 || node == 0 || !p.addShard(node, slot, shard) {
				return false
			}
		}
	}
	return true
}

func (p *peerRead) findExchange(node topology.NodeID) *stateExchange {
	for i := range p.count {
		if p.exchanges[i].node == node {
			return &p.exchanges[i]
		}
	}
	return nil
}

func (p *peerRead) addShard(node topology.NodeID, slot int, shard topology.ShardID) bool {
	exchange := p.findExchange(node)
	if exchange == nil {
		if p.count == maxReadPeers {
			return false
		}
		exchange, p.count = &p.exchanges[p.count], p.count+1
		*exchange = stateExchange{node: node, slots: exchange.slots[:0], shards: exchange.shards[:0]}
	}
	exchange.slots, exchange.shards = append(exchange.slots, slot), append(exchange.shards, shard)
	return true
}

// fetchStates sends all requests before it reads the first reply. After an error it returns the node that failed.
func (p *peerRead) fetchStates(ctx context.Context, network *transport.Transport) (_ topology.NodeID, err error) {
	exchanges := p.exchanges[:p.count]
	defer func() {
		for i := range exchanges {
			if exchanges[i].reply != nil {
				exchanges[i].reply.Close()
				exchanges[i].reply = nil
			}
		}
	}()
	for i := range exchanges {
		exchange := &exchanges[i]
		p.buffer = EncodeReadStateRequest(p.buffer[:0], exchange.shards)
		if exchange.reply, err = network.Exchange(ctx, exchange.node, readStatePath, p.buffer); err != nil {
			return exchange.node, err
		}
	}
	for i := range exchanges {
		exchange := &exchanges[i]
		// The extra byte makes the read reach the end, which lets the connection be reused.
		size := readStateBytes * len(exchange.slots)
		p.buffer = slices.Grow(p.buffer[:0], size+1)[:size+1]
		if actual, err := io.ReadFull(exchange.reply, p.buffer); actual != size {
			return exchange.node, fmt.Errorf("read state reply has %d bytes, expected %d: %w", actual, size, err)
		}
		for ordinal, slot := range exchange.slots {
			p.states[slot] = DecodeReadState(p.buffer, ordinal)
		}
	}
	return 0, nil
}

// nodeBackoff holds the times until which nodes take no part in ReadWithPeers.
type nodeBackoff struct {
	mutex   sync.Mutex
	endTime map[topology.NodeID]time.Time
}

func (b *nodeBackoff) excludeNode(node topology.NodeID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.endTime == nil {
		b.endTime = map[topology.NodeID]time.Time{}
	}
	b.endTime[node] = time.Now().Add(peerReadBackoff)
}

func (b *nodeBackoff) isExcluded(node topology.NodeID) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	endTime, found := b.endTime[node]
	if found && time.Now().After(endTime) {
		delete(b.endTime, node)
	}
	return found
}

// ReadWithPeers is a linearizable read of the local replicas, whether they lead or follow. It takes one exchange with
// each of a few nodes, and returns nil unless that confirms every shard. The caller then uses Read on the leaders.
func (e *Engine) ReadWithPeers(ctx context.Context, shards []topology.ShardID) []ReadResult {
	p, self := peerReads.Get().(*peerRead), e.node
	defer peerReads.Put(p)
	if !p.assignPeers(&e.host.readStates, shards) || e.readBackoff.isExcluded(self) {
		return nil
	}
	for i := range p.count {
		if e.readBackoff.isExcluded(p.exchanges[i].node) {
			return nil
		}
	}
	attempt, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := timeout.AfterFunc(readStateTimeout, cancel)
	defer timer.Stop()
	p.states = slices.Grow(p.states[:0], len(shards))[:len(shards)]
	failedNode, err := p.fetchStates(attempt, e.transport)
	if err == nil {
		timer.Reset(applyTimeout)
		results := e.awaitRead(attempt, &Read{Shards: shards, PeerStates: p.states})
		if !slices.ContainsFunc(results, func(result ReadResult) bool { return result.Err != nil }) {
			return results
		}
		if releaseSnapshots(results); attempt.Err() == nil {
			return nil
		}
		failedNode = self
	}
	if ctx.Err() == nil {
		e.readBackoff.excludeNode(failedNode)
	}
	return nil
}

// serveReadStates sends an empty reply, which the caller rejects, to a malformed request and after Stop.
func (e *Engine) serveReadStates(_ context.Context, request []byte, reply *transport.Reply) {
	p := peerReads.Get().(*peerRead)
	defer peerReads.Put(p)
	answer, err := e.host.AnswerReadStates(p.buffer[:0], request)
	select {
	case <-e.stopped:
	default:
		if err == nil {
			p.buffer = answer
			_, _ = reply.Write(answer) // A failed write ends the connection.
		}
	}
}
