// Package spool buffers parts of answers in temporary files, within one limit for the process.
package spool

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
)

// MaxTotalBytes bounds all files together.
const MaxTotalBytes = 4 << 30

// ErrLimit means that the files of the process have no room for more data.
var ErrLimit = errors.New("the temporary files of answers exceed their limit")

// TotalBytes is the size of all files of the process.
var TotalBytes atomic.Int64

// ErrNoSpace means that a file would take the space that a deletion needs.
var ErrNoSpace = errors.New("the data directory's disk has no room for the temporary file of an answer")

// Disk is the allocator of the volume of os.TempDir if the node's data is there too, or else nil.
var Disk atomic.Pointer[diskspace.Allocator]

// File is an unlinked temporary file. The zero value is empty. Its owner must call Close.
type File struct {
	file      *os.File
	sizeBytes int64
}

// Append adds data, unless TotalBytes would exceed maxTotalBytes. After an error the content is unchanged.
func (f *File) Append(data []byte, maxTotalBytes int64) (err error) {
	if disk := Disk.Load(); disk != nil {
		// Reads must outlast the refusal of batches, so they have the next higher priority.
		space, err := disk.Reserve(diskspace.Backlog, int64(len(data)))
		if err != nil {
			return fmt.Errorf("%w: %w", ErrNoSpace, err)
		}
		defer space.Release()
	}
	if TotalBytes.Add(int64(len(data))) > maxTotalBytes {
		err = fmt.Errorf("%w of %d bytes per node", ErrLimit, maxTotalBytes)
	} else if f.file == nil {
		if f.file, err = os.CreateTemp("", "sensorlog-answer-"); err == nil {
			err = os.Remove(f.file.Name())
		}
	}
	if err == nil {
		_, err = f.file.WriteAt(data, f.sizeBytes)
	}
	if err != nil {
		TotalBytes.Add(-int64(len(data)))
		return err
	}
	f.sizeBytes += int64(len(data))
	return nil
}

// SizeBytes returns the size of the content.
func (f *File) SizeBytes() int64 { return f.sizeBytes }

// NewReader returns a reader of the current content.
func (f *File) NewReader() *io.SectionReader { return io.NewSectionReader(f.file, 0, f.sizeBytes) }

// Close empties f.
func (f *File) Close() {
	if f.file != nil {
		f.file.Close()
		TotalBytes.Add(-f.sizeBytes)
		*f = File{}
	}
}
