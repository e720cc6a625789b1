package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/cluster/recovery"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const forceRecoveryPath = "/api/v1/force-recovery"

type nodeForceRecoveryCommand struct {
	clientFlags
	Plan    string `type:"path" env:"-" placeholder:"FILE" help:"The file in which a listing saves its plan, and from which --confirm reads it (default: in the user's cache directory)."`
	Confirm bool   `env:"-" help:"Carry out the plan of the last listing. Without it, the command only lists what may be lost."`
}

// recoveryPlan is the content of the file --plan.
type recoveryPlan struct {
	ClusterID string                    `json:"cluster_id"`
	Shards    []recovery.ForcedRecovery `json:"shards"`
	// IsSingleUse marks a listing that --confirm has printed for lack of a plan. After a refusal, the next --confirm lists again.
	IsSingleUse bool `json:"is_single_use,omitempty"`
}

func (c *nodeForceRecoveryCommand) Run(ctx context.Context) error {
	status, err := c.selectRespondingURL(ctx)
	if err != nil {
		return err
	}
	request := c.listRecovery
	if c.Confirm {
		request = c.confirmRecovery
	}
	result, err := request(ctx, status)
	if err != nil {
		return err
	}
	return c.printResult(result)
}

// locatePlan returns the path of the plan for the cluster clusterID.
func (c *nodeForceRecoveryCommand) locatePlan(clusterID string) (string, error) {
	if c.Plan != "" {
		return c.Plan, nil
	}
	directory, err := os.UserCacheDir()
	if err == nil {
		directory = filepath.Join(directory, "sensorlog", "force-recovery")
		err = os.MkdirAll(directory, 0o700)
	}
	return filepath.Join(directory, url.PathEscape(clusterID)+".plan"), err
}

func (c *nodeForceRecoveryCommand) savePlan(plan recoveryPlan) error {
	path, err := c.locatePlan(plan.ClusterID)
	if err == nil {
		encoded, _ := json.Marshal(plan) // Every field can be encoded.
		err = vfs.WriteFileAtomically(vfs.OS, path, encoded)
	}
	if err != nil {
		return fmt.Errorf("nothing was changed, because the plan cannot be saved; name a writable file with --plan: %w", err)
	}
	return nil
}

func (c *nodeForceRecoveryCommand) fetchListing(ctx context.Context) (result recovery.ForcedRecoveryResult, err error) {
	err = c.tryURLs(ctx, func(node clientFlags) error {
		return node.callAdmin(ctx, http.MethodPost, forceRecoveryPath, operationTimeout, &result)
	})
	return result, err
}

func (c *nodeForceRecoveryCommand) listRecovery(ctx context.Context, _ clusterstatus.Status) (recovery.ForcedRecoveryResult, error) {
	result, err := c.fetchListing(ctx)
	if err != nil {
		return result, err
	}
	return result, c.savePlan(recoveryPlan{ClusterID: result.ClusterID, Shards: result.Shards})
}

// confirmRecovery carries out the saved plan. Without one it only lists, unless the recovery can give up no existing data:
// the operator may have seen a listing with a smaller loss on another machine.
func (c *nodeForceRecoveryCommand) confirmRecovery(ctx context.Context, status clusterstatus.Status) (result recovery.ForcedRecoveryResult, err error) {
	var plan recoveryPlan
	var encoded []byte
	path, err := c.locatePlan(status.ClusterID)
	hasPath := err == nil
	if hasPath {
		encoded, err = os.ReadFile(path)
	}
	switch {
	case c.Plan == "" && (!hasPath || errors.Is(err, fs.ErrNotExist)):
		if result, err = c.fetchListing(ctx); err != nil || len(result.Shards) == 0 {
			return result, err
		}
		plan = recoveryPlan{result.ClusterID, result.Shards, true}
		if !result.IsPlanOptional {
			return result, c.savePlan(plan)
		}
	case err != nil:
		return result, err
	case json.Unmarshal(encoded, &plan) != nil || plan.ClusterID != status.ClusterID:
		return result, fmt.Errorf("nothing was changed: %s is not a plan for cluster %s; run the command without --confirm to list again", path, status.ClusterID)
	}
	listing, _ := json.Marshal(plan.Shards) // Every field can be encoded.
	form := url.Values{"confirm": {"true"}, "listing": {string(listing)}}
	err = c.sendChange(ctx, status.FormatVersion >= topology.Format6, func(node clientFlags) error {
		result = recovery.ForcedRecoveryResult{}
		return node.exchangeJSON(ctx, http.MethodPost, forceRecoveryPath, form, operationTimeout, &result)
	})
	if c.Plan == "" && (err == nil && result.IsComplete() || plan.IsSingleUse && isRefusal(err)) {
		_ = os.Remove(path) // A plan that stays is outdated, so the next confirmation asks for a new listing.
	}
	return result, err
}

