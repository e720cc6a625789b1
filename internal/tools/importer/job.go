package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

// job is the state of one call of Run.
type job struct {
	*Config
	files      []*reader.File
	index      *seriesIndex
	duplicates *duplicateFinder
	summary    Summary
	// readingCounts holds the number of readings of each file.
	readingCounts []int64
	// mergeErrors holds, by file index, the error that applies unless the cluster already has all readings of that file.
	mergeErrors map[int]error
	refusedRows positionSet
	// definesSeries tells, for each block of all files, whether some series first occurs in it.
	definesSeries []bool
	unsettled     *batchDirectory
	// windowLimit is the number of readings from which a comparison's window is full.
	windowLimit int
	// queryDuration is the time after which a comparison divides the rest of a query.
	queryDuration time.Duration
}

// positionSet is a sparse bit set.
type positionSet map[position]uint64

func (s positionSet) add(at position)           { s[at/64] |= 1 << (at % 64) }
func (s positionSet) contains(at position) bool { return s[at/64]&(1<<(at%64)) != 0 }

func newJob(config *Config, files []*reader.File) *job {
	index := newSeriesIndex()
	return &job{
		Config: config, files: files, index: index, duplicates: newDuplicateFinder(index), windowLimit: maxWindowReadings,
		summary: Summary{IsDryRun: config.Client == nil}, mergeErrors: map[int]error{}, refusedRows: positionSet{},
		queryDuration: min(config.Timeout/4, maxQueryDuration),
	}
}

// visitFileBlocks is one pass over one file. It reports the progress of the pass over all.
func (j *job) visitFileBlocks(ctx context.Context, fileIndex int, visit func(*reader.Block) error) error {
	var doneBytes, totalBytes int64
	for index, current := range j.files {
		if index == fileIndex {
			doneBytes = totalBytes
		}
		totalBytes += current.SizeBytes()
	}
	err := j.files[fileIndex].VisitBlocks(ctx, nil, func(b *reader.Block) error {
		if j.OnProgress != nil && b.EndOffset > 0 {
			j.OnProgress(doneBytes+b.EndOffset, totalBytes)
		}
		return visit(b)
	})
	if err != nil {
		return fmt.Errorf("%s: %w", j.files[fileIndex].Path(), err)
	}
	return nil
}

func (j *job) visitAllBlocks(ctx context.Context, visit func(fileIndex int, b *reader.Block) error) error {
	for fileIndex := range j.files {
		if err := j.visitFileBlocks(ctx, fileIndex, func(b *reader.Block) error { return visit(fileIndex, b) }); err != nil {
			return err
		}
	}
	return nil
}

// surveyFiles finds the series, the rejected rows and the duplicates.
// storedFiles has the files that passed the check of their measurement in an earlier run, and would now find their own series.
func (j *job) surveyFiles(ctx context.Context, storedFiles map[int]bool) error {
	j.readingCounts = make([]int64, len(j.files))
	pathBySeries := map[seriesHash]string{}
	for fileIndex, current := range j.files {
		var set *seriesSet
		if !storedFiles[fileIndex] && current.AssumedMeasurement() != "" && (j.Client != nil || len(j.files) > 1) {
			set = newSeriesSet()
		}
		err := j.visitFileBlocks(ctx, fileIndex, func(b *reader.Block) error {
			j.summary.RowCount += int64(len(b.Lines)) + b.EmptyRowCount
			j.summary.ReadingCount += b.ReadingCount
			j.summary.MissingCount += b.MissingCount
			j.readingCounts[fileIndex] += b.ReadingCount
			j.recordRejections(fileIndex, b.Rejected)
			seriesCount := len(j.index.series)
			j.duplicates.noteBlock(fileIndex, b)
			j.definesSeries = append(j.definesSeries, len(j.index.series) > seriesCount)
			if set != nil {
				set.addBlock(b)
			}
			return nil
		})
		if err == nil && set != nil {
			err = j.checkMeasurement(ctx, fileIndex, set, pathBySeries)
		}
		if err != nil {
			return err
		}
	}
	j.summary.SeriesCount = len(j.index.series)
	return j.duplicates.compareCandidates(ctx, j.files, &j.summary)
}

