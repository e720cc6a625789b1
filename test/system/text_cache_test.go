package system

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/zerocopy/zerocopytest"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// TestRepeatedFarmPanelIsReusedUntilAWrite counts bytes, and so guards the text cache's gain without a clock.
func TestRepeatedFarmPanelIsReusedUntilAWrite(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1})
	node := cluster.Nodes[0]
	var lines strings.Builder
	for turbine := range 400 {
		fmt.Fprintf(&lines, "turbine,farm=f,turbine=t%03d sensor_0=0.5", turbine)
		for field := 1; field < 60; field++ {
			fmt.Fprintf(&lines, ",sensor_%d=%d", field, turbine+field)
		}
		lines.WriteString(" 1000000000\n")
	}
	requireWrite(t, node, "", lines.String(), http.StatusNoContent)
	readPanel := func() string {
		answer, err := node.Get("/api/v1/latest?match[]=" + url.QueryEscape(`{farm="f"}`))
		requireNoError(t, err)
		return answer
	}
	const metric, repeatCount = `sensorlog_query_text_cache_bytes_total{origin="reused"`, 10
	expected := readPanel()
	lastValue := "0.5"
	for round := range 5 {
		// A node that has been refused a huge page requests none for a while.
		cluster.WaitUntil("the text of equal answers is reused", func() error {
			startBytes := node.ReadMetric(metric)
			for range repeatCount {
				if actual := readPanel(); actual != expected {
					t.Fatalf("round %d: the answer of %d bytes differs from the expected one of %d", round, len(actual), len(expected))
				}
			}
			if answerCount := (node.ReadMetric(metric) - startBytes) / float64(len(expected)); answerCount < repeatCount-1.1 {
				zerocopytest.SkipWithoutPages(t)
				return fmt.Errorf("the text of %.1f of %d equal answers was reused, expected that of all but the first", answerCount, repeatCount)
			}
			return nil
		})
		// A correction keeps the timestamp and the length of the text.
		value := fmt.Sprintf("%d.5", round+1)
		requireWrite(t, node, "", "turbine,farm=f,turbine=t222 sensor_0="+value+" 1000000000\n", http.StatusNoContent)
		const prefix = `"t222"},"timestamps":[1000000000],"values":[`
		expected = strings.Replace(expected, prefix+lastValue, prefix+value, 1)
		lastValue = value
	}
}
