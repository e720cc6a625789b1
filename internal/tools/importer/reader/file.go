// Package reader settles the layout of a CSV, line protocol or Parquet file, and parses it in parallel into blocks of named rows.
// It reads a file completely before it decides, and fails with the name of a flag where the file is ambiguous. It never contacts a cluster.
package reader

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// File is an input with a known layout.
type File struct {
	input  *input
	source source
	schema *Schema
	layout []string // For the user.
	table  *table   // Nil for line protocol and annotated CSV.
	// overriddenLabels is set if table is nil. It holds the names of the flags' labels that no row has with the flag's value.
	overriddenLabels map[string]bool
}

// Path returns the path as the user gave it.
func (f *File) Path() string { return f.input.path }

// SizeBytes returns the stored size, to which Block.EndOffset refers.
func (f *File) SizeBytes() int64 { return f.input.sizeBytes }

// ModifiedAt returns the modification time that the file had when it was opened.
func (f *File) ModifiedAt() time.Time { return f.input.modifiedAt }

// IsPipe reports whether Path cannot give the same content again.
func (f *File) IsPipe() bool { return f.input.isPipe || f.input.path == "-" }

// AssumedMeasurement returns the file's name if that serves as the measurement because nothing states one, and otherwise "".
func (f *File) AssumedMeasurement() string {
	if f.table == nil {
		return ""
	}
	return f.table.assumedMeasurement
}

// IsDeviceTag reports whether a tag of a table tells its device from those of other files. A tag such as farm or Code does not.
func (f *File) IsDeviceTag(name string) bool {
	return f.table != nil && !isSharedSourceName(name) && slices.ContainsFunc(f.table.labels, func(label labelPlan) bool {
		isAdded := label.column < 0
		return label.name == name && (isAdded || isSourceName(name))
	})
}

// detectLayout makes every decision about a file, and fails if one is ambiguous.
func detectLayout(in *input, flags *Options) (*File, error) {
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
func openFile(ctx context.Context, path string, options *Options) (*File, error) {
	type result struct {
		file *File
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

// OpenFiles normalizes options, and writes each layout to log. Unless it fails, the caller calls CloseFiles.
func OpenFiles(ctx context.Context, paths []string, options *Options, log io.Writer) (_ []*File, err error) {
	if err := options.normalize(); err != nil {
		return nil, err
	}
	var files []*File
	defer func() {
		if err != nil {
			CloseFiles(files)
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

// CloseFiles closes the results of OpenFiles.
func CloseFiles(files []*File) {
	for _, current := range files {
		current.input.file.Close()
	}
}
