package wal

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const readBufferBytes = 256 << 10

// Recovery describes what Open found.
type Recovery struct {
	// Incarnation and Sequence belong to the last visited frame; 0 without one.
	Incarnation, Sequence uint64
	// Damaged means that synced frames are lost: a bad frame precedes a good
	// one, or a needed file is missing. Losing only the newest frames looks like
	// a torn write and is not reported; a Witness detects that.
	Damaged bool
}

// PreviousIncarnation returns that of the frame before the last one that Open visited, or 0.
func (log *Log) PreviousIncarnation() uint64 { return log.previousIncarnation }

// replayer holds the state of one Open.
type replayer struct {
	log      *Log
	visit    func(file uint64, payload []byte) error
	recovery Recovery
	scanner  vfs.Scanner
	reader   *bufio.Reader // Reads from scanner.
	payload  []byte

	lastHeader frameHeader // Of the last visited frame.
	lastOffset int64
}

func (log *Log) recoverState(visit func(file uint64, payload []byte) error) (Recovery, error) {
	if err := log.fs.MkdirAll(log.directory); err != nil {
		return Recovery{}, err
	}
	// A process that died may have left names that are not durable yet.
	if err := log.fs.SyncDirectory(log.directory); err != nil {
		return Recovery{}, err
	}
	numbers, err := log.listFiles()
	if err != nil {
		return Recovery{}, err
	}
	replay := replayer{log: log, visit: visit}
	chain, err := replay.findChain(numbers)
	if err != nil {
		return Recovery{}, err
	}
	if err := replay.replayChain(chain); err != nil {
		return Recovery{}, err
	}
	log.last = Position{File: replay.lastHeader.file, Sequence: replay.lastHeader.sequence}
	for _, number := range numbers {
		if _, visited := slices.BinarySearch(log.liveFiles, number); !visited {
			log.garbageNames = append(log.garbageNames, formatName(number, logSuffix))
		}
	}
	replay.recovery.Incarnation = replay.lastHeader.incarnation
	replay.recovery.Sequence = replay.lastHeader.sequence
	// The marker never passes the file of a synced frame.
	if log.last.File == 0 && log.marker.number > 0 {
		replay.recovery.Damaged = true
	}
	err = replay.syncLastFrame()
	return replay.recovery, err
}

// listFiles loads the marker and the spare files, and returns the ascending
// numbers of the other files.
func (log *Log) listFiles() ([]uint64, error) {
	names, err := log.fs.List(log.directory)
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	log.nextNumber = 1
	for _, name := range names {
		if number, ok := parseName(name, logSuffix); ok {
			numbers = append(numbers, number)
			log.nextNumber = max(log.nextNumber, number+1)
		} else if number, ok := parseName(name, markerSuffix); ok {
			if log.marker.exists {
				log.garbageNames = append(log.garbageNames, formatName(log.marker.number, markerSuffix))
			}
			log.marker = marker{number: number, exists: true, durable: true}
			log.nextNumber = max(log.nextNumber, number+1)
		}
	}
	if !log.marker.exists && len(numbers) > 0 {
		// The start of the log is unknown, so no prefix is known to be intact.
		log.marker.number = log.nextNumber
		for _, number := range numbers {
			log.garbageNames = append(log.garbageNames, formatName(number, logSuffix))
		}
		return nil, nil
	}
	releasedCount, _ := slices.BinarySearch(numbers, log.marker.number)
	for _, number := range numbers[:releasedCount] {
		if len(log.spareFiles) < log.options.MaxSpareFiles {
			log.spareFiles = append(log.spareFiles, number)
		} else {
			log.garbageNames = append(log.garbageNames, formatName(number, logSuffix))
		}
	}
	return numbers[releasedCount:], nil
}

// findChain returns the first header of each file to replay, oldest first. It
// follows the previousFile links from the newest file back to the marker, which
// skips the files of failed appends. At a broken link it starts again below it.
func (replay *replayer) findChain(numbers []uint64) ([]frameHeader, error) {
	var chain []frameHeader
	expected := uint64(0) // The file that chain links to; 0 while it is empty.
	for _, number := range slices.Backward(numbers) {
		if len(chain) > 0 && number > expected {
			continue
		}
		header, ok, err := replay.readFirstHeader(number)
		if err = replay.noteReadError(err); err != nil {
			return nil, err
		}
		if len(chain) > 0 && (!ok || number != expected) {
			replay.recovery.Damaged = true
			chain = nil
		}
		if ok {
			chain = append(chain, header)
			expected = header.previousFile
		}
	}
	if len(chain) > 0 && expected != 0 && expected >= replay.log.marker.number {
		replay.recovery.Damaged = true
		chain = nil
	}
	slices.Reverse(chain)
	return chain, nil
}

// noteReadError sets Damaged and returns nil if err shows a bad sector, and other copies of the data exist.
func (replay *replayer) noteReadError(err error) error {
	if replay.log.options.IsReplicated && errors.Is(err, syscall.EIO) {
		replay.recovery.Damaged = true
		return nil
	}
	return err
}