// loadFiles writes the files to the cluster, or resumes doing so.
func (j *job) loadFiles(ctx context.Context) error {
	if err := j.cancelUnsettledBatches(ctx); err != nil {
		return fmt.Errorf("%w\nthis run wrote nothing; the same command resumes the cancellation, so run it before you correct or delete the readings of that import", err)
	}
	state, isResumed, err := openCheckpoint(ctx, j.Config, j.files)
	if err != nil {
		return err
	}
	if isResumed {
		fmt.Fprintf(j.Log, "Resuming an interrupted import after %d batches; --restart starts anew.\n", state.AcknowledgedCount+len(state.LaterIndexes))
	}
	if err := j.surveyFiles(ctx, state.StoredFiles); err != nil {
		return err
	}
	var stored *comparison
	if j.OnConflict != OverwriteStored || len(j.mergeErrors) > 0 {
		compared, err := j.compareFiles(ctx, state)
		if compared.output != nil {
			defer compared.output.close()
		}
		if err := j.checkComparison(compared, err); err != nil {
			return err
		}
		if j.OnConflict != OverwriteStored {
			stored = compared
		}
	}
	if err := state.create(); err != nil {
		return err
	}
	// An import from a pipe also runs without a writable state directory.
	if j.unsettled, err = createBatchDirectory(j.Config); err != nil && state.path != "" {
		return fmt.Errorf("--state-directory: %w", err)
	}
	defer j.unsettled.release()
	j.summary.SkippedCounts = state.Skipped
	_, err = j.uploadFiles(ctx, state, state, stored, &j.summary.SkippedCounts)
	if err == nil && isResumed {
		err = j.rewriteAbsentReadings(ctx, state)
	}
	if err == nil && len(j.refusedRows) > 0 {
		err = j.recountStoredRows(ctx)
	}
	if err != nil {
		return j.explainFailure(errors.Join(err, state.save()), state)
	}
	return state.remove()
}

// explainFailure adds to err what the import has left behind, and how to continue.
func (j *job) explainFailure(err error, state *checkpoint) error {
	command := "the same command"
	if j.Restart {
		command += " without --restart"
	}
	switch {
	case errors.Is(err, client.ErrClusterReplaced):
		return fmt.Errorf("%w\nthe new cluster may lack rows that were stored; the same command imports the files into it", err)
	case state.path == "" && j.unsettled.hasBatches():
		return fmt.Errorf("%w\nsome rows may be stored, now or later; the next import cancels the unanswered ones, so run it before you correct or delete them", err)
	case state.path == "":
		return fmt.Errorf("%w\nsome rows may be stored", err)
	case j.unsettled.hasBatches():
		return fmt.Errorf("%w\nsome rows may be stored, now or later; %s resumes the import, so run it before you correct or delete them", err, command)
	}
	return fmt.Errorf("%w\nsome rows may be stored; %s resumes the import", err, command)
}

// rewriteAbsentReadings ends a resumed import. Neither the checkpoint nor a batch ID shows that a reading of an earlier attempt
// was deleted since, so it compares all blocks, and writes the absent readings under new batch IDs.
func (j *job) rewriteAbsentReadings(ctx context.Context, state *checkpoint) error {
	progress := newCheckpoint()
	compared, err := j.compareFiles(ctx, progress)
	if compared.output != nil {
		defer compared.output.close()
	}
	if isForbidden(err) && j.OnConflict == OverwriteStored {
		return fmt.Errorf("every batch has been written, but finding readings that were deleted since the interruption needs the role read; "+
			"give a token with that role, or --restart to overwrite every reading again: %w", err)
	}
	if err != nil {
		return fmt.Errorf("comparing with the stored values: %w", err)
	}
	acceptedCount := j.summary.ReadingCount
	sentCount, err := j.uploadFiles(ctx, state, progress, compared, &SkippedCounts{})
	j.summary.RewrittenCount = sentCount - (acceptedCount - j.summary.ReadingCount) // recordRefusal lowers ReadingCount.
	return err
}

// checkComparison takes the results of compareFiles, and fails unless the import may write.
func (j *job) checkComparison(compared *comparison, err error) error {
	switch {
	case isForbidden(err):
		return fmt.Errorf("the comparison with the stored values needs the role read; --on-conflict overwrite writes without it: %w", err)
	case err != nil:
		return fmt.Errorf("comparing with the stored values: %w\nthis run wrote nothing; the same command resumes the import", err)
	}
	for _, fileIndex := range slices.Sorted(maps.Keys(j.mergeErrors)) {
		if compared.equalCounts[fileIndex] < j.readingCounts[fileIndex] {
			return j.mergeErrors[fileIndex]
		}
	}
	if compared.conflicts.Count > 0 && j.OnConflict != KeepStored && j.OnConflict != OverwriteStored {
		return compared.newConflictError("so this run wrote nothing")
	}
	return nil
}

