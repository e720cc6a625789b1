// Package importer loads CSV, line protocol and Parquet files into a cluster. docs/import-export.md describes its rules.
//
// Package reader settles the layout of each file, and parses it into blocks of rows. This package passes over those blocks
// to find the series and the duplicates, to compare them with the cluster, and to write each block as a batch with an ID.
package importer

import (
	"context"
	"io"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

// Config describes one import.
type Config struct {
	Paths   []string // "-" is standard input.
	Options reader.Options

	// Client receives the rows. Nil makes a dry run, which needs none of the next five fields.
	Client         *client.Client
	ClusterID      string
	OnConflict     ConflictPolicy
	StateDirectory string        // Holds the checkpoints and the unanswered batches of unfinished imports.
	Restart        bool          // Discard the checkpoint.
	Timeout        time.Duration // For each read, and for the acknowledgment of each batch.

	Log        io.Writer                         // Receives the detected layouts.
	OnProgress func(doneBytes, totalBytes int64) // Optional.
	OnRejected func(reader.Finding)              // Optional; receives every rejected row.
}

// Run imports the files in order. It writes nothing unless the layout of every file is clear,
// and Config.OnConflict settles every conflict. Rejected rows are in the summary, and are not an error.
func Run(ctx context.Context, config Config) (*Summary, error) {
	files, err := reader.OpenFiles(ctx, config.Paths, &config.Options, config.Log)
	if err != nil {
		return nil, err
	}
	defer reader.CloseFiles(files)
	job := newJob(&config, files)
	defer job.duplicates.overwritten.discardRecords()
	if config.Client == nil {
		err = job.surveyFiles(ctx, nil)
	} else {
		err = job.loadFiles(ctx)
	}
	if err != nil {
		return nil, err
	}
	return &job.summary, nil
}
