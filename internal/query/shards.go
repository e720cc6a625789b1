package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

// Router selects the shards of a query. *directory.Router implements it.
type Router interface {
	Layout() sharding.Layout
	PlanRead(selectors [][]*labels.Matcher, isLinearizable bool) (directory.ReadPlan, error)
	DiscardCondition(failed directory.Condition)
	ListCurrentShards(selectors [][]*labels.Matcher) []topology.ShardID
}

// maxPlanCount is the number of outdated plans after which a query visits all shards.
const maxPlanCount = 3

// errOutdatedPlan means that a shard has refuted the query's list of shards.
var errOutdatedPlan = errors.New("the list of shards is outdated")

// ListCurrentShards returns shards that hold every acknowledged reading that request matches.
func (s *Service) ListCurrentShards(request Request) []topology.ShardID {
	return s.config.Router.ListCurrentShards(request.Selectors)
}

func newTimeoutError(timeout time.Duration) error {
	return fmt.Errorf("%w: it ran longer than timeout = %v", ErrTimeout, timeout)
}

// visitShards runs p on the shards that its selectors need.
func (s *Service) visitShards(ctx context.Context, p *plan, decoder *pageDecoder, finish func(*coordinator) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	expire := func() { cancel(newTimeoutError(p.Timeout)) }
	defer runqueue.AfterFunc(p.Timeout, expire).Stop()
	for range maxPlanCount {
		visited, err := s.planRead(ctx, p)
		if err != nil {
			return err
		}
		err = s.coordinate(ctx, p, visited, decoder, finish)
		if !errors.Is(err, errOutdatedPlan) {
			return err
		}
	}
	return s.coordinate(ctx, p, directory.ReadPlan{Shards: s.config.Router.Layout().ListShards()}, decoder, finish)
}

// maxLookupDuration exceeds the time for which Router.PlanRead, which cannot be canceled, waits for the directory.
const maxLookupDuration = 10 * time.Second

// planRead abandons a lookup that outlasts the timeout of p.
func (s *Service) planRead(ctx context.Context, p *plan) (directory.ReadPlan, error) {
	selectors, isLinearizable := p.Selectors, p.Consistency == ConsistencyLeader
	lookUp := func() (visited directory.ReadPlan, err error) {
		defer func() {
			if recovered := recover(); recovered != nil {
				err = reportPanic(recovered)
			}
		}()
		if visited, err = s.config.Router.PlanRead(selectors, isLinearizable); err != nil {
			err = fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		return visited, err
	}
	if p.Timeout >= maxLookupDuration {
		return lookUp()
	}
	var visited directory.ReadPlan
	result := make(chan error, 1)
	go func() {
		var err error
		visited, err = lookUp()
		result <- err
	}()
	select {
	case err := <-result:
		return visited, err
	case <-ctx.Done():
		return directory.ReadPlan{}, context.Cause(ctx)
	}
}

// checkConditions returns the conditions of assigned that results refute.
func checkConditions(assigned assignment, results []replica.ReadResult) (refuted []directory.Condition) {
	for _, condition := range assigned.conditions {
		index := slices.Index(assigned.shards, condition.Shard)
		if index < 0 || results[index].Err != nil {
			continue
		}
		if failed, ok := condition.Check(&results[index]); !ok {
			refuted = append(refuted, failed)
		}
	}
	return refuted
}

// discardPlan ends the query's execution, and returns the cause.
func (c *coordinator) discardPlan(refuted []directory.Condition) error {
	for _, condition := range refuted {
		c.service.config.Router.DiscardCondition(condition)
	}
	c.cancel(errOutdatedPlan)
	return errOutdatedPlan
}
