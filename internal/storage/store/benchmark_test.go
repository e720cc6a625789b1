package store

import (
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/bitmix"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

var (
	sealCount = flag.Int("seals", 36, "number of memtables that a benchmark fills")
	sealBytes = flag.Int64("seal-bytes", 8<<20, "memtable size in benchmarks")
)

// readProcessTime returns the CPU time of the process, which other load disturbs less than wall time.
func readProcessTime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}

// shardLoader feeds one shard's share of a generator profile to a store, as one command per turbine and batch.
type shardLoader struct {
	store    *Store
	fleet    *generator.Fleet
	schedule *generator.Schedule
	names    *catalog.Catalog
	random   *rand.Rand
	batch    generator.Batch
	index    topology.LogIndex
	now      int64

	readingCount, batchCount                    int64
	applyTime, flushTime, mergeTime, rollupTime time.Duration
}

func newShardLoader(b testing.TB, config generator.Config) *shardLoader {
	fleet, err := generator.New(config)
	requireNoError(b, err)
	loader := &shardLoader{
		fleet: fleet, schedule: generator.NewSchedule(fleet.Gateways), names: catalog.New(), random: rand.New(rand.NewPCG(1, 1)),
	}
	loader.store, _, err = Open(vfs.OS, b.TempDir(), NewShared(SharedOptions{Now: func() time.Time { return time.Unix(0, loader.now) }}))
	requireNoError(b, err)
	b.Cleanup(loader.store.Close)
	return loader
}

func convertValue(value generator.Value) row.Value {
	switch value.Kind {
	case generator.KindDecimal:
		return row.Value{Kind: row.Kind(value.Scale), Bits: value.Bits}
	case generator.KindInteger:
		return row.IntValue(int64(value.Bits))
	case generator.KindBoolean:
		return row.BoolValue(value.Bits != 0)
	case generator.KindString:
		return row.StringValue([]byte(value.Text()))
	default:
		return row.FloatValue(value.Float64())
	}
}

// generateCommands returns about one memtable of commands, or none at the end of a finite profile.
func (l *shardLoader) generateCommands(maxBytes int64) (commands [][]byte) {
	var fields []row.NamedField
	for maxBytes > 0 {
		slot, ok := l.schedule.Next()
		if !ok {
			break
		}
		l.now = slot.DueTime()
		slot.Gateway.Fill(&l.batch, slot.Tick)
		for i, generated := range l.batch.Rows {
			if i == 0 || generated.Turbine != l.batch.Rows[i-1].Turbine {
				key := row.BatchKey{ID: l.random.Uint64(), Content: l.random.Uint64(), MaxTimestamp: l.now}
				commands = append(commands, row.AppendBatchHeader(nil, row.BatchHeader{Key: key, HasID: l.fleet.BatchIDs}))
				maxBytes, l.batchCount = maxBytes-memtable.CommandOverheadBytes, l.batchCount+1
			}
			var key []byte
			for _, tag := range generated.AppendTags(nil) {
				key = row.AppendLabel(key, tag.Key, tag.Value)
			}
			fields = fields[:0]
			for _, field := range generated.Fields {
				fields = append(fields, row.NamedField{Name: field.Sensor.Name, Value: convertValue(field.Value)})
			}
			previous := commands[len(commands)-1]
			command, named := appendTestRow(previous, l.names, key, generated.Timestamp, fields)
			if header, _, _ := row.ParseBatch(command); named {
				header.HasNamedRows = true
				row.PutBatchHeader(command, header)
			}
			commands[len(commands)-1], maxBytes = command, maxBytes-int64(len(command)-len(previous)+memtable.RowOverheadBytes)
		}
		l.readingCount += int64(l.batch.ReadingCount)
	}
	return commands
}

// measureTime adds the CPU time of work to total. It excludes the collection of the generator's garbage.
func measureTime(total *time.Duration, work func()) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runtime.GC()
	start := readProcessTime()
	work()
	*total += readProcessTime() - start
}

func (l *shardLoader) applyCommands(maxBytes int64) bool {
	commands := l.generateCommands(maxBytes)
	measureTime(&l.applyTime, func() {
		for _, command := range commands {
			l.index++
			l.store.Apply(l.index, command)
		}
	})
	return len(commands) > 0
}

