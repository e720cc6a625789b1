package store

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// The conflict is only a diagnostic, which a full table gives up. The other content must never be taken for a duplicate, which would lose it.
func TestReusedBatchIDIsANewBatchOnceItHasLeftAFullTable(t *testing.T) {
	t.Parallel()
	replica := openReplica(t, memfs.New(), SharedOptions{Memory: memory.NewBudget(8 << 20)})
	for number := range uint64(2*replica.shared.recent.GenerationSize() + 1) {
		replica.applyNext(encodeNamedRows(row.BatchHeader{HasID: true, Key: makeBatchKey(number, 1)}, 1, "t0"))
	}
	first := makeBatchKey(0, 1)
	replica.requireBatchState(t, first, dedup.Applied)
	reused := first
	reused.Content++
	replica.requireBatchState(t, reused, dedup.Absent)
}
