package metadata

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	// epochRecordKey names the record with the greatest epoch that any forced recovery of a data shard has reserved.
	epochRecordKey = "shard_epoch"
	// epochStepDivisor limits the random step between two reserved epochs to that fraction of the unused ones.
	epochStepDivisor = 64
	// previewFileName holds the node's recoveryPreview.
	previewFileName = "recovery-listing"
	// probeTimeout bounds the survivor's test of its disk, and leaves the rest of operationTimeout for the recovery.
	probeTimeout = 3 * time.Second
	// verifyTimeout and repairTimeout bound the waits for a replica to check and repair its files. Their sum is below operationTimeout.
	verifyTimeout = 4 * time.Second
	repairTimeout = 5 * time.Second
	// listingRemedy ends the refusal of a confirmation.
	listingRemedy = "run the command without confirmation, check its listing, and confirm that"
)

// recoveryPreview holds what an operator was last shown.
type recoveryPreview struct {
	// Recoveries is nil from a node that knows only GivenUpNodes.
	Recoveries []ForcedRecovery `json:"recoveries"`
	// GivenUpNodes holds, by shard, the nodes whose data the recovery would lose. It is sent for those nodes.
	GivenUpNodes map[string][]string `json:"given_up_nodes,omitempty"`
	// IsConsumed marks the preview that replaces a confirmed one, and limits nothing. One that lists no shard permits nothing.
	IsConsumed bool `json:"is_consumed,omitempty"`
	// Age is set in a reply. Time is by the clock of the node that stores the preview.
	Age  time.Duration `json:"age"`
	Time time.Time     `json:"time,omitzero"`
}

func newRecoveryPreview(recoveries []ForcedRecovery) *recoveryPreview {
	preview := &recoveryPreview{Recoveries: append([]ForcedRecovery{}, recoveries...), GivenUpNodes: map[string][]string{}}
	for _, recovery := range recoveries {
		preview.GivenUpNodes[recovery.Shard] = recovery.listGivenUpNodes()
	}
	return preview
}

func (r *ForcedRecovery) listGivenUpNodes() []string {
	if r.discardedNode != "" {
		return append(slices.Clip(r.LostNodes), r.discardedNode)
	}
	return r.LostNodes
}

// exchangePreviews gives next, unless it is nil, to nodes, because the
// confirmation may reach any of them. It returns the latest preview that they have, or nil.
func (a *Agent) exchangePreviews(ctx context.Context, nodes []topology.NodeID, next *recoveryPreview) *recoveryPreview {
	previews := make([]*recoveryPreview, len(nodes))
	forEachConcurrently(nodes, func(index int, node topology.NodeID) {
		previews[index], _ = a.previewProcedure.call(ctx, node, callTimeout, next) // The other nodes have it too.
	})
	previews = slices.DeleteFunc(previews, func(preview *recoveryPreview) bool { return preview == nil || preview.Recoveries == nil })
	if len(previews) == 0 {
		return nil
	}
	return slices.MinFunc(previews, func(left, right *recoveryPreview) int { return cmp.Compare(left.Age, right.Age) })
}

// inheritPreview takes the preview from a few other nodes, since this one may have started after the listing.
func (a *Agent) inheritPreview(ctx context.Context) {
	previous := a.preview.Load()
	nodes := a.Map().listNodeIDs()
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	if preview := a.exchangePreviews(ctx, nodes[:min(len(nodes), peerSampleSize)], nil); preview != nil {
		preview.Time = time.Now().Add(-preview.Age)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.preview.Load() == previous && (previous == nil || previous.Time.Before(preview.Time)) {
			a.storePreviewLocked(preview)
		}
	}
}

func (a *Agent) storePreviewLocked(preview *recoveryPreview) {
	a.preview.Store(preview)
	encoded, _ := json.Marshal(preview) // Every field can be encoded.
	a.saver.save(previewFileName, encoded)
}

