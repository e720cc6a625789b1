package client

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// overlapIndex finds the batches in flight that a new batch could overwrite: those
// with one of its sources in an overlapping time range. All other batches commute
// with it. A hash collision only adds a needless wait.
type overlapIndex struct {
	mutex          sync.Mutex
	claimsBySource map[uint64][]claim
}

// claim is the time range in which a batch writes one source.
type claim struct {
	receipt *Receipt
	times   row.TimeRange
}

// claimRows registers the rows of receipt, and returns the earlier batches that it must follow.
func (x *overlapIndex) claimRows(receipt *Receipt) (claims map[uint64]row.TimeRange, predecessors []*Receipt) {
	claims = map[uint64]row.TimeRange{}
	for rows := receipt.rows; len(rows) > 0; {
		var current row.Row
		current, rows = row.NextRow(rows)
		key, _ := current.Names()
		if row.HasBucketAlias(key) {
			receipt.hasAlias = true
			key = row.AppendKeyWithBucket(nil, key, row.NormalizeBucket(row.FindLabel(key, row.BucketLabel)))
		}
		source := xxh3.Hash(key)
		timestamp := current.Timestamp()
		times, found := claims[source]
		if !found {
			times = row.TimeRange{Min: timestamp, Max: timestamp}
		}
		claims[source] = row.TimeRange{Min: min(times.Min, timestamp), Max: max(times.Max, timestamp)}
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.claimsBySource == nil {
		x.claimsBySource = map[uint64][]claim{}
	}
	for source, times := range claims {
		earlier := x.claimsBySource[source]
		for _, other := range earlier {
			if other.times.Overlaps(times) && !slices.Contains(predecessors, other.receipt) {
				predecessors = append(predecessors, other.receipt)
			}
		}
		x.claimsBySource[source] = append(earlier, claim{receipt, times})
	}
	return claims, predecessors
}

func (x *overlapIndex) releaseClaims(claims map[uint64]row.TimeRange, receipt *Receipt) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for source := range claims {
		remaining := slices.DeleteFunc(x.claimsBySource[source], func(c claim) bool { return c.receipt == receipt })
		if len(remaining) > 0 {
			x.claimsBySource[source] = remaining
		} else {
			delete(x.claimsBySource, source)
		}
	}
}
