package fanout

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// SessionPath is that of the exchange that renews or ends the lease of a session.
const SessionPath = "/query/session"

const (
	renewalsPerLease = 5
	// maxBoundAttempts is the number of attempts at the only node that has a shard's snapshot. The second outlasts a reset connection.
	maxBoundAttempts = 2
)

// ErrSnapshotsNotHeld is the result of a second read in a session that has not held the snapshots of its first.
var ErrSnapshotsNotHeld = errors.New("the session's first read has released its snapshots")

// Session makes consecutive reads see one snapshot of each shard. The node that first answers for a shard holds that
// snapshot, and gets all later reads of the shard. Until HoldSnapshots, a session allows one read, and costs nothing.
type Session struct {
	dispatcher *Dispatcher
	id         uint64 // 0 unless the snapshots are held.
	readCount  uint64

	// These two change only between reads.
	boundNodes    map[topology.ShardID]topology.NodeID
	firstOrdinals map[topology.ShardID]uint64

	mutex sync.Mutex // Guards the fields below.
	// answeringNodes holds the node that has last accepted each shard in the current read.
	answeringNodes map[topology.ShardID]topology.NodeID
	askedNodes     map[topology.NodeID]bool
	renewalTimer   *time.Timer // Nil once the session is closed.
}

type sessionKey struct{}

// OpenSession returns a session, and a context whose reads belong to it. The caller must close it.
func (d *Dispatcher) OpenSession(ctx context.Context) (context.Context, *Session) {
	session := &Session{dispatcher: d}
	return context.WithValue(ctx, sessionKey{}, session), session
}

// LeaveSession returns a context whose reads belong to no session.
func LeaveSession(ctx context.Context) context.Context {
	return context.WithValue(ctx, sessionKey{}, nil)
}

// HoldSnapshots allows any number of reads. It has no effect after a read, unless DiscardRead has followed that.
func (s *Session) HoldSnapshots() {
	if s.id != 0 || s.readCount > 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.id = rand.Uint64() | 1
	s.boundNodes, s.answeringNodes = map[topology.ShardID]topology.NodeID{}, map[topology.ShardID]topology.NodeID{}
	s.firstOrdinals, s.askedNodes = map[topology.ShardID]uint64{}, map[topology.NodeID]bool{}
	s.renewalTimer = runqueue.AfterFunc(s.dispatcher.Executor.SessionLease/renewalsPerLease, func() { s.updateLeases(false) })
}

// DiscardRead declares that the caller uses nothing of the last read, and needs further ones.
func (s *Session) DiscardRead() {
	if s.id == 0 {
		s.readCount--
		s.HoldSnapshots()
	}
}

// Close releases the snapshots. It does not wait for other nodes.
func (s *Session) Close() {
	if s.id != 0 {
		s.updateLeases(true)
	}
}

func (s *Session) updateLeases(isClosing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.renewalTimer == nil {
		return
	}
	d := s.dispatcher
	interval := d.Executor.SessionLease / renewalsPerLease
	if isClosing {
		s.renewalTimer.Stop()
		s.renewalTimer = nil
	} else {
		s.renewalTimer.Reset(interval)
	}
	request := wire.AppendBool(binary.AppendUvarint(nil, s.id), isClosing)
	for node := range s.askedNodes {
		if node == d.Config.Node {
			d.ServeSessionLease(context.Background(), request, nil)
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), interval)
			defer cancel()
			// After a failure the lease expires, which a later read detects.
			if body, err := d.Config.Transport.Exchange(ctx, node, SessionPath, request); err == nil {
				_, _ = io.Copy(io.Discard, body)
				_ = body.Close()
			}
		}()
	}
}

// ServeSessionLease handles SessionPath. Its answer is empty.
func (d *Dispatcher) ServeSessionLease(_ context.Context, request []byte, _ *transport.Reply) {
	decoder := wire.NewDecoder(request)
	switch id, isClosing := decoder.Uvarint(), decoder.Bool(); {
	case decoder.Err() != nil:
	case isClosing:
		d.Executor.CloseSession(id)
	default:
		d.Executor.RenewSession(id)
	}
}

// beginSessionRead sets p.Session and returns the session of ctx, if it has one that holds snapshots.
func (d *Dispatcher) beginSessionRead(ctx context.Context, p *plan.Plan) (holding *Session, err error) {
	s, hasSession := ctx.Value(sessionKey{}).(*Session)
	if !hasSession {
		return nil, nil
	}
	s.readCount++
	switch format := d.Config.Format; {
	case s.id == 0 && s.readCount > 1:
		return nil, ErrSnapshotsNotHeld
	case s.id == 0:
		return nil, nil
	case !format.Allows(topology.Format6):
		return nil, fmt.Errorf("%w: a statement with several reads needs cluster format %d, but the cluster is at format %d; finish the upgrade of all nodes",
			plan.ErrInvalid, topology.Format6, format.Version())
	}
	p.Session = plan.SessionRead{ID: s.id, Ordinal: s.readCount, FirstOrdinals: s.firstOrdinals}
	p.AvoidsRelays = true
	return s, nil
}

// finishRead binds each shard to the node that has answered for it. All streams of the read must have ended.
func (s *Session) finishRead() {
	maps.Copy(s.boundNodes, s.answeringNodes)
	for shard := range s.answeringNodes {
		if s.firstOrdinals[shard] == 0 {
			s.firstOrdinals[shard] = s.readCount
		}
	}
	clear(s.answeringNodes)
}

// recordNode notes that node may hold snapshots of the session, and that it answers for acceptedShards. s may be nil.
func (s *Session) recordNode(node topology.NodeID, acceptedShards []topology.ShardID) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.askedNodes[node] = true
	for _, shard := range acceptedShards {
		s.answeringNodes[shard] = node
	}
}

// findBoundNode returns the node that holds the snapshot of shard, or 0. s may be nil.
func (s *Session) findBoundNode(shard topology.ShardID) topology.NodeID {
	if s == nil {
		return 0
	}
	return s.boundNodes[shard]
}

// findBoundShard returns the index of the first of shards that is bound to a node, or -1. s may be nil.
func (s *Session) findBoundShard(shards []topology.ShardID) int {
	if s == nil {
		return -1
	}
	return slices.IndexFunc(shards, func(shard topology.ShardID) bool { return s.boundNodes[shard] != 0 })
}
