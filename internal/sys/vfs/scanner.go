package vfs

import (
	"io"
	"sync"
)

const (
	// A Scanner keeps up to scanDepth reads of scanBlockBytes in flight.
	scanDepth      = 8
	scanBlockBytes = 1 << 20
)

// Scanner reads files that are needed once, each from an offset to its end. A file of OS bypasses the page cache where
// that is supported, because filling the cache costs more than the disk does (journal/restart.md). The zero value is ready to use.
type Scanner struct {
	file File
	// offset is that of the next byte to return.
	offset, size int64
	isDirect     bool
	// blocks[i%scanDepth] holds the block at i*scanBlockBytes, for the blocks from offset to requestedOffset.
	blocks          [scanDepth]scanBlock
	requestedOffset int64
}

type scanBlock struct {
	done   sync.WaitGroup
	buffer []byte
	count  int
	err    error
}

// Start begins to read file at offset, and returns the file's size. Call Stop before the file is closed, and make no other read of it afterwards.
func (s *Scanner) Start(file File, offset int64) (size int64, err error) {
	s.Stop()
	size, err = file.Size()
	s.file = file
	s.offset = offset
	s.size = size
	s.requestedOffset = offset - offset%scanBlockBytes
	s.isDirect = bypassPageCache(file)
	return size, err
}

// Stop waits for the reads in flight.
func (s *Scanner) Stop() {
	for index := range s.blocks {
		s.blocks[index].done.Wait()
	}
}

func (s *Scanner) Read(dst []byte) (int, error) {
	if s.offset >= s.size {
		return 0, io.EOF
	}
	if !s.isDirect {
		count, err := s.file.ReadAt(dst[:min(int64(len(dst)), s.size-s.offset)], s.offset)
		s.offset += int64(count)
		return count, err
	}
	start := s.offset % scanBlockBytes
	for s.requestedOffset < min(s.size, s.offset-start+scanDepth*scanBlockBytes) {
		s.requestBlock()
	}
	block := &s.blocks[s.offset/scanBlockBytes%scanDepth]
	block.done.Wait()
	if start >= int64(block.count) {
		return 0, block.err
	}
	count := copy(dst, block.buffer[start:block.count])
	s.offset += int64(count)
	return count, nil
}

func (s *Scanner) requestBlock() {
	offset := s.requestedOffset
	s.requestedOffset += scanBlockBytes
	block := &s.blocks[offset/scanBlockBytes%scanDepth]
	if block.buffer == nil {
		block.buffer = AllocateAligned(scanBlockBytes)
	}
	block.done.Go(func() { block.count, block.err = s.file.ReadAt(block.buffer, offset) })
}
