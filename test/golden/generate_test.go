package golden

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

var archivePath = flag.String("golden-archive", "", "path of a new archive for TestGenerate to write")

const (
	firstSecond   = 1_700_000_000
	rowsPerBatch  = 120
	maxBatchCount = 1000
	writtenBytes  = `sensorlog_disk_written_bytes_total{kind="`
)

type readingKey struct {
	turbine, field string
	second         int64
}

// model holds the last value written for each reading.
type model struct {
	random *rand.Rand
	values map[readingKey]any
}

// buildRows returns rowCount lines, one per second, with every value type, and records them.
func (m model) buildRows(t *testing.T, turbine string, startSecond, rowCount int64) string {
	var encoder lineprotocol.Encoder
	for second := startSecond; second < startSecond+rowCount; second++ {
		fields := map[string]any{
			"decimal": float64(m.random.IntN(200)) / 10, "counter": second - firstSecond - 1000, "unsigned": math.MaxUint64 - m.random.Uint64N(4),
			"flag": m.random.IntN(8) == 0, "state": []string{"run", "stop", `fault "7", Süd`}[m.random.IntN(3)],
			"mixed": []any{1.5, int64(-2), uint64(3), true, "text", math.Copysign(0, -1)}[m.random.IntN(6)],
		}
		if second%8 == 0 {
			fields["float64"], fields["float32"] = m.random.NormFloat64(), float64(m.random.Float32())
		}
		encoder.StartLine("turbine")
		encoder.AddTag("turbine", turbine)
		for _, field := range slices.Sorted(maps.Keys(fields)) {
			encoder.AddField(field, lineprotocol.MustNewValue(fields[field]))
			m.values[readingKey{turbine, field, second}] = fields[field]
		}
		encoder.EndLine(time.Unix(second, 0))
	}
	requireNoError(t, encoder.Err())
	return string(encoder.Bytes())
}

// buildSharedRows returns lines of two sources with equal irregular timestamps, which a segment stores once.
func (m model) buildSharedRows(startSecond, secondCount int64) string {
	var lines strings.Builder
	for second := startSecond; second < startSecond+secondCount; second += 1 + m.random.Int64N(4) {
		for _, turbine := range []string{"t4", "t5"} {
			value := m.random.Int64N(100)
			fmt.Fprintf(&lines, "turbine,turbine=%s level=%di %d\n", turbine, value, second*1e9)
			m.values[readingKey{turbine, "level", second}] = value
		}
	}
	return lines.String()
}

// buildGroupedRows returns lines of one source with two groups of fields, each at its own irregular times. From cluster format 6 on, a block has a timestamp list for each.
func (m model) buildGroupedRows(startSecond, secondCount, maxGapSeconds int64) string {
	var lines strings.Builder
	for group := range 2 {
		for second := startSecond; second < startSecond+secondCount; second += 1 + m.random.Int64N(maxGapSeconds) {
			for index := range 4 {
				field, value := fmt.Sprintf("group%d_%d", group, index), m.random.Int64N(4)
				fmt.Fprintf(&lines, "turbine,turbine=t6 %s=%di %d\n", field, value, second*1e9)
				m.values[readingKey{"t6", field, second}] = value
			}
		}
	}
	return lines.String()
}

func (m model) listReadings() []apiclient.Reading {
	var readings []apiclient.Reading
	for key, value := range m.values {
		readings = append(readings, apiclient.Reading{Tags: map[string]string{"turbine": key.turbine}, Field: key.field, Timestamp: key.second * 1e9, Value: value})
	}
	slices.SortFunc(readings, func(a, b apiclient.Reading) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	return readings
}

func hasBaseManifest(t *testing.T, node *harness.Node) bool {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "replicas/shards/0-0/MANIFEST-*"))
	requireNoError(t, err)
	return len(paths) > 0
}

// expireReadings raises the readings floor to floorSecond, where it then stays, and waits for the rewrites.
func expireReadings(t *testing.T, cluster *harness.Cluster) {
	node := cluster.Nodes[0]
	waitForCompactions := func() {
		for previous := -1.0; previous != node.ReadMetric(writtenBytes+"compaction"); time.Sleep(5 * time.Second) {
			previous = node.ReadMetric(writtenBytes + "compaction")
		}
	}
	waitForCompactions()
	compactedBytes := node.ReadMetric(writtenBytes + "compaction")
	period := fmt.Sprintf("%.0fd", time.Since(time.Unix(floorSecond, 0)).Hours()/24)
	_, err := node.Run("retention", "set", "--readings", period, "--confirm")
	requireNoError(t, err)
	cluster.WaitUntil("a segment with expired readings is rewritten", func() error {
		if node.ReadMetric(writtenBytes+"compaction") == compactedBytes {
			return fmt.Errorf("%.0f bytes are compacted, as before", compactedBytes)
		}
		return nil
	})
	waitForCompactions()
	_, err = node.Run("retention", "set", "--readings", "forever", "--confirm")
	requireNoError(t, err)
}

