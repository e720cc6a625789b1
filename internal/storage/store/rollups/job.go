package rollups

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/failpoint"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// job writes up to one rollup file per level from one version, and commits them together.
type job struct {
	ctx      context.Context
	planner  *Planner
	versions *manifest.VersionSet
	version  *manifest.Version
	catalog  *catalog.Catalog
	reader   *Reader
	buffers  memory.Reservation
	space    Space
	outputs  [segment.LevelFinal + 1]*outputFile

	directions map[segment.SeriesID]bool
	collector  recordCollector
	piece      row.TimeRange // The result of choosePiece, or empty.
}

// Space is the disk space for the files of a task.
type Space struct {
	*diskspace.Reservation
	// InitialBytes are reserved before the first file. The size of rollups is not known in advance, so the rest is reserved as they grow.
	InitialBytes int64
}

// outputFile is a rollup file that is being written.
type outputFile struct {
	number uint64
	file   vfs.File // Nil once it is finished.
	writer segment.RollupWriter
	stored *manifest.Rollup
}

// Run performs a task, and then drops the files that it did not commit. reader must have the version for which the task
// was planned, and no memtables. Calls must not overlap.
func (p *Planner) Run(ctx context.Context, reader *Reader, work Task, space Space) (err error) {
	job := &job{ctx: ctx, planner: p, versions: reader.versions, version: reader.version, catalog: reader.layers.State().Catalog, reader: reader, space: space}
	job.buffers = p.Memory.NewReservation(memory.Maintenance)
	defer job.buffers.Release()
	job.piece = segment.NoTime
	job.allowObjectReads()
	job.directions, err = Directions(job.version.Rollups.Directions).selectSeries(job.catalog)
	if err == nil {
		err = work(job)
	}
	for _, output := range job.outputs {
		if output != nil && output.stored == nil {
			_ = job.finishOutput(output, err) // The file is dropped.
		}
		if output != nil {
			job.versions.UnpinFile(&output.stored.StoredFile)
		}
	}
	if job.noteObjectError(err) && job.piece != segment.NoTime {
		p.deferDays(job.piece)
		return nil
	}
	if errors.Is(err, segment.ErrCorruption) && job.version.Rollups.HasDamagedDerived() {
		job.versions.HasDamagedRollups.Store(true) // The next job drops the file.
		p.Logger.Error("a damaged rollup file is rebuilt", "error", err)
		return nil
	}
	return err
}

// beginOutput starts the file of a level. days matters for a final file only.
func (j *job) beginOutput(level segment.Level, days row.TimeRange, tileBytes int) error {
	if err := j.space.Require(j.space.InitialBytes); err != nil {
		return err
	}
	j.space.InitialBytes = 0
	number, err := j.versions.AllocateRollupNumber()
	if err != nil {
		return err
	}
	file, err := j.versions.FileSystem.Create(j.versions.LocateRollup(number))
	if err != nil {
		return err
	}
	output := &outputFile{number: number, file: file}
	output.writer.IsVersion2 = j.planner.Format.Allows(topology.Format6)
	output.writer.Reset(j.space.Track(file), segment.RollupHeader{Level: level, Index: j.version.Durable.Index, Days: days}, tileBytes)
	j.outputs[level] = output
	return nil
}

// finishOutput completes the file unless the job has failed, and hands it to the store's reference counting.
func (j *job) finishOutput(output *outputFile, err error) error {
	var result segment.RollupResult
	if err == nil {
		result, err = output.writer.Finish()
	}
	j.planner.WrittenBytes.Add(result.Size)
	output.stored = j.versions.NewRollup(output.number, result)
	j.versions.AdoptFile(&output.stored.StoredFile)
	return errors.Join(err, output.file.Close())
}

// writeRecords adds records of the current source's field to the file of a level, which it begins if necessary.
func (j *job) writeRecords(level segment.Level, field row.FieldIndex, records []rollup.Record) error {
	if len(records) == 0 {
		return nil
	}
	if j.outputs[level] == nil {
		if err := j.beginOutput(level, segment.NoTime, 0); err != nil {
			return err
		}
	}
	source := j.reader.layers.Source()
	writer := &j.outputs[level].writer
	writer.AddRecords(source, field, xxh3.HashString(j.catalog.FieldName(source, field)), records)
	return cmp.Or(writer.Err(), admission.Yield(j.ctx))
}

