package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

// A query waits for a leader for as long as an election may take. Once that has been in vain, the shard has no majority,
// and its further queries fail quickly: otherwise they would hold the dashboards and the query slots that other farms need.
const (
	// leaderlessSearchTimeout replaces leaderSearchTimeout. A later answer of a leader serves the next query.
	leaderlessSearchTimeout = 20 * time.Millisecond
	// leaderlessLifetime is how long a shard counts as leaderless after the last query that it has failed.
	leaderlessLifetime = 30 * time.Second
)

var errNoLeader = errors.New("no leader is known")

// leaderlessShards holds the shards for which a query has found no leader within its retry timeout, and none since.
type leaderlessShards struct {
	mutex       sync.Mutex
	endTimes    map[topology.ShardID]time.Time
	isSearching atomic.Bool // searchLeaders is running.
}

func (l *leaderlessShards) addShards(shards []topology.ShardID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.endTimes == nil {
		l.endTimes = map[topology.ShardID]time.Time{}
	}
	for _, shard := range shards {
		l.endTimes[shard] = time.Now().Add(leaderlessLifetime)
	}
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
		s.leaderless.addShards(suspected[index : index+1])
		err = fmt.Errorf("%w: shard %d has had no leader for more than %v", ErrUnavailable, suspected[index], s.retryTimeout)
	}
	if err != nil && s.leaderless.isSearching.CompareAndSwap(false, true) {
		go s.searchLeaders()
	}
	return err
}

// searchLeaders clears the leaderless shards whose leader answers, but not within leaderlessSearchTimeout.
func (s *Service) searchLeaders() {
	defer s.leaderless.isSearching.Store(false)
	ctx, cancel := context.WithTimeout(context.Background(), leaderSearchTimeout)
	defer cancel()
	suspected := s.leaderless.selectShards(s.config.Router.Layout().ListShards())
	for index, leader := range s.config.Engine.FindLeaders(ctx, suspected, true) {
		if leader != 0 {
			s.leaderless.removeShard(suspected[index])
		}
	}
}
