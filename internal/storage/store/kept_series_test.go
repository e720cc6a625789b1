package store

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore/objectstoretest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// keepFixture applies commands to one replica. Its readings lie at the starts of days since the Unix epoch.
type keepFixture struct {
	*testReplica
	t *testing.T
}

func (f keepFixture) applyCommand(command []byte) {
	f.applied++
	f.Apply(f.applied, command)
}

func (f keepFixture) writeReading(field string, day int64, value row.Value) {
	command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
	f.applyCommand(row.AppendNamedRow(command, makeSourceKey("t0"), day*segment.Day, row.NamedField{Name: field, Value: value}))
}

func (f keepFixture) examineKeptSeries() []byte {
	snapshot := f.Snapshot()
	defer snapshot.Release()
	return snapshot.ExamineKeptSeries(f.t.Context())
}

func (f keepFixture) compactFiles() {
	requireNoError(f.t, f.flushAll())
	requireNoError(f.t, f.mergeAll())
}

func (f keepFixture) requireDays(field string, expected ...int64) {
	f.t.Helper()
	snapshot := f.Snapshot()
	defer snapshot.Release()
	source, _ := snapshot.Catalog().LookupSource(makeSourceKey("t0"))
	index, _ := snapshot.Catalog().LookupField(source, []byte(field))
	var days []int64
	selection := catalog.Selection{Source: source, Fields: []row.FieldIndex{index}}
	reader := snapshot.NewReader()
	reader.SetObjectAccess(ObjectAccess{Context: f.t.Context()})
	requireNoError(f.t, reader.Read(selection, row.AllTime, func(_ row.FieldIndex, timestamps []int64, _ *codec.Column) error {
		for _, timestamp := range timestamps {
			days = append(days, timestamp/segment.Day)
		}
		return nil
	}))
	if !slices.Equal(days, expected) {
		f.t.Fatalf("%s has readings on the days %v, expected %v", field, days, expected)
	}
}

func TestLaterSelectorLowersOnlyTheFloorOfIntactSeries(t *testing.T) {
	for _, hasCompacted := range []bool{false, true} {
		f := keepFixture{openReplica(t, memfs.New(), makeSmallOptions()), t}
		number, text := row.IntValue(1), row.StringValue([]byte("stop"))
		fields := []string{"intact", "lost", "mixed", "text"}
		f.writeReading("lost", 5, number)
		f.writeReading("mixed", 5, text)
		f.writeReading("text", 5, text)
		for index, value := range []row.Value{number, number, number, text} {
			f.writeReading(fields[index], 20, value)
		}
		f.applyCommand(EncodeRetention(10*segment.Day, math.MinInt64))
		if hasCompacted {
			f.compactFiles()
		}
		f.applyCommand(EncodeKeep(keep.Declaration{Version: 2, Selectors: []string{`{turbine="t0"}`, "intact"}}))
		f.applyCommand(EncodeKeep(keep.Declaration{Version: 1}))
		var commands [][]byte
		for f.AwaitsKeepExamination() && len(commands) < 3 {
			commands = append(commands, f.examineKeptSeries())
			f.applyCommand(commands[len(commands)-1])
			f.writeReading("intact", int64(len(commands)), number)
		}
		for _, field := range fields {
			f.writeReading(field, 6, number)
		}
		for _, repeated := range commands {
			f.applyCommand(repeated)
		}
		for range 2 {
			f.requireDays("intact", 1, 2, 6, 20)
			f.requireDays("lost", 20)
			f.requireDays("mixed", 6, 20)
			f.requireDays("text", 20)
			f.compactFiles()
		}
	}
}

func TestLaterSelectorLeavesTheFloorOfASeriesWithAnEarlierString(t *testing.T) {
	for _, hasCompacted := range []bool{false, true} {
		f := keepFixture{openReplica(t, memfs.New(), makeSmallOptions()), t}
		f.writeReading("status", 5, row.StringValue([]byte("running")))
		f.writeReading("status", 15, row.StringValue([]byte("running")))
		f.writeReading("status", 16, row.IntValue(1))
		f.applyCommand(EncodeRetention(10*segment.Day, math.MinInt64))
		if hasCompacted {
			f.compactFiles()
		}
		f.applyCommand(EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{"status"}}))
		f.applyCommand(f.examineKeptSeries())
		f.writeReading("status", 6, row.IntValue(1))
		f.requireDays("status", 15, 16)
	}
}

