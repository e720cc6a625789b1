package lifecycle_test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// buildAngleDay returns a day of power and of three angles at 10 seconds, with an outage of 3 minutes.
func buildAngleDay(ageDays int) apiclient.WriteRequest {
	random := rand.New(rand.NewPCG(uint64(ageDays), 1))
	var body []byte
	for offset := time.Duration(0); offset < day; offset += 10 * time.Second {
		if offset < time.Hour+2*time.Minute || offset > time.Hour+5*time.Minute {
			body = fmt.Appendf(body, "turbine,turbine=t0 power=%v,wind_direction=%d,Wa_avg=%d,pitch=%d %d\n",
				2000*random.Float64(), 350+random.IntN(30), random.IntN(90), random.IntN(90), computeMidnight(ageDays).Add(offset).UnixNano())
		}
	}
	return apiclient.WriteRequest{Body: body}
}

// readOperatorFigures returns the node's own energy, coverage and means by local month, and its circular means by day.
func readOperatorFigures(node *harness.Node) (figures []float64, err error) {
	for _, parameters := range []url.Values{
		{"match[]": {"power"}, "functions": {"integral,coverage,time_weighted_mean"}, "max_gap": {"1m"}, "step": {"month"}, "time_zone": {"Europe/Paris"}},
		{"match[]": {"power"}, "functions": {"integral"}, "max_gap": {"10m"}, "interpolation": {"linear"}, "step": {"10m"}},
		{"match[]": {"wind_direction"}, "functions": {"circular_mean"}, "step": {"1d"}},
		{"match[]": {"Wa_avg"}, "functions": {"circular_mean"}, "step": {"1d"}},
	} {
		parameters["start"], parameters["consistency"] = []string{"now-365d"}, []string{"follower"}
		body, err := client.Get(node.URL + "/api/v1/aggregate?" + parameters.Encode())
		if err != nil {
			return nil, err
		}
		var answer struct {
			Series []struct {
				Integral, Coverage []float64
				Mean               []float64 `json:"time_weighted_mean"`
				Direction          []float64 `json:"circular_mean"`
			}
		}
		if err := json.Unmarshal(body, &answer); err != nil || len(answer.Series) != 1 {
			return nil, fmt.Errorf("the answer to %v is %.200s: %w", parameters, body, err)
		}
		series := answer.Series[0]
		figures = slices.Concat(figures, series.Integral, series.Coverage, series.Mean, series.Direction)
	}
	return figures, nil
}

func waitForFigures(cluster *harness.Cluster, node *harness.Node, expected []float64) {
	cluster.WaitUntil(node.Name+" gives the figures that the readings gave", func() error {
		actual, err := readOperatorFigures(node)
		if err == nil && !slices.EqualFunc(actual, expected, func(a, b float64) bool { return math.Abs(a-b) <= 1e-9*math.Abs(b)+2e-9 }) {
			err = fmt.Errorf("figures %.300s, expected %.300s", fmt.Sprint(actual), fmt.Sprint(expected))
		}
		return err
	})
}

func listRollupFiles(t *testing.T, node *harness.Node) []string {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "replicas", "shards", "*", "*.rollup"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s has the rollup files %v, with error %v", node.Name, paths, err)
	}
	return paths
}

// Each node in turn loses its copy, so the figures survive only if catch-up and repair carry the final rollups.
func TestFiguresOutlastReadingsDiskLossAndRestore(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 3, Shards: 1, Flags: smallSegments})
	first := cluster.Nodes[0]
	for ageDays := 12; ageDays > 2; ageDays-- {
		requireWrite(t, cluster, first, buildAngleDay(ageDays))
	}
	cluster.WaitUntilCaughtUp()
	expected, err := readOperatorFigures(first)
	if err != nil {
		t.Fatal(err)
	}

	requireFailure(t, first, "retention set --directions", "retention", "set", "--readings", formatPeriod(3), "--rollups", "10y")
	requireOutput(t, first, "Wa_avg", "retention", "set", "--readings", formatPeriod(3), "--rollups", "10y", "--directions", "Wa_avg", "--confirm")
	waitForFigures(cluster, first, expected)
	requireWrite(t, cluster, first, buildDay("other", 1)) // It seals the retention entry.
	waitForSegmentBytes(t, cluster, dayBytes/2, dayBytes+200_000)
	requireFailure(t, first, "retention set --directions", "query", "aggregate", "pitch", "--start", "now-365d", "--functions", "circular_mean")

	for index, node := range cluster.Nodes {
		node.Stop()
		switch index {
		case 0:
			node.WipeDisk()
		case 1:
			for _, path := range listRollupFiles(t, node) {
				flipByte(t, path)
			}
		default:
			if err := os.Remove(filepath.Join(filepath.Dir(listRollupFiles(t, node)[0]), "ROLLUPS")); err != nil {
				t.Fatal(err)
			}
		}
		node.Start()
		cluster.WaitUntilReady()
		cluster.WaitUntil("the replicas agree", func() error {
			_, err := node.Run("verify")
			return err
		})
		waitForFigures(cluster, node, expected)
	}
	requireOutput(t, first, " rollups", "verify", "--verbose")

	directory := t.TempDir()
	requireOutput(t, first, "", "backup", directory)
	restored := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Backup: directory})
	waitForFigures(restored, restored.Nodes[0], expected)
	requireOutput(t, restored.Nodes[0], "Wa_avg", "retention", "set", "--readings", formatPeriod(3), "--rollups", "10y", "--confirm")
}

func TestRestoredClusterListsOnlyTheDeclaredDirections(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1})
	node := cluster.Nodes[0]
	requireWrite(t, cluster, node, buildAngleDay(1))
	requireOutput(t, node, "Wa_avg", "retention", "set", "--directions", "Wa_avg")
	requireOutput(t, node, "Wa_avg", "retention", "set", "--readings", formatPeriod(3), "--confirm")
	requireOutput(t, node, "pitch", "retention", "set", "--directions", "pitch")

	directory := t.TempDir()
	requireOutput(t, node, "", "backup", directory)
	restored := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Backup: directory})
	requireOutput(t, restored.Nodes[0], "nacelle_position; pitch\n", "retention", "set", "--readings", formatPeriod(3), "--confirm")
}
