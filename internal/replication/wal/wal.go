// Package wal is a node's write-ahead log: a sequence of opaque, checksummed
// frames in recycled files. It reads no clock, and no goroutine outlives a call.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	defaultFileBytes = 64 << 20
	// defaultMaxSpareFiles holds the whole log of a node. A catch-up releases it at once, and
	// removing a file would delay an Append by about 15 ms (journal/catch-up.md).
	defaultMaxSpareFiles = 24
	// maxWriteBytes bounds the write buffer. A larger frame takes several writes.
	maxWriteBytes = 4 << 20
)

// ErrClosed is returned by Append after Close.
var ErrClosed = errors.New("write-ahead log is closed")

// Options configures a Log.
type Options struct {
	// FileBytes is the size at which the log moves to another file. A frame is
	// never split, so a larger one has a file to itself. Default: 64 MiB.
	FileBytes int64
	// Incarnation is stored in every frame. Draw it at random for each Open.
	Incarnation uint64
	// MaxSpareFiles is the number of released files kept for reuse. Default: 24.
	MaxSpareFiles int
	// BlockBytes is the alignment of frames: a power of two from 64 to 4096.
	// Only an in-memory file system accepts less than the default of 4096.
	BlockBytes int
	// IsReplicated lets Open treat an EIO from a read as damage, and so discard the frames from there on.
	IsReplicated bool
}

// Position identifies a frame. Sequence is 1 for the first frame and increases
// by 1, also across restarts. File never decreases.
type Position struct{ File, Sequence uint64 }

// Log is an open write-ahead log. Append and Close have a single caller at a
// time; Release, SetSpaceScarce and WrittenBytes may be called from any goroutine.
type Log struct {
	fs        vfs.FS
	directory string
	options   Options

	releasedBefore atomic.Uint64
	writtenBytes   atomic.Int64
	isSpaceScarce  atomic.Bool

	last       Position // The last durable frame. Its file is never released.
	nextNumber uint64   // Greater than every number in the directory.
	marker     marker
	liveFiles  []uint64 // Needed by replay, ascending.
	spareFiles []uint64 // Below the durable marker.
	// garbageNames are removed once a new frame has superseded them, so that
	// every Open until then reports the same damage.
	garbageNames []string

	previousIncarnation uint64

	active *activeFile // Nil after Open and after an error.
	buffer []byte
	closed bool
}

// activeFile is the file that receives frames.
type activeFile struct {
	vfs.File
	number, previousNumber uint64
	offset                 int64
}

// Open replays the log in directory, creating the directory if it is absent. It
// passes each frame to visit in order; payload is valid only during the call,
// and an error from visit ends Open. Every visited frame is durable when Open
// returns. Open removes nothing: frames beyond the intact prefix are discarded
// by the first successful Append.
func Open(fs vfs.FS, directory string, options Options, visit func(file uint64, payload []byte) error) (*Log, Recovery, error) {
	options.FileBytes = cmp.Or(options.FileBytes, defaultFileBytes)
	options.MaxSpareFiles = cmp.Or(options.MaxSpareFiles, defaultMaxSpareFiles)
	options.BlockBytes = cmp.Or(options.BlockBytes, vfs.DirectAlignment)
	if size := options.BlockBytes; size < headerBytes || vfs.DirectAlignment%size != 0 {
		return nil, Recovery{}, fmt.Errorf("BlockBytes is %d, expected a power of two from %d to %d", size, headerBytes, vfs.DirectAlignment)
	}
	log := &Log{fs: fs, directory: directory, options: options}
	recovery, err := log.recoverState(visit)
	if err != nil {
		return nil, Recovery{}, fmt.Errorf("open write-ahead log %s: %w", directory, err)
	}
	return log, recovery, nil
}

// Append writes payload as one frame and syncs it. It does not retain payload.
//
// After an error the log stays usable: the next Append goes to another file and
// takes the failed frame's sequence number. The failed frame may be replayed
// only if no later Append succeeds.
func (log *Log) Append(payload []byte) (Position, error) {
	if log.closed {
		return Position{}, ErrClosed
	}
	if err := log.appendFrame(payload); err != nil {
		log.closeActiveFile()
		return Position{}, fmt.Errorf("append frame %d of %d bytes to the write-ahead log: %w", log.last.Sequence+1, len(payload), err)
	}
	log.removeGarbage()
	return log.last, nil
}

