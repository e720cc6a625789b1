package query

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
)

// groupTable is an aggregate.GroupTable within a query's memory limit.
type groupTable struct {
	table  aggregate.GroupTable
	memory reservation
}

// add merges the needed Statistics of buckets into a group. It does so even if it reports a memory limit.
func (t *groupTable) add(key, name []byte, buckets []aggregate.Bucket, needed aggregate.Statistics) error {
	return t.memory.grow(t.table.AddBuckets(key, name, buckets, needed))
}

// drain visits the groups in order of their labels, in ascending chunks, and empties the table.
func (t *groupTable) drain(visit BucketsVisitor) error {
	defer t.memory.release()
	return visitGroups(t.table.TakeGroups(), visit)
}

func visitGroups(groups []*aggregate.Group, visit BucketsVisitor) error {
	for index, current := range groups {
		series := Series{Ordinal: index + 1, Key: current.Key, Name: current.Name}
		for chunk := range slices.Chunk(current.Buckets, aggregate.MaxChunkBuckets) {
			if err := visit(&series, chunk); err != nil {
				return err
			}
		}
	}
	return nil
}
