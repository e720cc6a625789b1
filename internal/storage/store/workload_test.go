package store

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// workload generates a random log. entries[i] has the log index i+1.
type workload struct {
	random  *rand.Rand
	entries []testEntry
	names   *catalog.Catalog
	// leader resolves deletions.
	leader *testReplica
	floors Floors

	sourceCount, fieldCount int
	start, now, period      int64
	maintenance             bool
	// keepsSeries adds declarations of kept series, and more floors and late rows.
	keepsSeries bool
	// samplePeriods, if not empty, holds the number of periods between the readings of a field, by its index modulo the length.
	samplePeriods []int64
}

func newWorkload(random *rand.Rand) *workload {
	start := []int64{-2 * segment.Day, 1_700_000_000e9}[random.IntN(2)]
	return &workload{
		random: random, names: catalog.New(), floors: Floors(segment.NoFloors), start: start, now: start,
		sourceCount: []int{1, 2, 3, 70}[random.IntN(4)], fieldCount: []int{1, 3, 6, 40}[random.IntN(4)],
		period:      []int64{1, 3e8, 30e9, 30e9, segment.TenMinutes}[random.IntN(5)],
		maintenance: random.IntN(3) > 0,
	}
}

func (w *workload) drawTimestamp(random *rand.Rand) int64 {
	if random.IntN(2) == 0 { // Near an existing reading, since the clock skips long spans.
		if entries := w.entries; len(entries) > 0 {
			if readings := entries[random.IntN(len(entries))].readings; len(readings) > 0 {
				return readings[random.IntN(len(readings))].timestamp
			}
		}
	}
	return w.start + random.Int64N((w.now-w.start)/w.period+1)*w.period
}

func (w *workload) drawRange(random *rand.Rand) row.TimeRange {
	first, second := w.drawTimestamp(random), w.drawTimestamp(random)
	times := row.TimeRange{Min: min(first, second), Max: max(first, second)}
	if random.IntN(5) == 0 {
		times.Min = math.MinInt64
	}
	if random.IntN(5) == 0 {
		times.Max = math.MaxInt64
	}
	return times
}

func (w *workload) drawValue(field int) row.Value {
	kind := field % 6
	if w.random.IntN(100) == 0 {
		kind = w.random.IntN(7)
	}
	switch kind {
	case 0, 1:
		return row.FloatValue(float64(w.random.IntN(2000)-500) / 100)
	case 2:
		return row.IntValue(w.random.Int64N(1000) - 100)
	case 3:
		return row.StringValue([]byte([]string{"", "good", "bad", fmt.Sprint(w.random.Uint32())}[w.random.IntN(4)]))
	case 4:
		return row.FloatValue(w.random.NormFloat64())
	case 5:
		return row.BoolValue(w.random.IntN(2) == 0)
	default:
		return row.UintValue(w.random.Uint64N(50))
	}
}

func (w *workload) appendEntry() {
	var entry testEntry
	switch choice := w.random.IntN(100); {
	case w.keepsSeries && choice >= 12 && choice < 17:
		entry = w.makeKeep()
	case w.keepsSeries && choice >= 17 && choice < 21:
		entry = w.makeRetention(min(w.now, w.drawTimestamp(w.random)))
	case w.maintenance && choice < 4:
		entry = w.makeDeletion()
	case w.maintenance && choice < 8:
		entry = w.makeRetention(min(w.now, w.drawTimestamp(w.random)))
	case w.maintenance && choice < 12:
		entry = w.makeDirections()
	case choice < 95: // Otherwise the entry belongs to the consensus layer.
		entry = w.makeBatch()
	}
	w.entries = append(w.entries, entry)
}

func (w *workload) makeRetention(timestamp int64) testEntry {
	floors := Floors{Readings: segment.LocateBucket(timestamp, segment.Day).Min, Rollups: math.MinInt64}
	if floors.Readings > math.MinInt64 && w.random.IntN(2) == 0 {
		floors.Rollups = floors.Readings - w.random.Int64N(3)*segment.Day
		if w.keepsSeries {
			floors.Rollups -= 2 * segment.Day
		}
	}
	w.floors = Floors(segment.Floors(w.floors).Raise(segment.Floors(floors)))
	return testEntry{command: EncodeRetention(floors.Readings, floors.Rollups), floors: &floors}
}