func requireNewArchive(t *testing.T, path string) {
	t.Helper()
	if _, err := os.Stat(path); err == nil {
		t.Fatalf("%s exists; the archive of a released format must not change", path)
	}
}

func createArchive(t *testing.T, path, directory string) {
	t.Helper()
	createArchiveOf(t, path, directory, ".")
}

// createArchiveOf archives only the given entries of directory.
func createArchiveOf(t *testing.T, path, directory string, entries ...string) {
	t.Helper()
	runTar(t, append([]string{"-czf", path, "--sparse", "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "-C", directory}, entries...)...)
}

// TestGenerate writes a directory with merged and flushed segments, a base manifest, a tombstone, expired
// readings, entries that are only in the write-ahead log, a batch ID in each kind of file, and a token.
func TestGenerate(t *testing.T) {
	if *archivePath == "" {
		t.Skip("-golden-archive is not set")
	}
	requireNewArchive(t, *archivePath)
	cluster, node := newCluster(t)
	written := model{rand.New(rand.NewPCG(1, 1)), map[readingKey]any{}}
	expected := expectation{Batches: map[string]string{}, HasExpiredSeries: true}
	second := int64(firstSecond)
	writeCorrectedBatch := func(batchID string) {
		expected.Batches[batchID] = written.buildRows(t, "t2", second, 2)
		writeLines(t, node.URL, batchID, expected.Batches[batchID])
		writeLines(t, node.URL, "", written.buildRows(t, "t2", second, 2))
	}
	flushAfter := func(write func()) {
		previous := node.ReadMetric(writtenBytes + "flush")
		write()
		cluster.WaitUntil("the memtable is flushed", func() error {
			if node.ReadMetric(writtenBytes+"flush") == previous {
				return fmt.Errorf("%.0f bytes are flushed, as before", previous)
			}
			return nil
		})
	}
	writeBatch := func() {
		writeLines(t, node.URL, "", written.buildRows(t, "t1", second, rowsPerBatch)+written.buildSharedRows(second, rowsPerBatch))
		second += rowsPerBatch
	}

	node.Flags = []string{"--seal-size", "4KiB", "--host", "host1"}
	node.Start()
	cluster.WaitUntilReady()
	for start := int64(firstExpiredSecond); start < firstExpiredSecond+expiredSecondCount; start += 3600 {
		writeLines(t, node.URL, "", buildExpiredLines(start))
	}
	flushAfter(writeBatch)
	expireReadings(t, cluster)
	writeLines(t, node.URL, "", written.buildGroupedRows(firstSecond, 3600, 20))
	writeCorrectedBatch("merged")
	for batchCount := 0; !hasBaseManifest(t, node); batchCount++ {
		if batchCount == maxBatchCount {
			t.Fatalf("no base manifest after %d batches; the server's default MaxSegmentBytes must be lowered to 8 KiB", batchCount)
		}
		flushAfter(writeBatch)
	}
	writeCorrectedBatch("flushed")
	flushAfter(writeBatch)

	const deletionStart, deletionEnd = firstSecond + 100, firstSecond + 200
	flushAfter(func() {
		_, err := node.Run("delete", `decimal{turbine="t1"}`, "--start", fmt.Sprint(deletionStart), "--end", fmt.Sprint(deletionEnd), "--confirm")
		requireNoError(t, err)
	})
	maps.DeleteFunc(written.values, func(key readingKey, _ any) bool {
		return key.turbine == "t1" && key.field == "decimal" && key.second >= deletionStart && key.second < deletionEnd
	})

	node.Stop()
	node.Flags = []string{"--host", "host1"}
	node.Start()
	cluster.WaitUntilReady()
	writeBatch()
	writeCorrectedBatch("logged")
	writeLines(t, node.URL, "", written.buildRows(t, "t1", deletionStart+50, 1)+written.buildRows(t, "t3", second, 1))
	if flushedBytes := node.ReadMetric(writtenBytes + "flush"); flushedBytes != 0 {
		t.Fatalf("%.0f bytes were flushed, expected the last writes to be only in the write-ahead log", flushedBytes)
	}
	token, err := node.Run("token", "create", "--role", "admin")
	requireNoError(t, err)
	node.Kill()

	expected.Token, expected.Series = strings.TrimSpace(token), summarizeSeries(written.listReadings())
	writeExpectation(t, node.DataDirectory, expected)
	createArchive(t, *archivePath, node.DataDirectory)
}
