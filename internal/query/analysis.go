package query

import (
	"context"
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/exec"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
)

func (s *Service) checkAnalysisFormat() error {
	if format := s.config.Format; !format.Allows(topology.Format6) {
		return fmt.Errorf("%w: percentiles, where, bin_by, order_by and states need cluster format %d, but the cluster is at format %d; finish the upgrade of all nodes",
			ErrInvalid, topology.Format6, format.Version())
	}
	return nil
}

// FilterReadings visits the readings in the range at whose time all conditions hold. A sensor's value lasts for maxGap, which may be 0.
func (s *Service) FilterReadings(ctx context.Context, request Request, conditions []aggregate.Condition, maxGap time.Duration, visit ReadingsVisitor) error {
	aggregation := aggregate.Aggregation{Analysis: aggregate.Analysis{Conditions: conditions}, MaxGap: maxGap}
	return s.run(ctx, &plan.Plan{Request: request, Operation: plan.OperationReadings, Aggregation: aggregation}, &pages.Decoder{VisitReadings: visit}, nil)
}

// States visits one group for each state of each series or group; see aggregate.Analysis.CountsStates. It ignores aggregation.Functions.
func (s *Service) States(ctx context.Context, request Request, aggregation aggregate.Aggregation, visit BucketsVisitor) error {
	aggregation.CountsStates, aggregation.Functions = true, []aggregate.Function{aggregate.FunctionCoverage}
	if aggregation.Grouping == nil {
		aggregation.Grouping = &aggregate.Grouping{Without: true}
	}
	return s.Aggregate(ctx, request, aggregation, visit)
}

// AggregateInOrder is like Aggregate for one bucket, but visits the first series or groups of order, after all shards have answered.
func (s *Service) AggregateInOrder(ctx context.Context, request Request, aggregation aggregate.Aggregation, order aggregate.Order, visit BucketsVisitor) error {
	if err := s.checkAnalysisFormat(); err != nil {
		return err
	}
	ranking, err := aggregate.NewRanking(&aggregation, order)
	if err != nil {
		return err
	}
	reserved := resources.Reservation{Budget: s.budget}
	defer reserved.Release()
	err = s.Aggregate(ctx, request, aggregation, func(series *Series, buckets []aggregate.Bucket) error {
		return reserved.Grow(max(0, ranking.AddSeries(series.Key, series.Name, &buckets[0])-int(reserved.Bytes)))
	})
	if err != nil {
		return err
	}
	output := s.NewOutputPacer()
	return exec.VisitGroups(ranking.ListGroups(), func(series *Series, buckets []aggregate.Bucket) error {
		return output.pacer.RunPaced(ctx, func() error { return visit(series, buckets) })
	})
}