// makeKeep declares a random subset of keptSelectors.
func (w *workload) makeKeep() testEntry {
	selectors := slices.DeleteFunc(slices.Sorted(maps.Keys(keptSelectors)), func(string) bool { return w.random.IntN(2) == 0 })
	return testEntry{command: EncodeKeep(keep.Declaration{Version: uint64(len(w.entries) + 1), Selectors: selectors}), keep: selectors}
}

// makeDirections declares the field f0, f1 or none.
func (w *workload) makeDirections() testEntry {
	fields := [][]string{{}, {"f0"}, {"f0", "f1"}}[w.random.IntN(3)]
	directions, err := NewDirections(fields)
	if err != nil {
		panic(err)
	}
	return testEntry{command: EncodeDirections(directions), directions: fields}
}

func (w *workload) makeDeletion() testEntry {
	deletion := &testDeletion{times: w.drawRange(w.random)}
	if deletion.times.Min < w.floors.Readings {
		deletion.times.Min = segment.LocateBucket(deletion.times.Min, segment.Day).Min
	}
	if deletion.times.Max < w.floors.Readings {
		deletion.times.Max = segment.LocateBucket(deletion.times.Max, segment.Day).Max
	}
	selector := `{turbine!=""`
	if w.random.IntN(4) == 0 {
		deletion.times = row.AllTime
	}
	if w.random.IntN(4) > 0 {
		deletion.series.source = fmt.Sprint("t", w.random.IntN(w.sourceCount))
		selector += fmt.Sprintf(",turbine=%q", deletion.series.source)
	}
	if w.random.IntN(3) > 0 {
		deletion.series.field = fmt.Sprint("f", w.random.IntN(w.fieldCount))
		selector += fmt.Sprintf(",__name__=%q", deletion.series.field)
	}
	command, err := EncodeDeletion([]string{selector + "}"}, deletion.times)
	if err != nil {
		panic(err)
	}
	if w.random.IntN(4) > 0 { // Otherwise a leader of format version 1 logs it.
		command = w.resolveDeletion(command, deletion)
	}
	return testEntry{command: command, deletion: deletion}
}

// resolveDeletion acts as the leader, whose first pass may precede the last entries.
func (w *workload) resolveDeletion(command []byte, deletion *testDeletion) []byte {
	if w.leader == nil {
		opened, _, err := Open(memfs.New(), testDirectory, NewShared(SharedOptions{}))
		if err != nil {
			panic(err)
		}
		w.leader = &testReplica{Store: opened}
	}
	resolver := w.leader.NewDeletion(command)
	for _, index := range []int{len(w.entries) - w.random.IntN(min(len(w.entries), 8)+1), len(w.entries)} {
		w.leader.applyThrough(w.entries, index)
		if err := resolver.Resolve(context.Background()); err != nil {
			panic(err)
		}
	}
	w.names.VisitSet(resolver.DroppedSeries(), func(selection catalog.Selection) bool {
		for _, field := range selection.Fields {
			deletion.dropped = append(deletion.dropped, nameSeries(w.names, selection.Source, field))
		}
		return true
	})
	w.names = w.names.Drop(w.names.WidenToSources(resolver.DroppedSeries()))
	w.leader.Apply(w.leader.applied+1, resolver.Command())
	w.leader.applied++
	return resolver.Command()
}

