package transport

import (
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// progressRecorder counts the reports that precede the first frame.
type progressRecorder struct {
	*testNode
	earlyReportCount atomic.Int64
}

func (r *progressRecorder) HandleProgress(peer topology.NodeID) {
	if peer == 1 && len(r.copyNumbers()) == 0 {
		r.earlyReportCount.Add(1)
	}
}

func TestLargeFrameIsReportedWhileItArrives(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config Config) {
		first, second := startPair(t, config)
		disableCompression(first, second)
		recorder := &progressRecorder{testNode: second}
		second.SetReceiver(recorder)
		first.Send(2, buildFrame(1, 1<<20))
		waitUntil(t, "the frame arrives", func() bool { return len(second.copyNumbers()) == 1 })
		if recorder.earlyReportCount.Load() == 0 {
			t.Fatal("no progress was reported before the frame")
		}
	})
}
