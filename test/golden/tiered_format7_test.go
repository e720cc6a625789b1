package golden

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

const tieredFormat7Archive = "testdata/tiered-directory-0.7.0.tar.gz"

// No query shows these fields, which decide the deletion and the rebuild of objects.
func TestPublishedListsOfFormat7Parse(t *testing.T) {
	directory := t.TempDir()
	extractArchive(t, tieredFormat7Archive, directory)
	paths, err := filepath.Glob(filepath.Join(directory, "objects", "*", "*", "*.list"))
	requireNoError(t, err)
	var tombstones []*segment.Tombstone
	hasKeptSeries := false
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		parser := segment.NewParser(content)
		listings := parser.Listings()
		if len(listings) == 0 || slices.ContainsFunc(listings, func(listing *segment.Listing) bool { return listing.Times == nil }) {
			t.Fatalf("%s has the listings %+v, expected some, each with Times", path, listings)
		}
		if diskCount := parser.Count(); diskCount != 1 {
			t.Fatalf("%s has %d disk IDs, expected 1", path, diskCount)
		}
		parser.Uvarint() // The disk ID.
		parser.Varint()  // The rollups floor.
		hasKeptSeries = len(parser.Bytes()) > 0 || hasKeptSeries
		decoded, err := segment.DecodeTombstones(parser.Bytes())
		requireNoError(t, err)
		requireNoError(t, parser.Finish("list"))
		tombstones = append(tombstones, decoded...)
	}
	expiryCount := len(slices.DeleteFunc(slices.Clone(tombstones), func(tombstone *segment.Tombstone) bool { return !tombstone.IsExpiry }))
	if !hasKeptSeries || expiryCount == 0 || expiryCount == len(tombstones) {
		t.Fatalf("hasKeptSeries = %t, and %d of %d tombstones are of a keep examination, expected kept series and both kinds", hasKeptSeries, expiryCount, len(tombstones))
	}
}
