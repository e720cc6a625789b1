package exec

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
)

// GroupTable is an aggregate.GroupTable within a query's memory limit.
type GroupTable struct {
	Table  aggregate.GroupTable
	Memory resources.Reservation
}

// Add merges the needed Statistics of buckets into a group. It does so even if it reports a memory limit.
func (t *GroupTable) Add(key, name []byte, buckets []aggregate.Bucket, needed aggregate.Statistics) error {
	return t.Memory.Grow(t.Table.AddBuckets(key, name, buckets, needed))
}

// Drain visits the groups in order of their labels, in ascending chunks, and empties the table.
func (t *GroupTable) Drain(visit pages.BucketsVisitor) error {
	defer t.Memory.Release()
	return VisitGroups(t.Table.TakeGroups(), visit)
}

// VisitGroups passes each of groups to visit as one series, in ascending chunks.
func VisitGroups(groups []*aggregate.Group, visit pages.BucketsVisitor) error {
	for index, current := range groups {
		series := pages.Series{Ordinal: index + 1, Key: current.Key, Name: current.Name}
		for chunk := range slices.Chunk(current.Buckets, aggregate.MaxChunkBuckets) {
			if err := visit(&series, chunk); err != nil {
				return err
			}
		}
	}
	return nil
}
