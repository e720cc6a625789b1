package store

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// When readings expire before their rollups do, a merge replaces them with an archive: for each series and day,
// the 10-minute summaries of that day in all segments. No write can follow below the floor, so an archived day
// is final and equal on all replicas. It overrides whatever readings of that day other segments still hold.
//
// An archived day is stored as a string reading at the start of the day, in the source with the bit
// segment.ArchiveSource. So merges, transfers and tombstones treat it like any other reading.

// minArchivedRowsPerBucket keeps sparser readings, hidden, because their summaries would be larger.
const minArchivedRowsPerBucket = 8

// archiveTask lists the series and days of one source from which a merge removed readings.
type archiveTask struct {
	selection catalog.Selection
	days      []int64
}

// archiver produces the archive sources of one merge. They follow all other sources in the file.
type archiver struct {
	snapshot *Snapshot
	tasks    []archiveTask // Ascending by source.

	current archiveTask
	input   mergeInput
	reader  *Reader
	encoder rollup.Encoder
}

// expireRows returns the number of leading rows that the caller removes from block, and schedules their archive.
func (a *archiver) expireRows(source row.SourceID, block *segment.Block, floors segment.Floors) int {
	if block.Timestamps[0] >= floors.Readings {
		return 0
	}
	start, _ := slices.BinarySearch(block.Timestamps, floors.Rollups)
	end, _ := slices.BinarySearch(block.Timestamps, floors.Readings)
	archived := block.Timestamps[start:end]
	if source&segment.ArchiveSource != 0 || len(archived) == 0 ||
		len(archived) < minArchivedRowsPerBucket*segment.CountBuckets(archived, segment.TenMinutes) {
		return start
	}
	if len(a.tasks) == 0 || a.tasks[len(a.tasks)-1].selection.Source != source {
		a.tasks = append(a.tasks, archiveTask{selection: catalog.Selection{Source: source}})
	}
	task := &a.tasks[len(a.tasks)-1]
	for i := range block.Columns {
		task.selection.Fields = insertSorted(task.selection.Fields, block.Columns[i].Field)
	}
	for len(archived) > 0 {
		day := segment.LocateBucket(archived[0], segment.Day)
		_, count := segment.FindRows(archived, day)
		task.days, archived = insertSorted(task.days, day.Min), archived[count:]
	}
	return end
}

func insertSorted[Element int64 | row.FieldIndex](sorted []Element, element Element) []Element {
	if index, found := slices.BinarySearch(sorted, element); !found {
		return slices.Insert(sorted, index, element)
	}
	return sorted
}

// peekSource returns the next archive source that has new days.
func (a *archiver) peekSource() (source row.SourceID, found bool) {
	if len(a.tasks) == 0 {
		return 0, false
	}
	return a.tasks[0].selection.Source | segment.ArchiveSource, true
}

func (a *archiver) beginSource() *mergeInput {
	if a.reader == nil {
		a.reader = a.snapshot.NewReader()
	}
	a.current, a.tasks, a.input.loader = a.tasks[0], a.tasks[1:], a
	return &a.input
}

func (a *archiver) countBlocks() int { return len(a.current.days) }

// loadBlock summarizes the next day. A series without numeric readings gets an empty string, which still
// overrides the readings that the removed ones had overwritten.
func (a *archiver) loadBlock(block *segment.Block) error {
	day, fields := segment.LocateBucket(a.current.days[0], segment.Day), a.current.selection.Fields
	a.current.days = a.current.days[1:]
	block.Reset()
	block.Timestamps = append(block.Timestamps, day.Min)
	var starts []int64
	var summaries []rollup.Summary
	addColumn := func() {
		var encoded []byte
		if len(summaries) > 0 {
			encoded = segment.AppendSummaryList(&a.encoder, nil, starts, summaries)
		}
		block.AddColumn(fields[0]).Values.Append(row.StringValue(encoded))
		fields, starts, summaries = fields[1:], starts[:0], summaries[:0]
	}
	err := a.reader.Summarize(a.current.selection, day, segment.TenMinutes,
		func(field row.FieldIndex, start int64, summary *rollup.Summary) error {
			for fields[0] != field {
				addColumn()
			}
			starts, summaries = append(starts, start), append(summaries, *summary)
			return nil
		})
	for len(fields) > 0 {
		addColumn()
	}
	return err
}

// sendArchived sends one field's summaries within times, which is below the readings floor, to output.
// It uses readings for the days that are not archived.
func (r *Reader) sendArchived(field row.FieldIndex, times row.TimeRange, output sink) error {
	if r.archiveReader == nil {
		r.archiveReader = r.snapshot.NewReader()
	}
	var decoder rollup.Decoder
	var starts []int64
	var summaries []rollup.Summary
	next := times.Min // Everything before it was sent.
	selection := catalog.Selection{Source: r.source | segment.ArchiveSource, Fields: []row.FieldIndex{field}}
	days := row.TimeRange{Min: rollup.BucketStart(times.Min, segment.Day), Max: times.Max}
	err := r.archiveReader.readLayers(selection, days, 0, func(_ row.FieldIndex, days []int64, values *codec.Column) (err error) {
		for i, day := range days {
			if next < day {
				if err := r.mergeField(field, row.TimeRange{Min: next, Max: day - 1}, output); err != nil {
					return err
				}
			}
			next, summaries = segment.LocateBucket(day, segment.Day).Max+1, summaries[:0]
			if encoded := values.Value(i).Text; len(encoded) > 0 {
				if starts, summaries, err = segment.DecodeSummaryList(&decoder, starts[:0], summaries, encoded); err != nil {
					return err
				}
			}
			within := slices.DeleteFunc(summaries, func(summary rollup.Summary) bool { return !times.Contains(summary.FirstTimestamp) })
			if count, err := output.addSummaries(within); err != nil {
				return err
			} else if count < len(within) {
				return r.snapshot.floors.ReportSplitRollup()
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.mergeField(field, row.TimeRange{Min: next, Max: times.Max}, output)
}