func (w *workload) makeBatch() testEntry {
	var entry testEntry
	header := row.BatchHeader{HasID: w.random.IntN(2) == 0}
	header.Key = row.BatchKey{ID: w.random.Uint64(), Content: w.random.Uint64(), MaxTimestamp: math.MinInt64}
	command := row.AppendBatchHeader(nil, header)
	if w.period > 1e9 && w.random.IntN(6) == 0 {
		w.now += w.random.Int64N(segment.Day/w.period) * w.period
	}
	source, fieldPercent := w.random.IntN(w.sourceCount), []int{100, 100, 80, 0}[w.random.IntN(4)]
	for range 1 + w.random.IntN(1+150/(3+w.fieldCount)) {
		timestamp := w.now
		switch choice := w.random.IntN(1000); {
		case choice < 2:
			timestamp = []int64{math.MinInt64, math.MaxInt64}[choice]
		case choice < 40 || w.keepsSeries && choice >= 800:
			timestamp = w.drawTimestamp(w.random)
		case choice < 80:
			timestamp -= w.random.Int64N(20) * w.period
		default:
			w.now += w.period
		}
		if w.random.IntN(10) == 0 {
			source = w.random.IntN(w.sourceCount)
		}
		var fields []row.NamedField
		for field := range w.fieldCount {
			if w.random.IntN(100) < fieldPercent && w.isSampled(field, timestamp) {
				fields = append(fields, row.NamedField{Name: fmt.Sprint("f", field), Value: w.drawValue(field)})
			}
		}
		if field := w.random.IntN(w.fieldCount); len(fields) == 0 || w.random.IntN(10) == 0 {
			fields = append(fields, row.NamedField{Name: fmt.Sprint("f", field), Value: w.drawValue(field)})
		}
		entry.rowStarts = append(entry.rowStarts, len(entry.readings))
		for _, field := range fields {
			entry.readings = append(entry.readings, testReading{testSeries{fmt.Sprint("t", source), field.Name}, timestamp, field.Value})
		}
		var named bool
		command, named = appendTestRow(command, w.names, makeSourceKey(fmt.Sprint("t", source)), timestamp, fields)
		header.HasNamedRows, header.Key.MaxTimestamp = header.HasNamedRows || named, max(header.Key.MaxTimestamp, timestamp)
	}
	row.PutBatchHeader(command, header)
	entry.command = command
	if header.HasID {
		entry.batchKey = &header.Key
	}
	return entry
}

func (w *workload) isSampled(field int, timestamp int64) bool {
	return len(w.samplePeriods) == 0 || (timestamp/w.period+int64(field%2))%w.samplePeriods[field%len(w.samplePeriods)] == 0
}

// appendTestRow appends a named row if it defines a name, and a numbered row otherwise.
func appendTestRow(dst []byte, names *catalog.Catalog, key []byte, timestamp int64, fields []row.NamedField) (extended []byte, named bool) {
	before := names.Mark()
	source := names.DefineSource(key)
	numbered := make([]row.Field, len(fields))
	for i, field := range fields {
		numbered[i] = row.Field{Index: names.DefineFields(nil, source, row.AppendName(nil, []byte(field.Name)))[0], Value: field.Value}
	}
	if names.Mark() != before {
		return row.AppendNamedRow(dst, key, timestamp, fields...), true
	}
	return row.AppendRow(dst, source, timestamp, numbered...), false
}

// testReplica is a store and the position of its caller in the log.
type testReplica struct {
	*Store
	options SharedOptions
	applied topology.LogIndex
}

const testDirectory = "/data/shard"

var testStartTime = time.Unix(1_800_000_000, 0)

func makeSmallOptions() SharedOptions {
	return SharedOptions{
		Now: func() time.Time { return testStartTime }, MergeFanIn: 3, UnmergedSegments: -1, BlockRows: 16,
		MinRollupRows: 1, CacheBytes: 1, MaxOpenFiles: 3,
	}
}

func openReplica(t testing.TB, fileSystem vfs.FS, options SharedOptions) *testReplica {
	t.Helper()
	store, report, err := Open(fileSystem, testDirectory, NewShared(options))
	if err != nil || report.Damaged {
		t.Fatalf("Open: error %v, report %+v", err, report)
	}
	return &testReplica{Store: store, options: options, applied: store.Durable().Index}
}

func makePosition(index topology.LogIndex) Position {
	return Position{Index: index, Term: topology.Term(index/10 + 1), Membership: []byte{byte(index)}}
}

