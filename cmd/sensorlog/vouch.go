package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/recovery"
)

type nodeVouchCommand struct {
	clientFlags
	Node    string `arg:"" optional:"" help:"Name of the node."`
	All     bool   `env:"SENSORLOG_VOUCH_ALL" help:"Vouch for every reachable node whose recovery waits, as after a power loss."`
	Confirm bool   `env:"-" help:"Proceed. Without it, the command only lists the recovering replicas, and what you affirm."`
}

func (c *nodeVouchCommand) Run(ctx context.Context) error {
	if c.All == (c.Node != "") {
		return errors.New("expected either the name of a node or --all")
	}
	result, err := c.requestVouch(ctx)
	if err != nil {
		return err
	}
	vouchedCount, refusedCount := printVouchResults(result.Nodes)
	if len(result.UnreachableNodes) > 0 {
		fmt.Printf("Not included, since they are unreachable: %s.\n", formatList(result.UnreachableNodes))
	}
	if vouchedCount > 0 {
		fmt.Println("\nYou affirm that each listed node runs on the disk that it last ran on: none was replaced, restored from a")
		fmt.Println("snapshot or damaged, and no copy of one has run since. Otherwise, vouching can lose acknowledged writes.")
	}
	switch {
	case vouchedCount > 0 && !c.Confirm:
		return errNotConfirmed
	case refusedCount > 0:
		return fmt.Errorf("%d replicas cannot be vouched for; they recover once their peers have answered", refusedCount)
	case vouchedCount == 0 && c.All:
		fmt.Println("No replica waits for another node.")
	case vouchedCount == 0:
		fmt.Printf("No replica on %s is recovering.\n", c.Node)
	}
	return nil
}

// requestVouch lists the waiting replicas. With --confirm, it then vouches for the listed processes only, so that
// a delayed request cannot vouch for a later start of a node, on another disk.
func (c *nodeVouchCommand) requestVouch(ctx context.Context) (result recovery.VouchAllResult, err error) {
	form := url.Values{}
	send := func(node clientFlags) error {
		if c.All {
			result = recovery.VouchAllResult{}
			return node.exchangeJSON(ctx, http.MethodPost, "/api/v1/vouch", form, operationTimeout, &result)
		}
		result.Nodes = []recovery.VouchResult{{Node: c.Node}}
		return node.exchangeJSON(ctx, http.MethodPost, "/api/v1/nodes/"+url.PathEscape(c.Node)+"/vouch", form, operationTimeout, &result.Nodes[0])
	}
	if err := c.tryURLs(ctx, send); err != nil || !c.Confirm || len(result.Nodes) == 0 {
		return result, err
	}
	form.Set("confirm", "true")
	isBound := !slices.ContainsFunc(result.Nodes, func(node recovery.VouchResult) bool { return node.ProcessID == "" })
	if isBound {
		for _, node := range result.Nodes {
			form.Add("process_id", node.ProcessID)
		}
	}
	err = c.sendChange(ctx, isBound, send)
	return result, err
}

func printVouchResults(results []recovery.VouchResult) (vouchedCount, refusedCount int) {
	for _, result := range results {
		vouchedCount += len(result.Shards)
		switch {
		case len(result.Shards) == 0:
		case result.Applied:
			fmt.Printf("Vouched for %d replicas on %s: shards %s.\n", len(result.Shards), result.Node, formatList(result.Shards))
		default:
			fmt.Printf("%d replicas on %s are recovering: shards %s.\n", len(result.Shards), result.Node, formatList(result.Shards))
		}
		for _, refusal := range result.Refusals {
			refusedCount += len(refusal.Shards)
			fmt.Printf("Refused on %s for shards %s: %s.\n", result.Node, formatList(refusal.Shards), refusal.Reason)
		}
	}
	return vouchedCount, refusedCount
}
