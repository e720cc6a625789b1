package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// TestDashboardsEqualModel repeats a dashboard's queries after every few rows of a steady source, so that the caches
// stay in use for long. Rows are late, repeated and corrected, and memtables are sealed and flushed.
func TestDashboardsEqualModel(t *testing.T) {
	t.Parallel()
	const period, fieldCount = int64(time.Second), 5
	var advancedCount int
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 3))
		store, _, err := Open(memfs.New(), "/shard", NewShared(SharedOptions{}))
		requireNoError(t, err)
		store.shared.windowOptions.TailSpan = 50 * period
		expected, now, fieldPercent := newModel(), 20_000*segment.Day-100*period, []int{100, 70}[seed%2]
		for index := uint64(1); index <= 700; index++ {
			timestamp := now - random.Int64N(150)*period
			if random.IntN(6) > 0 {
				now += period * (1 + random.Int64N(4)/3)
				timestamp = now
			}
			var entry testEntry
			var fields []row.NamedField
			for field := range fieldCount {
				if field := (field + int(seed)) % fieldCount; field == 0 || random.IntN(100) < fieldPercent {
					value := row.FloatValue(float64(timestamp/period%97+random.Int64N(3)/2*random.Int64N(200)-50) / 10)
					if seed%3 == 0 && random.IntN(30) == 0 {
						value = row.StringValue(fmt.Append(nil, index))
					}
					fields = append(fields, row.NamedField{Name: fmt.Sprint("f", field), Value: value})
					entry.readings = append(entry.readings, testReading{testSeries{source: "t0", field: fmt.Sprint("f", field)}, timestamp, value})
				}
			}
			store.Apply(topology.LogIndex(index), row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), makeSourceKey("t0"), timestamp, fields...))
			expected.apply(entry)
			if random.IntN(40) == 0 {
				store.Seal(Position{Index: topology.LogIndex(index), Term: 1})
			}
			if random.IntN(10) == 0 {
				requireNoError(t, store.Flush())
			}
			if random.IntN(2) == 0 {
				continue
			}
			snapshot := store.Snapshot()
			reader, first := snapshot.NewReader(), catalog.Selection{Fields: []row.FieldIndex{0}}
			positions, _ := snapshot.cache.windows.Inspect()
			for _, position := range positions {
				if len(snapshot.state.Version.Segments) > 0 {
					advancedCount++
					if snapshot.state.ListMemtablesFrom(position) == nil {
						t.Fatalf("seed %d, index %d: a flush left a window at %+v", seed, index, position)
					}
				}
			}
			end, today := now-random.Int64N(2)*period, segment.LocateBucket(now, segment.Day)
			err := errors.Join(
				expected.checkSummaries(reader, first, today, segment.Day),
				expected.checkReadings(reader, selectAllFields(snapshot.Catalog(), 0), row.TimeRange{Min: now - 20*period, Max: math.MaxInt64}))
			if seed%4 > 0 {
				err = errors.Join(err, expected.checkSummaries(reader, first, row.TimeRange{Min: end - 120*period, Max: end}, 0))
			}
			snapshot.Release()
			if err != nil {
				t.Fatalf("seed %d, index %d: %v", seed, index, err)
			}
		}
		store.Close()
	}
	if advancedCount == 0 {
		t.Error("no window has passed a flush, expected some")
	}
}

// TestConcurrentReadersSeeTheirSnapshots shares the caches among readers and flushes. Entry n writes the value n at second n
// and again at second n/2, to all fields of all sources, so a source's latest value determines every other answer.
func TestConcurrentReadersSeeTheirSnapshots(t *testing.T) {
	t.Parallel()
	const sourceCount, entryCount, span = 6, 1500, 100
	store, _, err := Open(memfs.New(), "/shard", NewShared(SharedOptions{}))
	requireNoError(t, err)
	defer store.Close()
	store.shared.windowOptions.TailSpan = span * 1e9
	var tasks sync.WaitGroup
	var isDone atomic.Bool
	var checkCount atomic.Int64
	repeat := func(step func() error) {
		tasks.Go(func() {
			for !isDone.Load() {
				if err := step(); err != nil {
					t.Error(err)
					isDone.Store(true)
				}
				runtime.Gosched()
			}
		})
	}
	checkSnapshot := func() error {
		snapshot := store.Snapshot()
		defer snapshot.Release()
		reader, newest := snapshot.NewReader(), int64(0)
		for source := range row.SourceID(sourceCount) {
			all := selectAllFields(snapshot.Catalog(), source)
			latest, err := reader.FindLatestRow(all, row.AllTime)
			if err != nil {
				return err
			}
			newest = cmp.Or(newest, int64(latest.Values.Bits[0]))
			if slices.Min(latest.Values.Bits) != uint64(newest) || slices.Max(latest.Values.Bits) != uint64(newest) {
				return fmt.Errorf("source %d has the latest values %v, expected %d", source, latest.Values.Bits, newest)
			}
			for _, first := range []int64{0, max(0, newest-span)} {
				var actual, expected float64
				for second := first; second <= newest; second++ {
					expected += float64(second)
					if 2*second <= newest {
						expected += float64(min(2*second+1, newest) - second)
					}
				}
				err = reader.Summarize(catalog.Selection{Source: source, Fields: all.Fields[:1]}, row.TimeRange{Min: first * 1e9, Max: newest * 1e9}, 0,
					func(_ row.FieldIndex, _ int64, summary *rollup.Summary) error { actual = summary.Sum; return nil })
				if err != nil || actual != expected {
					return fmt.Errorf("source %d at entry %d has the sum %v from second %d, expected %v; error %w", source, newest, actual, first, expected, err)
				}
			}
		}
		checkCount.Add(1)
		return nil
	}
	for index := int64(1); index <= entryCount && !isDone.Load(); index++ {
		command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
		for source := range 2 * sourceCount {
			var fields []row.NamedField
			for field := range latest.MinCachedFields {
				fields = append(fields, row.NamedField{Name: fmt.Sprint("f", field), Value: row.IntValue(index)})
			}
			command = row.AppendNamedRow(command, makeSourceKey(fmt.Sprint("t", source/2)), index>>(source%2)*1e9, fields...)
		}
		store.Apply(topology.LogIndex(index), command)
		if index%50 == 0 {
			store.Seal(Position{Index: topology.LogIndex(index), Term: 1})
		}
		if index == 1 {
			for _, step := range []func() error{checkSnapshot, checkSnapshot, checkSnapshot, store.Flush} {
				repeat(step)
			}
		}
		for checkCount.Load() < index && !isDone.Load() {
			runtime.Gosched()
		}
	}
	isDone.Store(true)
	tasks.Wait()
}
