package segment

import (
	"bytes"
	"os"
	"testing"
)

const sharingGoldenPath = "testdata/version2.segment"

func TestSharedTimestampsRoundTripAndSaveSpace(t *testing.T) {
	plain, _ := writeTestSegment(t, 40, 20)
	encoded, expected := writeTestSegmentWith(t, &Writer{SharesTimestamps: true}, 40, 20)
	if len(encoded) >= len(plain) {
		t.Fatalf("the file has %d bytes, expected fewer than the %d without sharing", len(encoded), len(plain))
	}
	if *rewriteGolden {
		requireNoError(t, os.WriteFile(sharingGoldenPath, encoded, 0o600))
	}
	golden, err := os.ReadFile(sharingGoldenPath)
	requireNoError(t, err)
	requireContents(t, golden, expected)

	// Only a file that uses a reference has version 2, and a new position keeps the version.
	for expectedVersion, original := range map[uint32][]byte{formatVersion: plain, sharingFormatVersion: encoded} {
		file := requireContents(t, original, expected)
		keptBytes, tail, err := file.ReplacePosition(testHeader.Last)
		requireNoError(t, err)
		if _, version, err := file.readFooter(); err != nil || version != expectedVersion || !bytes.Equal(original[keptBytes:], tail) {
			t.Fatalf("version is %d with error %v, expected %d and an unchanged footer", version, err, expectedVersion)
		}
	}
}
