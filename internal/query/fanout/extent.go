package fanout

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
)

// sessionExtent keeps a session to the shards of its first read. A shard that a turbine, a farm or the cluster gains
// later had none of the session's series then, so a read of it would show a second state of that shard.
type sessionExtent struct {
	selectors [][]*labels.Matcher
	shards    []topology.ShardID // Ascending. Valid if isFixed.
	isFixed   bool
}

type extentKey struct{}

// DeclareExtent returns a context whose session reads only series that match selectors, of which an empty list means all.
// It must precede the session's first read. If ctx has an extent, that one stays, and must include selectors.
func DeclareExtent(ctx context.Context, selectors [][]*labels.Matcher) context.Context {
	if ctx.Value(extentKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, extentKey{}, &sessionExtent{selectors: selectors})
}

// findExtent returns nil unless session holds snapshots, and ctx has an extent.
func findExtent(ctx context.Context, session *Session) *sessionExtent {
	if session == nil {
		return nil
	}
	extent, _ := ctx.Value(extentKey{}).(*sessionExtent)
	return extent
}

// chooseSelectors returns those from which the shards of p follow. e may be nil.
func (e *sessionExtent) chooseSelectors(p *plan.Plan) [][]*labels.Matcher {
	if e == nil || e.isFixed {
		return p.Selectors
	}
	return e.selectors
}

// restrictPlan removes the shards outside e. e may be nil.
func (e *sessionExtent) restrictPlan(visited directory.ReadPlan) directory.ReadPlan {
	if e != nil && e.isFixed {
		visited.Shards = slices.DeleteFunc(slices.Clone(visited.Shards), func(shard topology.ShardID) bool {
			_, isFound := slices.BinarySearch(e.shards, shard)
			return !isFound
		})
	}
	return visited
}

// fixShards follows a read of shards. Its plan is confirmed only if each has answered. e may be nil.
func (e *sessionExtent) fixShards(shards []topology.ShardID, session *Session) {
	if e != nil && !e.isFixed && !slices.ContainsFunc(shards, func(shard topology.ShardID) bool { return session.answeringNodes[shard] == 0 }) {
		e.shards, e.isFixed = shards, true
	}
}