func (log *Log) appendFrame(payload []byte) error {
	if err := log.applyRelease(); err != nil {
		return err
	}
	paddingBytes := -(headerBytes + len(payload)) & (log.options.BlockBytes - 1)
	frameBytes := headerBytes + len(payload) + paddingBytes
	if log.active == nil || log.active.offset+int64(frameBytes) > log.options.FileBytes {
		if err := log.startFile(); err != nil {
			return err
		}
	}
	active := log.active
	header := frameHeader{
		version: formatVersion, paddingBytes: uint16(paddingBytes),
		file: active.number, previousFile: active.previousNumber,
		incarnation: log.options.Incarnation, sequence: log.last.Sequence + 1,
		payloadBytes: uint64(len(payload)), payloadHash: xxh3.Hash(payload),
	}
	if err := log.writeFrame(header, payload, frameBytes); err != nil {
		return err
	}
	if err := active.Sync(); err != nil {
		return err
	}
	if active.offset == 0 {
		log.liveFiles = append(log.liveFiles, active.number)
	}
	active.offset += int64(frameBytes)
	log.last = Position{File: active.number, Sequence: header.sequence}
	return nil
}

// writeFrame writes the frame through the aligned buffer that direct I/O needs.
func (log *Log) writeFrame(header frameHeader, payload []byte, frameBytes int) error {
	if len(log.buffer) < min(frameBytes, maxWriteBytes) {
		log.buffer = vfs.AllocateAligned(min(2*frameBytes, maxWriteBytes))
	}
	header.encode(log.buffer)
	for written, start := 0, headerBytes; written < frameBytes; start = 0 {
		chunk := log.buffer[:min(frameBytes-written, len(log.buffer))]
		copied := copy(chunk[start:], payload)
		clear(chunk[start+copied:])
		payload = payload[copied:]
		count, err := log.active.WriteAt(chunk, log.active.offset+int64(written))
		log.writtenBytes.Add(int64(count))
		if err != nil {
			return err
		}
		written += count
	}
	return nil
}

// startFile makes a spare or new file active under a new, durable name.
func (log *Log) startFile() error {
	log.closeActiveFile()
	number := log.nextNumber
	log.nextNumber++
	path := log.formatPath(number, logSuffix)
	if count := len(log.spareFiles); count > 0 {
		sparePath := log.formatPath(log.spareFiles[count-1], logSuffix)
		log.spareFiles = log.spareFiles[:count-1]
		if err := log.fs.Rename(sparePath, path); err != nil {
			log.discardFile(filepath.Base(sparePath))
			return err
		}
	}
	file, err := log.fs.OpenDirect(path)
	if err != nil {
		log.discardFile(filepath.Base(path))
		return err
	}
	log.active = &activeFile{File: file, number: number, previousNumber: log.last.File}
	return log.fs.SyncDirectory(log.directory)
}

func (log *Log) closeActiveFile() {
	if log.active == nil {
		return
	}
	log.active.Close()
	if log.active.offset == 0 { // Retries on a full disk must not accumulate files.
		log.discardFile(formatName(log.active.number, logSuffix))
	}
	log.active = nil
}

// discardFile removes a file that replay does not need, now or after the next
// successful Append.
func (log *Log) discardFile(name string) {
	if err := log.fs.Remove(filepath.Join(log.directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.garbageNames = append(log.garbageNames, name)
	}
}

func (log *Log) removeGarbage() {
	names := log.garbageNames
	log.garbageNames = nil
	for _, name := range names {
		log.discardFile(name)
	}
}

func (log *Log) formatPath(number uint64, suffix string) string {
	return filepath.Join(log.directory, formatName(number, suffix))
}

// WrittenBytes returns the bytes written since Open, with headers and padding.
func (log *Log) WrittenBytes() int64 { return log.writtenBytes.Load() }

// Close closes the active file. Every appended frame is already durable.
func (log *Log) Close() error {
	log.closed = true
	if log.active == nil {
		return nil
	}
	active := log.active
	log.active = nil
	return active.Close()
}
