package importer

import (
	"fmt"
	"os"

	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

// maxSpillBufferBytes bounds the records that a spillFile holds in memory.
const maxSpillBufferBytes = 32 << 20

// spillFile groups records by partition, and keeps the order within each. It creates a temporary file only once they exceed bufferLimit.
type spillFile struct {
	partitions                 map[int]*spillPartition
	bufferedBytes, bufferLimit int
	file                       *os.File
	fileBytes                  int64
}

type spillPartition struct {
	extents []spillExtent
	buffer  []byte // The records after those of extents.
}

type spillExtent struct{ offset, sizeBytes int64 }

func newSpillFile() *spillFile {
	return &spillFile{partitions: map[int]*spillPartition{}, bufferLimit: maxSpillBufferBytes}
}

func (s *spillFile) appendRecord(partitionIndex int, record []byte) error {
	partition := s.partitions[partitionIndex]
	if partition == nil {
		partition = &spillPartition{}
		s.partitions[partitionIndex] = partition
	}
	partition.buffer = append(partition.buffer, record...)
	if s.bufferedBytes += len(record); s.bufferedBytes < s.bufferLimit {
		return nil
	}
	if err := s.flushBuffers(); err != nil {
		return fmt.Errorf("writing a temporary file for rows that are out of time order; TMPDIR selects its directory: %w", err)
	}
	return nil
}

func (s *spillFile) flushBuffers() (err error) {
	if s.file == nil {
		if s.file, err = reader.CreateUnlinkedFile(); err != nil {
			return err
		}
	}
	for _, partition := range s.partitions {
		if len(partition.buffer) == 0 {
			continue
		}
		if _, err := s.file.Write(partition.buffer); err != nil {
			return err
		}
		partition.extents = append(partition.extents, spillExtent{s.fileBytes, int64(len(partition.buffer))})
		s.fileBytes += int64(len(partition.buffer))
		partition.buffer = nil
	}
	s.bufferedBytes = 0
	return nil
}

// visitPartition passes the records of a partition to visit, in chunks of whole records. A chunk is valid only during the call.
func (s *spillFile) visitPartition(partitionIndex int, visit func(records []byte) error) error {
	partition := s.partitions[partitionIndex]
	if partition == nil {
		return nil
	}
	for _, extent := range partition.extents {
		records := make([]byte, extent.sizeBytes)
		if _, err := s.file.ReadAt(records, extent.offset); err != nil {
			return err
		}
		if err := visit(records); err != nil {
			return err
		}
	}
	return visit(partition.buffer)
}

// discardRecords releases the memory and the file.
func (s *spillFile) discardRecords() {
	if s.file != nil {
		_ = s.file.Close() // Nothing reads the file again.
	}
	s.partitions, s.file = nil, nil
}
