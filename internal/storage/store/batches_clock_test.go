package store

import (
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestCorrectionOfTheTimeKeepsRecentBatchIDs(t *testing.T) {
	t.Parallel()
	now := time.Now().Add(-2 * time.Hour)
	replica := openReplica(t, memfs.New(), SharedOptions{Now: func() time.Time { return now }, MonotonicNow: time.Now})
	key := makeBatchKey(0, 1)
	replica.applyNext(encodeNamedRows(row.BatchHeader{HasID: true, Key: key}, 1, "t0"))
	now = time.Now()
	key.Content++
	replica.requireBatchState(t, key, dedup.Conflict)
}
