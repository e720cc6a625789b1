package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

type nodeCommand struct {
	List          nodeListCommand          `cmd:"" help:"List the nodes."`
	Drain         nodeDrainCommand         `cmd:"" help:"Move all replicas off a node. It stays a member and keeps serving clients."`
	Remove        nodeRemoveCommand        `cmd:"" help:"Drain a node, running or not, and delete it from the cluster. Its process then exits."`
	Activate      nodeActivateCommand      `cmd:"" help:"Cancel a drain, so that the node receives replicas again."`
	Vouch         nodeVouchCommand         `cmd:"" help:"Declare the disks of rebooted nodes current, so that they need not wait for nodes that are down."`
	ForceRecovery nodeForceRecoveryCommand `cmd:"" help:"Restart the shards that have lost their majority. Acknowledged writes may be lost."`
}

type nodeListCommand struct{ clientFlags }

func (c *nodeListCommand) Run(ctx context.Context) error {
	status, err := c.fetchStatus(ctx)
	if err != nil {
		return err
	}
	return printNodes(os.Stdout, status)
}

// nodeFlags address one node.
type nodeFlags struct {
	clientFlags
	Node string `arg:"" help:"Name of the node."`
}

func (f nodeFlags) post(ctx context.Context, action string, result any) error {
	return f.callAdmin(ctx, http.MethodPost, "/api/v1/nodes/"+url.PathEscape(f.Node)+"/"+action, operationTimeout, result)
}

// changeState returns the version of a cluster map that has the change.
func (f *nodeFlags) changeState(ctx context.Context, action string) (mapVersion uint64, err error) {
	var reply struct {
		MapVersion uint64 `json:"map_version"`
	}
	err = f.changeMap(ctx, http.MethodPost, "/api/v1/nodes/"+url.PathEscape(f.Node)+"/"+action, nil, &reply)
	return reply.MapVersion, err
}

type evictionFlags struct {
	nodeFlags
	Wait bool `default:"true" negatable:"" help:"Show progress until the replicas have moved. Interrupting the command does not stop them."`
}

// evict requests action, and waits until the node has finalState or has left the cluster.
func (f evictionFlags) evict(ctx context.Context, action string, finalState metadata.NodeState) error {
	status, err := f.fetchStatus(ctx)
	if err != nil {
		return err
	}
	minVersion, err := f.changeState(ctx, action)
	if err != nil || !f.Wait {
		return err
	}
	// The node in --url may be the one that exits.
	scheme, _, _ := strings.Cut(f.URL[0], "://")
	for _, node := range status.Nodes {
		if node.State == metadata.NodeUp && node.Name != f.Node && len(f.URL) < 4 {
			f.URL = append(f.URL, scheme+"://"+node.HTTPAddress)
		}
	}
	firstVersion := status.MapVersion
	lastProgress := ""
	for {
		status, err = f.waitForMapVersion(ctx, minVersion)
		if err != nil {
			return fmt.Errorf("the request to %s %s has succeeded, but its progress is unknown; check `sensorlog status` at another node: %w", action, f.Node, err)
		}
		index := slices.IndexFunc(status.Nodes, func(node metadata.NodeStatus) bool { return node.Name == f.Node })
		if index < 0 {
			fmt.Printf("%s is removed\n", f.Node)
			return nil
		}
		node := status.Nodes[index]
		if node.State == finalState {
			fmt.Printf("%s is %s\n", f.Node, node.State)
			return nil
		}
		if progress := fmt.Sprintf("%s is %s: %d replicas remain", f.Node, node.State, node.ReplicaCount); progress != lastProgress && status.MapVersion > firstVersion {
			fmt.Println(progress)
			lastProgress = progress
		}
		if err := sleep(ctx, 250*time.Millisecond); err != nil {
			return err
		}
	}
}

// waitForMapVersion returns the first status whose map has at least minVersion.
// While the maps stay older, as at a partitioned node, it rotates f.URL.
func (f *clientFlags) waitForMapVersion(ctx context.Context, minVersion uint64) (metadata.Status, error) {
	const pollsPerURL = 8
	for pollCount := 1; ; pollCount++ {
		status, err := f.fetchStatus(ctx)
		if err != nil || status.MapVersion >= minVersion {
			return status, err
		}
		if pollCount%pollsPerURL == 0 {
			f.URL = slices.Concat(f.URL[1:], f.URL[:1])
		}
		if err := sleep(ctx, 250*time.Millisecond); err != nil {
			return status, err
		}
	}
}

type nodeDrainCommand struct{ evictionFlags }

func (c *nodeDrainCommand) Run(ctx context.Context) error {
	return c.evict(ctx, "drain", metadata.NodeDrained)
}

type nodeRemoveCommand struct{ evictionFlags }

func (c *nodeRemoveCommand) Run(ctx context.Context) error { return c.evict(ctx, "remove", "") }

type nodeActivateCommand struct{ nodeFlags }

func (c *nodeActivateCommand) Run(ctx context.Context) error {
	_, err := c.changeState(ctx, "activate")
	return err
}

var errNotConfirmed = errors.New("nothing was changed; repeat the command with --confirm to proceed")

type nodeForceRecoveryCommand struct {
	clientFlags
	Confirm bool `env:"-" help:"Proceed. Without it, the command only states what may be lost."`
}

func (c *nodeForceRecoveryCommand) Run(ctx context.Context) error {
	request := c.listRecovery
	if c.Confirm {
		request = c.confirmRecovery
	}
	result, err := request(ctx)
	if err != nil {
		return err
	}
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
	if slices.ContainsFunc(result.Shards, func(shard metadata.ForcedRecovery) bool {
		return shard.Shard == metadata.FormatShard(topology.MetadataShard) && shard.Node != ""
	}) {
		fmt.Println("\nChanges of tokens and retention that only the given-up replicas hold are lost too, so revoked tokens")
		fmt.Println("may be valid again. Afterwards, check `sensorlog token list` and `sensorlog retention`.")
		fmt.Println("Nothing expires until `sensorlog retention set --confirm`.")
	}
	if result.DiskRefusal != "" {
		fmt.Println("\nNot listed: " + result.DiskRefusal)
	}
	switch {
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
func describeGivenUpNodes(result metadata.ForcedRecoveryResult) (text string) {
	var lost, unreachable, running, irreplaceable []string
	reachable := slices.Clone(result.ReachableLostNodes)
	for _, shard := range result.Shards {
		if shard.Node != "" {
			lost = append(lost, shard.LostNodes...)
			reachable = append(reachable, shard.Node) // Releases before 0.5.0 do not send ReachableLostNodes.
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

func describeForcedRecovery(shard metadata.ForcedRecovery) string {
	text := fmt.Sprintf("shard %s: keeps the log of %s through index %d", shard.Shard, shard.Node, shard.LastIndex)
	if shard.IsDamaged {
		text += ", which has damaged files"
	}
	text += "; gives up " + cmp.Or(formatList(shard.LostNodes), "what that log lacks")
	if shard.DiscardedLastIndex != 0 {
		text += fmt.Sprintf("\n  also gives up a newer log through index %d, whose replica is damaged or whose disk is full or failed", shard.DiscardedLastIndex)
	}
	if len(shard.RebuiltNodes) > 0 {
		text += "\n  deletes the other replicas, on " + formatList(shard.RebuiltNodes)
	}
	return text
}
