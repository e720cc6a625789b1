package segment

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

const (
	testPath   = "/test.segment"
	goldenPath = "testdata/version1.segment"
)

var testHeader = Header{First: 5, Last: Position{Index: 9, Term: 2, Membership: []byte("abc")}, Floors: NoFloors, PurgedFloors: NoFloors}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// contents is everything that a segment holds, in comparable form.
type contents struct {
	readings    []string
	batches     []Batch
	definitions []byte
	tombstones  []*Tombstone
}

func (c *contents) addBlock(source row.SourceID, block *Block) {
	for i := range block.Columns {
		column := &block.Columns[i]
		for j, position := range column.Positions() {
			c.readings = append(c.readings, fmt.Sprint(source, column.Field, block.Timestamps[position], column.Values.Value(j)))
		}
	}
}

func makeTestBlock(number int) *Block {
	block := new(Block)
	numbers, texts := Column{Field: 0}, Column{Field: 300}
	for position := range 12 {
		block.Timestamps = append(block.Timestamps, int64(number*12+position-20)*TenMinutes/3)
		numbers.Values.Append(row.FloatValue(float64(position*position+number) / 10))
		if position%5 == 1 {
			texts.Sparse = append(texts.Sparse, uint16(position))
			texts.Values.Append(row.StringValue([]byte("good")))
		}
	}
	block.Columns = []Column{numbers, texts}
	return block
}

// writeTestSegment writes sources with one block and with several.
func writeTestSegment(t testing.TB, sourceCount, batchCount int) (encoded []byte, expected contents) {
	return writeTestSegmentWith(t, new(Writer), sourceCount, batchCount)
}

func writeTestSegmentWith(t testing.TB, writer *Writer, sourceCount, batchCount int) (encoded []byte, expected contents) {
	fileSystem := memfs.New()
	file, err := fileSystem.Create(testPath)
	requireNoError(t, err)
	writer.Reset(file, testHeader, codec.Compact)
	for i := range sourceCount {
		source, blockCount := row.SourceID(3*i+1), 1+i%2*4
		writer.BeginSource(source)
		for number := range blockCount {
			writer.WriteBlock(makeTestBlock(number))
			expected.addBlock(source, makeTestBlock(number))
		}
		writer.EndSource()
	}
	for i := range batchCount {
		batch := Batch{tick: int64(i/7*i/7 - 3), Content: uint64(i)}
		batch.HasID = i%3 == 0
		if batch.HasID {
			batch.ID = ^uint64(i)
		}
		writer.AddBatch(batch)
		expected.batches = append(expected.batches, batch)
	}
	expected.definitions = []byte("definitions")
	expected.tombstones = []*Tombstone{{Index: 7, Times: row.AllTime, Floor: math.MinInt64, Series: series.Set{{}, {First: series.MakeID(4, 300), Last: series.MakeID(4, 300)}}}}
	_, err = writer.Finish(expected.definitions, expected.tombstones)
	requireNoError(t, err)
	encoded, err = vfs.ReadFile(fileSystem, testPath)
	requireNoError(t, err)
	return encoded, expected
}

func openTestSegment(t testing.TB, encoded []byte) (file *File, err error) {
	fileSystem := memfs.New()
	requireNoError(t, vfs.WriteFileAtomically(fileSystem, testPath, encoded))
	file = NewFile(NewCache(memory.NewBudget(0), 1), fileSystem, testPath, int64(len(encoded)), Info{Header: testHeader})
	info, err := file.ReadInfo()
	if err == nil {
		file.Info = info
	}
	return file, err
}

func readContents(file *File) (actual contents, err error) {
	var reader Reader
	reader.Reset(file, new(Decoder), RandomAccess)
	for chunk := range file.SourceChunkCount() {
		entries, err := reader.ReadSources(chunk)
		if err != nil {
			return actual, err
		}
		for _, entry := range entries {
			if err := actual.readSource(&reader, entry); err != nil {
				return actual, err
			}
		}
	}
	for chunk := range file.BatchChunkCount() {
		actual.batches, err = reader.ReadBatches(actual.batches, chunk)
		if err != nil {
			return actual, err
		}
	}
	actual.tombstones, err = file.ReadTombstones()
	if err != nil {
		return actual, err
	}
	actual.definitions, err = file.ReadExtent(file.Definitions)
	return actual, err
}

