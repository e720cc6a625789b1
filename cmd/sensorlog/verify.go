package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/internal/metadata"
)

type verifyCommand struct {
	clientFlags
	Shard       []uint32 `help:"Shards to verify (default: all)."`
	Concurrency int      `default:"4" help:"Shards that are verified at once."`
	Verbose     bool     `help:"Also print the digests that agree."`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	if c.Concurrency < 1 {
		return fmt.Errorf("--concurrency is %d, expected at least 1", c.Concurrency)
	}
	if len(c.Shard) == 0 {
		status, err := c.fetchStatus(ctx)
		if err != nil {
			return err
		}
		for _, shard := range status.Shards {
			c.Shard = append(c.Shard, uint32(shard.ID))
		}
	}
	failedShards := make([]string, len(c.Shard))
	var group errgroup.Group
	group.SetLimit(c.Concurrency)
	for index, shard := range c.Shard {
		group.Go(func() error {
			if !c.verifyShard(ctx, shard) {
				failedShards[index] = fmt.Sprint(shard)
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if failedShards = slices.DeleteFunc(failedShards, func(shard string) bool { return shard == "" }); len(failedShards) > 0 {
		return fmt.Errorf("%d of %d shards differ or could not be compared: %s", len(failedShards), len(c.Shard), formatList(failedShards))
	}
	fmt.Printf("All replicas of %d shards hold the same data.\n", len(c.Shard))
	return nil
}

// verifyShard reports whether every replica of shard gave the same digest, and prints the details otherwise.
func (c *verifyCommand) verifyShard(ctx context.Context, shard uint32) bool {
	var result metadata.Verification
	if err := c.callAdmin(ctx, http.MethodPost, fmt.Sprintf("/api/v1/shards/%d/verify", shard), 0, &result); err != nil {
		fmt.Printf("shard %d: %v\n", shard, err)
		return false
	}
	isConsistent := result.IsConsistent()
	if !isConsistent || c.Verbose {
		details := fmt.Sprintf("shard %d at index %d:\n", shard, result.Index)
		for _, replica := range result.Replicas {
			details += fmt.Sprintf("  %s: %s%s\n", replica.Node, replica.Digest, replica.Error)
		}
		fmt.Print(details)
	}
	return isConsistent
}
