package system

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// testExpiryDuringTheUpgrade lets days expire while two replicas run previousBinary, which omits staleness markers and the
// sums of nacelle_position from their final rollups. One earlier day has expired on all three.
func testExpiryDuringTheUpgrade(t *testing.T, previousBinary string, knowsMarkers bool) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 3, Shards: 1, Binary: previousBinary, Flags: []string{"--seal-size", "4KiB"}})
	first, start := cluster.Nodes[0], time.Now().Truncate(24*time.Hour).Add(-20*24*time.Hour)
	var table strings.Builder
	table.WriteString("__name__,turbine,timestamp,value,type\n")
	for _, day := range []int{0, 5, 6} {
		for hour := range 24 { // 1,200 kW for one minute of each hour.
			begin := start.Add(time.Duration(24*day+hour) * time.Hour)
			for second := range 60 {
				timestamp := begin.Add(time.Duration(second) * time.Second).UnixNano()
				fmt.Fprintf(&table, "power,t1,%d,1200,float\nnacelle_position,t1,%[1]d,90,float\n", timestamp)
			}
			fmt.Fprintf(&table, "power,t1,%d,NaN(0x7ff0000000000002),float\n", begin.Add(time.Minute).UnixNano())
		}
	}
	path := filepath.Join(t.TempDir(), "power.csv")
	requireNoError(t, os.WriteFile(path, []byte(table.String()), 0o644))
	requireCommand(t, first, "import", path)
	expireThrough := func(period string, day int) {
		requireCommand(t, first, "retention", "set", "--readings", period, "--confirm")
		for _, node := range cluster.Nodes {
			cluster.WaitUntil("the days are final", func() error {
				// Rollups follow the floor only once it is in a segment.
				writeUntilAcknowledged(cluster, first, "", strings.Repeat("filler,turbine=t1 v=1.5\n", 500))
				return findFinalFile(node, start.Add(time.Duration(day)*24*time.Hour))
			})
		}
	}
	upgrade := func(node *harness.Node) {
		node.Stop()
		cluster.SetBinary(harness.Binary(t))
		node.Start()
		cluster.WaitUntilCaughtUp()
	}
	checkAnswers := func(node *harness.Node) error {
		for selector, expected := range map[string]float64{"power --max-gap 1h --functions integral": 20 * 48, "nacelle_position --functions circular_mean": 90} {
			output, err := node.Run(append(strings.Fields("export "+selector), "--group-by", "", "--consistency", "follower",
				"--start", fmt.Sprint(start.Add(3*24*time.Hour).Unix()), "--end", fmt.Sprint(start.Add(8*24*time.Hour).Unix()))...)
			var actual float64
			if _, scanErr := fmt.Sscan(output[strings.LastIndex(output, ",")+1:], &actual); err != nil || scanErr != nil || math.Abs(actual-expected) > 1e-6 {
				return fmt.Errorf("%s: %s printed %q (%w), expected %v", node.Name, selector, output, err, expected)
			}
		}
		return nil
	}
	expireThrough("18d", 0)
	upgrade(first)
	expireThrough("10d", 6)
	requireNoError(t, checkAnswers(first))
	upgrade(cluster.Nodes[1])
	cluster.WaitUntilReady()
	if err := checkAnswers(cluster.Nodes[1]); knowsMarkers {
		requireNoError(t, err)
	} else if err == nil {
		t.Fatal("the final rollups of the previous release give the right answers, expected a difference to repair")
	}
	upgrade(cluster.Nodes[2])
	for _, node := range cluster.Nodes {
		cluster.WaitUntil("the replica has the right answers", func() error { return checkAnswers(node) })
	}
	first.Stop()
	for _, node := range cluster.Others(first) {
		node.Restart()
	}
	for _, node := range cluster.Others(first) {
		cluster.WaitUntil("the replica has the right answers without their source", func() error { return checkAnswers(node) })
	}
}

// findFinalFile fails unless node has a final rollup file that covers moment.
func findFinalFile(node *harness.Node, moment time.Time) error {
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "replicas/shards/*/*.rollup")) // The pattern is valid.
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			header, err := segment.IdentifyRollup(segment.NewCache(memory.NewBudget(0), 4), vfs.OS, path, info.Size())
			if err == nil && header.Level == segment.LevelFinal && header.Days.Contains(moment.UnixNano()) {
				return nil
			}
		}
	}
	return fmt.Errorf("none of %v is a final file of %v", paths, moment)
}