// loadPreview reads the stored preview. One that cannot be read permits nothing.
func (a *Agent) loadPreview() {
	encoded, err := vfs.ReadFile(a.config.FS, filepath.Join(a.config.Directory, previewFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	preview := &recoveryPreview{}
	if err != nil || json.Unmarshal(encoded, preview) != nil {
		preview = newRecoveryPreview(nil)
	}
	a.preview.Store(preview)
}

// handlePreview stores next, or else returns the stored preview.
func (a *Agent) handlePreview(ctx context.Context, next *recoveryPreview) (reply *recoveryPreview, err error) {
	if next == nil {
		if stored := a.preview.Load(); stored != nil {
			reply = new(*stored)
			reply.Age = time.Since(stored.Time).Abs()
		}
		return reply, nil
	}
	stored := *next
	stored.Time = time.Now()
	if stored.Recoveries == nil {
		stored.Recoveries = []ForcedRecovery{}
		stored.IsConsumed = len(stored.GivenUpNodes) == 0
	}
	a.mutex.Lock()
	a.storePreviewLocked(&stored)
	a.mutex.Unlock()
	return nil, a.saver.flush(ctx)
}

// checkRecoveries refuses recoveries that give up anything which p has not shown. It accepts a nil receiver.
func (p *recoveryPreview) checkRecoveries(recoveries []ForcedRecovery) error {
	if p == nil || p.IsConsumed {
		return nil
	}
	for _, recovery := range recoveries {
		if recovery.Node == "" { // The shard is left as it is.
			continue
		}
		difference := "was not named"
		if index := slices.IndexFunc(p.Recoveries, func(listed ForcedRecovery) bool { return listed.Shard == recovery.Shard }); index >= 0 {
			difference = recovery.describeFurtherLoss(p.Recoveries[index])
		}
		if givenUp, isListed := p.GivenUpNodes[recovery.Shard]; difference == "" && isListed && recovery.discardedNode != "" && !slices.Contains(givenUp, recovery.discardedNode) {
			difference = "would discard the newer log of " + recovery.discardedNode
		}
		if difference != "" {
			return refusef("nothing was changed, because of a difference from the last listing: shard %s %s; %s", recovery.Shard, difference, listingRemedy)
		}
	}
	return nil
}

// describeFurtherLoss says what r gives up and listed does not, or returns "".
func (r *ForcedRecovery) describeFurtherLoss(listed ForcedRecovery) string {
	removeNames := func(names, removed []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(removed, name) })
	}
	lostNodes := removeNames(r.LostNodes, listed.LostNodes)
	rebuiltNodes := removeNames(r.RebuiltNodes, slices.Concat(listed.LostNodes, listed.RebuiltNodes))
	switch {
	case len(lostNodes) > 0:
		return fmt.Sprintf("would also give up %v", lostNodes)
	case r.Node != listed.Node || r.LastIndex < listed.LastIndex:
		return fmt.Sprintf("would keep the log of %s through index %d", r.Node, r.LastIndex)
	case r.DiscardedLastIndex != 0 && r.DiscardedLastIndex != listed.DiscardedLastIndex:
		return fmt.Sprintf("would discard a newer log through index %d", r.DiscardedLastIndex)
	case r.IsDamaged && !listed.IsDamaged:
		return "would keep a replica that has damaged files"
	case len(rebuiltNodes) > 0:
		return fmt.Sprintf("would also delete the replicas on %v", rebuiltNodes)
	}
	return ""
}