func (c *contents) readSource(reader *Reader, entry SourceEntry) error {
	var index SourceIndex
	if err := reader.ReadIndex(&index, entry); err != nil {
		return err
	}
	for _, entryOfBlock := range index.Blocks {
		var block Block
		if err := reader.ReadBlock(&block, entryOfBlock.Extent); err != nil {
			return err
		}
		c.addBlock(entry.Source, &block)
		if err := compareFieldReads(reader, entryOfBlock.Extent, &block); err != nil {
			return err
		}
	}
	return nil
}

func requireContents(t *testing.T, encoded []byte, expected contents) *File {
	t.Helper()
	file, err := openTestSegment(t, encoded)
	requireNoError(t, err)
	actual, err := readContents(file)
	requireNoError(t, err)
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("contents = %+v, expected %+v", actual, expected)
	}
	return file
}

func TestRoundTripAndLookups(t *testing.T) {
	encoded, expected := writeTestSegment(t, 100, 1500)
	var reader Reader
	reader.Reset(requireContents(t, encoded, expected), new(Decoder), RandomAccess)
	for source := range row.SourceID(310) {
		if _, found, err := reader.FindSource(source); err != nil || found != (source%3 == 1 && source < 300) {
			t.Fatalf("FindSource(%d) returned %v and %v", source, found, err)
		}
	}
	for _, batch := range expected.batches {
		key := row.BatchKey{Content: batch.Content, MaxTimestamp: batch.tick<<tickShift + 5}
		if found, err := reader.HasBatch(key); err != nil || !found || !reader.File().MayHoldBatch(key.MaxTimestamp) {
			t.Fatalf("batch %+v was not found: %v", batch, err)
		}
		key.Content += 1 << 40
		if found, err := reader.HasBatch(key); err != nil || found {
			t.Fatalf("HasBatch(%+v) returned %v and %v, expected false", key, found, err)
		}
	}
}

// The golden file has rollup tables between its blocks, which readers skip.
func TestVersion1StaysReadable(t *testing.T) {
	_, expected := writeTestSegment(t, 4, 20)
	golden, err := os.ReadFile(goldenPath)
	requireNoError(t, err)
	requireContents(t, golden, expected)
}

func TestEveryFlippedByteIsDetected(t *testing.T) {
	encoded, _ := writeTestSegment(t, 24, 20)
	if len(encoded) <= pageBytes {
		t.Fatalf("the segment has only %d bytes, expected several pages", len(encoded))
	}
	for offset := range encoded {
		damaged := bytes.Clone(encoded)
		damaged[offset] ^= 1 << (offset % 8)
		file, err := openTestSegment(t, damaged)
		if err == nil {
			_, err = readContents(file)
		}
		if !errors.Is(err, ErrCorruption) || !file.Damaged() {
			t.Fatalf("damage at offset %d gave the error %v", offset, err)
		}
	}
}

func TestLocateBucketAtExtremes(t *testing.T) {
	for timestamp, expected := range map[int64]row.TimeRange{
		-1: {Min: -10, Max: -1}, 0: {Min: 0, Max: 9},
		math.MinInt64: {Min: math.MinInt64, Max: math.MinInt64 + 7}, math.MaxInt64: {Min: math.MaxInt64 - 7, Max: math.MaxInt64},
	} {
		if actual := LocateBucket(timestamp, 10); actual != expected {
			t.Errorf("LocateBucket(%d, 10) = %v, expected %v", timestamp, actual, expected)
		}
	}
}

// FuzzSegment reads any payload under valid page checksums.
func FuzzSegment(f *testing.F) {
	encoded, _ := writeTestSegment(f, 2, 5)
	f.Add(stripChecksums(encoded))
	encoded, _ = writeTestSegmentWith(f, &Writer{SharesTimestamps: true}, 4, 0)
	f.Add(stripChecksums(encoded))
	f.Add(stripChecksums(writeBlocks(f, true, codec.Fast, makeGoldenListsBlock())))
	f.Fuzz(func(t *testing.T, payload []byte) {
		fileSystem := memfs.New()
		output, err := fileSystem.Create(testPath)
		requireNoError(t, err)
		var pages pageWriter
		pages.reset(output, computeSalt(testHeader.First, testHeader.Last.Index))
		pages.write(payload)
		requireNoError(t, pages.finish())
		encoded, err := vfs.ReadFile(fileSystem, testPath)
		requireNoError(t, err)
		file, err := openTestSegment(t, encoded)
		if err == nil {
			_, err = readContents(file)
		}
		if err != nil && !errors.Is(err, ErrCorruption) && !errors.Is(err, ErrUnsupportedVersion) {
			t.Fatalf("error %v is not a corruption", err)
		}
	})
}
