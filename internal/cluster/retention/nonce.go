package retention

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// nonceTimeout bounds the wait for the shards' leaders. It leaves most of replica.NonceLifetime for those that have answered.
const nonceTimeout = 5 * time.Second

// ErrStaleNonce reports that a deletion can be completed with a renewed Nonce.
var ErrStaleNonce = errors.New(replica.StaleNonceReason)

// Nonce lets each shard apply one deletion at most once, and only within replica.NonceLifetime.
type Nonce struct {
	deletionID uint64
	// checksum covers the cluster's ID and Deletion.Parameters.
	checksum uint64
	// shards has a zero value for a shard whose leader has not answered.
	shards map[topology.ShardID]replica.DeletionNonce
}

// String returns the input of ParseNonce, or "" for a nil receiver.
func (n *Nonce) String() string {
	if n == nil {
		return ""
	}
	encoded := wire.AppendUvarints(nil, n.deletionID, n.checksum, uint64(len(n.shards)))
	for _, shard := range slices.Sorted(maps.Keys(n.shards)) {
		encoded = n.shards[shard].Append(binary.AppendUvarint(encoded, uint64(shard)))
	}
	return base64.RawURLEncoding.EncodeToString(encoded)
}

// ParseNonce reverses Nonce.String.
func ParseNonce(text string) (*Nonce, error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	decoder := wire.NewDecoder(encoded)
	nonce := &Nonce{decoder.Uvarint(), decoder.Uvarint(), map[topology.ShardID]replica.DeletionNonce{}}
	for range decoder.Count() {
		shard := topology.ShardID(decoder.Uvarint())
		nonce.shards[shard] = replica.DecodeDeletionNonce(&decoder)
	}
	if err != nil || decoder.Err() != nil || decoder.Len() > 0 {
		return nil, fmt.Errorf("nonce is %.50q, expected a value from POST /api/v1/delete/nonce", text)
	}
	return nonce, nil
}

// addShards returns the union of shards and those at which n permits the deletion, so that a
// success leaves a delayed copy no shard to delete in. It accepts a nil receiver.
func (n *Nonce) addShards(shards []topology.ShardID) []topology.ShardID {
	if n == nil {
		return shards
	}
	union := slices.Clone(shards)
	for shard, shardNonce := range n.shards {
		if shardNonce.Term != 0 {
			union = append(union, shard)
		}
	}
	slices.Sort(union)
	return slices.Compact(union)
}

func (s *Service) computeChecksum(deletion Deletion) uint64 {
	hash := sha256.Sum256([]byte(s.config.Cluster.Map().ClusterID + " " + deletion.Parameters))
	return binary.LittleEndian.Uint64(hash[:])
}

// checkNonce accepts a nil nonce. Its error wraps query.ErrInvalid.
func (s *Service) checkNonce(deletion Deletion, nonce *Nonce) error {
	if nonce == nil {
		return nil
	}
	if nonce.checksum != s.computeChecksum(deletion) {
		return fmt.Errorf("%w: the nonce was issued by another cluster, or for other values of match[], start or end", query.ErrInvalid)
	}
	shardCount := s.config.Cluster.Map().ShardCount
	for shard := range nonce.shards {
		if int64(shard) >= int64(shardCount) {
			return fmt.Errorf("%w: the nonce names shard %d, and the cluster has %d shards", query.ErrInvalid, shard, shardCount)
		}
	}
	return nil
}

// IssueNonce asks the leaders of the shards that deletion may concern. Unless previous is nil, the result renews it: a shard
// applies the deletion at most once with either. It returns nil while the cluster has a node whose release supports no nonce.
func (s *Service) IssueNonce(deletion Deletion, previous *Nonce) (*Nonce, error) {
	request, err := s.prepareDeletion(deletion, previous)
	if err != nil || previous == nil && !s.config.Format.Allows(topology.Format6) {
		return nil, err
	}
	nonce := &Nonce{rand.Uint64(), s.computeChecksum(deletion), map[topology.ShardID]replica.DeletionNonce{}}
	if previous != nil {
		nonce.deletionID = previous.deletionID
		maps.Copy(nonce.shards, previous.shards)
	}
	for { // A leader may report added shards.
		shardCount := s.config.Shards.ShardCount()
		if err := s.requestNonces(nonce, nonce.addShards(s.config.Queries.ListCurrentShards(request))); err != nil {
			return nil, err
		}
		if s.config.Shards.ShardCount() == shardCount {
			return nonce, nil
		}
	}
}

// requestNonces renews or adds the entries of shards in nonce.
func (s *Service) requestNonces(nonce *Nonce, shards []topology.ShardID) error {
	parts := buildParts(shards, replica.EncodeNonceRequest())
	failed := s.writeParts(parts, nonceTimeout)
	if len(failed) > 0 && len(failed) == len(parts) {
		return fmt.Errorf("nothing was changed: %w", describeFailures(failed, len(parts)))
	}
	for _, part := range parts {
		shardNonce := nonce.shards[part.Shard]
		if part.Outcome == replica.Committed {
			decoder := wire.NewDecoder(part.Resolution)
			shardNonce = shardNonce.Renew(replica.DecodeDeletionNonce(&decoder))
			s.config.Shards.ObserveShardCount(shardNonce.ShardCount)
		}
		nonce.shards[part.Shard] = shardNonce
	}
	return nil
}

// writeWithNonce proposes the deletion command to shards, and returns the parts that are not known to be committed.
// shards were chosen among shardCount. isRepeated is that of Delete.
func (s *Service) writeWithNonce(shards []topology.ShardID, shardCount int, command []byte, nonce *Nonce) (failed []replica.Part, isRepeated bool) {
	var parts, skipped []replica.Part
	for _, shard := range shards {
		switch shardNonce, isListed := nonce.shards[shard]; {
		case !isListed: // The shard has received a matching series since.
			skipped = append(skipped, replica.Part{Shard: shard, Reason: replica.StaleNonceReason})
		case shardNonce.Term == 0:
			skipped = append(skipped, replica.Part{Shard: shard, Reason: "no leader has issued a nonce"})
		default:
			shardNonce.ShardCount = shardCount
			parts = append(parts, replica.Part{Shard: shard, Command: replica.EncodeDeletionWithNonce(nonce.deletionID, shardNonce, command)})
		}
	}
	failed = append(s.writeParts(parts, writeTimeout), skipped...)
	return failed, slices.ContainsFunc(parts, func(part replica.Part) bool { return string(part.Resolution) == replica.DeletedEarlierResolution })
}
