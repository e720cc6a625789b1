package query

import (
	"context"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/fanout"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// CheckReadingsRetained returns an ErrInvalid if only rollups of a matching series are left in a part of the range.
// It reads no data. assumed holds the floors in this node's cluster map, which decide only until the shards can, at topology.Format6.
func (s *Service) CheckReadingsRetained(ctx context.Context, request Request, assumed store.Floors) error {
	if !s.config.Format.Allows(topology.Format6) {
		return aggregate.CheckReadingsRetained(assumed, request.Range)
	}
	p := &plan.Plan{Request: request, Operation: plan.OperationSeries, ChecksRetention: true}
	return s.run(fanout.LeaveSession(ctx), p, &pages.Decoder{VisitSeries: func(*Series) error { return nil }}, nil)
}

// ReadKeepVersion returns the greatest version of the shards' declarations of kept series. It fails unless every shard answers. It needs topology.Format6.
func (s *Service) ReadKeepVersion(ctx context.Context) (version uint64, err error) {
	probe := &feed{service: s, Subscription: Subscription{Selectors: plan.AllSeries, Cursor: CursorNow}, ends: map[topology.ShardID]topology.LogIndex{}}
	_, err = probe.repeatRound(ctx, true)
	for _, position := range probe.cursor.positions {
		version = max(version, position.KeepVersion)
	}
	return version, err
}
