// Package importer loads CSV, line protocol and Parquet files into a cluster.
// docs/import-export.md describes what it detects.
//
// A sample of each file gives its layout, and a first pass confirms its tags. The file is then parsed in parallel into
// blocks of named rows, each of which is written as a batch with an ID.
package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/juniper-grid/sensorlog/client"
)

// Config describes one import.
type Config struct {
	Paths   []string // "-" is standard input.
	Options Options

	// Client receives the rows. Nil makes a dry run, which needs none of the next four fields.
	Client         *client.Client
	ClusterID      string
	StateDirectory string        // Holds the checkpoints of unfinished imports.
	Restart        bool          // Discard the checkpoint.
	Timeout        time.Duration // For the acknowledgment of each batch.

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
}

// detectLayout fails if any choice is ambiguous.
func detectLayout(in *input, options *Options) (*file, error) {
	content, err := in.openStream()
	if err != nil {
		return nil, err
	}
	defer content.close()
	magic, err := io.ReadAll(io.LimitReader(content, int64(len(parquetMagic))))
	if err != nil {
		return nil, err
	}
	if options.Format == "parquet" || options.Format == "" && string(magic) == parquetMagic {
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
	if options.Format != "line" && annotatedPattern.Match(text) {
		return openAnnotated(in, options)
	}
	if _, isLineProtocol := sampleLineProtocol(text); options.Format == "line" || options.Format == "" && isLineProtocol {
		return openLineProtocol(in, options, text)
	}
	return openCSV(in, options, text)
}

// Run imports the files in order. It writes nothing unless the layout of every file is
// clear. Rejected rows are in the summary, and are not an error.
func Run(ctx context.Context, config Config) (*Summary, error) {
	if err := config.Options.normalize(); err != nil {
		return nil, err
	}
	job := &job{Config: &config, summary: Summary{IsDryRun: config.Client == nil}, duplicates: newDuplicateFinder()}
	for _, path := range config.Paths {
		in, err := openInput(path)
		if err != nil {
			return nil, err
		}
		defer func() { in.file.Close() }() // detectLayout may replace the file.
		detected, err := detectLayout(in, &config.Options)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		fmt.Fprintln(config.Log, path)
		for _, line := range detected.layout {
			fmt.Fprintln(config.Log, " ", line)
		}
		job.files = append(job.files, detected)
		job.totalBytes += in.sizeBytes
	}
	if err := checkIgnoredFlags(job.files, &config.Options); err != nil {
		return nil, err
	}
	if err := checkColumnRoles(job.files); err != nil {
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
	} else if err := job.checkMeasurements(ctx); err != nil { // A resumed import has passed this check, and would find its own series.
		return nil, err
	} else if err := state.create(); err != nil {
		return nil, err
	}
	job.uploader = &uploader{config: &config, checkpoint: state, savedAt: time.Now(), reportRefusal: job.recordRefusal}
	if err := job.processFiles(ctx); err != nil {
		if err = errors.Join(err, state.save()); state.path != "" {
			return nil, fmt.Errorf("%w\nsome rows may be stored; the same command resumes the import", err)
		}
		return nil, fmt.Errorf("%w\nsome rows may be stored", err)
	}
	return &job.summary, state.remove()
}

// job is the state of one call of Run.
type job struct {
	*Config
	files      []*file
	totalBytes int64
	uploader   *uploader // Nil in a dry run.
	duplicates *duplicateFinder
	summary    Summary
}

func (j *job) processFiles(ctx context.Context) error {
	var doneBytes int64
	for _, current := range j.files {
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
	return j.duplicates.compareCandidates(ctx, j.files, &j.summary)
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
	j.summary.RowCount -= refused.Count
	j.summary.ReadingCount -= readingCount
	j.recordRejections(path, refused)
}
