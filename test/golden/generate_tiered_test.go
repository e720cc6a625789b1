package golden

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

var tieredArchivePath = flag.String("golden-tiered-archive", "", "path of a new archive for TestTieredDataDirectoriesOpen to write first, with its backup")

// buildEndedLines returns a day of one owner's readings from startSecond on, and then a day of its successor's.
func buildEndedLines(startSecond int64) string {
	var lines strings.Builder
	for index := range int64(2 * endedRowCount) {
		fmt.Fprintf(&lines, "ended,turbine=ended,start=%d,owner=%s power=%d,wind_direction=%d %d\n", startSecond, []string{"old", "new"}[index/endedRowCount],
			getEndedPower(index), []int{350, 20}[index%2], (startSecond+getEndedOffset(index))*1e9)
	}
	return lines.String()
}

func runCommand(t *testing.T, node *harness.Node, arguments ...string) string {
	t.Helper()
	output, err := node.Run(arguments...)
	requireNoError(t, err)
	return strings.TrimSpace(output)
}

func writeExpectation(t *testing.T, directory string, expected expectation) {
	t.Helper()
	encoded, err := json.MarshalIndent(expected, "", "  ")
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(directory, expectationFile), encoded, 0o644))
}

// generateTieredArchives writes a directory with the state that cluster format 6 adds, and its backup: objects and stubs, a replaced object,
// an added shard, kept and ended series, final rollups with staleness markers and directions, scoped tokens, and a cursor of the change feed.
func generateTieredArchives(t *testing.T) {
	archive, err := filepath.Abs(*tieredArchivePath)
	requireNoError(t, err)
	backupArchive := filepath.Join(filepath.Dir(archive), strings.Replace(filepath.Base(archive), "directory", "backup", 1))
	requireNewArchive(t, archive)
	requireNewArchive(t, backupArchive)
	cluster, node := newTieredCluster(t)
	requireNoError(t, os.MkdirAll(node.DataDirectory, 0o755))
	t.Chdir(node.DataDirectory)
	node.Flags = []string{"--seal-size", "4KiB", "--host", "host1"}
	node.Start()
	cluster.WaitUntilReady()
	written := model{rand.New(rand.NewPCG(1, 1)), map[readingKey]any{}}
	expected := expectation{Batches: map[string]string{}, HasExpiredSeries: true}
	writeCorrectedBatch := func(baseURL, batchID, turbine string, second int64) string {
		lines := written.buildRows(t, turbine, second, 2)
		writeLines(t, baseURL, batchID, lines)
		writeLines(t, baseURL, "", written.buildRows(t, turbine, second, 2))
		return lines
	}

	for start := int64(firstExpiredSecond); start < firstExpiredSecond+expiredSecondCount; start += 3600 {
		writeLines(t, node.URL, "", buildExpiredLines(start))
	}
	for _, start := range endedStartSeconds {
		writeLines(t, node.URL, "", buildEndedLines(start))
	}
	runCommand(t, node, "end-series", `{owner="old"}`, "--successor", "owner=new", "--confirm")
	for _, turbine := range []string{"kept", "removed", "late"} {
		writeLines(t, node.URL, "", written.buildRows(t, turbine, firstExpiredSecond, rowsPerBatch)+written.buildRows(t, turbine, firstSecond, 2))
	}
	writeLines(t, node.URL, "", written.buildGroupedRows(firstExpiredSecond, 86_400, 240)+written.buildGroupedRows(firstSecond, 3600, 20))
	writeLines(t, node.URL, "", written.buildRows(t, "intact", firstSecond, 2)) // It loses nothing, so its examination leaves a tombstone.
	runCommand(t, node, "retention", "set", "--keep", `{turbine="kept"}`, "--keep", `{turbine="removed"}`, "--confirm")
	expireReadings(t, cluster)
	runCommand(t, node, "retention", "set", "--keep", `{turbine="kept"}`, "--keep", `{turbine=~"late|intact"}`, "--confirm")
	expected.ExpiredCounts = map[string]int{}
	maps.DeleteFunc(written.values, func(key readingKey, value any) bool {
		isExpired := key.turbine != "kept" && key.second < floorSecond
		if _, isString := value.(string); isExpired && !isString {
			expected.ExpiredCounts[key.turbine+"/"+key.field]++
		}
		return isExpired
	})
	expected.Batches["kept"] = writeCorrectedBatch(node.URL, "kept", "kept", firstExpiredSecond+3600)

	writeLines(t, node.URL, "", written.buildRows(t, "t1", firstSecond, 10*rowsPerBatch)+written.buildSharedRows(firstSecond, 10*rowsPerBatch))
	runCommand(t, node, "shard", "add", "1")
	writeLines(t, node.URL, "", strings.ReplaceAll(written.buildRows(t, "added", firstSecond, rowsPerBatch), "turbine=added", "farm=f1,turbine=added"))
	expected.Batches["tiered"] = writeCorrectedBatch(node.URL, "tiered", "t2", firstSecond)
	runCommand(t, node, "tiering", "set", objectURL, "--after", "0s")
	runCommand(t, node, "tiering", "run")

	const deletionStart, deletionEnd = firstSecond + 100, firstSecond + 200
	runCommand(t, node, "delete", `decimal{turbine="t1"}`, "--start", fmt.Sprint(deletionStart), "--end", fmt.Sprint(deletionEnd), "--confirm")
	maps.DeleteFunc(written.values, func(key readingKey, _ any) bool {
		return key.turbine == "t1" && key.field == "decimal" && key.second >= deletionStart && key.second < deletionEnd
	})
	runCommand(t, node, "tiering", "run")
	runCommand(t, node, "tiering", "set", objectURL, "--after", "36500d")
	writeLines(t, node.URL, "", written.buildRows(t, "t1", deletionStart+50, rowsPerBatch)) // A local segment that corrects tiered readings.

	expected.Token = runCommand(t, node, "token", "create", "--role", "admin")
	node.Stop()
	node.Flags = []string{"--host", "host1"}
	node.Start()
	cluster.WaitUntilReady()
	baseURL := addToken(node.URL, expected.Token)
	expected.ScopedToken, expected.RevokedToken = createScopedToken(t, node, expected.Token), createScopedToken(t, node, expected.Token)
	runCommand(t, node, "token", "revoke", getTokenID(expected.RevokedToken), "--token", expected.Token)
	expected.ScopedBatch = writeCorrectedBatch(addToken(node.URL, expected.ScopedToken), scopedBatchID, "scoped", firstSecond)
	expected.Batches["logged"] = writeCorrectedBatch(baseURL, "logged", "t2", firstSecond+2)
	_, expected.Cursor = readChanges(t, baseURL, "now")
	writeLines(t, baseURL, "", fmt.Sprintf("turbine,turbine=t4 level=%di %d\n", int64(changedValue), int64(firstSecond*1e9)))
	written.values[readingKey{"t4", "level", firstSecond}] = int64(changedValue)
	node.Kill()

	expected.Series = summarizeSeries(written.listReadings())
	writeExpectation(t, node.DataDirectory, expected)
	createArchive(t, archive, node.DataDirectory)

	node.Start()
	cluster.WaitUntilReady()
	backupDirectory := t.TempDir()
	runCommand(t, node, "backup", backupDirectory, "--token", expected.Token)
	writeExpectation(t, backupDirectory, expected)
	createArchive(t, backupArchive, backupDirectory)
}
