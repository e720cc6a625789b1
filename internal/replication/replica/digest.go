package replica

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// digestTicks is how long a replica keeps the snapshot of a digest entry.
const digestTicks = 30 * ticksPerSecond

// digestStallTimeout ends a digest whose disk blocks a read.
const digestStallTimeout = time.Minute

// digestSnapshot is the state at the last digest entry, until it is asked for.
type digestSnapshot struct {
	snapshot *store.Snapshot
	index    topology.LogIndex
	expiry   uint64
}

// ReplicaDigest is one replica's logical digest, or the reason why it has none.
type ReplicaDigest struct {
	Replica topology.ReplicaID
	Digest  store.Digest
	Err     error
}

// ShardDigests holds the digests of a shard's replicas at one index.
type ShardDigests struct {
	Index    topology.LogIndex
	Replicas []ReplicaDigest
}

func (h *Host) keepDigestSnapshot(g *group) {
	g.releaseDigestSnapshot()
	result := g.takeSnapshot()
	if result.Err == nil {
		g.digest = digestSnapshot{snapshot: result.Snapshot, index: g.core.Applied(), expiry: h.now + digestTicks}
	}
}

func (g *group) releaseDigestSnapshot() {
	if g.digest.snapshot != nil {
		g.digest.snapshot.Release()
	}
	g.digest = digestSnapshot{}
}

// ProposeDigest logs a digest entry and lists the replicas that will apply it.
func (h *Host) ProposeDigest(shard topology.ShardID) (digests ShardDigests, condition Condition, err error) {
	err = h.withGroup(shard, func(g *group) error {
		if !g.core.IsReady() {
			return ErrNotLeader
		}
		digests.Index = g.core.Propose(consensus.EntryDigest, nil)
		for _, id := range g.core.Membership().Members() {
			digests.Replicas = append(digests.Replicas, ReplicaDigest{Replica: id})
		}
		condition = g.awaitEntry(digests.Index)
		return nil
	})
	return digests, condition, err
}

// prepareDigest replies with the digest at index, or with nothing if index is not applied yet.
func (g *group) prepareDigest(index topology.LogIndex) (Reply, error) {
	if g.core.Applied() < index {
		return func(context.Context) ([]byte, error) { return nil, nil }, nil
	}
	if g.digest.snapshot == nil || g.digest.index != index {
		return nil, fmt.Errorf("the replica has no snapshot of index %d, because it caught up by segments or another check ran", index)
	}
	snapshot := g.digest.snapshot
	g.digest = digestSnapshot{}
	computeDigest := func(ctx context.Context, progressCount *atomic.Uint64) ([]byte, error) {
		defer snapshot.Release()
		digest, err := snapshot.ComputeDigest(ctx, progressCount)
		expired := digest.Expired
		return wire.AppendUvarints(nil, digest.ReadingCount, digest.Sum, expired.BucketCount, expired.Sum, math.Float64bits(expired.Means)), err
	}
	return func(ctx context.Context) ([]byte, error) {
		return runWithWatchdog(ctx, digestStallTimeout, computeDigest)
	}, nil
}

// EncodeDigestCall returns the call that asks a replica for its digest at index. The reply is empty until it has applied index.
func EncodeDigestCall(shard topology.ShardID, index topology.LogIndex) []byte {
	return encodeCall(callDigest, shard, uint64(index))
}

// DecodeDigestReply decodes a non-empty reply to EncodeDigestCall.
func DecodeDigestReply(reply []byte) (store.Digest, error) {
	decoder := wire.NewDecoder(reply)
	digest := store.Digest{ReadingCount: decoder.Uvarint(), Sum: decoder.Uvarint()}
	digest.Expired = store.ExpiredDigest{BucketCount: decoder.Uvarint(), Sum: decoder.Uvarint(), Means: math.Float64frombits(decoder.Uvarint())}
	return digest, decoder.Err()
}

// tickDigests releases the digest snapshots that nobody has asked for.
func (h *Host) tickDigests() {
	if h.now%ticksPerSecond != 0 {
		return
	}
	for _, g := range h.sortedGroups {
		if h.now >= g.digest.expiry {
			g.releaseDigestSnapshot()
		}
	}
}
