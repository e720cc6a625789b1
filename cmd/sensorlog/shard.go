package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
)

// shardReminderInterval separates the hints of a command whose shards do not serve yet.
const shardReminderInterval = 30 * time.Second

type shardCommand struct {
	Add shardAddCommand `cmd:"" help:"Add empty shards for new turbines. No reading moves, and shards cannot be removed."`
}

func (*shardCommand) Help() string {
	return formatExamples("sensorlog shard add 120", "sensorlog shard add 120 --from 120")
}

type shardAddCommand struct {
	clientFlags
	Count int  `arg:"" help:"Number of shards to add."`
	From  *int `placeholder:"COUNT" help:"The shard count to add to. If the cluster already has the sum, only wait, so that the command can be repeated. Default: the present count."`
	Wait  bool `default:"true" negatable:"" help:"Wait until the shards take new turbines. Interrupting the command does not stop them."`
}

func (c *shardAddCommand) Run(ctx context.Context) error {
	if c.Count < 1 {
		return fmt.Errorf("COUNT is %d, expected at least 1", c.Count)
	}
	if c.From != nil && *c.From < 1 {
		return fmt.Errorf("--from is %d, expected at least 1", *c.From)
	}
	status, err := c.selectRespondingURL(ctx)
	if err != nil {
		return err
	}
	presentCount := len(status.Shards)
	if c.From == nil {
		c.From = &presentCount
		// The repetition of an interrupted command must not add the shards again.
		if usedCount, err := c.fetchUsedShardCount(ctx); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		} else if usedCount < presentCount && status.AddedShardCount > 0 {
			return fmt.Errorf("nothing was changed: an earlier addition has not finished; `sensorlog shard add %d --from %d` waits for it", presentCount-usedCount, usedCount)
		}
	}
	targetCount := *c.From + c.Count
	repetition := fmt.Sprintf("`sensorlog shard add %d --from %d`", c.Count, *c.From)
	if presentCount != targetCount {
		form := url.Values{"count": {strconv.Itoa(c.Count)}, "from": {strconv.Itoa(*c.From)}}
		if err := c.changeMap(ctx, http.MethodPost, "/api/v1/shards", form, new(any)); errors.Is(err, errOutcomeUnknown) {
			return fmt.Errorf("%w; %s adds the shards only if they are missing", err, repetition)
		} else if hasStatus(err, http.StatusNotFound) {
			return fmt.Errorf("nothing was changed: first upgrade every node: %w", err)
		} else if err != nil {
			return err
		}
	}
	fmt.Printf("The cluster grows from %d to %d shards\n", *c.From, targetCount)
	if !c.Wait {
		return nil
	}
	if err := c.waitUntilUsed(ctx, targetCount); err != nil {
		return fmt.Errorf("the shards were added, but may not serve yet; %s waits for them: %w", repetition, err)
	}
	fmt.Printf("All %d shards serve; new turbines go to the least loaded\n", targetCount)
	return nil
}

// fetchUsedShardCount returns the number of shards to which the directory assigns turbines.
func (c *shardAddCommand) fetchUsedShardCount(ctx context.Context) (int, error) {
	var summary directory.Summary
	err := c.tryURLs(ctx, func(node clientFlags) error {
		return node.callAdmin(ctx, http.MethodGet, "/api/v1/directory", preparationTimeout, &summary)
	})
	return summary.ShardCount, err
}

// waitUntilUsed fails once no node has described the directory for operationTimeout.
func (c *shardAddCommand) waitUntilUsed(ctx context.Context, shardCount int) error {
	answerTime, reminderTime := time.Now(), time.Now()
	for {
		usedCount, err := c.fetchUsedShardCount(ctx)
		switch {
		case err == nil && usedCount >= shardCount:
			return nil
		case err == nil:
			answerTime = time.Now()
		case isRefusal(err) || time.Since(answerTime) > operationTimeout:
			return err
		}
		if time.Since(reminderTime) > shardReminderInterval {
			reminderTime = time.Now()
			fmt.Println("Waiting until every shard has a leader; see `sensorlog status`")
		}
		if err := sleep(ctx, 250*time.Millisecond); err != nil {
			return err
		}
	}
}
