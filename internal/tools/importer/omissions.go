package importer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// readingMask is a bit set of the readings of one block, by their index.
type readingMask []byte

func newReadingMask(b *block) readingMask { return make(readingMask, (b.readingCount+7)/8) }

func (m readingMask) add(index int)           { m[index/8] |= 1 << (index % 8) }
func (m readingMask) contains(index int) bool { return m[index/8]&(1<<(index%8)) != 0 }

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
	writer *bufio.Writer
	reader *bufio.Reader
}

func createOmissionFile() (*omissionFile, error) {
	file, err := createUnlinkedFile()
	if err != nil {
		return nil, err
	}
	return &omissionFile{file: file, writer: bufio.NewWriter(file), reader: bufio.NewReader(file)}, nil
}

func (f *omissionFile) writeBlock(omitted *omissions) error {
	err := binary.Write(f.writer, binary.LittleEndian, omitted.omissionHeader)
	if err == nil {
		_, err = f.writer.Write(omitted.mask)
	}
	return err
}

// rewind ends the writes and starts the reads.
func (f *omissionFile) rewind() error {
	if err := f.writer.Flush(); err != nil {
		return err
	}
	_, err := f.file.Seek(0, io.SeekStart)
	return err
}

// readBlock returns the omissions of the next block, which must be b.
func (f *omissionFile) readBlock(b *block) (*omissions, error) {
	omitted := &omissions{mask: newReadingMask(b)}
	err := binary.Read(f.reader, binary.LittleEndian, &omitted.omissionHeader)
	if errors.Is(err, io.EOF) || err == nil && omitted.RowsHash != xxh3.Hash(b.rows) {
		return nil, errors.New("the file has changed since its comparison with the cluster")
	}
	if err == nil {
		_, err = io.ReadFull(f.reader, omitted.mask)
	}
	return omitted, err
}

// removeReadings removes the readings in mask, and the rows that have none left.
func (b *block) removeReadings(mask readingMask) {
	if !slices.ContainsFunc(mask, func(bits byte) bool { return bits != 0 }) {
		return
	}
	original := *b
	b.rows, b.lines, b.fieldCounts = nil, nil, nil
	var fields []row.NamedField
	readingIndex := 0
	for line, current := range original.allRows() {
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
			b.rows = row.AppendNamedRow(b.rows, key, current.Timestamp(), fields...)
			b.lines, b.fieldCounts = append(b.lines, line), append(b.fieldCounts, int32(len(fields)))
		}
	}
}
