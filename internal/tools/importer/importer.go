// Package importer loads CSV, line protocol and Parquet files into a cluster.
// docs/import-export.md describes what it detects.
//
// Before anything is written, each file is read completely to settle its layout. The file is then parsed in parallel into
// blocks of named rows, each of which is written as a batch with an ID.
package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/client"
)

// Config describes one import.
type Config struct {
	Paths   []string // "-" is standard input.
	Options Options

	// Client receives the rows. Nil makes a dry run, which needs none of the next six fields.
	Client           *client.Client
	ClusterID        string
	OriginClusterIDs []string      // The ClusterID of each cluster from whose backups this one descends.
	StateDirectory   string        // Holds the checkpoints of unfinished imports, and the receipts of all.
	Restart          bool          // Discard the checkpoint, and overwrite later corrections.
	Timeout          time.Duration // For the acknowledgment of each batch.
	// FetchReadingsFloor returns the time before which retention has removed all readings, or the zero time.
	FetchReadingsFloor func(context.Context) (time.Time, error)

	Log        io.Writer                         // Receives the detected layouts.
	OnProgress func(doneBytes, totalBytes int64) // Optional.
	OnRejected func(Finding)                     // Optional; receives every rejected row.
}

// file is an input with a known layout.
type file struct {
	input  *input
	source source
	layout []string // For the user.
	table  *table   // Nil for line protocol and annotated CSV.
	// overriddenLabels is set if table is nil. It holds the names of the flags' labels that no row has with the flag's value.
	overriddenLabels map[string]bool
	timeLengths      cutTimeDetector // Set if table is nil.
}

// detectLayout fails if any choice is ambiguous.
func detectLayout(in *input, options *Options) (*file, error) {
	content, err := in.openStream()
	if err != nil {
		return nil, err
	}
	defer content.close()
	magic, err := io.ReadAll(io.LimitReader(content, int64(len(parquetMagic)+1)))
	if err != nil {
		return nil, err
	}
	if options.Format == "parquet" || options.Format == "" && isParquetStart(magic) {
		if content.isCompressed { // Parquet needs random access.
			if err := in.replaceWithCopy(io.MultiReader(bytes.NewReader(magic), content)); err != nil {
				return nil, err
			}
		}
		return openParquet(in, options)
	}
	text, err := in.readFirstChunk(options.Encoding)
	if err != nil {
		return nil, err
	}
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, errors.New("the file is empty")
	}
	if options.Format != "line" {
		if start, err := findExportStart(in, options, text); err != nil {
			return nil, err
		} else if start != nil {
			return openCSV(in, options, start)
		}
	}
	if options.Format == "line" || options.Format == "" && isLineProtocol(text) {
		return openLineProtocol(in, options)
	}
	if annotatedPattern.Match(text) {
		return openAnnotated(in, options)
	}
	start, err := findHeader(text, options)
	if err != nil {
		return nil, err
	}
	return openCSV(in, options, start)
}

// isParquetStart tells Parquet, whose magic precedes a binary header, from text that starts with a name like PAR1.
func isParquetStart(start []byte) bool {
	rest, found := bytes.CutPrefix(start, []byte(parquetMagic))
	return found && len(rest) > 0 && rest[0] < ' ' && rest[0] != '\t'
}