func (l *shardLoader) load(b *testing.B, memtableCount int) {
	for ; memtableCount > 0 && l.applyCommands(*sealBytes); memtableCount-- {
		l.store.Seal(Position{Index: l.index, Term: 1})
		measureTime(&l.flushTime, func() { requireNoError(b, l.store.Flush()) })
		for l.store.NeedsMerge() {
			var elapsed time.Duration
			measureTime(&elapsed, func() { requireNoError(b, l.store.Merge(context.Background())) })
			if l.store.maintenance.hasMergedLast {
				l.mergeTime += elapsed
			} else {
				l.rollupTime += elapsed
			}
		}
	}
}

func makeShardConfig(profile string) generator.Config {
	config := generator.Config{Profile: profile, Seed: 1, Turbines: 250}
	if profile == "vibration" {
		config.Turbines = 1
	}
	return config
}

// BenchmarkWritePath reports CPU time and bytes per reading of each stage. Run it with -benchtime 1x.
func BenchmarkWritePath(b *testing.B) {
	for _, profile := range []string{"tidy", "fleet", "narrow", "vibration", "history"} {
		b.Run(profile, func(b *testing.B) {
			loader := newShardLoader(b, makeShardConfig(profile))
			loader.load(b, *sealCount)
			readings, counters := float64(loader.readingCount), loader.store.shared.Counters()
			mergedShare := float64(loader.store.versions.Current().ReadingCount)
			for _, stored := range loader.store.versions.Current().Segments {
				if stored.Last.Index-stored.First < 4*loader.index/topology.LogIndex(*sealCount) {
					mergedShare -= float64(stored.ReadingCount)
				}
			}
			mergedShare /= float64(loader.store.versions.Current().ReadingCount)
			b.ReportMetric(float64(loader.applyTime)/readings, "apply-ns")
			b.ReportMetric(float64(loader.flushTime)/readings, "flush-ns")
			b.ReportMetric(float64(loader.mergeTime)/readings/mergedShare, "merge-ns")
			b.ReportMetric(float64(counters.FlushBytes)/readings, "flush-B")
			b.ReportMetric(float64(counters.CompactionBytes)/readings/mergedShare, "merge-B")

			if covered := float64(loader.store.versions.Current().Rollups.Index) / float64(loader.index) * readings; covered > 0 {
				b.ReportMetric(float64(loader.rollupTime)/covered, "rollup-ns")
				b.ReportMetric(float64(counters.RollupBytes)/covered, "rollup-written-B")
			}

			var compactionTime time.Duration
			loader.now += int64(time.Hour) // Batch IDs are no longer recent.
			measureTime(&compactionTime, func() { requireNoError(b, loader.store.Compact(context.Background())) })
			b.ReportMetric(float64(compactionTime)/readings, "compact-ns")
			b.ReportMetric(float64(loader.store.Stats().SegmentBytes)/float64(loader.store.Stats().StoredReadings), "final-B")
			b.ReportMetric(float64(loader.store.Stats().RollupBytes)/float64(loader.store.Stats().StoredReadings), "rollup-B")
			if loader.fleet.BatchIDs {
				b.ReportMetric(readings/float64(loader.batchCount), "readings/batch")
			}
		})
	}
}

// runQuery benchmarks query on sourceCount sources of the store, from a new snapshot each time.
func runQuery(b *testing.B, name string, store *Store, sourceCount int, field string, query func(*Reader, catalog.Selection) error) {
	var selections []catalog.Selection
	for source := range store.Catalog().Sources() {
		selection := selectAllFields(store.Catalog(), source)
		index, found := store.Catalog().LookupField(source, []byte(field))
		if found {
			selection.Fields = []row.FieldIndex{index}
		}
		if (found || field == "") && len(selections) < sourceCount {
			selections = append(selections, selection)
		}
	}
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		start := readProcessTime()
		for b.Loop() {
			snapshot := store.Snapshot()
			reader := snapshot.NewReader()
			for _, selection := range selections {
				requireNoError(b, query(reader, selection))
			}
			snapshot.Release()
		}
		b.ReportMetric(float64(readProcessTime()-start)/float64(b.N*len(selections))/1e3, "cpu-µs/source")
	})
}

