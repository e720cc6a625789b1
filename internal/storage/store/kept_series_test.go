package store

import (
	"math"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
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
	requireNoError(f.t, snapshot.NewReader().Read(selection, row.AllTime, func(_ row.FieldIndex, timestamps []int64, _ *codec.Column) error {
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

func TestExaminationDoesNotCountAsADeletionOfRefusedRows(t *testing.T) {
	for _, rollupsFloor := range []int64{math.MinInt64, 2 * segment.Day} {
		f := keepFixture{openReplica(t, memfs.New(), makeSmallOptions()), t}
		f.applyCommand(encodeNamedRows(row.BatchHeader{}, 20*segment.Day, "t0"))
		f.applyCommand(EncodeRetention(10*segment.Day, rollupsFloor))
		f.applyCommand(EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{`{turbine="t0"}`}}))
		f.applyCommand(f.examineKeptSeries())
		_, rows, err := row.ParseBatch(encodeNamedRows(row.BatchHeader{}, 5*segment.Day, "t0"))
		requireNoError(t, err)
		requireUnstoredRows := func(expected ...int) {
			t.Helper()
			for range 2 {
				if actual, err := f.FindUnstoredRows(t.Context(), rows); err != nil || !slices.Equal(actual, expected) {
					t.Fatalf("unstored rows = %v with error %v, expected %v", actual, err, expected)
				}
				f.compactFiles()
			}
		}
		requireUnstoredRows(0)
		deletion, err := EncodeDeletion([]string{`{turbine="t0"}`}, row.TimeRange{Min: 5 * segment.Day, Max: 6*segment.Day - 1})
		requireNoError(t, err)
		f.applyCommand(deletion)
		requireUnstoredRows()
	}
}

// A deletion below the floor of its series has removed no reading, so it does not explain why a row is missing.
func TestDeletionBelowASeriesFloorDoesNotConfirmRefusedRows(t *testing.T) {
	for _, times := range []row.TimeRange{row.AllTime, {Min: 4 * segment.Day, Max: 10*segment.Day - 1}} {
		f := keepFixture{openReplica(t, memfs.New(), makeSmallOptions()), t}
		f.applyCommand(encodeNamedRows(row.BatchHeader{}, 4*segment.Day, "t0"))
		f.applyCommand(encodeNamedRows(row.BatchHeader{}, 20*segment.Day, "t0"))
		f.applyCommand(EncodeRetention(10*segment.Day, math.MinInt64))
		selectors := []string{`{turbine="t0"}`, `{turbine=~"t.*"}`}
		f.applyCommand(EncodeKeep(keep.Declaration{Version: 1, Selectors: selectors[:1]}))
		f.applyCommand(f.examineKeptSeries())
		command := encodeNamedRows(row.BatchHeader{}, 5*segment.Day, "t0")
		_, rows, err := row.ParseBatch(command)
		requireNoError(t, err)
		if expired := f.FindExpiredRows(rows, math.MinInt64); len(expired) != 1 {
			t.Fatalf("expired rows = %v, expected [0]", expired)
		}
		f.deleteSeries(t, selectors[0], times)
		if times != row.AllTime { // The series remains, so only another examination lowers its floor.
			f.applyCommand(EncodeKeep(keep.Declaration{Version: 2, Selectors: selectors}))
			f.applyCommand(f.examineKeptSeries())
		}
		if expired := f.FindExpiredRows(rows, math.MinInt64); len(expired) != 0 {
			t.Fatalf("after the deletion of %v, expired rows = %v, expected none", times, expired)
		}
		requireUnstoredRows := func(expected ...int) {
			t.Helper()
			for range 2 {
				if actual, err := f.FindUnstoredRows(t.Context(), rows); err != nil || !slices.Equal(actual, expected) {
					t.Errorf("after the deletion of %v, unstored rows = %v with error %v, expected %v", times, actual, err, expected)
				}
				f.compactFiles()
			}
		}
		requireUnstoredRows(0)
		f.applyCommand(command)
		f.deleteSeries(t, selectors[0], times)
		requireUnstoredRows()
	}
}

// The retry of a forgotten batch looks like an import of history, which a selector admits after a deletion.
func TestLaterSelectorDoesNotRestoreExpiredBatchIDs(t *testing.T) {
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
		if expired := f.FindExpiredRows(rows, math.MinInt64); len(expired) > 0 {
			t.Fatalf("the deleted rows %v are expired, expected none", expired)
		}
		state, _, err := f.Batches().FindOnDisk(header.Key)
		requireNoError(t, err)
		if isKnown := state != dedup.Absent; isKnown != hasEarlierSelector {
			t.Fatalf("the batch ID is known: %v, expected %v", isKnown, hasEarlierSelector)
		}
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
