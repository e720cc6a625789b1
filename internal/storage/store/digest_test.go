package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// The first digest fills the caches, and the pages after the blocks are needed by no read of a series.
func TestDigestFindsDamageInEveryPage(t *testing.T) {
	t.Parallel()
	const pageBytes = 4096
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	for offset, sizeBytes := int64(0), int64(1); offset < sizeBytes; offset += pageBytes {
		fileSystem, random := memfs.New(), rand.New(rand.NewPCG(1, 2))
		sole := openReplica(t, fileSystem, SharedOptions{})
		for timestamp := range int64(1000) {
			batch := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true, HasID: true, Key: row.BatchKey{ID: random.Uint64(), Content: random.Uint64()}})
			sole.applyNext(row.AppendNamedRow(batch, key, timestamp, row.NamedField{Name: "power", Value: row.IntValue(random.Int64())}))
		}
		requireNoError(t, sole.flushAll())
		stored, snapshot := sole.versions.Current().Segments[0], sole.Snapshot()
		sizeBytes = stored.Size
		_, err := snapshot.Digest(t.Context())
		requireNoError(t, errors.Join(err, fileSystem.FlipBits(stored.Path(), offset, 1)))
		if _, err := snapshot.Digest(t.Context()); !errors.Is(err, ErrCorruption) || !stored.Damaged() {
			t.Errorf("offset %d of %d: Digest returned %v, expected ErrCorruption and a marked file", offset, sizeBytes, err)
		}
		snapshot.Release()
	}
}
