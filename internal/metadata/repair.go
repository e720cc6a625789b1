package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

// VouchResult is the body of POST /api/v1/nodes/{name}/vouch.
type VouchResult struct {
	// Shards lists the recovering replicas of the node.
	Shards  []string `json:"shards"`
	Applied bool     `json:"applied"`
}

// Vouch ends the recovery of a node's replicas, on the operator's word that its
// disk holds everything that it ever synced. Unless isConfirmed, it only lists them.
func (a *Agent) Vouch(ctx context.Context, name string, isConfirmed bool) (VouchResult, error) {
	current := a.Map()
	node := current.FindNode(name)
	if node == nil {
		return VouchResult{}, refusef("the cluster has no node %q", name)
	}
	report, err := a.reportProcedure.call(ctx, node.ID, operationTimeout, struct{}{})
	if err != nil {
		return VouchResult{}, fmt.Errorf("node %q: %w", name, err)
	}
	result := VouchResult{Shards: []string{}, Applied: isConfirmed}
	var recovering []replicaReport
	for _, replica := range report.Replicas {
		if !replica.IsRecovering {
			continue
		}
		if replica.LastIndex == 0 {
			return VouchResult{}, refusef("the replica of shard %s on node %q is empty, so its disk is not current; "+
				"start the other nodes, or use force-recovery", FormatShard(replica.Shard), name)
		}
		recovering = append(recovering, replica)
		result.Shards = append(result.Shards, FormatShard(replica.Shard))
	}
	if !isConfirmed {
		return result, nil
	}
	failures := make([]error, len(recovering))
	forEachConcurrently(recovering, func(index int, replica replicaReport) {
		_, failures[index] = a.callReplica(ctx, node.ID, current.Group(replica.Shard), operationVouch, replica.ID)
	})
	return result, errors.Join(failures...)
}

// ForcedRecovery describes the forced recovery of one shard.
type ForcedRecovery struct {
	Shard string `json:"shard"`
	// Node holds the newest reachable log, which ends at LastIndex. It is empty if
	// no replica is reachable, and the shard is then left as it is.
	Node      string `json:"node"`
	LastIndex uint64 `json:"last_index"`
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
	result := ForcedRecoveryResult{Shards: planForcedRecovery(a.runSurvey(ctx, current, current.listNodeIDs())), Applied: isConfirmed}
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
// that have an absent or emptied member.
func planForcedRecovery(observed *survey) []ForcedRecovery {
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
		for _, id := range group.members() {
			if report := observed.findReplica(group.Shard, id); report == nil || report.IsRecovering && report.LastIndex == 0 && newest.LastIndex > 0 {
				recovery.LostNodes = append(recovery.LostNodes, m.nodeName(id.Node()))
			}
		}
		if len(recovery.LostNodes) == 0 || observed.countHealthy(group) > len(group.members())/2 {
			continue
		}
		if newest != nil {
			recovery.survivor, recovery.Node, recovery.LastIndex = newest.ID, m.nodeName(newest.ID.Node()), newest.LastIndex
		}
		recoveries = append(recoveries, recovery)
	}
	return recoveries
}

// Verification is the body of POST /api/v1/shards/{id}/verify: each replica's
// logical digest at one log index.
type Verification struct {
	Index    uint64          `json:"index"`
	Replicas []ReplicaDigest `json:"replicas"`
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
			if reply, err = a.callReplica(ctx, leader, a.Map().Group(shard), operationDigest, 0); err == nil {
				return reply.Verification, nil
			}
		}
	}
	return Verification{}, err
}