func (r *testReplica) applyThrough(entries []testEntry, index int) {
	for ; r.applied < topology.LogIndex(index); r.applied++ {
		if command := entries[r.applied].command; command != nil {
			r.Apply(r.applied+1, command)
		}
	}
}

func (r *testReplica) flushAll() error {
	for r.Seal(makePosition(r.applied)); r.FrozenCount() > 0; {
		if err := r.Flush(); err != nil {
			return err
		}
	}
	return nil
}

func (r *testReplica) mergeAll() error {
	for count := 0; r.NeedsMerge(); count++ {
		if count > 1000 {
			return fmt.Errorf("NeedsMerge is still true after %d merges", count)
		}
		if err := r.Merge(context.Background()); err != nil {
			return err
		}
	}
	return nil
}

// copyBytes transfers up to maxBytes of the rest of a download.
func copyBytes(download *Download, pinned *PinnedSegment, maxBytes int64) error {
	file, offset, remaining, _ := download.Next()
	buffer := make([]byte, min(remaining, maxBytes))
	if _, err := pinned.ReadFile(file, offset, buffer); err != nil {
		return err
	}
	return download.Write(buffer)
}

// installFrom installs the sender's segment that covers index.
func (r *testReplica) installFrom(sender *Store, index topology.LogIndex) error {
	pinned := sender.PinSegment(index)
	if pinned == nil {
		return fmt.Errorf("the sender has no segment with index %d", index)
	}
	return r.installPinned(sender, pinned)
}

// installRollupsFrom installs the sender's final rollups that cover timestamp.
func (r *testReplica) installRollupsFrom(sender *Store, timestamp int64) error {
	pinned := sender.PinRollups(timestamp)
	if pinned == nil {
		return fmt.Errorf("the sender has no final rollups of timestamp %d", timestamp)
	}
	return r.installPinned(sender, pinned)
}

func (r *testReplica) installPinned(sender *Store, pinned *PinnedSegment) error {
	defer pinned.Release()
	descriptor, err := DecodeDescriptor(pinned.Descriptor().Encode(nil))
	if err != nil {
		return err
	}
	download, err := r.BeginDownload(descriptor)
	if err != nil {
		return err
	}
	defer download.Close()
	for _, maxBytes := range []int64{777, math.MaxInt64} {
		if err := copyBytes(download, pinned, maxBytes); err != nil {
			return err
		}
	}
	if err := download.Finish(); err != nil {
		return err
	}
	for timestamp, isNeeded := download.FindNeededRollups(); isNeeded; timestamp, isNeeded = download.FindNeededRollups() {
		if err := r.installRollupsFrom(sender, timestamp); err != nil {
			return err
		}
	}
	if err := r.Install(download, makePosition(r.applied)); err != nil || descriptor.IsRollup() {
		return err
	}
	r.applied = max(r.applied, descriptor.Last.Index)
	return nil
}

// lookUpBatch resolves a batch key as a leader does.
func (r *testReplica) lookUpBatch(key row.BatchKey) (dedup.State, error) {
	state := r.Batches().Find(key, 0)
	if state != dedup.NeedsDisk {
		return state, nil
	}
	state, checkedThrough, err := r.Batches().FindOnDisk(key)
	if state != dedup.Absent || err != nil {
		return state, err
	}
	return r.Batches().Find(key, checkedThrough), nil
}

// checkBatchIDs verifies that the replica knows exactly the retained IDs of the applied entries.
func (r *testReplica) checkBatchIDs(entries []testEntry, floor int64) error {
	for i, entry := range entries {
		if entry.batchKey == nil || entry.batchKey.MaxTimestamp < floor {
			continue
		}
		state, err := r.lookUpBatch(*entry.batchKey)
		if err != nil {
			return err
		}
		if (state == dedup.Applied) != (topology.LogIndex(i) < r.applied) {
			return fmt.Errorf("the batch at index %d has state %d at applied index %d", i+1, state, r.applied)
		}
	}
	return nil
}
