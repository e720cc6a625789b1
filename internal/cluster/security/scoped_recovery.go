package security

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// After a forced recovery of the metadata group, its log lacks the scoped tokens that only other nodes have, until those
// have run restoreLog. The group's leader asks each node to do so, and then records the epoch in the cluster map.
// Until then, no node calls a token unknown.

// restoredEpochKey names the record with the last epoch of the metadata group in which all nodes have restored the log.
const restoredEpochKey = "tokens-restored"

// restoreProcedure returns once the log of the given epoch has every state of the callee.
var restoreProcedure = rpc.Procedure[uint32, struct{}]{Path: "/cluster/v1/tokens/restore"}

var errLogNotRestored = errors.New("after a forced recovery, not every node has added its scoped tokens to the metadata group; " +
	"start the nodes that are down, or remove them with `sensorlog node remove`")

// isLogRestored is always true before topology.Format7, since an earlier release does not serve restoreProcedure.
func isLogRestored(current *clustermap.Map) bool {
	return current.Epoch() == 0 || current.FormatVersion < topology.Format7 || current.Records[restoredEpochKey] == formatEpoch(current.Epoch())
}

func formatEpoch(epoch uint32) string { return strconv.FormatUint(uint64(epoch), 10) }

// checkAbsence returns an error if the node may lack the token of secret despite a refresh, because it may yet be restored.
func (s *TokenStore) checkAbsence(secret string) error {
	if s.scoped == nil || !s.IsRequired() || !s.scoped.isSupported() || s.scoped.restoredEpoch.Load() == s.scoped.loadMap().Epoch() {
		return nil
	}
	id := ComputeTokenID(secret)
	if entry := s.scoped.findEntry(id); entry != nil && entry.IsRevoked || slices.Contains(s.index.Load().revokedIDs, id) {
		return nil
	}
	return errLogNotRestored
}

func (c *scopedCopy) handleRestore(ctx context.Context, epoch uint32) (struct{}, error) {
	if current := c.loadMap(); current == nil || current.Epoch() != epoch {
		return struct{}{}, fmt.Errorf("the node has no cluster map of epoch %d", epoch)
	}
	return struct{}{}, c.synchronize(ctx)
}

// mustRestoreLog reports whether node is expected to return with its tokens. A drained node is, although it has no replica.
func mustRestoreLog(node clustermap.Node) bool {
	return !node.Dead && node.State != clustermap.NodeLeaving
}

// restoreFromAllNodes reports whether every node of current that is expected to return has restored the log.
// restoredEpochs holds the last epoch in which each node has, and is updated.
func (c *scopedCopy) restoreFromAllNodes(ctx context.Context, current *clustermap.Map, restoredEpochs map[topology.NodeID]uint32) (isComplete bool) {
	pending := slices.DeleteFunc(slices.Clone(current.Nodes), func(node clustermap.Node) bool { return restoredEpochs[node.ID] == current.Epoch() })
	failures := make([]error, len(pending))
	rpc.ForEachConcurrently(pending, func(index int, node clustermap.Node) {
		_, failures[index] = restoreProcedure.CallWatched(ctx, c.local.Endpoint, node.ID, rpc.OperationTimeout, current.Epoch())
	})
	isComplete = true
	for index, node := range pending {
		if failures[index] == nil {
			restoredEpochs[node.ID] = current.Epoch()
		} else if mustRestoreLog(node) {
			isComplete = false
		}
	}
	return isComplete
}

// maintainRecords writes the records of the cluster map that the scoped tokens need, until ctx ends. The next round repeats a failed update.
func (s *TokenStore) maintainRecords(ctx context.Context) {
	restoredEpochs := map[topology.NodeID]uint32{}
	for rpc.Sleep(ctx, minSyncInterval) {
		if s.scoped.hasEntries() {
			_ = s.ensureRecord(ctx) // Release 0.6.0 created scoped tokens without it.
		}
		current := s.scoped.loadMap()
		if !s.IsRequired() || isLogRestored(current) {
			continue
		}
		if status, _ := s.scoped.local.FindReplicaStatus(topology.MetadataShard); status.IsLeader && s.scoped.restoreFromAllNodes(ctx, current, restoredEpochs) {
			_ = s.cluster.UpdateRecord(ctx, restoredEpochKey, func(string) (string, error) { return formatEpoch(current.Epoch()), nil })
		}
	}
}
