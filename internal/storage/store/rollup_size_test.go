package store

import (
	"encoding/binary"
	"encoding/csv"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/rollups"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// sizeWorkload generates the commands of a workload whose rollups are measured.
type sizeWorkload func(testing.TB) [][]byte

func encodeNamedRow(source string, timestamp int64, fields []row.NamedField) []byte {
	return row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), makeSourceKey(source), timestamp, fields...)
}

// makeRandomWalks has 8 sources with 4 sensors of two decimals each. A row is late by whole milliseconds up to jitter.
func makeRandomWalks(period, jitter time.Duration, dayCount int64) sizeWorkload {
	return func(testing.TB) (commands [][]byte) {
		random := rand.New(rand.NewPCG(1, 1))
		var mantissas [8][4]int64
		for offset := int64(0); offset < dayCount*segment.Day; offset += int64(period) {
			for source := range mantissas {
				var fields []row.NamedField
				for field := range mantissas[source] {
					mantissas[source][field] += int64(random.NormFloat64() * 100)
					fields = append(fields, row.NamedField{Name: fmt.Sprint("sensor", field), Value: row.Value{Kind: 2, Bits: uint64(50_000 + mantissas[source][field])}})
				}
				delay := random.Int64N(jitter.Milliseconds()+1) * int64(time.Millisecond)
				commands = append(commands, encodeNamedRow(fmt.Sprint("t", source), 19_000*segment.Day+offset+delay, fields))
			}
		}
		return commands
	}
}

func makeProfileWorkload(config generator.Config, maxBytes int64) sizeWorkload {
	return func(t testing.TB) [][]byte { return newShardLoader(t, config).generateCommands(maxBytes) }
}

// readHauteBorne reads the 10-minute data of four real turbines.
func readHauteBorne(t testing.TB) (commands [][]byte) {
	directory := os.Getenv("SENSORLOG_TEST_DATA")
	if directory == "" {
		t.Skip("SENSORLOG_TEST_DATA is not set")
	}
	file, err := os.Open(filepath.Join(directory, "lahauteborne_2014_spring.csv"))
	requireNoError(t, err)
	defer file.Close()
	lines, err := csv.NewReader(file).ReadAll()
	requireNoError(t, err)
	for _, cells := range lines[1:] {
		timestamp, err := time.Parse(time.RFC3339, cells[1])
		requireNoError(t, err)
		var fields []row.NamedField
		for column := 2; column < len(cells); column++ {
			if value, err := strconv.ParseFloat(cells[column], 64); err == nil {
				fields = append(fields, row.NamedField{Name: lines[0][column], Value: row.FloatValue(value)})
			}
		}
		if len(fields) > 0 {
			commands = append(commands, encodeNamedRow(cells[0], timestamp.UnixNano(), fields))
		}
	}
	return commands
}

// loadCompacted returns a replica at the given format that has applied commands, and finished all merges.
func loadCompacted(t testing.TB, commands [][]byte, version topology.FormatVersion) *testReplica {
	format := new(topology.ClusterFormat)
	format.Raise(version)
	replica := openReplica(t, memfs.New(), SharedOptions{Format: format})
	for part := range slices.Chunk(commands, len(commands)/2+1) {
		for _, command := range part {
			replica.applyNext(command)
		}
		requireNoError(t, replica.flushAll())
	}
	requireNoError(t, replica.Compact(t.Context()))
	return replica
}

// expireAll replaces all readings with final rollups, and returns the size of those.
func (r *testReplica) expireAll(t testing.TB) (finalBytes int64) {
	r.applyNext(EncodeRetention(40_000*segment.Day, math.MinInt64))
	requireNoError(t, r.flushAll())
	requireNoError(t, r.Compact(t.Context()))
	for _, stored := range r.versions.Current().Rollups.Finals {
		finalBytes += stored.Size
	}
	return finalBytes
}

// readRollupVersions returns the distinct format versions of the replica's rollup files.
func (r *testReplica) readRollupVersions(t *testing.T) (versions []uint32) {
	for _, stored := range r.versions.Current().Rollups.ListFiles() {
		encoded, err := vfs.ReadFile(r.versions.FileSystem, stored.Path())
		requireNoError(t, err)
		versions = append(versions, binary.LittleEndian.Uint32(encoded[len(encoded)-16:])) // The magic and a checksum follow.
	}
	slices.Sort(versions)
	return slices.Compact(versions)
}

// summarizeAll returns the text of every series' summaries by step. Floats are printed exactly.
func summarizeAll(t *testing.T, store *Store, step int64) (lines []string) {
	snapshot := store.Snapshot()
	defer snapshot.Release()
	reader := snapshot.NewReader()
	for source := range snapshot.Catalog().Sources() {
		requireNoError(t, reader.Summarize(selectAllFields(snapshot.Catalog(), source), row.AllTime, step, func(field row.FieldIndex, start int64, s *rollup.Summary) error {
			lines = append(lines, fmt.Sprint(source, field, start, s.Count, s.Sum, s.M2, s.FirstTimestamp, s.LastTimestamp,
				s.First.Float64(), s.Min.Float64(), s.Max.Float64(), s.Last.Float64()))
			return nil
		}))
	}
	return lines
}

