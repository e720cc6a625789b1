package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// Only the content hash outlasts dedup.RecentPeriod. The leader appends an absent batch, which overwrites any correction.
func TestKnownIssueLateRetryWithOtherBytesIsANewBatch(t *testing.T) {
	t.Parallel()
	now := testStartTime
	replica := openReplica(t, memfs.New(), SharedOptions{Now: func() time.Time { return now }})
	original := makeBatchKey(1, 1)
	replica.applyNext(encodeNamedRows(row.BatchHeader{HasID: true, Key: original}, 1, "t0"))
	requireNoError(t, replica.flushAll())
	reencoded := original
	reencoded.Content++
	replica.requireBatchState(t, reencoded, dedup.Conflict)

	now = now.Add(2 * dedup.RecentPeriod)
	replica.requireBatchState(t, original, dedup.Applied)
	state, result := replica.lookUpBatch(reencoded)
	requireNoError(t, result)
	if state == dedup.Absent {
		result = fmt.Errorf("the batch ID is absent after %v, expected a conflict", 2*dedup.RecentPeriod)
	}
	knownissue.ExpectFailure(t, result)
}
