package query

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/exec"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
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
	p := &plan.Plan{Request: request, Operation: plan.OperationReadings, Aggregation: aggregation}
	return s.runWithSensors(ctx, request, aggregation.Analysis, func(hasResult *bool) error {
		return s.run(ctx, p, &pages.Decoder{VisitReadings: func(series *Series, timestamps []int64, values *codec.Column) error {
			*hasResult = true
			return visit(series, timestamps, values)
		}}, nil)
	})
}

// runWithSensors calls run, and refuses a sensor that no selected source has. An unknown sensor of a condition or of bins leaves
// no result, so those are searched only after an empty answer. An unknown end field would leave every event open.
func (s *Service) runWithSensors(ctx context.Context, request Request, analysis aggregate.Analysis, run func(hasResult *bool) error) error {
	var hasResult bool
	if analysis.EndField != "" {
		if err := s.checkSensors(ctx, request, analysis); err != nil {
			return err
		}
		return run(&hasResult)
	}
	if err := run(&hasResult); err != nil || hasResult {
		return err
	}
	return s.checkSensors(ctx, request, analysis)
}

// checkSensors searches the shards' catalogs. It accepts any name if the selectors match nothing.
func (s *Service) checkSensors(ctx context.Context, request Request, analysis aggregate.Analysis) error {
	sensors := analysis.ListSensors()
	if len(sensors) == 0 || len(request.Selectors) == 0 || !s.config.Format.Allows(topology.Format7) {
		return nil
	}
	analysis.CountsStates = false
	found, err := s.collectTexts(ctx, &plan.Plan{Request: request, Operation: plan.OperationLabelValues, Aggregation: aggregate.Aggregation{Analysis: analysis}})
	if err != nil || !slices.Contains(found, plan.SelectedSourceText) {
		return err
	}
	for index, sensor := range sensors {
		switch {
		case slices.Contains(found, strconv.Itoa(index)):
		case index < len(analysis.Conditions):
			return fmt.Errorf("%w: where names the sensor %s, which no selected turbine has", ErrInvalid, sensor)
		case analysis.EndField == "":
			return fmt.Errorf("%w: bin_by names the sensor %s, which no selected turbine has", ErrInvalid, sensor)
		default:
			return fmt.Errorf("%w: end_field is %s, which no selected source has", ErrInvalid, sensor)
		}
	}
	return nil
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