// commit makes the files durable, and then changes the rollup set. A level without a file is nil in written.
func (j *job) commit(edit func(next *manifest.RollupSet, current *manifest.Version, written []*manifest.Rollup)) error {
	written := make([]*manifest.Rollup, len(j.outputs))
	for level, output := range j.outputs {
		if output == nil {
			continue
		}
		if err := j.finishOutput(output, nil); err != nil {
			return err
		}
		written[level] = output.stored
	}
	if err := j.versions.FileSystem.SyncDirectory(j.versions.Path); err != nil {
		return err
	}
	failpoint.Reach(failpoint.BeforeRollupSwitch)
	defer failpoint.Reach(failpoint.AfterRollupSwitch)
	return j.versions.CommitRollups(func(next *manifest.RollupSet, current *manifest.Version) { edit(next, current, written) })
}

// visitSources calls visit with all fields of each source, in ascending order, after making it the reader's current one.
func (j *job) visitSources(visit func(catalog.Selection) error) error {
	names := j.catalog
	for source := range names.Sources() {
		selection := catalog.Selection{Source: source, Fields: names.ListStoredFields(source)}
		if len(selection.Fields) == 0 {
			continue
		}
		j.reader.layers.BeginSource(selection)
		j.reader.layers.DeferSegments(len(j.version.Segments))
		if err := cmp.Or(visit(selection), admission.Yield(j.ctx)); err != nil {
			return err
		}
		j.chargeBuffers()
	}
	return nil
}

func (j *job) chargeBuffers() {
	sizeBytes := j.reader.layers.EstimateBytes()
	for _, output := range j.outputs {
		if output != nil {
			sizeBytes += output.writer.SumCapacity()
		}
	}
	j.buffers.Resize(int64(sizeBytes))
}

func (j *job) isDirection(field row.FieldIndex) bool {
	return j.directions[segment.MakeSeriesID(j.reader.layers.Source(), field)]
}

// recordCollector is a scanner that accepts everything, and builds the records of one level.
type recordCollector struct {
	Scanner
	builder rollup.Builder
}

// reset starts to build records of the given width for field.
func (c *recordCollector) reset(field row.FieldIndex, width int64, isDirection bool) {
	if c.VisitReadings == nil {
		c.VisitReadings = c.visitReadings
		c.VisitRecords = c.visitRecords
	}
	c.field = field
	c.MaxWidth = width
	c.Omitted = rollup.FieldDirections
	if isDirection {
		c.Omitted = 0
	}
	c.builder.Reset(width, isDirection)
}

func (c *recordCollector) visitReadings(_ row.FieldIndex, timestamps []int64, values *codec.Column, start, end int) error {
	c.builder.AddReadings(timestamps, values, start, end)
	return nil
}

func (c *recordCollector) visitRecords(_ row.FieldIndex, records []rollup.Record) (int, error) {
	for i := range records {
		c.builder.AddRecord(&records[i])
	}
	return len(records), nil
}

// choosePiece returns the leading whole days of times that hold about one job's share of the stored bytes.
// On a nearly full disk that share is the least possible, so that the piece's readings are freed before the next is written.
func (j *job) choosePiece(times row.TimeRange) row.TimeRange {
	type sample struct{ timestamp, sizeBytes int64 }
	var samples []sample
	for _, stored := range j.version.Segments {
		for _, quantile := range stored.Quantiles {
			samples = append(samples, sample{quantile, stored.DataBytes() / segment.QuantileCount})
		}
	}
	for _, stored := range j.version.Rollups.Finals {
		samples = append(samples, sample{stored.Info.MedianTime, stored.Size})
	}
	samples = slices.DeleteFunc(samples, func(candidate sample) bool { return !times.Contains(candidate.timestamp) })
	slices.SortFunc(samples, func(left, right sample) int { return cmp.Compare(left.timestamp, right.timestamp) })
	remainingBytes := j.planner.computeRollupJobBytes()
	if j.versions.Disk.HasDeficit(diskspace.Optional) {
		remainingBytes = 0
	}
	for _, next := range samples {
		remainingBytes -= next.sizeBytes
		if remainingBytes <= 0 {
			times.Max = segment.LocateBucket(next.timestamp, segment.Day).Max
			break
		}
	}
	j.piece = times
	return times
}
