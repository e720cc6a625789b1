package harness

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// CapMemory kills each present node whose anonymous resident memory exceeds capBytes, and fails the test, which logs the peaks.
// It stands for a cgroup's limit, which needs privileges. It samples, and so can miss an excess of a few milliseconds.
func (c *Cluster) CapMemory(capBytes uint64) {
	const sampleInterval = 10 * time.Millisecond
	var samplers sync.WaitGroup
	c.t.Cleanup(samplers.Wait)
	ctx := c.t.Context()
	for _, node := range c.Nodes {
		samplers.Go(func() {
			var peakBytes uint64
			for ; ctx.Err() == nil; time.Sleep(sampleInterval) {
				residentBytes := node.readAnonymousBytes()
				peakBytes = max(peakBytes, residentBytes)
				if residentBytes > capBytes {
					c.t.Errorf("%s is killed with %d bytes of anonymous memory, expected at most %d", node.Name, residentBytes, capBytes)
					node.Kill()
				}
			}
			c.t.Logf("%s peaked at %d of %d MiB of anonymous memory", node.Name, peakBytes>>20, capBytes>>20)
		})
	}
}

// readAnonymousBytes returns 0 if the node has no process.
func (n *Node) readAnonymousBytes() uint64 {
	if !n.IsRunning() {
		return 0
	}
	process, err := procfs.NewProc(n.PID())
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus() // The process may have exited.
	return status.RssAnon
}
