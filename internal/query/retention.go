package query

import (
	"context"

	"github.com/juniper-grid/sensorlog/internal/query/fanout"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
)

// CheckReadingsRetained returns an ErrInvalid if only rollups of a matching series are left in a part of the range.
// It reads no data. It needs topology.Format6, like kept series, without which the cluster's floors give the answer.
func (s *Service) CheckReadingsRetained(ctx context.Context, request Request) error {
	p := &plan.Plan{Request: request, Operation: plan.OperationSeries, ChecksRetention: true}
	return s.run(fanout.LeaveSession(ctx), p, &pages.Decoder{VisitSeries: func(*Series) error { return nil }}, nil)
}
