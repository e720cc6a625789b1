package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/exec"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
)

// errCancelingGroup reports that the results of a PromQL group's series cancel.
var errCancelingGroup = errors.New("the series of a group cancel")

// runGrouped merges the partial groups of all nodes, and then visits them.
func (s *Service) runGrouped(ctx context.Context, p *plan.Plan, visit BucketsVisitor) error {
	startTime := time.Now()
	if err := s.mergeGroups(ctx, *p, false, visit); !errors.Is(err, errCancelingGroup) {
		return err
	}
	timeout := cmp.Or(p.Timeout, DefaultTimeout)
	ctx, cancel := context.WithDeadlineCause(ctx, startTime.Add(timeout), plan.NewTimeoutError(timeout))
	defer cancel()
	return s.mergeGroups(ctx, *p, true, visit)
}

// mergeGroups visits nothing before every node has answered. Prometheus adds the series of a group in one compensated sum, and
// its conformance tests require that. So a PromQL group that cancels returns errCancelingGroup, unless isBySeries has the
// nodes send each series.
func (s *Service) mergeGroups(ctx context.Context, p plan.Plan, isBySeries bool, visit BucketsVisitor) error {
	groups := exec.GroupTable{Memory: resources.Reservation{Budget: s.budget}}
	defer groups.Memory.Release()
	grouping := p.Aggregation.Grouping
	if isBySeries {
		p.Aggregation.Grouping = &aggregate.Grouping{Without: true} // Only groups have a bucket for each window, so each series becomes one.
		p.AvoidsRelays = true
	}
	merge := func(series *Series, buckets []aggregate.Bucket) error {
		key, name := series.Key, series.Name
		if isBySeries {
			key, name = grouping.FindGroup(key, name)
		}
		return groups.Add(key, name, buckets, p.Evaluation.Statistics())
	}
	return s.run(ctx, &p, &pages.Decoder{VisitBuckets: merge}, func(runPaced func(func() error) error) error {
		merged := groups.Table.TakeGroups()
		if !isBySeries && p.Operation == plan.OperationWindows && p.Aggregation.HasSum() && slices.ContainsFunc(merged, (*aggregate.Group).HasCancellation) {
			return errCancelingGroup
		}
		return exec.VisitGroups(merged, func(series *Series, buckets []aggregate.Bucket) error {
			return runPaced(func() error { return visit(series, buckets) })
		})
	})
}
