package ingest

import (
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
)

func TestOnlyLateLiveWritesPauseTheQueriesOfACPUStarvedNode(t *testing.T) {
	for _, test := range []struct {
		name, timestamp string
		commitLatency   time.Duration
		isPaused        bool
	}{
		{"prompt writes", "", 25 * time.Millisecond, false},
		{"slow writes", "", 2 * time.Second, true},
		{"writes that time out", "", time.Minute, true},
		{"slow backfill", " 1", 2 * time.Second, false},
	} {
		runModel(t, test.commitLatency, func(t *testing.T, writer *Writer, _ *queueEngine) {
			queue, start := writer.config.Queue, time.Now()
			queue.ReadCPUTimes = func() admission.CPUTimes {
				return admission.CPUTimes{Running: time.Since(start) / 25, Waiting: 3 * time.Since(start)}
			}
			queries := queue.NewResource(admission.Options{Lease: time.Second, MaxDelay: 2 * time.Second, IsPaced: true})
			var writes sync.WaitGroup
			defer writes.Wait()
			writes.Go(func() { offerLoad(writer, formatModelBody(test.timestamp, "a"), 5, 8*time.Second) })
			var err error
			for range 4 {
				time.Sleep(time.Second)
				var slot admission.Slot
				err = queries.Admit(t.Context(), &admission.Ticket{Priority: admission.Dashboard}, &slot)
				slot.Release()
			}
			if (err != nil) != test.isPaused {
				t.Errorf("beside %s the last query returned %v, expected a refusal = %v", test.name, err, test.isPaused)
			}
		})
	}
}
