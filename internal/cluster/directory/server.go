package directory

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// lookupTimeout bounds the work for one lookup. Its sender then repeats it.
const lookupTimeout = 2 * time.Second

var (
	errTermEnded     = errors.New("this node no longer leads the metadata group")
	errCommitTimeout = errors.New("timed out while waiting for the commit of earlier assignments")
)

// Server answers the calls of all nodes' Routers. It is safe for concurrent use.
type Server struct {
	config    Config
	router    *Router
	epochs    epochTable
	loadMutex chan struct{}

	mutex  sync.Mutex // Guards leader and its fields.
	leader *leaderState
	charge memory.Reservation
}

// leaderState is the directory in one term in which this node leads the metadata group.
type leaderState struct {
	term            topology.Term
	table           *table
	isRebuilding    bool
	rebuildErr      error
	nextRebuildTime time.Time
	audit           *audit // Nil before its start.
	// voters are the metadata group's at the last confirmation of the term.
	voters []consensus.Lineage
	// isTrusted means that the table cannot have lost a record, so that no answer depends on the audit.
	isTrusted bool
	// checkedShards are the shards with forced recoveries that are known to have the last rebuild.
	checkedShards []shardEpoch
	isChecking    bool
	nextCheckTime time.Time
	// leaderlessSince has the time of the first report of each shard that is still without a leader.
	leaderlessSince map[topology.ShardID]time.Time

	// commitMutex is held by the one caller that writes records for all.
	commitMutex chan struct{}
	// unconfirmedCommand was submitted without a known outcome. No later record is written before it.
	unconfirmedCommand []byte
	nextTimestamp      int64
	// takenBytes and committedBytes count the records that have left table.pending, and those of them that have committed.
	takenBytes, committedBytes int64
}

// NewServer returns the Server of router's node. It starts no goroutines.
func NewServer(router *Router) *Server {
	return &Server{
		config: router.config, router: router, epochs: router.epochs, loadMutex: make(chan struct{}, 1),
		charge: router.config.Memory.NewReservation(memory.Routes),
	}
}

// HandleCall returns the reply to the request of an Environment.Call.
func (s *Server) HandleCall(request []byte) []byte {
	return encodeReply(s.answerCall(context.Background(), request))
}

// answerCall abandons only an inventory when ctx ends.
func (s *Server) answerCall(ctx context.Context, request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	if version := decoder.Byte(); version != callVersion {
		return nil, fmt.Errorf("directory call has version %d, expected %d", version, callVersion)
	}
	deadline := s.config.Environment.Now().Add(lookupTimeout)
	switch kind := decoder.Byte(); kind {
	case callLookup, callRelayedLookup:
		lookUp := s.answerLookup
		if kind == callRelayedLookup {
			lookUp = s.router.relayLookup
		}
		lookup := decodeLookupRequest(&decoder, s.config.findShardLimit())
		defer requestPool.Put(lookup)
		if decoder.Err() != nil {
			break
		}
		reply, err := lookUp(lookup, deadline)
		if err != nil {
			return nil, err
		}
		return reply.encode(), nil
	case callInventory:
		shard := decodeShard(&decoder, s.config.findShardLimit())
		if decoder.Err() == nil {
			return s.answerInventory(ctx, shard, deadline)
		}
	case callPosition:
		return s.router.answerPosition(), nil
	case callSummary:
		return s.answerSummary(decoder.Bool(), deadline)
	}
	return nil, fmt.Errorf("%w: directory call of %d bytes", wire.ErrMalformed, len(request))
}