// ForceRecovery restarts each group that has lost its majority from its best
// reachable replica. Unless isConfirmed, it only says what it would do. Otherwise it gives up no more
// than the nodes' latest listing, if they have one, nor than the caller's listing, unless that is nil.
func (a *Agent) ForceRecovery(ctx context.Context, isConfirmed bool, listing []ForcedRecovery) (ForcedRecoveryResult, error) {
	observed, verifying, err := a.observeForRecovery(ctx)
	if err != nil {
		return ForcedRecoveryResult{}, err
	}
	reachable := slices.Collect(maps.Keys(observed.reports))
	result := observed.buildRecoveryResult()
	result.Applied = isConfirmed
	if len(result.Shards) == 0 && result.DiskRefusal != "" {
		return ForcedRecoveryResult{}, refusef("nothing was changed: %s", result.DiskRefusal)
	}
	if !isConfirmed {
		a.exchangePreviews(ctx, reachable, newRecoveryPreview(result.Shards))
		return result, nil
	}
	callersPreview := &recoveryPreview{Recoveries: listing, IsConsumed: listing == nil}
	storedPreview := a.exchangePreviews(ctx, reachable, nil)
	if err := cmp.Or(callersPreview.checkRecoveries(result.Shards), storedPreview.checkRecoveries(result.Shards)); err != nil {
		return ForcedRecoveryResult{}, err
	}
	if listing == nil && (storedPreview == nil || storedPreview.IsConsumed) {
		if err := a.checkUnlistedRecoveries(ctx, result.Shards, observed); err != nil {
			return ForcedRecoveryResult{}, err
		}
	}
	for _, recovery := range result.Shards {
		if verifying[shardReplica{recovery.group.Shard, recovery.survivor}] {
			return ForcedRecoveryResult{}, fmt.Errorf("nothing was changed: node %q is still checking the files of shard %s, before the other copies are deleted; repeat the command",
				recovery.Node, recovery.Shard)
		}
	}
	err = a.applyForcedRecoveries(ctx, result.Shards, observed)
	if err == nil && result.IsComplete() {
		a.exchangePreviews(ctx, reachable, &recoveryPreview{Recoveries: []ForcedRecovery{}, IsConsumed: true})
	}
	return result, err
}

// observeForRecovery observes all nodes. Where a recovery has a choice of replicas, they first check their files and repair
// them from each other, so that no copy's data is given up. It also returns the replicas whose check is still running.
func (a *Agent) observeForRecovery(ctx context.Context) (_ *observation, verifying map[shardReplica]bool, err error) {
	observed, err := a.observeWithNewestMap(ctx)
	if err != nil {
		return nil, nil, err
	}
	current := observed.clusterMap
	candidates := listReplicasToCheck(observed)
	if len(candidates) == 0 {
		return observed, nil, nil
	}
	replies := make([]replicaReply, len(candidates))
	forEachConcurrently(candidates, func(index int, candidate shardReplica) {
		// After an error the next observation shows whatever damage is known.
		replies[index], _ = a.callReplica(ctx, candidate.id.Node(), current.Group(candidate.shard), operationRepair, candidate.id)
	})
	verifying = map[shardReplica]bool{}
	for index, candidate := range candidates {
		verifying[candidate] = replies[index].IsVerifying
	}
	observed, err = a.observeWithNewestMap(ctx)
	return observed, verifying, err
}

// listReplicasToCheck returns the replicas with data of each group that needs a forced recovery and has several.
func listReplicasToCheck(observed *observation) (candidates []shardReplica) {
	for _, recovery := range planForcedRecovery(observed) {
		reports := slices.DeleteFunc(slices.Clone(observed.replicas[recovery.group.Shard]), func(report *replicaReport) bool {
			// A former replica of a data shard can become the survivor: preferFormerReplica.
			return report.LastIndex == 0 || report.Shard == topology.MetadataShard && !slices.Contains(recovery.group.members(), report.ID)
		})
		for index := 0; index < len(reports) && len(reports) > 1; index++ {
			candidates = append(candidates, shardReplica{recovery.group.Shard, reports[index].ID})
		}
	}
	return candidates
}

type shardReplica struct {
	shard topology.ShardID
	id    topology.ReplicaID
}

