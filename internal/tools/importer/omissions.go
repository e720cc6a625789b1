package importer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"os"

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
	mask readingMask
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
}

func createOmissionFile() (*omissionFile, error) {
	file, err := reader.CreateUnlinkedFile()
	if err != nil {
		return nil, err
	}
	return &omissionFile{file: file, output: bufio.NewWriter(file), input: bufio.NewReader(file)}, nil
}

func (f *omissionFile) writeBlock(omitted *omissions) error {
	_ = binary.Write(f.output, binary.LittleEndian, omitted.omissionHeader) // The next write returns its error.
	_, err := f.output.Write(omitted.mask)
	return err
}

// rewind ends the writes and starts the reads.
func (f *omissionFile) rewind() error {
	if err := f.output.Flush(); err != nil {
		return err
	}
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
	return omitted, err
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
