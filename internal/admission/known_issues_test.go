package admission

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// On a CPU-starved node the median write stays fast, while those that need the directory take seconds (journal/retry-avalanche.md).
func TestKnownIssueQueriesIgnoreLateWritesBesideAFastMedian(t *testing.T) {
	const queryCount = 200
	var admittedCount atomic.Int32
	synctest.Test(t, func(t *testing.T) {
		q := newTestNode()
		var requests sync.WaitGroup
		for index := range queryCount {
			time.Sleep(100 * time.Millisecond)
			requests.Go(func() {
				latency := 20 * time.Millisecond
				if index%10 == 0 {
					latency = 2950 * time.Millisecond
				}
				time.Sleep(latency)
				q.RecordLiveWrite(latency, 0)
			})
			requests.Go(func() {
				var slot Slot
				if q.queries.Admit(t.Context(), &Ticket{Priority: Dashboard}, &slot) == nil {
					admittedCount.Add(1)
					slot.Release()
				}
			})
		}
		requests.Wait()
	})
	var result error
	if admittedCount.Load() > queryCount/2 {
		result = fmt.Errorf("%d of %d queries were admitted while every tenth write took 3 s, expected at most half", admittedCount.Load(), queryCount)
	}
	knownissue.ExpectFailure(t, result)
}
