package importer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"os"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

// readingMask is a bit set of the readings of one block, by their index.
type readingMask []byte

func newReadingMask(b *reader.Block) readingMask { return make(readingMask, (b.ReadingCount+7)/8) }

func (m readingMask) add(index int)           { m[index/8] |= 1 << (index % 8) }
func (m readingMask) contains(index int) bool { return m[index/8]&(1<<(index%8)) != 0 }

func (m readingMask) countReadings() (readingCount int64) {
	for _, group := range m {
		readingCount += int64(bits.OnesCount8(group))
	}
	return readingCount
}

// omissions holds the readings of one block that the cluster already has a value for.
type omissions struct {
	omissionHeader
	mask       readingMask
	blockIndex int32 // Among the blocks of an omissionFile.
}

// addReading omits the reading with the given index, whose stored value is equal or else kept.
func (o *omissions) addReading(index int32, isEqual bool) {
	o.mask.add(int(index))
	if isEqual {
		o.EqualCount++
	} else {
		o.KeptCount++
	}
}

type omissionHeader struct {
	RowsHash uint64
	SkippedCounts
}

// omissionFile passes the omissions of consecutive blocks from the comparison to the upload, so that memory does not grow with the files.
type omissionFile struct {
	file   *os.File
	output *bufio.Writer
	input  *bufio.Reader
	// blockCount is the number of written blocks, or of read ones after rewind.
	blockCount int32
	// amendments is partitioned by block. A record is the little-endian uint32 index<<1 | is_kept.
	amendments *spillFile
}

func createOmissionFile() (*omissionFile, error) {
	file, err := reader.CreateUnlinkedFile()
	if err != nil {
		return nil, err
	}
	return &omissionFile{file: file, output: bufio.NewWriter(file), input: bufio.NewReader(file), amendments: newSpillFile()}, nil
}

func (f *omissionFile) close() {
	_ = f.file.Close() // Nothing reads the file again.
	f.amendments.discardRecords()
}

// amendBlock is omissions.addReading for a block that is already written.
func (f *omissionFile) amendBlock(blockIndex, index int32, isEqual bool) error {
	record := uint32(index) << 1
	if !isEqual {
		record |= 1
	}
	var encoded [4]byte
	return f.amendments.appendRecord(int(blockIndex), binary.LittleEndian.AppendUint32(encoded[:0], record))
}

func (f *omissionFile) writeBlock(omitted *omissions) error {
	f.blockCount++
	_ = binary.Write(f.output, binary.LittleEndian, omitted.omissionHeader) // The next write returns its error.
	_, err := f.output.Write(omitted.mask)
	return err
}

// rewind ends the writes and starts the reads.
func (f *omissionFile) rewind() error {
	if err := f.output.Flush(); err != nil {
		return err
	}
	f.blockCount = 0
	_, err := f.file.Seek(0, io.SeekStart)
	return err
}

// readBlock returns the omissions of the next block, which must be b.
func (f *omissionFile) readBlock(b *reader.Block) (*omissions, error) {
	omitted := &omissions{mask: newReadingMask(b)}
	err := binary.Read(f.input, binary.LittleEndian, &omitted.omissionHeader)
	if errors.Is(err, io.EOF) || err == nil && omitted.RowsHash != xxh3.Hash(b.Rows) {
		return nil, errors.New("the file has changed since its comparison with the cluster")
	}
	if err == nil {
		_, err = io.ReadFull(f.input, omitted.mask)
	}
	if err != nil {
		return nil, err
	}
	f.blockCount++
	return omitted, f.amendments.visitPartition(int(f.blockCount-1), func(records []byte) error {
		for encoded := range slices.Chunk(records, 4) {
			record := binary.LittleEndian.Uint32(encoded)
			omitted.addReading(int32(record>>1), record&1 == 0)
		}
		return nil
	})
}

// removeReadings removes the readings in mask, and the rows that have none left.
func removeReadings(b *reader.Block, mask readingMask) {
	if mask.countReadings() == 0 {
		return
	}
	original := *b
	b.Rows, b.Lines, b.FieldCounts = nil, nil, nil
	var fields []row.NamedField
	readingIndex := 0
	for line, current := range original.AllRows() {
		key, names := current.Names()
		fields = fields[:0]
		for cursor := current.Values(); cursor.Next(); readingIndex++ {
			var name []byte
			name, names = row.NextName(names)
			if !mask.contains(readingIndex) {
				fields = append(fields, row.NamedField{Name: string(name), Value: cursor.Value})
			}
		}
		if len(fields) > 0 {
			b.Rows = row.AppendNamedRow(b.Rows, key, current.Timestamp(), fields...)
			b.Lines, b.FieldCounts = append(b.Lines, line), append(b.FieldCounts, int32(len(fields)))
		}
	}
}
