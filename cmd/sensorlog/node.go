package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/httpapi"
	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
)

const (
	// pollsPerURL makes the wait for a drain or removal rotate through the URLs, because a node that is cut off shows no progress.
	pollsPerURL = 8
	// maxOtherURLs bounds the advertised addresses at which that wait continues once no URL answers.
	maxOtherURLs = 3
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
func (f evictionFlags) evict(ctx context.Context, action string, finalState clustermap.NodeState) error {
	status, err := f.selectRespondingURL(ctx)
	if err != nil {
		return err
	}
	minVersion, err := f.changeState(ctx, action)
	if err != nil || !f.Wait {
		return err
	}
	// The node in --url may be the one that exits.
	var otherURLs []string
	scheme, _, _ := strings.Cut(f.URL[0], "://")
	for _, node := range status.Nodes {
		if node.State == clusterstatus.NodeUp && node.Name != f.Node && len(otherURLs) < maxOtherURLs {
			otherURLs = append(otherURLs, scheme+"://"+node.HTTPAddress)
		}
	}
	lastProgress := ""
	for pollCount := 1; ; pollCount++ {
		status, isRemoved, err := f.pollStatus(ctx)
		if err != nil && len(otherURLs) > 0 {
			f.URL, otherURLs = slices.Concat(otherURLs, f.URL), nil
			continue
		} else if err != nil {
			return fmt.Errorf("the request to %s %s has succeeded, but its progress is unknown; check `sensorlog status` at another node: %w", action, f.Node, err)
		}
		index := slices.IndexFunc(status.Nodes, func(node clusterstatus.NodeStatus) bool { return node.Name == f.Node })
		switch isCurrent := status.MapVersion >= minVersion; {
		case isRemoved || isCurrent && index < 0:
			fmt.Printf("%s is removed\n", f.Node)
			return nil
		case isCurrent && status.Nodes[index].State == finalState:
			fmt.Printf("%s is %s\n", f.Node, finalState)
			return nil
		case isCurrent && slices.Contains(activeNodeStates, status.Nodes[index].State):
			return fmt.Errorf("the request to %s %s was canceled: the node is active again", action, f.Node)
		case isCurrent:
			minVersion = status.MapVersion
			node := status.Nodes[index]
			if progress := fmt.Sprintf("%s is %s: %d replicas remain", f.Node, node.State, node.ReplicaCount); progress != lastProgress {
				fmt.Println(progress)
				lastProgress = progress
			}
		}
		if pollCount%pollsPerURL == 0 {
			f.URL = slices.Concat(f.URL[1:], f.URL[:1])
		}
		if err := sleep(ctx, 250*time.Millisecond); err != nil {
			return err
		}
	}
}

// activeNodeStates are the states that the status reports only for a node that is neither draining nor leaving.
var activeNodeStates = []clustermap.NodeState{clusterstatus.NodeUp, clusterstatus.NodeDown, clusterstatus.NodeDead}

// pollStatus returns the status from the first URL that answers, unless f.Node answers that it has been removed.
func (f *evictionFlags) pollStatus(ctx context.Context) (status clusterstatus.Status, isRemoved bool, err error) {
	err = f.tryURLs(ctx, func(node clientFlags) (err error) {
		status, err = node.fetchStatus(ctx)
		if failure, isResponse := errors.AsType[*responseError](err); isResponse && failure.header.Get(httpapi.RemovedNodeHeader) == f.Node {
			isRemoved = true
			return nil
		}
		return err
	})
	return status, isRemoved, err
}

type nodeDrainCommand struct{ evictionFlags }

func (c *nodeDrainCommand) Run(ctx context.Context) error {
	return c.evict(ctx, "drain", clusterstatus.NodeDrained)
}

type nodeRemoveCommand struct{ evictionFlags }

func (c *nodeRemoveCommand) Run(ctx context.Context) error { return c.evict(ctx, "remove", "") }

type nodeActivateCommand struct{ nodeFlags }

func (c *nodeActivateCommand) Run(ctx context.Context) error {
	_, err := c.changeState(ctx, "activate")
	return err
}

var errNotConfirmed = errors.New("nothing was changed; repeat the command with --confirm to proceed")
