package segment

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

const sharingGoldenPath = "testdata/version2.segment"

func TestSharedTimestampsRoundTripAndSaveSpace(t *testing.T) {
	plain, _ := writeTestSegment(t, 40, 20)
	encoded, expected := writeTestSegmentWith(t, &Writer{SharesTimestamps: true}, 40, 20)
	if len(encoded) >= len(plain) {
		t.Fatalf("the file has %d bytes, expected fewer than the %d without sharing", len(encoded), len(plain))
	}
	golden, err := os.ReadFile(sharingGoldenPath)
	requireNoError(t, err)
	requireContents(t, golden, expected)

	// Only a file that uses a reference has version 2, and a new position keeps the version.
	for expectedVersion, original := range map[uint32][]byte{formatVersion: plain, sharingFormatVersion: encoded} {
		file := requireContents(t, original, expected)
		keptBytes, tail, err := file.ReplacePosition(testHeader.Last, "")
		requireNoError(t, err)
		if _, version, err := file.readFooter(); err != nil || version != expectedVersion || !bytes.Equal(original[keptBytes:], tail) {
			t.Fatalf("version is %d with error %v, expected %d and an unchanged footer", version, err, expectedVersion)
		}
	}
}

// With the dense encoding, a clock's jitter of a few milliseconds takes under half a byte per row.
func TestWellCompressedTimestampsAreShared(t *testing.T) {
	block := new(Block)
	numbers, texts := Column{Field: 0}, Column{Field: 1}
	for position, random := int64(0), rand.New(rand.NewPCG(1, 1)); position < MaxBlockRows; position++ {
		block.Timestamps = append(block.Timestamps, (500*position+random.Int64N(2))*1e6)
		numbers.Values.Append(row.IntValue(position))
		texts.Values.Append(row.StringValue([]byte("good")))
	}
	block.Columns = []Column{numbers, texts}
	file, err := memfs.New().Create(testPath)
	requireNoError(t, err)
	writer := Writer{SharesTimestamps: true}
	writer.Reset(file, testHeader, codec.Compact)
	for source := range row.SourceID(20) {
		writer.BeginSource(source)
		writer.WriteBlock(block)
		writer.EndSource()
	}
	if result, err := writer.Finish(nil, nil); err != nil || result.Size > 2*MaxBlockRows {
		t.Fatalf("the file has %d bytes and the error is %v, expected at most %d and none", result.Size, err, 2*MaxBlockRows)
	}
}