// handleRepair checks and repairs the local replica. Both go on after their timeouts.
func (a *Agent) handleRepair(ctx context.Context, shard topology.ShardID) (isVerifying bool, err error) {
	verifyCtx, cancelVerify := context.WithTimeout(ctx, verifyTimeout)
	defer cancelVerify()
	if err := a.engine.Load().VerifyFiles(verifyCtx, shard); errors.Is(err, context.DeadlineExceeded) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	repairCtx, cancelRepair := context.WithTimeout(ctx, repairTimeout)
	defer cancelRepair()
	return false, a.engine.Load().RepairFromRecoveringPeers(repairCtx, shard)
}

// findNewestEpochs returns the greatest epochs that the map or any node that has reported knows.
func (s *observation) findNewestEpochs() (newest replica.Epochs) {
	for _, group := range s.clusterMap.Groups {
		newest.Raise(group.Shard, group.Epoch)
	}
	for _, report := range s.reports {
		newest.Data = max(newest.Data, report.RouteEpochs.Data)
		newest.Metadata = max(newest.Metadata, report.RouteEpochs.Metadata, uint32(report.MapVersion>>epochVersionShift))
		for _, replica := range report.Replicas {
			newest.Raise(replica.Shard, consensus.EpochOf(replica.Term))
		}
	}
	return newest
}

// applyForcedRecoveries recovers the metadata group first, because the data shards reserve their epoch there.
func (a *Agent) applyForcedRecoveries(ctx context.Context, recoveries []ForcedRecovery, observed *observation) error {
	newest := observed.findNewestEpochs()
	recoveries = slices.DeleteFunc(slices.Clone(recoveries), func(recovery ForcedRecovery) bool { return recovery.Node == "" })
	recoveryCount := len(recoveries)
	if last := len(recoveries) - 1; last >= 0 && recoveries[last].group.Shard == topology.MetadataShard {
		a.reserveMetadataEpoch(ctx, slices.Collect(maps.Keys(observed.reports)), newest.Metadata+1)
		if err := a.forceReplica(ctx, recoveries[last], newest.Metadata+1); err != nil {
			return err
		}
		recoveries = recoveries[:last]
	}
	if len(recoveries) == 0 {
		return nil
	}
	var epoch uint32
	err := a.UpdateRecord(ctx, epochRecordKey, func(previous string) (_ string, err error) {
		epoch, err = drawEpoch(previous, newest.Data)
		return strconv.FormatUint(uint64(epoch), 10), err
	})
	if err != nil {
		return fmt.Errorf("no data shard was recovered, because that needs a working metadata group; see `sensorlog status`, and repeat the command: %w", err)
	}
	failures := make([]error, len(recoveries))
	forEachConcurrently(recoveries, func(index int, recovery ForcedRecovery) { failures[index] = a.forceReplica(ctx, recovery, epoch) })
	err = errors.Join(failures...)
	if err != nil && (len(recoveries) < recoveryCount || slices.Contains(failures, nil)) {
		return fmt.Errorf("%w\nthe other listed groups were recovered, so keep the given-up nodes stopped", err)
	}
	return err
}

// reserveMetadataEpoch makes nodes report epoch from now on, so that a later recovery exceeds it even if nobody hears from this one's survivor.
func (a *Agent) reserveMetadataEpoch(ctx context.Context, nodes []topology.NodeID, epoch uint32) {
	forEachConcurrently(nodes, func(_ int, node topology.NodeID) {
		_, _ = a.reserveProcedure.call(ctx, node, callTimeout, epoch) // One node that remembers it is enough.
	})
}

func (a *Agent) handleReserve(_ context.Context, epoch uint32) (struct{}, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.reservedEpoch.Store(max(a.reservedEpoch.Load(), epoch))
	return struct{}{}, nil
}

