package golden

import (
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// stalenessArchive is a data directory of release 0.5.0, whose derived rollups ignore the staleness markers among its readings.
const stalenessArchive = "testdata/staleness-0.5.0.tar.gz"

var writesStalenessArchive = flag.Bool("staleness-archive", false, "write "+stalenessArchive+" with the server of SENSORLOG_TEST_BINARY")

const (
	stalenessStartSecond = 1_699_920_000 // A midnight.
	stalenessHourCount   = 72
)

// generateStalenessArchive writes 1,200 kW for one minute of each hour, and then a staleness marker.
func generateStalenessArchive(t *testing.T) {
	cluster, node := newCluster(t)
	node.Flags = []string{"--seal-size", "4KiB", "--host", "host1"}
	node.Start()
	cluster.WaitUntilReady()
	var table strings.Builder
	table.WriteString("__name__,turbine,timestamp,value,type\n")
	for hour := range int64(stalenessHourCount) {
		for second := range int64(61) {
			value := map[bool]string{false: "1200", true: "NaN(0x7ff0000000000002)"}[second == 60]
			fmt.Fprintf(&table, "power,t1,%d,%s,float\n", (stalenessStartSecond+3600*hour+second)*1e9, value)
		}
	}
	path := filepath.Join(t.TempDir(), "power.csv")
	requireNoError(t, os.WriteFile(path, []byte(table.String()), 0o644))
	_, err := node.Run("import", path)
	requireNoError(t, err)
	waitForNewRollups(cluster, nil)
	node.Stop()
	runTar(t, "-czf", stalenessArchive, "--sparse", "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "-C", node.DataDirectory, ".")
}

func listRollupFiles(node *harness.Node) []string {
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "replicas/shards/0-0/*.rollup")) // The pattern is valid.
	return paths
}

func waitForNewRollups(cluster *harness.Cluster, previous []string) {
	cluster.WaitUntil("a rollup file is written", func() error {
		if paths := listRollupFiles(cluster.Nodes[0]); len(paths) == 0 || len(previous) > 0 && paths[len(paths)-1] <= previous[len(previous)-1] {
			return fmt.Errorf("the rollup files are %v, expected one after %v", paths, previous)
		}
		return nil
	})
}

func TestStalenessMarkersEndValuesInEarlierRollups(t *testing.T) {
	if *writesStalenessArchive {
		generateStalenessArchive(t)
	}
	cluster, node := newCluster(t)
	requireNoError(t, os.MkdirAll(node.DataDirectory, 0o755))
	runTar(t, "-xzf", stalenessArchive, "-C", node.DataDirectory)
	requireEnergy := func() {
		t.Helper()
		output, err := node.Run("export", "power", "--group-by", "", "--max-gap", "1h", "--functions", "integral,coverage")
		requireNoError(t, err)
		var energy, coverage float64
		_, err = fmt.Sscanf(output, "timestamp,integral,coverage\n0,%g,%g", &energy, &coverage)
		if err != nil || math.Abs(energy-20*stalenessHourCount) > 1e-9 || coverage != 60*stalenessHourCount {
			t.Fatalf("export printed %q (%v), expected 20 kWh over 60 s for each of %d hours", output, err, stalenessHourCount)
		}
	}
	earlierFiles := listRollupFiles(node)
	for range 2 {
		node.Start()
		cluster.WaitUntilReady()
		requireEnergy()
		waitForNewRollups(cluster, earlierFiles)
		requireEnergy()
		node.Stop()
	}
}