func queryLatest(reader *Reader, selection catalog.Selection) error {
	return reader.Latest(selection, row.AllTime, func(row.FieldIndex, int64, row.Value) error { return nil })
}

func querySummaries(times row.TimeRange, step int64) func(*Reader, catalog.Selection) error {
	return func(reader *Reader, selection catalog.Selection) error {
		return reader.Summarize(selection, times, step, func(row.FieldIndex, int64, *rollup.Summary) error { return nil })
	}
}

func BenchmarkLiveQueries(b *testing.B) {
	for _, profile := range []string{"tidy", "fleet"} {
		b.Run(profile, func(b *testing.B) {
			loader := newShardLoader(b, makeShardConfig(profile))
			loader.load(b, *sealCount)
			runQuery(b, "latest-after-seal", loader.store, 250, "", queryLatest)
			loader.applyCommands(*sealBytes / 2)
			since := func(age time.Duration) row.TimeRange {
				return row.TimeRange{Min: loader.now - int64(age), Max: math.MaxInt64}
			}
			runQuery(b, "latest", loader.store, 250, "", queryLatest)
			runQuery(b, "mean-5m", loader.store, 250, generator.PrimarySensor, querySummaries(since(5*time.Minute), 0))
			runQuery(b, "raw-1h", loader.store, 1, generator.PrimarySensor, func(reader *Reader, selection catalog.Selection) error {
				return reader.Read(selection, since(time.Hour), func(row.FieldIndex, []int64, *codec.Column) error { return nil })
			})
		})
	}
}

func BenchmarkYearQueries(b *testing.B) {
	for name, turbineCount := range map[string]int{"2Hz": 1, "10m": 250} {
		b.Run(name, func(b *testing.B) {
			config := makeShardConfig("history")
			config.Turbines, config.FullRateTurbines = turbineCount, 1
			if turbineCount > 1 {
				config.Turbines, config.Partition, config.PartitionCount = 600, 1, 2 // Without the 2 Hz sensors.
			}
			loader := newShardLoader(b, config)
			loader.load(b, math.MaxInt)
			b.Logf("%+v", loader.store.Stats())
			runQuery(b, "by-day", loader.store, turbineCount, generator.PrimarySensor, querySummaries(row.AllTime, segment.Day))
			runQuery(b, "by-hour", loader.store, turbineCount, generator.PrimarySensor, querySummaries(row.AllTime, segment.Hour))
			runQuery(b, "all-fields-by-day", loader.store, 1, "", querySummaries(row.AllTime, segment.Day))
			runQuery(b, "latest", loader.store, turbineCount, "", queryLatest)
		})
	}
}

// BenchmarkOpenWithRecentBatches opens shards that each hold 60% of the last 10 minutes of 600 batches per second.
func BenchmarkOpenWithRecentBatches(b *testing.B) {
	const shardCount, batchCount = 20, 600 * 600
	options := SharedOptions{Now: func() time.Time { return testStartTime }}
	directory, random := b.TempDir(), rand.New(rand.NewPCG(1, 1))
	openShard := func(shard int, shared *Shared) *Store {
		store, _, err := Open(vfs.OS, filepath.Join(directory, strconv.Itoa(shard)), shared)
		requireNoError(b, err)
		return store
	}
	for shard := range shardCount {
		store := openShard(shard, NewShared(options))
		for index := uint64(1); index <= batchCount; index++ {
			if key := (row.BatchKey{ID: bitmix.Mix(index), Content: bitmix.Mix(^index), MaxTimestamp: int64(index) * 1e9 / 600}); random.IntN(10) < 6 {
				store.Apply(topology.LogIndex(index), row.AppendBatchHeader(nil, row.BatchHeader{Key: key, HasID: true}))
			}
			if index%(batchCount/10) == 0 {
				store.Seal(Position{Index: topology.LogIndex(index)})
				requireNoError(b, store.Flush())
			}
		}
		store.Close()
	}
	start := readProcessTime()
	for b.Loop() {
		shared := NewShared(options)
		for shard := range shardCount {
			openShard(shard, shared).Close()
		}
	}
	b.ReportMetric(float64(readProcessTime()-start)/float64(b.N*shardCount)/1e6, "cpu-ms/shard")
}