// drawEpoch returns an epoch above the reserved one and newestEpoch. The step is random,
// so that a cluster whose nodes were all rolled back is unlikely to reach an epoch that a client has seen.
func drawEpoch(reservedRecord string, newestEpoch uint32) (uint32, error) {
	reserved, err := strconv.ParseUint(cmp.Or(reservedRecord, "0"), 10, 32)
	if err != nil {
		return 0, fmt.Errorf("record %q: %w", epochRecordKey, err)
	}
	used := max(uint32(reserved), newestEpoch)
	if used >= consensus.MaxEpoch {
		return 0, refusef("the cluster has reached shard epoch %d, the limit for forced recoveries; restore a backup into a new cluster", used)
	}
	return used + 1 + rand.Uint32N(1+(consensus.MaxEpoch-used-1)/epochStepDivisor), nil
}

// forceReplica makes the survivor the only voter of epoch. A node that has lost its replica first creates an empty one.
func (a *Agent) forceReplica(ctx context.Context, recovery ForcedRecovery, epoch uint32) error {
	a.config.Logger.Warn("forcing recovery", "shard", recovery.Shard, "node", recovery.Node, "epoch", epoch,
		"lost_nodes", recovery.LostNodes, "rebuilt_nodes", recovery.RebuiltNodes)
	node := recovery.survivor.Node()
	request := replicaRequest{
		Operation: operationForceRecovery, Replica: recovery.survivor, LastIndex: recovery.LastIndex,
		ReportedMembers: recovery.reportedMembers, NewestLogEnd: recovery.newestLogEnd,
		// With the time, the terms of two recoveries differ and ascend even if their epochs are equal.
		Term: consensus.NewEpochTerm(epoch, uint64(time.Now().UnixMilli()/10)),
	}
	if recovery.emptyOrphan != 0 {
		if _, err := a.callReplica(ctx, node, recovery.group, operationDrop, recovery.emptyOrphan); err != nil {
			return err
		}
	}
	if recovery.isAbsent {
		reply, err := a.callReplica(ctx, node, recovery.group, operationCreate, 0)
		if err != nil {
			return err
		}
		request.Replica = reply.Replica
	}
	_, err := a.sendReplicaRequest(ctx, node, recovery.group, request)
	if err != nil && !isRefusal(err) {
		return fmt.Errorf("%w; the recovery may have taken effect, so keep the given-up nodes stopped and repeat the command", err)
	}
	return err
}

// handleForceRecovery refuses if the local replica is no longer the one that the plan has listed.
func (a *Agent) handleForceRecovery(ctx context.Context, group *Group, request replicaRequest) error {
	status, _ := a.findLocalStatus(request.Shard)
	if status.ID != request.Replica || status.LastIndex < request.LastIndex {
		return refusef("the node has replica %v with last index %d, expected replica %v with %d; repeat the command",
			status.ID, status.LastIndex, request.Replica, request.LastIndex)
	}
	if epoch := consensus.EpochOf(status.Term); request.Term != 0 && epoch >= consensus.EpochOf(request.Term) {
		return refusef("another forced recovery has started epoch %d meanwhile", epoch)
	}
	// A recovery that is canceled for its disk leaves the replica counted as lost.
	probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := a.engine.Load().ProbeDisk(probeCtx, request.Shard); err != nil {
		return refusef("the shard was not changed, because the disk has not synced a write within %v (%v); free space on it, or repeat the command", probeTimeout, err)
	}
	resumeReports, err := a.engine.Load().WithholdReports(request.Shard)
	if err != nil {
		return refusef("the shard was not changed: %v", err)
	}
	defer resumeReports()
	if err := a.fenceOtherReplicas(ctx, group, request); err != nil {
		return err
	}
	if ctx.Err() != nil {
		return refusef("the shard was not changed: %v", ctx.Err())
	}
	err = a.engine.Load().ForceRecovery(ctx, request.Shard, request.Term)
	if errors.Is(err, replica.ErrForcedRecoveryCanceled) {
		return refusef("%v; repair the disk and repeat the command", err)
	}
	return err
}
