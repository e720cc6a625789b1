package query_test

import (
	"bytes"
	"context"
	"errors"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// followFeed calls visit with each event until that returns errDisconnected. Its timeout is below the time after which a watch ends by itself.
func followFeed(t *testing.T, service *query.Service, visit func(*changepage.Event) error) error {
	subscription := newFeedCopy(t, query.CursorNow, "power").Subscription
	subscription.Follows = true
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	var decoder changepage.Decoder
	return service.Changes(ctx, subscription, func(page []byte, _ bool) error { return decoder.VisitEvents(page, visit) })
}

// idleFixture is a cluster that counts the reads of its replicas.
type idleFixture struct {
	*querytest.Cluster
	readCount atomic.Int64
	// hiddenShard, unless negative, is left out of the plans.
	hiddenShard atomic.Int64
	// beforePlan, unless nil, runs in each PlanRead.
	beforePlan atomic.Pointer[func()]
}

type hidingRouter struct {
	query.Router
	fixture *idleFixture
}

func (r hidingRouter) PlanRead(selectors [][]*labels.Matcher, isLinearizable bool, beforeWait func()) (directory.ReadPlan, error) {
	if beforePlan := r.fixture.beforePlan.Load(); beforePlan != nil {
		(*beforePlan)()
	}
	planned, err := r.Router.PlanRead(selectors, isLinearizable, beforeWait)
	planned.Shards = slices.DeleteFunc(planned.Shards, func(shard topology.ShardID) bool { return int64(shard) == r.fixture.hiddenShard.Load() })
	return planned, err
}

const idleShardCount = 4

func newIdleFixture(t *testing.T) *idleFixture {
	f := &idleFixture{}
	f.hiddenShard.Store(-1)
	f.Cluster = querytest.NewCluster(t, querytest.Options{
		NodeCount: 4, ShardCount: idleShardCount, WrapRouter: func(base query.Router) query.Router { return hidingRouter{base, f} },
	})
	writeFeedValue(f.Cluster, "t0", "other", 1, 1)
	f.SetRefusal(func(topology.NodeID, topology.ShardID) error {
		f.readCount.Add(1)
		return nil
	})
	return f
}

// followUntilIdle calls act once a cursor has cost at most one read of each shard, which no sequence of rounds achieves.
// It returns after the first readings, or with the subscription's error.
func (f *idleFixture) followUntilIdle(t *testing.T, act func()) error {
	cursorCount, hasActed := 0, false
	return followFeed(t, f.Services[0], func(event *changepage.Event) error {
		if event.Type == changepage.EventReadings {
			return errDisconnected
		}
		cursorCount++
		if f.readCount.Swap(0) <= idleShardCount && cursorCount > 2 && !hasActed {
			hasActed = true
			act()
		}
		return nil
	})
}

func TestIdleSubscriptionRunsNoRoundsAndWakes(t *testing.T) {
	t.Parallel()
	f := newIdleFixture(t)
	if err := f.followUntilIdle(t, func() { writeFeedValue(f.Cluster, "t1", "power", 1, 1) }); !errors.Is(err, errDisconnected) {
		t.Errorf("the subscription ended with %v, expected readings", err)
	}
}

func TestIdleSubscriptionFollowsANewLeader(t *testing.T) {
	t.Parallel()
	f := newIdleFixture(t)
	err := f.followUntilIdle(t, func() {
		for shard := range topology.ShardID(idleShardCount) {
			f.SetLeader(shard, f.ListReplicas(shard)[1])
		}
		time.AfterFunc(200*time.Millisecond, func() { writeFeedValue(f.Cluster, "t1", "power", 1, 1) })
	})
	if !errors.Is(err, errDisconnected) {
		t.Errorf("the subscription ended with %v, expected readings", err)
	}
}

func TestIdleSubscriptionNoticesAShardThatConfirmsNoRead(t *testing.T) {
	t.Parallel()
	f := newIdleFixture(t)
	err := f.followUntilIdle(t, func() {
		f.SetRefusal(func(_ topology.NodeID, shard topology.ShardID) error {
			if shard == 2 {
				return replica.ErrNotLeader
			}
			return nil
		})
	})
	if !errors.Is(err, query.ErrUnavailable) {
		t.Errorf("the subscription ended with %v, expected %v", err, query.ErrUnavailable)
	}
}

// The write to the hidden shard precedes the watch, since the shards of a querytest.Cluster share one log index.
func TestIdleSubscriptionNoticesAShardThatJoinsItsPlan(t *testing.T) {
	t.Parallel()
	f := newIdleFixture(t)
	f.hiddenShard.Store(int64(row.ShardOfValue("t1", idleShardCount)))
	cursorCount := 0
	err := followFeed(t, f.Services[0], func(event *changepage.Event) error {
		if event.Type == changepage.EventReadings {
			return errDisconnected
		}
		switch cursorCount++; cursorCount {
		case 1:
			writeFeedValue(f.Cluster, "t1", "power", 1, 1)
		case 3:
			f.hiddenShard.Store(-1)
		}
		return nil
	})
	if !errors.Is(err, errDisconnected) || cursorCount < 3 {
		t.Errorf("the subscription ended with %v after %d cursors, expected readings after at least 3", err, cursorCount)
	}
}

func TestIdleSubscriptionRunsARoundBesideABlockedLookup(t *testing.T) {
	t.Parallel()
	f := newIdleFixture(t)
	lookupCtx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var isBlocked atomic.Bool
	blockIdleLookup := func() {
		if bytes.Contains(debug.Stack(), []byte("isPlanWithin")) { // The lookups of rounds have the same arguments.
			isBlocked.Store(true)
			<-lookupCtx.Done()
		}
	}
	f.beforePlan.Store(&blockIdleLookup)
	err := followFeed(t, f.Services[0], func(*changepage.Event) error {
		if isBlocked.Load() {
			return errDisconnected
		}
		return nil
	})
	if !errors.Is(err, errDisconnected) || lookupCtx.Err() != nil {
		t.Errorf("the subscription ended with %v and the lookup with %v, expected a cursor during the lookup", err, lookupCtx.Err())
	}
}