// readFirstHeader returns the header at the start of a file, if it is intact.
func (replay *replayer) readFirstHeader(number uint64) (frameHeader, bool, error) {
	path := replay.log.formatPath(number, logSuffix)
	file, err := replay.log.fs.Open(path)
	if err != nil {
		return frameHeader{}, false, err
	}
	defer file.Close()
	defer replay.scanner.Stop()
	var buffer [headerBytes]byte
	count, err := file.ReadAt(buffer[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return frameHeader{}, false, err
	}
	header, ok := decodeHeader(buffer[:count], number)
	if !ok {
		return header, false, replay.scanForDamage(file, number, 0)
	}
	if header.version != formatVersion {
		return header, false, fmt.Errorf("%s has format version %d, expected %d", path, header.version, formatVersion)
	}
	return header, true, nil
}

func (replay *replayer) replayChain(chain []frameHeader) error {
	for index, first := range chain {
		// The next file's first frame supersedes a failed frame at the end of this one.
		isNewest := index == len(chain)-1
		endSequence := uint64(math.MaxUint64)
		if !isNewest {
			endSequence = chain[index+1].sequence
		}
		nextSequence, err := replay.replayFile(first, endSequence)
		if err != nil {
			return err
		}
		if nextSequence != first.sequence {
			replay.log.liveFiles = append(replay.log.liveFiles, first.file)
		}
		if !isNewest && nextSequence != endSequence {
			replay.recovery.Damaged = true
			return nil
		}
	}
	return nil
}

// replayFile visits the intact frames of one file that precede endSequence, and
// returns the sequence number of the first frame that it did not visit.
func (replay *replayer) replayFile(first frameHeader, endSequence uint64) (uint64, error) {
	file, err := replay.log.fs.Open(replay.log.formatPath(first.file, logSuffix))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	defer replay.scanner.Stop()
	size, err := replay.startReading(file, 0)
	if err != nil {
		return 0, err
	}
	sequence := first.sequence
	offset := int64(0)
	for ; sequence < endSequence; sequence++ {
		header, ok, err := replay.readFrame(first, sequence, size-offset)
		if err != nil {
			return sequence, replay.noteReadError(err)
		}
		if !ok {
			return sequence, replay.noteReadError(replay.scanForDamage(file, first.file, offset))
		}
		if err := replay.visit(first.file, replay.payload); err != nil {
			return 0, err
		}
		replay.log.previousIncarnation = replay.lastHeader.incarnation
		replay.lastHeader = header
		replay.lastOffset = offset
		offset += headerBytes + int64(header.payloadBytes) + int64(header.paddingBytes)
	}
	return sequence, nil
}

// startReading positions the reader at offset and returns the size of file.
func (replay *replayer) startReading(file vfs.File, offset int64) (int64, error) {
	size, err := replay.scanner.Start(file, offset)
	if replay.reader == nil {
		replay.reader = bufio.NewReaderSize(nil, int(max(headerBytes, min(readBufferBytes, replay.log.options.FileBytes))))
	}
	replay.reader.Reset(&replay.scanner)
	return size, err
}

// readFrame reads the next frame into replay.payload, and reports whether it is
// intact and has the given sequence number.
func (replay *replayer) readFrame(first frameHeader, sequence uint64, remainingBytes int64) (frameHeader, bool, error) {
	if remainingBytes < headerBytes {
		return frameHeader{}, false, nil
	}
	encoded, err := replay.reader.Peek(headerBytes)
	if err != nil {
		return frameHeader{}, false, err
	}
	header, ok := decodeHeader(encoded, first.file)
	if !ok || header.incarnation != first.incarnation || header.sequence != sequence ||
		header.payloadBytes > uint64(remainingBytes-headerBytes) {
		return header, false, nil
	}
	_, _ = replay.reader.Discard(headerBytes) // Cannot fail after Peek.
	replay.payload = slices.Grow(replay.payload[:0], int(header.payloadBytes))[:header.payloadBytes]
	if _, err := io.ReadFull(replay.reader, replay.payload); err != nil {
		return header, false, err
	}
	if _, err := replay.reader.Discard(int(header.paddingBytes)); err != nil && !errors.Is(err, io.EOF) {
		return header, false, err
	}
	return header, xxh3.Hash(replay.payload) == header.payloadHash, nil
}

// scanForDamage sets Damaged if a header of this file follows the bad frame at
// badOffset. A frame is written only after the previous one was synced, so the
// bad frame is then no torn write.
func (replay *replayer) scanForDamage(file vfs.File, number uint64, badOffset int64) error {
	if _, err := replay.startReading(file, badOffset+headerBytes); err != nil {
		return err
	}
	for {
		block, err := replay.reader.Peek(replay.reader.Size() / headerBytes * headerBytes)
		for offset := 0; offset < len(block); offset += headerBytes {
			if _, ok := decodeHeader(block[offset:], number); ok {
				replay.recovery.Damaged = true
				return nil
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		_, _ = replay.reader.Discard(len(block)) // Cannot fail after Peek.
	}
}

// syncLastFrame writes the last visited frame again and syncs it. Its writer may
// have died before the sync, or seen the sync fail; in the second case the page
// cache holds the frame as clean, and a sync alone would not write it.
func (replay *replayer) syncLastFrame() error {
	header := replay.lastHeader
	if header.file == 0 {
		return nil
	}
	path := replay.log.formatPath(header.file, logSuffix)
	file, err := replay.log.fs.OpenReadWrite(path)
	if err != nil {
		return err
	}
	defer file.Close()
	payload := slices.Grow(replay.payload[:0], int(header.payloadBytes))[:header.payloadBytes]
	if count, err := file.ReadAt(payload, replay.lastOffset+headerBytes); count < len(payload) {
		return replay.noteReadError(err)
	}
	if xxh3.Hash(payload) != header.payloadHash {
		return fmt.Errorf("%s: frame %d at offset %d changed during replay", path, header.sequence, replay.lastOffset)
	}
	var encoded [headerBytes]byte
	header.encode(encoded[:])
	if _, err := file.WriteAt(encoded[:], replay.lastOffset); err != nil {
		return err
	}
	if _, err := file.WriteAt(payload, replay.lastOffset+headerBytes); err != nil {
		return err
	}
	return file.Sync()
}
