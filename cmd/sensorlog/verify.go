package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
)

type verifyCommand struct {
	clientFlags
	Shard       []uint32 `help:"Shards to verify (default: all)."`
	Concurrency int      `default:"4" help:"Shards that are verified at once."`
	Verbose     bool     `help:"Print every replica's digest or error."`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	if c.Concurrency < 1 {
		return fmt.Errorf("--concurrency is %d, expected at least 1", c.Concurrency)
	}
	// No node is ready while a shard lacks a leader, and the other shards can be verified all the same.
	_ = c.tryURLs(ctx, func(node clientFlags) error {
		return node.callAdmin(ctx, http.MethodGet, "/ready", statusTimeout, new(any))
	})
	if len(c.Shard) == 0 {
		status, err := c.fetchStatus(ctx)
		if err != nil {
			return err
		}
		for _, shard := range status.ListActiveShards() {
			c.Shard = append(c.Shard, uint32(shard.ID))
		}
	}
	results := make([]replicaops.Verification, len(c.Shard))
	var urlMutex sync.Mutex                   // Guards c.URL.
	c.onUnresponsive = func(baseURL string) { // The remaining shards try it last.
		urlMutex.Lock()
		defer urlMutex.Unlock()
		index := slices.Index(c.URL, baseURL)
		c.URL = slices.Concat(c.URL[:index], c.URL[index+1:], []string{baseURL})
	}
	var group errgroup.Group
	group.SetLimit(c.Concurrency)
	for index, shard := range c.Shard {
		group.Go(func() error {
			urlMutex.Lock()
			flags := c.clientFlags
			urlMutex.Unlock()
			if err := flags.postWatched(ctx, fmt.Sprintf("/api/v1/shards/%d/verify", shard), nil, &results[index]); err != nil {
				results[index].Replicas = []replicaops.ReplicaDigest{{Node: "any replica", Error: err.Error()}}
			}
			if c.Verbose || hasDifferentDigests(results[index]) {
				fmt.Print(formatDigests(shard, results[index]))
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Print(formatMissingDigests(c.Shard, results))
	var differing, incomplete []string
	for index, result := range results {
		if hasDifferentDigests(result) {
			differing = append(differing, fmt.Sprint(c.Shard[index]))
		} else if !result.IsConsistent() {
			incomplete = append(incomplete, fmt.Sprint(c.Shard[index]))
		}
	}
	switch {
	case len(differing) > 0:
		return fmt.Errorf("the replicas of %d of %d shards differ: %s", len(differing), len(c.Shard), formatList(differing))
	case len(incomplete) > 0:
		return fmt.Errorf("%d of %d shards could not be compared on all replicas; the digests that were received agree", len(incomplete), len(c.Shard))
	}
	fmt.Printf("All replicas of %d shards hold the same data.\n", len(c.Shard))
	return nil
}

func hasDifferentDigests(result replicaops.Verification) bool {
	digests := map[string]bool{}
	for _, replica := range result.Replicas {
		digests[replica.Digest] = true
	}
	delete(digests, "")
	return len(digests) > 1
}

func formatDigests(shard uint32, result replicaops.Verification) string {
	details := fmt.Sprintf("shard %d at index %d:\n", shard, result.Index)
	for _, replica := range result.Replicas {
		details += fmt.Sprintf("  %s: %s%s\n", replica.Node, replica.Digest, replica.Error)
	}
	return details
}

// formatMissingDigests returns one line for each node that gave no digest for some shard, with its first error.
func formatMissingDigests(shards []uint32, results []replicaops.Verification) string {
	shardsByNode := map[string][]string{}
	firstErrors := map[string]string{}
	for index, result := range results {
		for _, replica := range result.Replicas {
			if replica.Digest == "" {
				shardsByNode[replica.Node] = append(shardsByNode[replica.Node], fmt.Sprint(shards[index]))
				firstErrors[replica.Node] = cmp.Or(firstErrors[replica.Node], replica.Error)
			}
		}
	}
	var summary string
	for _, node := range slices.Sorted(maps.Keys(shardsByNode)) {
		summary += fmt.Sprintf("No digest from %s for shards %s. First error: %s\n", node, formatList(shardsByNode[node]), firstErrors[node])
	}
	return summary
}
