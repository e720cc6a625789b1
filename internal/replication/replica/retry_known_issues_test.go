package replica

import (
	"fmt"
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// A replica remembers the kept rows of only the last 1,024 batches from before format version 7.
func TestKnownIssueRetryReportsAConfirmedKeptRowAsExpired(t *testing.T) {
	m := newHostMesh(t)
	m.requireRefusedRows(store.EncodeRetention(10*segment.Day, math.MinInt64), Committed)
	m.requireRefusedRows(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{`{turbine="kept"}`}}), Committed)
	days := []int64{5, 6, 30}
	for range 2 {
		m.requireRefusedRows(encodeDayBatch(1, false, days), Committed)
	}
	for id := range uint64(1024) {
		m.requireRefusedRows(encodeDayBatch(2+id, false, days), Committed)
	}
	retry := m.startCommand(originNode, encodeDayBatch(1, false, days))
	m.runTicks(2 * HeartbeatTicks)
	var result error
	if retry.Outcome == Expired {
		result = fmt.Errorf("the second retry reports the rows %v as expired, expected it to confirm them as the first did", retry.RefusedRows)
	}
	knownissue.ExpectFailure(t, result)
}
