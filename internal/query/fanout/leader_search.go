package fanout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
)

// A query waits for a leader for as long as an election may take. Once that has been in vain, the shard has no majority,
// and its further queries fail quickly: otherwise they would hold the dashboards and the query slots that other farms need.
const (
	leaderSearchTimeout = time.Second
	// leaderlessSearchTimeout replaces leaderSearchTimeout for such a shard. A later answer of a leader serves the next query.
	leaderlessSearchTimeout = 20 * time.Millisecond
	// leaderlessSearchInterval is the delay between two attempts of searchLeaders.
	leaderlessSearchInterval = 100 * time.Millisecond
)

var errNoLeader = errors.New("no leader is known")

// markLeaderless records shards as leaderless, and starts searchLeaders unless it is running.
func (d *Dispatcher) markLeaderless(shards []topology.ShardID) {
	for _, shard := range shards {
		d.health.recordFault(fault{kind: faultLeaderless, shard: shard}, leaderlessLifetime)
	}
	if len(shards) > 0 && !d.isSearchingLeaders.Swap(true) {
		go d.searchLeaders()
	}
}

func (d *Dispatcher) ListLeaderlessShards() (shards []topology.ShardID) {
	for _, found := range d.health.listFaults(faultLeaderless) {
		shards = append(shards, found.shard)
	}
	return shards
}

// removeRecoveredShards removes the fault of each of shards whose leader answers within timeout, and returns the others.
func (d *Dispatcher) removeRecoveredShards(ctx context.Context, shards []topology.ShardID, timeout time.Duration) (remaining []topology.ShardID) {
	if len(shards) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The last known leader may be paused, so only a new answer counts.
	for index, leader := range d.Config.Engine.FindLeaders(ctx, shards, true) {
		if leader != 0 {
			d.health.removeFault(fault{kind: faultLeaderless, shard: shards[index]})
		} else {
			remaining = append(remaining, shards[index])
		}
	}
	return remaining
}

// checkLeaderlessShards returns an error if one of shards has been leaderless, and still is.
func (d *Dispatcher) checkLeaderlessShards(ctx context.Context, shards []topology.ShardID) error {
	suspected := slices.DeleteFunc(d.ListLeaderlessShards(), func(shard topology.ShardID) bool { return !slices.Contains(shards, shard) })
	remaining := d.removeRecoveredShards(ctx, suspected, leaderlessSearchTimeout)
	if len(remaining) == 0 {
		return nil
	}
	d.markLeaderless(remaining)
	return fmt.Errorf("%w: shard %d has had no leader for more than %v", plan.ErrUnavailable, remaining[0], d.RetryTimeout)
}

// searchLeaders runs until no shard is leaderless. It notices a leader that answers later than
// leaderlessSearchTimeout or while no query runs, so that the shard's next election is not taken for the same outage.
func (d *Dispatcher) searchLeaders() {
	for {
		d.removeRecoveredShards(context.Background(), d.ListLeaderlessShards(), leaderSearchTimeout)
		time.Sleep(leaderlessSearchInterval)
		// The flag is cleared first, so that either this goroutine or a new one sees the shards of a concurrent markLeaderless.
		d.isSearchingLeaders.Store(false)
		if len(d.ListLeaderlessShards()) == 0 || d.isSearchingLeaders.Swap(true) {
			return
		}
	}
}
