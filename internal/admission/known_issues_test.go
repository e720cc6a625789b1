package admission

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// In a cold start those queries dial peers and call the directory, for which the first writes wait (journal/retry-avalanche.md).
func TestKnownIssueCPUStarvedNodeAdmitsAllQueriesUntilAWriteIsLate(t *testing.T) {
	const queryCount = 10
	admittedCount := 0
	synctest.Test(t, func(t *testing.T) {
		q, start := newTestNode(), time.Now()
		q.ReadCPUTimes = func() CPUTimes { return CPUTimes{Running: time.Since(start) / 25, Waiting: 3 * time.Since(start)} }
		time.Sleep(time.Minute)
		var write Ticket
		q.BeginLiveWrite(&write, 0)
		defer q.EndLiveWrite(&write)
		for range queryCount {
			time.Sleep(20 * time.Millisecond)
			var slot Slot
			if q.queries.Admit(t.Context(), &Ticket{Priority: Dashboard}, &slot) == nil {
				admittedCount++
			}
			slot.Release()
		}
		time.Sleep(3 * time.Second)
	})
	var result error
	if admittedCount > queryCount/2 {
		result = fmt.Errorf("%d of %d queries were admitted beside a write of 3 s, expected at most half", admittedCount, queryCount)
	}
	knownissue.ExpectFailure(t, result)
}
