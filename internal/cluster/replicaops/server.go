package replicaops

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// server carries out operations on the local replicas.
type server struct {
	local    *localnode.Process
	cache    *mapsync.Cache
	syncer   *mapsync.Syncer
	replicas *Client
	// replicaMutex makes checking the map atomic with creating or dropping a replica.
	replicaMutex sync.Mutex
	redundancy   redundancyRecord
}

// Serve answers the requests of every node's Client.
func Serve(local *localnode.Process, cache *mapsync.Cache, syncer *mapsync.Syncer) {
	s := &server{local: local, cache: cache, syncer: syncer, replicas: NewClient(local, cache)}
	procedure.Serve(local.Endpoint, s.handleReplica)
}

// catchUpWait is how long a leader repeats a change that needs a member to catch up, before the controller looks at the group again.
const catchUpWait = time.Second

func (s *server) handleReplica(ctx context.Context, request Request) (reply Reply, err error) {
	engine := s.local.Engine()
	shard := request.Shard
	if engine == nil {
		return reply, rpc.ErrStarting
	}
	if group := s.cache.Map().Group(shard); group == nil || group.Version < request.GroupVersion {
		s.syncer.FetchFromNode(ctx, request.Caller)
	}
	if slices.Contains([]Operation{Inspect, Create, Drop}, request.Operation) {
		s.replicaMutex.Lock()
		defer s.replicaMutex.Unlock()
	}
	group := s.cache.Map().Group(shard)
	if group == nil {
		return reply, rpc.Refusef("shard %d does not exist", shard)
	}
	// A vouch concerns the disk and no placement, and the moves that it lets resume change the version.
	if group.Version != request.GroupVersion && request.Operation != Vouch {
		return reply, fmt.Errorf("group has version %d, and the request %d", group.Version, request.GroupVersion)
	}
	if slices.Contains([]Operation{Create, Drop, ForceRecovery}, request.Operation) {
		// After a crash, the stored map must not precede the one on which the replica's files were changed.
		if err := s.cache.Flush(ctx); errors.Is(err, mapsync.ErrSaveStalled) {
			return reply, err
		}
	}
	switch request.Operation {
	case Inspect:
		status, _ := s.local.FindReplicaStatus(shard)
		reply.Replica = status.ID
	case Create:
		reply.Replica, err = engine.CreateReplica(ctx, shard)
		if err == nil {
			s.redundancy.recordReplica(shard, reply.Replica, group.Epoch)
		}
	case Drop:
		if slices.Contains(group.Members(), request.Replica) {
			return reply, fmt.Errorf("replica %v is a member in group version %d", request.Replica, group.Version)
		}
		err = s.handleDrop(ctx, group, request.Replica)
	case Vouch:
		if request.ProcessID != "" && request.ProcessID != s.local.ProcessID {
			return reply, rpc.Refusef("%s", ReasonRestarted)
		}
		if err = engine.Vouch(ctx, shard); errors.Is(err, replica.ErrNoReplica) {
			err = nil // A move has dropped the replica since the listing.
		}
	case Repair:
		reply.IsVerifying, err = s.handleRepair(ctx, shard)
	case Fence:
		reply.LogEnd, err = s.handleFence(ctx, group, request)
	case ForceRecovery:
		err = s.handleForceRecovery(ctx, group, request)
	case Describe:
		reply.Report, err = s.describeGroup(ctx, shard)
	case AddLearner:
		err = engine.ChangeMembership(ctx, shard, consensus.Change{Kind: consensus.AddLearner, Replica: request.Replica})
	case Promote:
		err = s.changeMembership(ctx, group, consensus.Change{Kind: consensus.Promote, Replica: request.Replica, Replaced: group.Move.Remove})
	case Remove:
		err = s.changeMembership(ctx, group, consensus.Change{Kind: consensus.Remove, Replica: request.Replica})
	case Transfer:
		err = engine.TransferLeadership(shard, request.Replica.Node())
	case Digest:
		reply.Verification, err = s.collectDigests(ctx, shard)
	default:
		err = rpc.Refusef("unknown replica operation %q", request.Operation)
	}
	if isMemberBehind(err) {
		reply.IsLearnerBehind = true
		err = nil
	}
	return reply, err
}

func isMemberBehind(err error) bool {
	return errors.Is(err, consensus.ErrLearnerBehind) || errors.Is(err, consensus.ErrVoterBehind)
}

// changeMembership repeats change while a member is behind or another change is pending, and the map has the same group.
// A repetition by the controller would cost three calls.
func (s *server) changeMembership(ctx context.Context, group *clustermap.Group, change consensus.Change) error {
	deadline := time.Now().Add(catchUpWait)
	for {
		err := s.local.Engine().ChangeMembership(ctx, group.Shard, change)
		if !isMemberBehind(err) && !errors.Is(err, consensus.ErrChangePending) || time.Now().After(deadline) {
			return err
		}
		rpc.Sleep(ctx, replica.TickInterval)
		if current := s.cache.Map().Group(group.Shard); ctx.Err() != nil || current == nil || current.Version != group.Version {
			return err
		}
	}
}

// describeGroup returns the leader's report with a committed membership that was current during the call.
func (s *server) describeGroup(ctx context.Context, shard topology.ShardID) (*observation.ReplicaReport, error) {
	result := s.local.Engine().Read(ctx, []topology.ShardID{shard}, true)[0]
	if result.Err != nil {
		return nil, result.Err
	}
	result.Snapshot.Release()
	status, found := s.local.FindReplicaStatus(shard)
	switch {
	case !found || !status.IsLeader:
		return nil, consensus.ErrNotLeader
	case !status.IsMembershipSettled:
		return nil, consensus.ErrChangePending
	}
	return new(observation.NewReplicaReport(status)), nil
}

// verifyTimeout and repairTimeout bound the waits for a replica to check and repair its files. Their sum is below rpc.OperationTimeout.
const verifyTimeout = 4 * time.Second

const repairTimeout = 5 * time.Second

// handleRepair checks and repairs the local replica. Both go on after their timeouts.
func (s *server) handleRepair(ctx context.Context, shard topology.ShardID) (isVerifying bool, err error) {
	verifyCtx, cancelVerify := context.WithTimeout(ctx, verifyTimeout)
	defer cancelVerify()
	if err := s.local.Engine().VerifyFiles(verifyCtx, shard); errors.Is(err, context.DeadlineExceeded) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	repairCtx, cancelRepair := context.WithTimeout(ctx, repairTimeout)
	defer cancelRepair()
	return false, s.local.Engine().RepairFromRecoveringPeers(repairCtx, shard)
}
