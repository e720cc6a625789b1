package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

// ForcedRecovery describes the forced recovery of one shard.
type ForcedRecovery struct {
	Shard string `json:"shard"`
	// Node holds the newest reachable log, which ends at LastIndex. It is empty if
	// no replica is reachable, and the shard is then left as it is.
	Node      string            `json:"node"`
	LastIndex topology.LogIndex `json:"last_index"`
	// LostNodes hold the replicas that are given up, with whatever only they have.
	LostNodes []string `json:"lost_nodes"`

	group    *Group
	survivor topology.ReplicaID
}

// ForcedRecoveryResult is the body of POST /api/v1/force-recovery.
type ForcedRecoveryResult struct {
	Shards  []ForcedRecovery `json:"shards"`
	Applied bool             `json:"applied"`
}

// ForceRecovery restarts each group that has lost its majority from its newest
// reachable replica. Unless isConfirmed, it only says what it would do.
func (a *Agent) ForceRecovery(ctx context.Context, isConfirmed bool) (ForcedRecoveryResult, error) {
	current := a.Map()
	result := ForcedRecoveryResult{Shards: planForcedRecovery(a.observeNodes(ctx, current, current.listNodeIDs())), Applied: isConfirmed}
	if !isConfirmed {
		return result, nil
	}
	failures := make([]error, len(result.Shards))
	forEachConcurrently(result.Shards, func(index int, recovery ForcedRecovery) {
		if recovery.survivor != 0 {
			a.config.Logger.Warn("forcing recovery", "shard", recovery.Shard, "node", recovery.Node, "lost_nodes", recovery.LostNodes)
			_, failures[index] = a.callReplica(ctx, recovery.survivor.Node(), recovery.group, operationForceRecovery, recovery.survivor)
		}
	})
	return result, errors.Join(failures...)
}

// planForcedRecovery selects the groups without a leader or a healthy majority
// that have a member that is absent or has lost data.
func planForcedRecovery(observed *observation) []ForcedRecovery {
	m := observed.clusterMap
	recoveries := []ForcedRecovery{}
	for index := range m.Groups {
		group := &m.Groups[index]
		if observed.findLeader(group.Shard) != nil {
			continue
		}
		recovery := ForcedRecovery{Shard: FormatShard(group.Shard), group: group}
		var newest *replicaReport
		for _, id := range group.members() {
			if report := observed.findReplica(group.Shard, id); report != nil && (newest == nil || newest.logEnd().IsOlderThan(report.logEnd())) {
				newest = report
			}
		}
		isMajorityLost := false
		for _, id := range group.members() {
			report := observed.findReplica(group.Shard, id)
			if report == nil || report != newest && (report.HasLostData || report.IsRecovering && report.LastIndex == 0 && newest.LastIndex > 0) {
				recovery.LostNodes = append(recovery.LostNodes, m.nodeName(id.Node()))
			}
			isMajorityLost = isMajorityLost || report != nil && report.IsMajorityLost
		}
		if len(recovery.LostNodes) == 0 && !isMajorityLost || observed.hasHealthyMajority(group, newest) {
			continue
		}
		if newest != nil {
			recovery.survivor = newest.ID
			recovery.Node = m.nodeName(newest.ID.Node())
			recovery.LastIndex = newest.LastIndex
		}
		recoveries = append(recoveries, recovery)
	}
	return recoveries
}

// hasHealthyMajority reports whether the voters in the newest log can elect a leader. The target of a move counts only once it is one of them.
func (s *observation) hasHealthyMajority(group *Group, newest *replicaReport) bool {
	voters := group.members()
	if newest != nil && len(newest.Voters) > 0 {
		voters = newest.Voters
	}
	healthyVoters := slices.DeleteFunc(slices.Clone(voters), func(id topology.ReplicaID) bool { return !s.isHealthy(group.Shard, id) })
	return len(healthyVoters) > len(voters)/2
}

// Verification is the body of POST /api/v1/shards/{id}/verify: each replica's
// logical digest at one log index.
type Verification struct {
	Index    topology.LogIndex `json:"index"`
	Replicas []ReplicaDigest   `json:"replicas"`
}

// ReplicaDigest is one replica's part of a Verification. It has a Digest or an Error.
type ReplicaDigest struct {
	Node   string `json:"node"`
	Digest string `json:"digest,omitempty"`
	Error  string `json:"error,omitempty"`
}

// IsConsistent reports whether every replica gave a digest, and all are equal.
func (v Verification) IsConsistent() bool {
	return len(v.Replicas) > 0 && !slices.ContainsFunc(v.Replicas, func(replica ReplicaDigest) bool {
		return replica.Digest == "" || replica.Digest != v.Replicas[0].Digest
	})
}

// VerifyShard reads all of a shard's data on each of its replicas.
func (a *Agent) VerifyShard(ctx context.Context, shard topology.ShardID) (Verification, error) {
	if a.Map().Group(shard) == nil {
		return Verification{}, refusef("shard %d does not exist: the cluster has %d shards", shard, a.Map().ShardCount)
	}
	err := fmt.Errorf("shard %s has no leader", FormatShard(shard))
	for deadline := time.Now().Add(operationTimeout); time.Now().Before(deadline) && ctx.Err() == nil; sleep(ctx, 100*time.Millisecond) {
		findCtx, cancel := context.WithDeadline(ctx, deadline)
		leader := a.engine.Load().FindLeaders(findCtx, []topology.ShardID{shard}, true)[0]
		cancel()
		if leader != 0 {
			var reply replicaReply
			reply, err = a.callReplica(ctx, leader, a.Map().Group(shard), operationDigest, 0)
			if err == nil {
				return reply.Verification, nil
			}
		}
	}
	return Verification{}, err
}
