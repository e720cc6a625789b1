package system

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// BenchmarkDistantZones logs the report of the fleet's sustained load on three nodes with a round trip between them. Run it with -benchtime 1x.
func BenchmarkDistantZones(b *testing.B) {
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 60 * time.Millisecond} {
		b.Run(fmt.Sprint(roundTrip), func(b *testing.B) {
			cluster := harness.Start(b, harness.Options{Shards: 120, MemoryLimit: "3GiB", Proxies: true, PeerDelay: roundTrip / 2})
			waitUntilAllNodesLead(cluster, 120)
			startCount := sumMetric(cluster.Nodes, leaderStartsMetric)
			output, err := exec.CommandContext(b.Context(), harness.Binary(b), "bench", "--url", strings.Join(cluster.URLs(), ","),
				"--rate", "4.1e6", "--warm-up", "8s", "--duration", "20s", "--quiet", "--no-check").CombinedOutput()
			if err != nil {
				b.Errorf("bench: %v", err)
			}
			b.Logf("\n%s", output)
			b.ReportMetric(sumMetric(cluster.Nodes, leaderStartsMetric)-startCount, "elections")
		})
	}
}