// openFile returns as soon as ctx ends, although a read from a pipe cannot be interrupted.
func openFile(ctx context.Context, path string, options *Options) (*file, error) {
	type result struct {
		file *file
		err  error
	}
	results := make(chan result)
	go func() {
		var opened result
		in, err := openInput(path)
		if opened.err = err; err == nil {
			if opened.file, err = detectLayout(in, options); err != nil {
				opened.err = fmt.Errorf("%s: %w", path, err)
				in.file.Close()
			}
		}
		select {
		case results <- opened:
		case <-ctx.Done():
			if opened.err == nil {
				in.file.Close()
			}
		}
	}()
	select {
	case opened := <-results:
		return opened.file, opened.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Run imports the files in order. It writes nothing unless the layout of every file is
// clear. Rejected rows are in the summary, and are not an error.
func Run(ctx context.Context, config Config) (*Summary, error) {
	if err := config.Options.normalize(); err != nil {
		return nil, err
	}
	job := &job{
		Config: &config, summary: Summary{IsDryRun: config.Client == nil}, duplicates: newDuplicateFinder(),
		refusedLines: map[string]lineSet{}, incompletePaths: map[string]bool{},
	}
	for _, path := range config.Paths {
		detected, err := openFile(ctx, path, &config.Options)
		if err != nil {
			if len(config.Paths) > 1 && strings.Contains(err.Error(), " --") {
				err = fmt.Errorf("%w; import this file alone unless the flag is right for all files", err)
			}
			return nil, err
		}
		defer detected.input.file.Close()
		fmt.Fprintln(config.Log, path)
		for _, line := range detected.layout {
			fmt.Fprintln(config.Log, " ", line)
		}
		job.files = append(job.files, detected)
		job.totalBytes += detected.input.sizeBytes
	}
	if err := checkIgnoredFlags(job.files, &config.Options); err != nil {
		return nil, err
	}
	if err := cmp.Or(checkColumnRoles(job.files), checkFileUnits(job.files, config.Options.Precision)); err != nil {
		return nil, err
	}
	if config.Client == nil {
		if err := job.checkMeasurements(ctx); err != nil {
			return nil, err
		}
		return &job.summary, job.processFiles(ctx)
	}
	state, isResumed, err := openCheckpoint(&config, job.files)
	if err != nil {
		return nil, err
	}
	if isResumed {
		fmt.Fprintf(config.Log, "Resuming an interrupted import after %d batches; --restart starts anew.\n", state.AcknowledgedCount)
		if err := job.refreshCorrections(ctx, state); err != nil {
			return nil, err
		}
	} else if err := job.checkMeasurements(ctx); err != nil { // A resumed import has passed this check, and would find its own series.
		return nil, err
	} else if err := job.checkRepetition(ctx, state); err != nil {
		return nil, err
	} else if err := state.create(); err != nil {
		return nil, err
	}
	job.uploader = &uploader{config: &config, checkpoint: state, savedAt: time.Now(), reportRefusal: job.recordRefusal}
	if err := job.processFiles(ctx); err != nil {
		if err = errors.Join(err, state.save()); state.path != "" {
			command := "the same command"
			if config.Restart {
				command += " without --restart"
			}
			return nil, fmt.Errorf("%w\nsome rows may be stored; %s resumes the import", err, command)
		}
		return nil, fmt.Errorf("%w\nsome rows may be stored", err)
	}
	err = errors.Join(job.saveCompletions(state), state.remove())
	if err == nil && state.IsRestart {
		err = job.removeRestoredValues(ctx)
	}
	return &job.summary, err
}

// job is the state of one call of Run.
type job struct {
	*Config
	files        []*file
	totalBytes   int64
	uploader     *uploader // Nil in a dry run.
	duplicates   *duplicateFinder
	overwrites   overwriteFilter
	summary      Summary
	refusedLines map[string]lineSet // By path.
	// incompletePaths holds the files with a row that the cluster has refused although it has not expired.
	incompletePaths map[string]bool
}

func (j *job) processFiles(ctx context.Context) error {
	var doneBytes int64
	for fileIndex, current := range j.files {
		path := current.input.path
		err := current.visitBlocks(ctx, nil, func(b *block) error {
			j.summary.RowCount += int64(len(b.lines)) + b.emptyRowCount
			j.summary.ReadingCount += b.readingCount
			j.summary.MissingCount += b.missingCount
			j.recordRejections(path, b.rejected)
			j.duplicates.noteBlock(current, b)
			if j.OnProgress != nil && b.endOffset > 0 {
				j.OnProgress(doneBytes+b.endOffset, j.totalBytes)
			}
			if j.uploader == nil {
				return nil
			}
			j.summary.CorrectedCount += b.removeCorrected(j.uploader.checkpoint.Corrections)
			j.overwrites.removeOverwritten(fileIndex, b)
			return j.uploader.sendBlock(ctx, path, b)
		})
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		doneBytes += current.input.sizeBytes
	}
	if j.uploader != nil {
		if err := j.uploader.awaitAll(ctx); err != nil {
			return err
		}
	}
	err := j.duplicates.compareCandidates(ctx, j.files, &j.summary)
	if err == nil && len(j.refusedLines) > 0 {
		j.summary.SeriesCount, err = j.countStoredSeries(ctx)
	}
	return err
}

func (j *job) recordRejections(path string, rejected Findings) {
	j.summary.Rejected.addFrom(path, rejected)
	for _, finding := range rejected.Examples {
		finding.Path = path
		if j.OnRejected != nil {
			j.OnRejected(finding)
		}
	}
}

func (j *job) recordRefusal(path string, refused Findings, readingCount int64) {
	if j.refusedLines[path] == nil {
		j.refusedLines[path] = lineSet{}
	}
	for _, finding := range refused.Examples {
		j.refusedLines[path].add(finding.Line)
		if finding.Message != retentionReason {
			j.incompletePaths[path] = true
		}
	}
	j.summary.RowCount -= refused.Count
	j.summary.ReadingCount -= readingCount
	j.recordRejections(path, refused)
}