func TestLaterSelectorLeavesTheFloorOfASeriesWhoseStringsHaveAllExpired(t *testing.T) {
	for _, rowsPerDay := range []int64{1, 1440} { // They select the depth of the rollups.
		options, now := makeSmallOptions(), testStartTime
		options.Now, options.MinRollupRows = func() time.Time { return now }, 4
		f := keepFixture{openReplica(t, memfs.New(), options), t}
		for field, value := range map[string]row.Value{"status": row.StringValue([]byte("running")), "deleted": row.IntValue(1), "other": row.IntValue(1)} {
			command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
			for index := range rowsPerDay {
				command = row.AppendNamedRow(command, makeSourceKey("t0"), 5*segment.Day+index*segment.Day/rowsPerDay, row.NamedField{Name: field, Value: value})
			}
			f.applyCommand(command)
		}
		fields := []string{"status", "deleted", "later"}
		for _, field := range fields {
			f.writeReading(field, 15, row.IntValue(1))
		}
		f.compactFiles()
		now = now.Add(2 * time.Hour) // The update of the rollups becomes due.
		f.compactFiles()
		deletion, err := EncodeDeletion([]string{"deleted"}, segment.Before(10*segment.Day))
		requireNoError(t, err)
		f.applyCommand(deletion)
		f.applyCommand(EncodeRetention(10*segment.Day, math.MinInt64))
		f.compactFiles()
		f.applyCommand(EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{`{turbine="t0"}`}}))
		f.applyCommand(f.examineKeptSeries())
		for _, field := range fields {
			f.writeReading(field, 6, row.IntValue(1))
		}
		f.requireDays("status", 15)
		f.requireDays("deleted", 6, 15)
		f.requireDays("later", 6, 15)
	}
}

// The only trace of expired strings is in the daily rollups of a replica that computed those before the expiry.
func TestKnownIssueLaterSelectorMissesStringsThatHaveAllExpired(t *testing.T) {
	f := keepFixture{openReplica(t, memfs.New(), makeSmallOptions()), t}
	f.writeReading("status", 5, row.StringValue([]byte("running")))
	f.writeReading("status", 15, row.IntValue(1))
	f.applyCommand(EncodeRetention(10*segment.Day, math.MinInt64))
	f.compactFiles()
	f.applyCommand(EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{"status"}}))
	f.applyCommand(f.examineKeptSeries())
	snapshot := f.Snapshot()
	defer snapshot.Release()
	source, _ := snapshot.Catalog().LookupSource(makeSourceKey("t0"))
	var result error
	if floor := snapshot.findReadingsFloor(source, 0); floor != 10*segment.Day {
		result = fmt.Errorf("status has the floor %d, expected that of day 10", floor)
	}
	knownissue.ExpectFailure(t, result)
}

