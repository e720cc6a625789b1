package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// A query waits for a leader for as long as an election may take. Once that has been in vain, the shard has no majority,
// and its further queries fail quickly: otherwise they would hold the dashboards and the query slots that other farms need.
const (
	// leaderlessSearchTimeout replaces leaderSearchTimeout. A later answer of a leader serves the next query.
	leaderlessSearchTimeout = 20 * time.Millisecond
	// leaderlessLifetime is how long a shard counts as leaderless after the last query that it has failed.
	leaderlessLifetime = 30 * time.Second
	// leaderlessSearchInterval is the delay between two attempts of searchLeaders.
	leaderlessSearchInterval = 100 * time.Millisecond
)

var errNoLeader = errors.New("no leader is known")

// leaderlessShards holds the shards for which a query has found no leader within its retry timeout, and none since.
type leaderlessShards struct {
	mutex       sync.Mutex
	endTimes    map[topology.ShardID]time.Time
	isSearching bool // searchLeaders is running.
}

// markLeaderless adds shards to s.leaderless, and starts searchLeaders unless it is running.
func (s *Service) markLeaderless(shards []topology.ShardID) {
	l := &s.leaderless
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.endTimes == nil {
		l.endTimes = map[topology.ShardID]time.Time{}
	}
	for _, shard := range shards {
		l.endTimes[shard] = time.Now().Add(leaderlessLifetime)
	}
	if !l.isSearching {
		l.isSearching = true
		go s.searchLeaders()
	}
}

// continueSearch reports whether any shard is left. If none is, searchLeaders must return.
func (l *leaderlessShards) continueSearch() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSearching = len(l.endTimes) > 0
	return l.isSearching
}

// selectShards returns those of shards that are leaderless.
func (l *leaderlessShards) selectShards(shards []topology.ShardID) (selected []topology.ShardID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for shard, endTime := range l.endTimes {
		if time.Now().After(endTime) {
			delete(l.endTimes, shard)
		} else if slices.Contains(shards, shard) {
			selected = append(selected, shard)
		}
	}
	return selected
}

func (l *leaderlessShards) removeShard(shard topology.ShardID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.endTimes, shard)
}

// checkLeaderlessShards returns an error if one of shards has been leaderless, and still is.
func (s *Service) checkLeaderlessShards(ctx context.Context, shards []topology.ShardID) (err error) {
	suspected := s.leaderless.selectShards(shards)
	if len(suspected) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, leaderlessSearchTimeout)
	defer cancel()
	// The last known leader may be paused, so only a new answer counts.
	for index, leader := range s.config.Engine.FindLeaders(ctx, suspected, true) {
		if leader != 0 {
			s.leaderless.removeShard(suspected[index])
			continue
		}
		s.markLeaderless(suspected[index : index+1])
		err = fmt.Errorf("%w: shard %d has had no leader for more than %v", ErrUnavailable, suspected[index], s.retryTimeout)
	}
	return err
}

// searchLeaders runs until no shard is leaderless. It notices a leader that answers later than
// leaderlessSearchTimeout or while no query runs, so that the shard's next election is not taken for the same outage.
func (s *Service) searchLeaders() {
	for s.leaderless.continueSearch() {
		s.removeRecoveredShards()
		time.Sleep(leaderlessSearchInterval)
	}
}

// removeRecoveredShards removes the expired entries of s.leaderless, and those whose leader answers within leaderSearchTimeout.
func (s *Service) removeRecoveredShards() {
	ctx, cancel := context.WithTimeout(context.Background(), leaderSearchTimeout)
	defer cancel()
	suspected := s.leaderless.selectShards(s.config.Router.Layout().ListShards())
	for index, leader := range s.config.Engine.FindLeaders(ctx, suspected, true) {
		if leader != 0 {
			s.leaderless.removeShard(suspected[index])
		}
	}
}