// printResult returns an error unless every listed shard was recovered.
func (c *nodeForceRecoveryCommand) printResult(result recovery.ForcedRecoveryResult) error {
	if len(result.Shards) == 0 {
		fmt.Println("No shard has lost its majority.")
		return nil
	}
	var unrecoverable []string
	for _, shard := range result.Shards {
		if shard.Node == "" {
			unrecoverable = append(unrecoverable, shard.Shard)
			fmt.Printf("shard %s: no replica is reachable (%s)\n", shard.Shard, formatList(shard.LostNodes))
		} else {
			fmt.Println(describeForcedRecovery(shard))
		}
	}
	fmt.Println("\nEvery write that only the given-up replicas hold is lost, even if it was acknowledged. Writes whose")
	fmt.Println("outcome was unknown may take effect.")
	fmt.Print(describeGivenUpNodes(result))
	if slices.ContainsFunc(result.Shards, func(shard recovery.ForcedRecovery) bool {
		return shard.Shard == clustermap.FormatShard(topology.MetadataShard) && shard.Node != ""
	}) {
		fmt.Println("\nChanges of tokens and retention that only the given-up replicas hold are lost too, so revoked tokens")
		fmt.Println("may be valid again. Afterwards, check `sensorlog token list` and `sensorlog retention`.")
		fmt.Println("Nothing expires until `sensorlog retention set --confirm`.")
		if !result.IsPlanOptional {
			fmt.Print("\nThis plan knows only the nodes in the newest cluster map of a reachable node. Any node that joined later is given up too,\n" +
				"with all of its writes. If the cluster has a node that `sensorlog status` does not show, start it and list again.\n")
		}
	}
	if result.DiskRefusal != "" {
		fmt.Println("\nNot listed: " + result.DiskRefusal)
	}
	switch {
	case !result.Applied && c.Confirm:
		return errors.New("nothing was changed, because this machine had no plan; check the listing above, and repeat the command to carry it out")
	case !result.Applied:
		return errNotConfirmed
	case len(unrecoverable) > 0:
		return fmt.Errorf("shards %s were not recovered; start one of their nodes, on an empty data directory if need be", formatList(unrecoverable))
	case result.DiskRefusal != "":
		return errors.New("the listed shards were recovered, but not those that need a full or failed disk")
	}
	fmt.Printf("\nRecovered %d shards. Replicas are added as nodes are available.\n", len(result.Shards))
	return nil
}

// describeGivenUpNodes says which data directories to empty and which to keep. A node can be given up in one shard and have the only copy of another.
func describeGivenUpNodes(result recovery.ForcedRecoveryResult) (text string) {
	var lost, unreachable, running, irreplaceable []string
	reachable := slices.Clone(result.ReachableLostNodes)
	for _, shard := range result.Shards {
		if shard.Node != "" {
			lost = append(lost, shard.LostNodes...)
			reachable = append(reachable, shard.Node)
		} else {
			irreplaceable = append(irreplaceable, shard.LostNodes...)
		}
	}
	slices.Sort(lost)
	for _, name := range slices.Compact(lost) {
		if slices.Contains(reachable, name) {
			running = append(running, name)
		} else if !slices.Contains(irreplaceable, name) {
			unreachable = append(unreachable, name)
		}
	}
	if len(unreachable) > 0 {
		text += "\nNodes to stop and empty: " + strings.Join(unreachable, ", ") +
			"\n  Empty their data directories before they start again: otherwise they can accept writes that are later discarded.\n"
	}
	if len(irreplaceable) > 0 {
		slices.Sort(irreplaceable)
		text += "\nNodes with the only copies of a shard: " + strings.Join(slices.Compact(irreplaceable), ", ") +
			"\n  Emptying their data directories loses the shards that have no reachable replica. Start them on their disks if those exist," +
			"\n  best before you confirm. Afterwards, keep clients away from them until `sensorlog status` is healthy.\n"
	}
	if len(running) > 0 {
		text += "\nNodes to keep running: " + strings.Join(running, ", ") +
			"\n  Do not empty their data directories, which may hold a shard's only copy. Their given-up replicas are replaced automatically.\n"
	}
	return text
}

func describeForcedRecovery(shard recovery.ForcedRecovery) string {
	text := fmt.Sprintf("shard %s: keeps the log of %s through index %d", shard.Shard, shard.Node, shard.LastIndex)
	if shard.IsDamaged {
		text += ", which has damaged files"
	}
	text += "; gives up " + cmp.Or(formatList(shard.LostNodes), "what that log lacks")
	if shard.DiscardedLastIndex != 0 {
		text += fmt.Sprintf("\n  also gives up a newer log through index %d, whose replica is damaged, is on a full or failed disk, or has left the metadata group",
			shard.DiscardedLastIndex)
	}
	if len(shard.RebuiltNodes) > 0 {
		text += "\n  deletes the other replicas, on " + formatList(shard.RebuiltNodes) + ", but moves any that may have other writes to replicas/set-aside"
	}
	return text
}
