package replicaops

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// Verification is the body of POST /api/v1/shards/{id}/verify: each replica's
// logical digest at one log index.
type Verification struct {
	Index    topology.LogIndex `json:"index"`
	Replicas []ReplicaDigest   `json:"replicas"`
}

// IsConsistent reports whether every replica gave a digest, and all are equal.
func (v Verification) IsConsistent() bool {
	return len(v.Replicas) > 0 && !slices.ContainsFunc(v.Replicas, func(replica ReplicaDigest) bool {
		return replica.Digest == "" || replica.Digest != v.Replicas[0].Digest
	})
}

// ReplicaDigest is one replica's part of a Verification. It has a Digest or an Error.
type ReplicaDigest struct {
	Node   string `json:"node"`
	Digest string `json:"digest,omitempty"`
	Error  string `json:"error,omitempty"`
}

// VerifyShard reads all of a shard's data on each of its replicas.
func (c *Client) VerifyShard(ctx context.Context, shard topology.ShardID) (Verification, error) {
	if c.cache.Map().Group(shard) == nil {
		return Verification{}, rpc.Refusef("shard %d does not exist: the cluster has %d shards", shard, c.cache.Map().ShardCount)
	}
	err := fmt.Errorf("shard %s has no leader", clustermap.FormatShard(shard))
	for deadline := time.Now().Add(rpc.OperationTimeout); time.Now().Before(deadline) && ctx.Err() == nil; rpc.Sleep(ctx, 100*time.Millisecond) {
		findCtx, cancel := context.WithDeadline(ctx, deadline)
		leader := c.local.Engine().FindLeaders(findCtx, []topology.ShardID{shard}, true)[0]
		cancel()
		if leader != 0 {
			var reply Reply
			reply, err = c.Call(ctx, leader, c.cache.Map().Group(shard), Digest, 0)
			if err == nil {
				return reply.Verification, nil
			}
		}
	}
	return Verification{}, err
}

func (s *server) collectDigests(ctx context.Context, shard topology.ShardID) (Verification, error) {
	digests, err := s.local.Engine().Digest(ctx, shard)
	verification := Verification{Index: digests.Index}
	for _, digest := range digests.Replicas {
		if isAbsentForMove(s.cache.Map().Group(shard), digest) {
			continue
		}
		result := ReplicaDigest{Node: s.cache.Map().NodeName(digest.Replica.Node())}
		if digest.Err != nil {
			result.Error = digest.Err.Error()
		} else {
			result.Digest = fmt.Sprintf("%016x over %d readings", digest.Digest.Sum, digest.Digest.ReadingCount) +
				formatExpiredDigest(digest.Digest.Expired, digests.Replicas)
		}
		verification.Replicas = append(verification.Replicas, result)
	}
	return verification, err
}

// isAbsentForMove reports whether a move has yet to create the replica of digest, or has already removed it. The error of a peer is only a text.
func isAbsentForMove(group *clustermap.Group, digest replica.ReplicaDigest) bool {
	isMoving := digest.Replica == group.Move.Remove || !slices.Contains(group.Replicas, digest.Replica)
	return isMoving && digest.Err != nil && strings.Contains(digest.Err.Error(), replica.ErrNoReplica.Error())
}

// formatExpiredDigest gives equal texts to digests that differ only by rounding. It returns "" if there are no
// expired readings.
func formatExpiredDigest(own store.ExpiredDigest, replicas []replica.ReplicaDigest) string {
	if own.BucketCount == 0 {
		return ""
	}
	text := fmt.Sprintf(", %016x over %d rollups", own.Sum, own.BucketCount)
	first := replicas[slices.IndexFunc(replicas, func(other replica.ReplicaDigest) bool { return other.Err == nil })].Digest.Expired
	if first.Sum == own.Sum && !first.Matches(own) {
		text += ", with other sums"
	}
	return text
}
