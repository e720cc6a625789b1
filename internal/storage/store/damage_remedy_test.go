package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// Each page in turn is damaged. One may hold the end of a source and the start of the next, whose labels include those of the first.
func TestDamageDeletionsKeepTheReadableBlocks(t *testing.T) {
	t.Parallel()
	const rowCount, blockRows, pageBytes = 4000, 250, 4096
	keys := [][]byte{
		row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}}),
		row.AppendSourceKey(nil, []row.Label{{Name: row.BucketLabel, Value: "wind"}, {Name: "turbine", Value: "t1"}}),
		row.AppendSourceKey(nil, []row.Label{{Name: "sensor", Value: "s1"}, {Name: "turbine", Value: "t1"}}),
	}
	random := rand.New(rand.NewPCG(1, 2))
	batch := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
	for _, key := range keys {
		for timestamp := range int64(rowCount) {
			batch = row.AppendNamedRow(batch, key, timestamp, row.NamedField{Name: "power", Value: row.IntValue(random.Int64())})
		}
	}
	for offset := int64(0); offset < int64(len(keys)*rowCount*8-pageBytes); offset += pageBytes {
		fileSystem := memfs.New()
		sole := openReplica(t, fileSystem, SharedOptions{BlockRows: blockRows})
		sole.applyNext(batch)
		requireNoError(t, sole.flushAll())
		requireNoError(t, errors.Join(fileSystem.FlipBits(sole.versions.Current().Segments[0].Path(), offset, 1), sole.VerifyFiles(t.Context())))
		deletions := sole.FindDamageDeletions()
		for _, named := range deletions {
			command, err := EncodeDeletion(named.Selectors, named.Times)
			requireNoError(t, err)
			deletion := sole.NewDeletion(command)
			requireNoError(t, deletion.Resolve(t.Context()))
			sole.applyNext(deletion.Command())
		}
		requireNoError(t, errors.Join(sole.flushAll(), sole.Compact(t.Context())))
		snapshot := sole.Snapshot()
		digest, err := snapshot.Digest(t.Context())
		snapshot.Release()
		requireNoError(t, err)
		// A page touches at most four blocks, and one index, without which its whole source is unreadable.
		if lostCount := len(keys)*rowCount - int(digest.ReadingCount); lostCount == 0 || lostCount > rowCount+4*blockRows {
			t.Errorf("offset %d: %v deleted %d readings, expected 1 to %d", offset, deletions, lostCount, rowCount+4*blockRows)
		}
	}
}