// uploadFiles writes the blocks that progress does not count, without the refused rows and the readings found by stored, which may be nil.
// It adds the latter to skipped, and returns the number of readings that it sent.
func (j *job) uploadFiles(ctx context.Context, state, progress *checkpoint, stored *comparison, skipped *SkippedCounts) (sentCount int64, err error) {
	sender := &uploader{config: j.Config, checkpoint: state, progress: progress, unsettled: j.unsettled, reportRefusal: j.recordRefusal}
	var otherWrites *recheck
	if stored != nil && progress == state { // The last pass of a resumed import reports no conflicts.
		otherWrites = newRecheck(stored)
	}
	blockIndex := -1
	err = j.visitAllBlocks(ctx, func(fileIndex int, b *reader.Block) (err error) {
		if blockIndex++; progress.isAcknowledged(blockIndex) {
			return nil
		}
		omitted := &omissions{mask: newReadingMask(b)}
		if stored != nil && stored.output != nil {
			if omitted, err = stored.output.readBlock(b); err != nil {
				return err
			}
		}
		if err := j.duplicates.markOverwritten(fileIndex, b, omitted.mask); err != nil {
			return err
		}
		if otherWrites != nil {
			if err := otherWrites.omitNewlyStored(ctx, fileIndex, b, omitted); err != nil {
				return err
			}
		}
		omitted.OverwrittenCount = omitted.mask.countReadings() - omitted.EqualCount - omitted.KeptCount
		skipped.add(omitted.SkippedCounts)
		j.markRefused(fileIndex, b, omitted.mask)
		removeReadings(b, omitted.mask)
		for _, fieldCount := range b.FieldCounts {
			sentCount += int64(fieldCount)
		}
		return sender.sendBlock(ctx, b, &pendingBlock{index: blockIndex, fileIndex: fileIndex, definesSeries: j.definesSeries[blockIndex], skipped: omitted.SkippedCounts})
	})
	if err == nil {
		err = sender.awaitAll(ctx)
	}
	if err != nil {
		sender.recordFinishedBlocks(ctx, err)
	}
	return sentCount, err
}

// markRefused adds to mask the readings of the rows that the cluster has refused in this run, so that each is reported once.
func (j *job) markRefused(fileIndex int, b *reader.Block, mask readingMask) {
	firstReading := 0
	for rowIndex, fieldCount := range b.FieldCounts {
		if j.refusedRows.contains(newPosition(fileIndex, b.Lines[rowIndex])) {
			for fieldIndex := range int(fieldCount) {
				mask.add(firstReading + fieldIndex)
			}
		}
		firstReading += int(fieldCount)
	}
}

func (j *job) recordRejections(fileIndex int, rejected reader.Findings) {
	path := j.files[fileIndex].Path()
	addFindings(&j.summary.Rejected, path, rejected)
	for _, finding := range rejected.Examples {
		finding.Path = path
		if j.OnRejected != nil {
			j.OnRejected(finding)
		}
	}
}

func (j *job) recordRefusal(fileIndex int, refused reader.Findings, readingCount int64) {
	for _, finding := range refused.Examples {
		j.refusedRows.add(newPosition(fileIndex, finding.Line))
	}
	j.summary.RowCount -= refused.Count
	j.summary.ReadingCount -= readingCount
	j.recordRejections(fileIndex, refused)
}

// recountStoredRows reads the files again after the cluster has refused rows. It counts neither those, nor what a later
// row overwrites: such a reading is never sent, so it is not stored if the later row is refused.
func (j *job) recountStoredRows(ctx context.Context) error {
	j.summary.ReadingCount -= j.summary.OverwrittenCount
	storedSeries := map[uint32]bool{}
	err := j.visitAllBlocks(ctx, func(fileIndex int, b *reader.Block) error {
		overwritten := newReadingMask(b)
		if err := j.duplicates.markOverwritten(fileIndex, b, overwritten); err != nil {
			return err
		}
		rowCount := len(b.Lines)
		removeReadings(b, overwritten)
		j.summary.RowCount -= int64(rowCount - len(b.Lines))
		for line, current := range b.AllRows() {
			if j.refusedRows.contains(newPosition(fileIndex, line)) {
				continue
			}
			for _, index := range j.index.resolveRow(current) {
				storedSeries[index] = true
			}
		}
		return nil
	})
	j.summary.SeriesCount = len(storedSeries)
	return err
}
