package directory

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/sharding"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// lookupTimeout bounds the work for one lookup. Its sender then repeats it.
const lookupTimeout = 2 * time.Second

var (
	errStaleEpoch    = errors.New("a shard is in a later epoch")
	errTermEnded     = errors.New("this node no longer leads the metadata group")
	errCommitTimeout = errors.New("timed out while waiting for the commit of earlier assignments")
)

// Server answers the calls of all nodes' Routers. It is safe for concurrent use.
type Server struct {
	config Config
	// epochs holds the epochs that senders and shards have reported.
	epochs    epochTable
	loadMutex chan struct{}

	mutex  sync.Mutex // Guards leader and its fields.
	leader *leaderState
}

// leaderState is the directory in one term in which this node leads the metadata group.
type leaderState struct {
	term            uint64
	table           *table
	isRebuilding    bool
	rebuildErr      error
	nextRebuildTime time.Time

	// commitMutex is held by the one caller that writes records for all.
	commitMutex chan struct{}
	// unconfirmedCommand was submitted without a known outcome. No later record is written before it.
	unconfirmedCommand []byte
	nextTimestamp      int64
	// takenBytes and committedBytes count the records that have left table.pending, and those of them that have committed.
	takenBytes, committedBytes int64
}

// NewServer returns a Server. It starts no goroutines.
func NewServer(config Config) *Server {
	return &Server{config: config, epochs: newEpochTable(config.ShardCount), loadMutex: make(chan struct{}, 1)}
}

// HandleCall returns the reply to the request of an Environment.Call.
func (s *Server) HandleCall(request []byte) []byte {
	return encodeReply(s.answerCall(request))
}

