// Package importer loads CSV, line protocol and Parquet files into a cluster.
// docs/import-export.md describes what it detects.
//
// Before anything is written, each file is read completely to settle its layout. Later passes parse it in parallel into
// blocks of named rows: to find its series and duplicates, to compare it with the cluster, and to write each block as a batch with an ID.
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

	// Client receives the rows. Nil makes a dry run, which needs none of the next five fields.
	Client         *client.Client
	ClusterID      string
	OnConflict     ConflictPolicy
	StateDirectory string        // Holds the checkpoints of unfinished imports.
	Restart        bool          // Discard the checkpoint.
	Timeout        time.Duration // For each read, and for the acknowledgment of each batch.

	Log        io.Writer                         // Receives the detected layouts.
	OnProgress func(doneBytes, totalBytes int64) // Optional.
	OnRejected func(Finding)                     // Optional; receives every rejected row.
}

// file is an input with a known layout.
type file struct {
	input  *input
	source source
	schema *Schema
	layout []string // For the user.
	table  *table   // Nil for line protocol and annotated CSV.
	// overriddenLabels is set if table is nil. It holds the names of the flags' labels that no row has with the flag's value.
	overriddenLabels map[string]bool
}

// detectLayout makes every decision about a file, and fails if one is ambiguous.
func detectLayout(in *input, flags *Options) (*file, error) {
	options, err := flags.applySchema()
	if err != nil {
		return nil, err
	}
	in.isGrowing = options.Growing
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

// openFiles normalizes options, and writes each layout to log. Unless it fails, the caller calls closeFiles.
func openFiles(ctx context.Context, paths []string, options *Options, log io.Writer) (_ []*file, err error) {
	if err := options.normalize(); err != nil {
		return nil, err
	}
	var files []*file
	defer func() {
		if err != nil {
			closeFiles(files)
		}
	}()
	for _, path := range paths {
		detected, err := openFile(ctx, path, options)
		if err != nil {
			if len(paths) > 1 && strings.Contains(err.Error(), " --") {
				err = fmt.Errorf("%w; import this file alone unless the flag is right for all files", err)
			}
			return nil, err
		}
		files = append(files, detected)
		fmt.Fprintln(log, path)
		for _, line := range detected.layout {
			fmt.Fprintln(log, " ", line)
		}
		if line := detected.input.unterminatedLine.Load(); line > 0 && options.Growing {
			fmt.Fprintf(log, "  line %d has no line break, and is omitted\n", line)
		} else if line > 0 {
			fmt.Fprintf(log, "  line %d has no line break; if the file is still being written, give --growing to omit that line\n", line)
		}
	}
	precision := options.Precision
	if options.Schema != nil {
		precision = cmp.Or(precision, options.Schema.Precision)
	}
	return files, cmp.Or(checkIgnoredFlags(files, options), checkColumnRoles(files), checkFileUnits(files, precision))
}

func closeFiles(files []*file) {
	for _, current := range files {
		current.input.file.Close()
	}
}

// Run imports the files in order. It writes nothing unless the layout of every file is clear,
// and Config.OnConflict settles every conflict. Rejected rows are in the summary, and are not an error.
func Run(ctx context.Context, config Config) (*Summary, error) {
	files, err := openFiles(ctx, config.Paths, &config.Options, config.Log)
	if err != nil {
		return nil, err
	}
	defer closeFiles(files)
	job := newJob(&config, files)
	if config.Client == nil {
		err = job.surveyFiles(ctx, true)
	} else {
		err = job.loadFiles(ctx)
	}
	if err != nil {
		return nil, err
	}
	return &job.summary, nil
}
