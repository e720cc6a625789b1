package fanout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

// maxPlanCount is the number of outdated plans after which a query visits all shards.
const maxPlanCount = 3

// errOutdatedPlan means that a shard has refuted the query's list of shards.
var errOutdatedPlan = errors.New("the list of shards is outdated")

// VisitShards runs p on the shards that its selectors need, and passes their pages to decoder. finish may be nil.
func (d *Dispatcher) VisitShards(ctx context.Context, p *plan.Plan, decoder *pages.Decoder, finish Finisher) error {
	session, err := d.beginSessionRead(ctx, p)
	if err != nil {
		return err
	}
	if session != nil {
		defer session.finishRead()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	expire := func() { cancel(plan.NewTimeoutError(p.Timeout)) }
	defer runqueue.AfterFunc(p.Timeout, expire).Stop()
	extent := findExtent(ctx, session)
	visit := func(visited directory.ReadPlan) error {
		err := d.coordinate(ctx, p, session, extent.restrictPlan(visited), decoder, finish)
		if !errors.Is(err, errOutdatedPlan) {
			extent.fixShards(visited.Shards, session)
		}
		return err
	}
	for range maxPlanCount {
		visited, err := d.planRead(ctx, p, extent.chooseSelectors(p))
		if err != nil {
			return err
		}
		if err = visit(visited); !errors.Is(err, errOutdatedPlan) {
			return err
		}
	}
	for { // Only a greater shard count refutes this plan.
		if err := visit(d.Config.Router.PlanAllShards()); !errors.Is(err, errOutdatedPlan) {
			return err
		}
	}
}

// maxLookupDuration exceeds the time for which Router.PlanRead, which cannot be canceled, waits for the directory.
const maxLookupDuration = 10 * time.Second

// planRead abandons a lookup that outlasts the timeout of p.
func (d *Dispatcher) planRead(ctx context.Context, p *plan.Plan, selectors [][]*labels.Matcher) (directory.ReadPlan, error) {
	if p.Feed != nil && p.Feed.ReadsAllShards {
		return d.Config.Router.PlanAllShards(), nil
	}
	isLinearizable := p.Consistency == plan.ConsistencyLeader
	lookUp := func() (visited directory.ReadPlan, err error) {
		var resume func(context.Context)
		defer func() {
			if resume != nil {
				resume(ctx)
				err = cmp.Or(err, context.Cause(ctx))
			}
			if recovered := recover(); recovered != nil {
				err = plan.ReportPanic(recovered)
			}
		}()
		if visited, err = d.Config.Router.PlanRead(selectors, isLinearizable, func() { resume = suspendAdmission(ctx) }); err != nil {
			err = fmt.Errorf("%w: %w", plan.ErrUnavailable, err)
		} else if p.Feed != nil && d.Config.Router.DirectoryEpoch() > p.Feed.DirectoryEpoch {
			// A rebuild forgets the shards of deleted series, whose readings the subscriber may have received after its cursor.
			visited = d.Config.Router.PlanAllShards()
		} else if p.Feed != nil {
			visited.Shards = p.Feed.AddShards(visited.Shards)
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

// discardPlan ends the query's execution, and returns the cause.
func (c *coordinator) discardPlan(refuted []directory.Condition) error {
	for _, condition := range refuted {
		c.dispatcher.Config.Router.DiscardCondition(condition)
	}
	c.cancel(errOutdatedPlan)
	return errOutdatedPlan
}
