package lifecycle_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestDeletionSurvivesCatchUpAndFreesDisk(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shards: 4, Flags: smallSegments})
	node, absent := cluster.Nodes[0], cluster.Nodes[2]
	for age := 6; age >= 1; age-- {
		requireWrite(t, cluster, node, buildDay("power", age))
	}
	requireWrite(t, cluster, node, apiclient.WriteRequest{Body: buildLine("speed", 5, 4)})
	cluster.WaitUntilCaughtUp()
	waitForSegmentBytes(t, cluster, 4*dayBytes, 7*dayBytes)
	absent.Kill()

	arguments := []string{"delete", "power", "--end", formatMidnight(1)}
	requireFailure(t, node, fmt.Sprintf("%d series: %d numeric readings", turbineCount, 5*turbineCount*readingsPerDay), arguments...)
	requireFailure(t, node, "start is empty", "delete", "power", "--start=", "--confirm")
	requireFailure(t, node, "selector", "delete", "power{", "--confirm")
	if response, err := http.PostForm(node.URL+"/api/v1/delete", map[string][]string{"match[]": {"power"}, "stop": {"5"}, "confirm": {"true"}}); err != nil {
		t.Fatal(err)
	} else if response.Body.Close(); response.StatusCode != http.StatusBadRequest {
		t.Fatalf("a deletion with an unknown parameter has status %d, expected 400", response.StatusCode)
	}
	if actual := countAggregated(t, node, "power"); actual != 6*turbineCount*readingsPerDay {
		t.Fatalf("%d readings remain after unconfirmed and invalid deletions, expected all", actual)
	}

	requireOutput(t, node, fmt.Sprintf("Deleted from %d series: %d numeric readings", turbineCount, 5*turbineCount*readingsPerDay), append(arguments, "--confirm")...)
	requireWrite(t, cluster, node, apiclient.WriteRequest{Body: buildLine("power", 7, 4)})
	requireWrite(t, cluster, node, buildDay("power", 3)) // A retry must not bring deleted readings back.
	requireWrite(t, cluster, node, buildDay("filler", 1))
	restartAndCatchUpBySegments(t, cluster, absent)
	waitForSegmentBytes(t, cluster, 0, 3*dayBytes)

	cluster.KillAll()
	cluster.StartStoppedNodes()
	cluster.WaitUntilReady()
	cluster.WaitUntilCaughtUp()
	requireOutput(t, node, "the same data", "verify")
	for _, reader := range cluster.Nodes {
		readings := readLocally(cluster, reader, `{__name__=~"power|speed"}`)
		old := slices.DeleteFunc(slices.Clone(readings), func(r apiclient.Reading) bool { return r.Timestamp >= computeMidnight(1).UnixNano() })
		if len(readings) != turbineCount*readingsPerDay+2 || len(old) != 2 || old[0].Value != int64(7) || old[1].Value != int64(5) {
			t.Fatalf("%s has %d readings, %d of them old; expected the last day, the later write and the other field", reader.Name, len(readings), len(old))
		}
	}
}

// requireExpiredLine writes a line of each age, and requires exactly the first to be reported and the second to be stored.
func requireExpiredLine(t *testing.T, cluster *harness.Cluster, node *harness.Node, field string, expiredAge, keptAge int) {
	t.Helper()
	result := sendWrite(cluster, node, apiclient.WriteRequest{Body: slices.Concat(buildLine(field, 1, expiredAge), buildLine(field, 2, keptAge))})
	if result.Status != http.StatusBadRequest || !slices.Equal(result.InvalidLines, []int{1}) || !strings.Contains(result.Message, "retention") {
		t.Fatalf("write to %s: %+v, expected status 400 for line 1", node.Name, result)
	}
	if readings, err := client.ReadReadings(node.URL, apiclient.Query{Selector: field}); err != nil || len(readings) != 1 || readings[0].Value != int64(2) {
		t.Fatalf("%s = %+v with error %v, expected the second line", field, readings, err)
	}
}