func TestColumnarRollupsAreSmallerAndNeedFormat6(t *testing.T) {
	t.Parallel()
	for name, generate := range map[string]sizeWorkload{
		"1m": makeRandomWalks(time.Minute, 0, 2), "10m": makeRandomWalks(10*time.Minute, 0, 30), "irregular": makeRandomWalks(time.Hour, time.Minute, 90),
	} {
		commands := generate(t)
		rows, columns := loadCompacted(t, commands, topology.Format5), loadCompacted(t, commands, topology.Format6)
		segmentBytes := columns.Stats().SegmentBytes
		rowBytes, columnBytes := rows.expireAll(t), columns.expireAll(t)
		if float64(columnBytes) > 1.25*float64(segmentBytes) {
			t.Errorf("%s: final rollups take %d bytes, expected at most 1.25 times the %d of the segments; format 5 takes %d", name, columnBytes, segmentBytes, rowBytes)
		}
		if old, next := rows.readRollupVersions(t), columns.readRollupVersions(t); !slices.Equal(old, []uint32{1}) || !slices.Equal(next, []uint32{2}) {
			t.Errorf("%s: the files have the versions %v at format 5 and %v at format 6, expected [1] and [2]", name, old, next)
		}
		for _, step := range []int64{segment.Day, segment.TenMinutes} {
			if expected := summarizeAll(t, rows.Store, step); len(expected) == 0 || !slices.Equal(summarizeAll(t, columns.Store, step), expected) {
				t.Errorf("%s: the summaries by %d differ from the %d at format 5", name, step, len(expected))
			}
		}
	}
}

// The depth must follow from the readings that final records stand for. Those of a constant series take hardly any bytes.
func TestRebuildFromSmallFinalRollupsKeepsHours(t *testing.T) {
	t.Parallel()
	var commands [][]byte
	for timestamp := int64(0); timestamp < 2*segment.Day; timestamp += 10e9 {
		commands = append(commands, encodeValues(timestamp, map[string]uint64{"state": 1}))
	}
	replica := loadCompacted(t, commands, topology.Format6)
	replica.expireAll(t)
	snapshot := replica.pinDurable()
	requireNoError(t, replica.maintenance.runRollupJob(t.Context(), snapshot, rollups.PlanRebuild(selectDays(0, 2))))
	snapshot.Release()
	if files := replica.versions.Current().Rollups.Derived[segment.LevelHour]; files[len(files)-1].Info.Index != replica.applied {
		t.Errorf("the newest file of hours has the index %d, expected the rebuild's %d", files[len(files)-1].Info.Index, replica.applied)
	}
}

// BenchmarkRollupSizes reports the bytes per reading of segments and rollups at each format, and the CPU time of queries over all sources.
func BenchmarkRollupSizes(b *testing.B) {
	for _, workload := range []struct {
		name     string
		generate sizeWorkload
	}{
		{"haute-borne", readHauteBorne},
		{"history", makeProfileWorkload(generator.Config{Profile: "history", Seed: 1, Turbines: 108, FullRateTurbines: 1, Partition: 1, PartitionCount: 2}, 128<<20)},
		{"fleet", makeProfileWorkload(generator.Config{Profile: "fleet", Seed: 1, Turbines: 2}, 48<<20)},
		{"tidy", makeProfileWorkload(generator.Config{Profile: "tidy", Seed: 1, Turbines: 2}, 48<<20)},
		{"10s", makeRandomWalks(10*time.Second, 0, 10)},
		{"1m", makeRandomWalks(time.Minute, 0, 30)},
		{"1h", makeRandomWalks(time.Hour, 0, 730)},
		{"6h", makeRandomWalks(6*time.Hour, 0, 730)},
		{"6h-irregular", makeRandomWalks(6*time.Hour, 5*time.Hour, 730)},
		{"1d", makeRandomWalks(24*time.Hour, 0, 730)},
		{"1d-irregular", makeRandomWalks(24*time.Hour, 5*time.Hour, 730)},
	} {
		for _, version := range []topology.FormatVersion{topology.Format5, topology.Format6} {
			b.Run(fmt.Sprintf("%s/format%d", workload.name, version), func(b *testing.B) {
				replica := loadCompacted(b, workload.generate(b), version)
				stats := replica.Stats()
				readingCount := float64(stats.StoredReadings)
				b.ReportMetric(float64(stats.SegmentBytes)/readingCount, "segment-B")
				b.ReportMetric(float64(stats.RollupBytes)/readingCount, "derived-B")
				b.ReportMetric(measureQuery(b, replica.Store, segment.Day), "by-day-µs")
				var expiryTime time.Duration
				measureTime(&expiryTime, func() { b.ReportMetric(float64(replica.expireAll(b))/readingCount, "final-B") })
				b.ReportMetric(float64(expiryTime)/readingCount, "expiry-ns")
				b.ReportMetric(measureQuery(b, replica.Store, segment.TenMinutes), "expired-by-10m-µs")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// measureQuery returns the least CPU time, in microseconds, of 9 summaries of all series by step.
func measureQuery(t testing.TB, store *Store, step int64) float64 {
	least := time.Duration(math.MaxInt64)
	for range 9 {
		start := readProcessTime()
		snapshot := store.Snapshot()
		reader := snapshot.NewReader()
		for source := range snapshot.Catalog().Sources() {
			requireNoError(t, querySummaries(row.AllTime, step)(reader, selectAllFields(snapshot.Catalog(), source)))
		}
		snapshot.Release()
		least = min(least, readProcessTime()-start)
	}
	return float64(least) / 1e3
}
