package query

import (
	"context"
	"math"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
)

// Windows visits the result of windows.Function for each series. Timestamps are
// in milliseconds, so those of WindowReadings may repeat. request.Range is ignored.
func (s *Service) Windows(ctx context.Context, request Request, windows aggregate.Windows, visit ReadingsVisitor) error {
	return s.run(ctx, &plan{Request: request, operation: operationWindows, windows: windows}, &pageDecoder{visitReadings: visit}, nil)
}

// LatestInWindow is Latest for the time that windows span. Its timestamps are in nanoseconds.
func (s *Service) LatestInWindow(ctx context.Context, request Request, windows aggregate.Windows, visit LatestVisitor) error {
	p := &plan{Request: request, operation: operationLatest, latestBefore: math.MaxInt64, windows: windows}
	return s.run(ctx, p, &pageDecoder{visitLatest: visit}, nil)
}

// ReadingsInWindow is Readings for the time that windows span. Its timestamps are in nanoseconds.
func (s *Service) ReadingsInWindow(ctx context.Context, request Request, windows aggregate.Windows, visit ReadingsVisitor) error {
	p := &plan{Request: request, operation: operationReadings, windows: windows}
	return s.run(ctx, p, &pageDecoder{visitReadings: visit}, nil)
}

// AggregateWindows is like Windows, but combines the numeric results of the series in each group.
// A bucket holds one result per series, and its Start is the end of the window in milliseconds.
func (s *Service) AggregateWindows(ctx context.Context, request Request, windows aggregate.Windows, functions []aggregate.Function, grouping aggregate.Grouping,
	visit BucketsVisitor,
) error {
	aggregation := aggregate.Aggregation{Functions: functions, Grouping: &grouping}
	return s.runGrouped(ctx, &plan{Request: request, operation: operationWindows, windows: windows, aggregation: aggregation}, visit)
}