func TestRetentionSurvivesCatchUpAndFreesDisk(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shards: 4, Flags: smallSegments})
	node, absent := cluster.Nodes[0], cluster.Nodes[2]
	requireOutput(t, node, "readings: forever, nothing has expired", "retention")
	for _, age := range []int{40, 39, 38, 20, 19, 1} {
		requireWrite(t, cluster, node, buildDay("power", age))
	}
	cluster.WaitUntilCaughtUp()
	waitForSegmentBytes(t, cluster, 4*dayBytes, 7*dayBytes)
	absent.Kill()

	requireFailure(t, node, "m means minutes", "retention", "set", "--readings", "6m", "--confirm")
	requireFailure(t, node, "at least as long", "retention", "set", "--rollups", "5d", "--confirm")
	arguments := []string{"retention", "set", "--readings", formatPeriod(10), "--rollups", formatPeriod(30)}
	requireFailure(t, node, "--confirm", arguments...)
	requireOutput(t, node, "readings: forever, nothing has expired", "retention")
	requireOutput(t, node, formatMidnight(10)[:10], append(arguments, "--confirm")...)
	requireExpiredLine(t, cluster, cluster.Nodes[1], "after_change", 11, 10)
	requireFailure(t, node, "midnight UTC", "delete", "power", "--start", fmt.Sprint(computeMidnight(20).Unix()+600), "--confirm")
	requireFailure(t, node, fmt.Sprintf("%d numeric readings", 3*turbineCount*readingsPerDay), "delete", "power")

	// Longer periods need no confirmation, and bring nothing back.
	requireOutput(t, node, "forever, from "+formatMidnight(10)[:10], "retention", "set", "--readings", "forever", "--rollups", "forever")
	requireExpiredLine(t, cluster, node, "after_lengthening", 11, 10)
	requireWrite(t, cluster, node, buildDay("filler", 1))
	restartAndCatchUpBySegments(t, cluster, absent)
	requireExpiredLine(t, cluster, absent, "after_restart", 11, 10)
	waitForSegmentBytes(t, cluster, 0, 3*dayBytes)

	requireOutput(t, node, "the same data", "verify")
	for _, reader := range cluster.Nodes {
		readingCount, aggregatedCount := len(readLocally(cluster, reader, "power")), countAggregated(t, reader, "power")
		if expected := turbineCount * readingsPerDay; readingCount != expected || aggregatedCount != 3*expected {
			t.Fatalf("%s has %d readings and aggregates %d, expected %d and %d", reader.Name, readingCount, aggregatedCount, expected, 3*expected)
		}
	}
}

// A node that was cut off during the change still has the old settings when it can first write again.
func TestNodeWithOutdatedSettingsReportsExpiredLine(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shards: 4, Proxies: true})
	node, outdated := cluster.Nodes[0], cluster.Nodes[2]
	for age := 30; age > 0; age -= 10 {
		cluster.Isolate(outdated)
		cluster.WaitUntil("every shard has the floor", func() error {
			output, err := node.Run("retention", "set", "--readings", formatPeriod(age), "--confirm")
			if strings.Contains(output, "warning") {
				return fmt.Errorf("output is %q", output)
			}
			return err
		})
		cluster.ResetConnections()
		cluster.Heal()
		requireExpiredLine(t, cluster, outdated, fmt.Sprint("age", age), age+1, age)
	}
}

func TestRemovalAndBackupNeedAdminRole(t *testing.T) {
	node := harness.Start(t, harness.Options{Nodes: 1, Shards: 2}).Nodes[0]
	admin := strings.TrimSpace(requireOutput(t, node, "", "token", "create", "--role", "admin"))
	other := strings.TrimSpace(requireOutput(t, node, "", "token", "create", "--role", "read,write", "--token", admin))
	requireOutput(t, node, "forever", "retention", "--token", other)
	for _, arguments := range [][]string{
		{"retention", "set", "--readings", "30d", "--confirm"}, {"delete", "power", "--confirm"}, {"backup", t.TempDir()},
	} {
		requireFailure(t, node, "expected admin", append(arguments, "--token", other)...)
		requireOutput(t, node, "", append(arguments, "--token", admin)...)
	}
}
