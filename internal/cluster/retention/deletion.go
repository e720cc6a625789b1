package retention

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

const maxExampleCount = 10

// Deletion names the readings within Range of the series that match any of the Prometheus selectors.
type Deletion struct {
	Selectors []string
	Range     row.TimeRange
}

// Preview describes what a Deletion would remove.
type Preview struct {
	SeriesCount int `json:"series_count"`
	// NumericReadingCount includes the readings of which only rollups remain. It excludes strings.
	NumericReadingCount uint64   `json:"numeric_reading_count"`
	Examples            []string `json:"examples"`
}

// prepareDeletion returns the query for the readings of deletion. Its errors wrap query.ErrInvalid.
func (s *Service) prepareDeletion(deletion Deletion) (query.Request, error) {
	selectors, err := query.ParseSelectors(deletion.Selectors)
	if err != nil {
		return query.Request{}, err
	}
	if err := s.current.Load().Floors.CheckDeletion(deletion.Range); err != nil {
		return query.Request{}, fmt.Errorf("%w: %w", query.ErrInvalid, err)
	}
	return query.Request{Selectors: selectors, Range: deletion.Range, MaxSeries: math.MaxInt32}, nil
}

// PreviewDeletion counts the data of deletion, and changes nothing.
func (s *Service) PreviewDeletion(ctx context.Context, deletion Deletion) (Preview, error) {
	request, err := s.prepareDeletion(deletion)
	if err != nil {
		return Preview{}, err
	}
	preview := Preview{Examples: []string{}}
	err = s.config.Queries.Series(ctx, request, func(series *query.Series) error {
		preview.SeriesCount++
		if len(preview.Examples) < maxExampleCount {
			preview.Examples = append(preview.Examples, series.Labels().String())
		}
		return nil
	})
	if err != nil {
		return Preview{}, err
	}
	slices.Sort(preview.Examples)
	total := aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionCount}, Grouping: &aggregate.Grouping{}}
	err = s.config.Queries.Aggregate(ctx, request, total, func(_ *query.Series, buckets []aggregate.Bucket) error {
		for index := range buckets {
			count, _ := total.Evaluate(aggregate.FunctionCount, &buckets[index])
			preview.NumericReadingCount += count.Bits
		}
		return nil
	})
	return preview, err
}

// Delete returns nil once every shard that may hold a matching series has committed deletion.
func (s *Service) Delete(deletion Deletion) error {
	request, err := s.prepareDeletion(deletion)
	if err != nil {
		return err
	}
	command, err := store.EncodeDeletion(deletion.Selectors, deletion.Range)
	if err != nil {
		return fmt.Errorf("%w: %w", query.ErrInvalid, err)
	}
	err = s.writeCommand(s.config.Queries.ListCurrentShards(request), command)
	s.config.Logger.Info("deletion", "selectors", deletion.Selectors, "min_timestamp", deletion.Range.Min, "max_timestamp", deletion.Range.Max, "error", err)
	if err != nil {
		return fmt.Errorf("the deletion may be incomplete, so repeat it: %w", err)
	}
	return nil
}