func (s *Server) answerCall(request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	if version := decoder.Byte(); version != callVersion {
		return nil, fmt.Errorf("directory call has version %d, expected %d", version, callVersion)
	}
	deadline := s.config.Environment.Now().Add(lookupTimeout)
	switch decoder.Byte() {
	case callLookup:
		lookup := decodeLookupRequest(&decoder, s.config.ShardCount)
		if decoder.Err() == nil {
			return s.answerLookup(lookup, deadline)
		}
	case callInventory:
		shard := decodeShard(&decoder, s.config.ShardCount)
		if decoder.Err() == nil {
			return s.answerInventory(shard, deadline)
		}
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
	leader = &leaderState{term: result.Term, table: loaded, nextTimestamp: nextTimestamp, commitMutex: make(chan struct{}, 1)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leader = leader
	return leader, nil
}

func (s *Server) answerLookup(request *lookupRequest, deadline time.Time) ([]byte, error) {
	s.epochs.observeDirectoryEpoch(request.directoryEpoch)
	for _, known := range request.shardEpochs {
		s.epochs.observeEpoch(known.shard, known.epoch)
	}
	for {
		reply, err := s.runLookup(request, deadline)
		if err == nil {
			return reply.encode(), nil
		}
		if !errors.Is(err, errStaleEpoch) || !s.config.Environment.Now().Before(deadline) {
			return nil, err
		}
	}
}

// lookup is the work on one lookupRequest.
type lookup struct {
	table *table
	// shardEpochs was read before the leadership was confirmed. So table has every shard that was
	// listed before those epochs began, and markers written in them are complete.
	shardEpochs []shardEpoch
	reply       lookupReply
	// The markers of requiredMarks are written before the reply, and those of optionalMarks after it.
	requiredMarks, optionalMarks markSet
}

func (s *Server) runLookup(request *lookupRequest, deadline time.Time) (*lookupReply, error) {
	l := &lookup{shardEpochs: s.epochs.listShardEpochs()}
	leader, err := s.confirmLeader(deadline)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	if err := s.checkAvailableLocked(leader); err != nil {
		s.mutex.Unlock()
		return nil, err
	}
	l.table = leader.table
	l.answerRequest(request, &s.config)
	s.mutex.Unlock()
	if err := s.commitRecords(leader, deadline); err != nil {
		return nil, err
	}
	if len(l.optionalMarks.marks) > 0 {
		// A read of the farm repeats a write that fails here.
		s.config.Environment.Go(func() { _ = s.writeMarks(leader, l.table, l.optionalMarks.marks, deadline) })
	}
	return &l.reply, s.writeMarks(leader, l.table, l.requiredMarks.marks, deadline)
}

func (l *lookup) findEpoch(shard topology.ShardID) sharding.Epoch {
	index, found := slices.BinarySearchFunc(l.shardEpochs, shard, func(known shardEpoch, shard topology.ShardID) int {
		return int(known.shard) - int(shard)
	})
	if !found {
		return sharding.JoinEpochs(l.table.epoch, 0)
	}
	return sharding.JoinEpochs(l.table.epoch, l.shardEpochs[index].epoch)
}

func (l *lookup) answerRequest(request *lookupRequest, config *Config) {
	l.reply.epoch = l.table.epoch
	for _, demand := range request.demands {
		destination, found := l.table.findDestination(demand.Key)
		if request.isAssigning {
			destination, found = l.table.assignKey(demand, config)
		}
		if !found {
			l.reply.routes = append(l.reply.routes, sharding.Route{Destination: sharding.Destination{Shard: sharding.NoShard}})
			continue
		}
		l.reply.routes = append(l.reply.routes, sharding.Route{Destination: destination, Epoch: l.findEpoch(destination.Shard)})
	}
	for index, demand := range request.demands {
		owner := l.table.farms[demand.Farm]
		if owner == nil {
			continue
		}
		// A reader that has cached the list must be able to notice that it has grown, before the new shard stores a source.
		ordinal := slices.Index(owner.shards, l.reply.routes[index].Shard)
		if ordinal >= max(owner.markedCount, 1) {
			l.requiredMarks.addMark(l.describeMark(demand.Farm))
		} else if owner.markedCount == 0 {
			l.optionalMarks.addMark(l.describeMark(demand.Farm))
		}
	}
	for _, name := range request.farms {
		l.reply.lists = append(l.reply.lists, l.listFarm(name))
	}
}

func (l *lookup) listFarm(name sharding.NameHash) farmList {
	owner := l.table.farms[name]
	if owner == nil {
		return farmList{}
	}
	mark := l.describeMark(name)
	if owner.markedCount < mark.shardCount || owner.markedEpoch != mark.epoch {
		l.requiredMarks.addMark(mark)
	}
	return farmList{shards: slices.Clip(owner.shards), epoch: mark.epoch}
}

func (l *lookup) describeMark(name sharding.NameHash) farmMark {
	shards := l.table.farms[name].shards
	return farmMark{farm: name, firstShard: shards[0], shardCount: len(shards), epoch: l.findEpoch(shards[0])}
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
			records := leader.table.pending
			leader.table.pending = nil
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

// writeMarks returns nil once the first shard of each farm has committed the markers of its mark.
func (s *Server) writeMarks(leader *leaderState, marked *table, marks []farmMark, deadline time.Time) error {
	if len(marks) == 0 {
		return nil
	}
	parts := make([]replica.Part, len(marks))
	for index, mark := range marks {
		parts[index] = replica.Part{Shard: mark.firstShard, Command: store.EncodeMarkers(mark.epoch, mark.listMarkers()...)}
	}
	err := s.writeParts(parts, deadline)
	s.mutex.Lock()
	for index, mark := range marks {
		if parts[index].Outcome == replica.Committed && leader.table == marked {
			marked.addRecord(record{kind: recordMarked, key: sharding.Key{Farm: mark.farm}, epoch: mark.epoch, number: uint32(mark.shardCount)})
		}
	}
	s.mutex.Unlock()
	// Without these records, a later leader only writes the markers again.
	s.config.Environment.Go(func() { _ = s.commitRecords(leader, deadline) })
	return err
}

// writeParts writes to data shards, and records the epochs of those that refuse.
func (s *Server) writeParts(parts []replica.Part, deadline time.Time) (err error) {
	s.config.Environment.Write(parts, deadline)
	for _, part := range parts {
		if part.Outcome == replica.StaleEpoch {
			s.epochs.observeEpoch(part.Shard, part.Epoch)
			err = fmt.Errorf("%w: shard %d", errStaleEpoch, part.Shard)
		} else if part.Outcome != replica.Committed && err == nil {
			err = fmt.Errorf("shard %d: %s", part.Shard, part.Reason)
		}
	}
	return err
}
