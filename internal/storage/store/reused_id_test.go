package store

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// The other content must never be taken for a duplicate, which would lose it.
func TestKnownIssueFullTableMissesAReusedBatchID(t *testing.T) {
	t.Parallel()
	replica := openReplica(t, memfs.New(), SharedOptions{Memory: memory.NewBudget(8 << 20)})
	for number := range uint64(2*replica.shared.recent.generationSize + 1) {
		replica.applyNext(encodeNamedRows(row.BatchHeader{HasID: true, Key: makeBatchKey(number, 1)}, 1, "t0"))
	}
	first := makeBatchKey(0, 1)
	replica.requireBatchState(t, first, BatchApplied)
	reused := first
	reused.Content++
	state, err := replica.lookUpBatch(reused)
	if err != nil || state != BatchAbsent && state != BatchConflict {
		t.Fatalf("the reused ID has state %d and error %v, expected state %d or %d", state, err, BatchAbsent, BatchConflict)
	}
	var result error
	if state != BatchConflict {
		result = fmt.Errorf("within %v, the reused ID has state %d, expected %d", recentPeriod, state, BatchConflict)
	}
	knownissue.ExpectFailure(t, result)
}
