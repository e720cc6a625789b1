package lifecycle_test

import (
	"errors"
	"flag"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

var upgradeSeedCount = flag.Int("seeds", 1, "number of seeds of the model of retries across an upgrade")

// findFormat6Binary returns the executable of 0.6.0 among those of SENSORLOG_TEST_PREVIOUS_BINARY, or skips the test.
func findFormat6Binary(t *testing.T) string {
	for _, path := range slices.Backward(filepath.SplitList(os.Getenv("SENSORLOG_TEST_PREVIOUS_BINARY"))) {
		cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Binary: path})
		output := requireOutput(t, cluster.Nodes[0], "", "status")
		cluster.KillAll()
		if strings.Contains(output, "Format version 6") {
			return path
		}
	}
	t.Skip("SENSORLOG_TEST_PREVIOUS_BINARY lists no executable of format version 6")
	return ""
}

func (m *retryModel) upgradeNode(node *harness.Node) {
	node.Stop()
	if node == m.cluster.Nodes[len(m.cluster.Nodes)-1] { // The format version stays 6, but only this release answers.
		m.runsPreviousRelease = false
		m.runSteps(60)
	}
	m.cluster.SetBinary(harness.Binary(m.t))
	node.Start()
}

func TestRetriesApplyOnceAcrossTheUpgradeToFormat7(t *testing.T) {
	previousBinary := findFormat6Binary(t)
	for seed := range uint64(*upgradeSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := newRetryModel(t, seed, harness.Options{Nodes: 3, Binary: previousBinary})
			m.isBeforeFormat7, m.runsPreviousRelease = true, true
			m.postForm("retention", url.Values{"readings": {formatPeriod(m.floorAgeDays)}, "keep": {unusedSelector}})
			for _, node := range m.cluster.Nodes {
				m.runSteps(30)
				m.upgradeNode(node)
				waitUntilAllReady(m.cluster)
			}
			for _, node := range m.cluster.Nodes {
				waitForOutput(m.cluster, node, "Format version 7", "status", "--token", m.tokens[0])
			}
			m.isBeforeFormat7, m.upgradeFloor = false, computeMidnight(m.floorAgeDays).UnixNano()
			m.runAcrossARestore(100)
		})
	}
}

// The node stores the kept row, and has the client send it again. Below format version 7, no record tells that it is stored.
func TestGoClientReportsOnlyTheExpiredRowDuringTheUpgrade(t *testing.T) {
	m := newRetryModel(t, 0, harness.Options{Nodes: 3, Binary: findFormat6Binary(t)})
	m.postForm("retention", url.Values{"readings": {formatPeriod(m.floorAgeDays)}, "keep": {"kept"}})
	m.isBeforeFormat7 = true
	m.cluster.Nodes[2].Stop()
	for _, node := range m.cluster.Nodes[:2] {
		m.upgradeNode(node)
	}
	timestamp := computeMidnight(modelDayCount).UnixNano()
	m.cluster.WaitUntil("the shard has the floor", func() error {
		if m.correctRow(modelRow{"t0", "expired", timestamp - 1}) != nil {
			return errors.New("an expired row was stored")
		}
		return nil
	})
	batch := &modelBatch{id: "first", usesGoClient: true, predatesFormat7: true, rows: []modelRow{{"t0", "expired", timestamp}, {"t0", "kept", timestamp}}}
	for _, attempt := range []string{"first attempt", "retry"} {
		if refusedIndexes := m.sendBatch(batch); !slices.Equal(refusedIndexes, []int{0}) {
			t.Fatalf("the %s refused the rows %v, expected only row 0", attempt, refusedIndexes)
		}
	}
}
