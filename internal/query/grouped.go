package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/exec"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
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
	var merged []*aggregate.Group
	var unusedLabels []string
	err := s.run(ctx, &p, &pages.Decoder{VisitBuckets: merge}, func(runPaced func(func() error) error) error {
		merged = groups.Table.TakeGroups()
		if !isBySeries && p.Operation == plan.OperationWindows && p.Aggregation.HasSum() && slices.ContainsFunc(merged, (*aggregate.Group).HasCancellation) {
			return errCancelingGroup
		}
		if unusedLabels = s.listUnusedLabels(grouping, merged); len(unusedLabels) > 0 {
			return nil // Their lookup is a query of its own, which must not run within this one.
		}
		return visitGroupsPaced(merged, runPaced, visit)
	})
	if err != nil || len(unusedLabels) == 0 {
		return err
	}
	if err := s.checkGroupLabels(ctx, p.Request, unusedLabels); err != nil {
		return err
	}
	return s.visitHeldGroups(ctx, merged, visit)
}

func visitGroupsPaced(groups []*aggregate.Group, runPaced func(func() error) error, visit BucketsVisitor) error {
	return exec.VisitGroups(groups, func(series *Series, buckets []aggregate.Bucket) error {
		return runPaced(func() error { return visit(series, buckets) })
	})
}

// visitHeldGroups visits the groups of a query that has ended.
func (s *Service) visitHeldGroups(ctx context.Context, groups []*aggregate.Group, visit BucketsVisitor) error {
	output := s.NewOutputPacer()
	return visitGroupsPaced(groups, func(work func() error) error { return output.pacer.RunPaced(ctx, work) }, visit)
}

// listUnusedLabels returns the labels of grouping that may be misspelled: those that no group has, and that the cluster does not define.
func (s *Service) listUnusedLabels(grouping *aggregate.Grouping, groups []*aggregate.Group) []string {
	if !grouping.RefusesUnknownLabels || len(groups) == 0 {
		return nil
	}
	layout := s.config.Router.Layout()
	definedLabels := []string{row.FieldLabel, row.MeasurementLabel, row.BucketLabel, layout.ShardKey, scope.FindFarmKey(layout)}
	unused := map[string]bool{}
	for _, label := range grouping.Labels {
		if !slices.Contains(definedLabels, label) {
			unused[label] = true
		}
	}
	for index := 0; index < len(groups) && len(unused) > 0; index++ {
		for name, _, rest, ok := row.CutLabel(groups[index].Key); ok; name, _, rest, ok = row.CutLabel(rest) {
			delete(unused, string(name))
		}
	}
	return slices.Sorted(maps.Keys(unused))
}

// checkGroupLabels refuses a label that no series has, whatever the selectors and the range of request.
// It accepts all labels while a shard is unavailable, because the answer does not depend on that shard.
func (s *Service) checkGroupLabels(ctx context.Context, request Request, labels []string) error {
	request.Selectors = nil
	known, err := s.LabelNames(ctx, request)
	if errors.Is(err, ErrUnavailable) {
		return nil
	} else if err != nil {
		return err
	}
	for _, label := range labels {
		if _, isKnown := slices.BinarySearch(known, label); !isKnown {
			return fmt.Errorf("%w: group_by names the label %.100q, which no series has; an empty group_by combines all series", ErrInvalid, label)
		}
	}
	return nil
}