// confirmLeader returns the state of a term that was current at some time during the call.
func (s *Server) confirmLeader(deadline time.Time) (*leaderState, error) {
	result := s.config.Environment.Read(topology.MetadataShard, true, deadline)
	if result.Err != nil {
		return nil, result.Err
	}
	defer result.Snapshot.Release()
	if !s.config.Environment.Acquire(s.loadMutex, deadline) {
		return nil, errLoading
	}
	defer func() { <-s.loadMutex }()
	s.mutex.Lock()
	leader := s.leader
	if leader != nil && leader.term == result.Term {
		leader.voters = result.VoterLineages
	}
	s.mutex.Unlock()
	if leader != nil && leader.term > result.Term {
		return nil, errTermEnded
	}
	if leader != nil && leader.term == result.Term {
		return leader, nil
	}
	// The snapshot has every record of earlier terms, and this term has written none.
	loaded, nextTimestamp, err := loadTable(result.Snapshot, s.config.ShardCount)
	if err != nil {
		return nil, err
	}
	s.router.ObserveShardCount(len(loaded.loads))
	leader = &leaderState{term: result.Term, table: loaded, nextTimestamp: nextTimestamp, commitMutex: make(chan struct{}, 1)}
	leader.voters, leader.isTrusted = result.VoterLineages, loaded.hasIntactMajority(result.VoterLineages)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leader = leader
	s.chargeTableLocked(loaded)
	return leader, nil
}

func (s *Server) chargeTableLocked(t *table) {
	s.charge.Resize(int64(len(t.turbines)*routeBytes + len(t.farms)*listBytes + t.keyLog.computeSizeBytes()))
}

func (s *Server) answerLookup(request *lookupRequest, deadline time.Time) (*lookupReply, error) {
	s.epochs.observeRequest(request)
	l := &lookup{shardEpochs: s.epochs.listShardEpochs()}
	leader, err := s.confirmLeader(deadline)
	if err != nil {
		return nil, err
	}
	s.awaitAudit(leader)
	s.mutex.Lock()
	if err := s.checkAvailableLocked(leader); err != nil {
		s.mutex.Unlock()
		return nil, err
	}
	s.checkShardsLocked(leader, l.shardEpochs)
	l.table = leader.table
	var reply *lookupReply
	if err := leader.checkComplete(); err != nil {
		reply = l.answerKnownKeys(request, &s.config, err)
	} else {
		reply = l.answerWithPrefetch(request, &s.config)
	}
	reply.position = l.table.computePosition()
	s.chargeTableLocked(l.table)
	s.mutex.Unlock()
	return reply, s.commitRecords(leader, deadline)
}

// commitRecords returns nil once every record that was added before the call has committed.
// Callers that arrive during one write share the next.
func (s *Server) commitRecords(leader *leaderState, deadline time.Time) error {
	s.mutex.Lock()
	requiredBytes := leader.takenBytes + int64(len(leader.table.pending))
	isCommitted := leader.committedBytes >= requiredBytes
	s.mutex.Unlock()
	if isCommitted {
		return nil
	}
	if !s.config.Environment.Acquire(leader.commitMutex, deadline) {
		return errCommitTimeout
	}
	defer func() { <-leader.commitMutex }()
	for leader.committedBytes < requiredBytes { // Only the holder of commitMutex changes it.
		if leader.unconfirmedCommand == nil {
			s.mutex.Lock()
			records := leader.table.takeRecords(maxEntryBytes)
			leader.takenBytes += int64(len(records))
			s.mutex.Unlock()
			leader.unconfirmedCommand, leader.nextTimestamp = encodeRecords(records, leader.nextTimestamp, leader.term)
		}
		if err := s.writeMetadata(leader, leader.unconfirmedCommand, deadline); err != nil {
			return err
		}
		leader.unconfirmedCommand = nil
		s.mutex.Lock()
		leader.committedBytes = leader.takenBytes
		s.mutex.Unlock()
	}
	return nil
}

func (s *Server) writeMetadata(leader *leaderState, command []byte, deadline time.Time) error {
	parts := []replica.Part{{Shard: topology.MetadataShard, Command: command, Term: leader.term}}
	s.config.Environment.Write(parts, deadline)
	if parts[0].Outcome != replica.Committed {
		return fmt.Errorf("the metadata group has not committed the assignments: %s", parts[0].Reason)
	}
	return nil
}