// A selector can make the time of a deleted batch writable again, so only the rollups floor ends its record.
func TestBatchIDLastsUntilTheRollupsFloor(t *testing.T) {
	for _, hasEarlierSelector := range []bool{false, true} {
		f := keepFixture{openReplica(t, memfs.New(), makeSmallOptions()), t}
		if hasEarlierSelector {
			f.applyCommand(EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{"unrelated"}}))
		}
		header := row.BatchHeader{HasID: true, Key: makeBatchKey(1, 5*segment.Day)}
		f.applyCommand(encodeNamedRows(header, 5*segment.Day, "t0"))
		f.applyCommand(encodeNamedRows(row.BatchHeader{}, 20*segment.Day, "t0"))
		deletion, err := EncodeDeletion([]string{`{turbine="t0"}`}, segment.Before(10*segment.Day))
		requireNoError(t, err)
		f.applyCommand(deletion)
		f.applyCommand(encodeNamedRows(row.BatchHeader{}, 5*segment.Day, "t1"))
		f.applyCommand(EncodeRetention(10*segment.Day, math.MinInt64))
		f.compactFiles()
		f.applyCommand(EncodeKeep(keep.Declaration{Version: 2, Selectors: []string{`{turbine="t0"}`}}))
		f.applyCommand(f.examineKeptSeries())

		_, rows, err := row.ParseBatch(encodeNamedRows(header, 5*segment.Day, "t0"))
		requireNoError(t, err)
		if expired := f.FindExpiredRows(rows); len(expired) > 0 {
			t.Fatalf("the deleted rows %v are expired, expected none", expired)
		}
		requireState := func(expected dedup.State) {
			t.Helper()
			if actual, _, err := f.Batches().FindOnDisk(header.Key); err != nil || actual != expected {
				t.Fatalf("the state of the batch ID is %d with error %v, expected %d", actual, err, expected)
			}
		}
		requireState(dedup.Applied)
		f.applyCommand(EncodeRetention(30*segment.Day, math.MinInt64))
		f.applyCommand(EncodeKeep(keep.Declaration{Version: 3}))
		f.deleteSeries(t, `{turbine="t0"}`, row.AllTime)
		f.compactFiles()
		requireState(dedup.Applied)
		// The segment has no reading left whose expiry would cause a rewrite.
		f.applyCommand(EncodeRetention(30*segment.Day, 10*segment.Day))
		f.compactFiles()
		requireState(dedup.Absent)
	}
}

func TestKeptReadingsAreRewrittenOnlyForTheRollupsFloor(t *testing.T) {
	f := keepFixture{openReplica(t, memfs.New(), makeSmallOptions()), t}
	f.applyCommand(EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{"kept"}}))
	for day := range int64(40) {
		f.writeReading("kept", day, row.IntValue(day))
		f.writeReading("other", day, row.IntValue(day))
	}
	requireReadingCount := func(readingsDay, rollupsDay, expected int64) {
		t.Helper()
		f.applyCommand(EncodeRetention(readingsDay*segment.Day, rollupsDay*segment.Day))
		f.compactFiles()
		if actual := f.Stats().StoredReadings; actual != expected {
			t.Fatalf("segments hold %d readings at the floors %d and %d, expected %d", actual, readingsDay, rollupsDay, expected)
		}
	}
	requireReadingCount(50, 0, 40)
	number := f.versions.Current().Segments[0].Number
	requireReadingCount(51, 0, 40)
	if actual := f.versions.Current().Segments[0].Number; actual != number {
		t.Fatalf("the first segment is file %d after a later readings floor, expected %d", actual, number)
	}
	requireReadingCount(51, 45, 0)
}

func TestExaminationWaitsForTheObjectStore(t *testing.T) {
	r := newTieredReplica(t)
	r.writeDays(20, 21, "t0")
	r = r.copyDisk(r.diskID) // Its caches are empty.
	f := keepFixture{r.testReplica, t}
	f.applyCommand(EncodeRetention(10*segment.Day, math.MinInt64))
	f.applyCommand(EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{"power"}}))
	r.objects.Hook = func(context.Context, objectstoretest.Operation, string, []byte) error { return io.ErrNoProgress }
	if f.examineKeptSeries() != nil {
		t.Fatal("the examination has a result during the outage, expected none")
	}
	for _, test := range []struct {
		turbine, field string
		day            int64
		expected       bool
	}{{"t0", "power", 6, true}, {"t0", "power", 10, false}, {"t0", "wind", 6, false}, {"t1", "power", 6, false}} {
		rows := row.AppendNamedRow(nil, makeSourceKey(test.turbine), test.day*segment.Day, row.NamedField{Name: test.field, Value: row.IntValue(1)})
		if actual := f.HasRowsUnderExamination(rows); actual != test.expected {
			t.Errorf("%+v waits for the examination: %t", test, actual)
		}
	}
	r.objects.Hook = nil
	f.applyCommand(f.examineKeptSeries())
	f.writeReading("power", 6, row.IntValue(1))
	f.requireDays("power", append([]int64{6}, slices.Repeat([]int64{20}, tieredRowsPerDay)...)...)
}
