package replica

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// retentionBarrier covers the entries that a leader has appended in its term, and that change a floor or the kept series.
// The batches that they could affect wait until they are applied, so only applied state decides whether a row is expired.
type retentionBarrier struct {
	index topology.LogIndex // That of the last such entry.
	floor int64             // The greatest readings floor of any.
}

// extend follows the append of command at index.
func (b *retentionBarrier) extend(command []byte, index topology.LogIndex) {
	if floor := store.ParseReadingsFloor(command); floor != math.MinInt64 || store.IsKeep(command) {
		*b = retentionBarrier{index: index, floor: max(b.floor, floor)}
	}
}

// awaitsRetentionChange reports whether an unapplied entry or a due examination decides whether one of rows is expired.
func (g *group) awaitsRetentionChange(rows []byte) bool {
	if g.retention.index > g.core.Applied() {
		return store.HasRowsBelow(rows, max(g.retention.floor, g.store.ReadingsFloor()))
	}
	return g.store.AwaitsKeepExamination() && g.store.HasRowsUnderExamination(rows)
}

// overtakesDeletion reports whether command would raise the readings floor so that a queued deletion is refused.
// Other shards may have applied that deletion already.
func (g *group) overtakesDeletion(command []byte) bool {
	floor := store.ParseReadingsFloor(command)
	return floor != math.MinInt64 && slices.ContainsFunc(g.deletions.queued, func(queued *queuedDeletion) bool {
		return g.store.CheckDeletion(queued.data[RequestIDBytes:], floor) != nil
	})
}
