package aggregate

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
)

// Order sorts series or groups by a function of their one bucket. Those without a value, or with NaN, come last. Labels break ties.
type Order struct {
	Function     Function
	IsDescending bool
	Limit        int // 0 means none.
}

// Ranking retains the first series of an Order, in memory for twice its limit.
type Ranking struct {
	order       Order
	aggregation *Aggregation
	entries     []rankedGroup
	sizeBytes   int
}

type rankedGroup struct {
	*Group
	value    rollup.Number
	hasValue bool
}

// NewRanking adds the function of order to aggregation, if it lacks that.
func NewRanking(aggregation *Aggregation, order Order) (*Ranking, error) {
	if aggregation.Bucketing != (Bucketing{}) || aggregation.HasBins() {
		return nil, fmt.Errorf("%w: order_by needs one bucket per series; omit step and bin_by", ErrInvalid)
	}
	if !slices.Contains(aggregation.Functions, order.Function) {
		aggregation.Functions = append(slices.Clip(aggregation.Functions), order.Function)
	}
	return &Ranking{order: order, aggregation: aggregation}, nil
}

// AddSeries returns the memory of the ranking.
func (r *Ranking) AddSeries(key, name []byte, bucket *Bucket) (sizeBytes int) {
	entry := rankedGroup{Group: &Group{Key: bytes.Clone(key), Name: bytes.Clone(name), Buckets: []Bucket{*bucket}}}
	entry.value, entry.hasValue = r.aggregation.Evaluate(r.order.Function, bucket)
	entry.hasValue = entry.hasValue && !math.IsNaN(entry.value.Float64())
	r.entries = append(r.entries, entry)
	r.sizeBytes += entry.estimateBytes()
	if r.order.Limit > 0 && len(r.entries)/2 >= r.order.Limit {
		r.sortEntries()
	}
	return r.sizeBytes
}

func (g *rankedGroup) estimateBytes() int {
	return GroupBytes + bucketBytes + len(g.Key) + len(g.Name) + g.Buckets[0].Sketch.EstimateBytes()
}

// sortEntries also drops those past the limit.
func (r *Ranking) sortEntries() {
	slices.SortFunc(r.entries, func(a, b rankedGroup) (order int) {
		switch {
		case a.hasValue && b.hasValue && r.order.IsDescending:
			order = compareExactly(b.value, a.value)
		case a.hasValue && b.hasValue:
			order = compareExactly(a.value, b.value)
		case a.hasValue:
			return -1
		case b.hasValue:
			return 1
		}
		return cmp.Or(order, compareKeys(a.Key, b.Key), bytes.Compare(a.Name, b.Name))
	})
	if r.order.Limit > 0 && len(r.entries) > r.order.Limit {
		for _, dropped := range r.entries[r.order.Limit:] {
			r.sizeBytes -= dropped.estimateBytes()
		}
		r.entries = slices.Delete(r.entries, r.order.Limit, len(r.entries))
	}
}

// ListGroups returns the first series, in order.
func (r *Ranking) ListGroups() (groups []*Group) {
	r.sortEntries()
	for _, entry := range r.entries {
		groups = append(groups, entry.Group)
	}
	return groups
}
