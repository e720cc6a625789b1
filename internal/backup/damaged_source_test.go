package backup

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// newDamagedEngine returns an engine that has found a flipped bit in a data page of its only segment.
func newDamagedEngine(t *testing.T) *testEngine {
	engine, disk := newTestEngine(t), memfs.New()
	engine.store = openStore(t, disk)
	engine.writeSegments(2000)
	requireNoError(t, disk.FlipBits("/store/000000000001.segment", 5000, 1))
	requireNoError(t, engine.store.VerifyFiles(t.Context()))
	return engine
}

// A failure after the first byte reaches the command only as "unexpected EOF".
func TestKnownDamageIsReportedBeforeTheStream(t *testing.T) {
	var stream bytes.Buffer
	if err := writeLocalShard(t.Context(), &stream, newDamagedEngine(t), peerRequest{}); !errors.Is(err, store.ErrCorruption) || stream.Len() > 0 {
		t.Fatalf("writeLocalShard returned %v after %d bytes, expected ErrCorruption after 0", err, stream.Len())
	}
}

func TestBackupSucceedsOnceTheDamagedReadingsHaveExpired(t *testing.T) {
	engine := newDamagedEngine(t)
	engine.applyCommand(store.EncodeRetention(segment.Day, segment.Day))
	requireNoError(t, errors.Join(engine.Flush(t.Context(), 0), engine.store.Compact(t.Context())))
	_, err := newDirectory(memfs.New()).Create(t.Context(), engine.buildOptions(nil))
	requireNoError(t, err)
}

// Expired readings stay until final rollups replace them, which cannot be computed from a damaged segment.
func TestBackupSucceedsAfterTheDeletionThatItsErrorNames(t *testing.T) {
	engine := newDamagedEngine(t)
	engine.applyCommand(store.EncodeRetention(segment.Day, math.MinInt64))
	requireNoError(t, errors.Join(engine.Flush(t.Context(), 0), engine.store.Compact(t.Context())))
	_, err := newDirectory(memfs.New()).Create(t.Context(), engine.buildOptions(nil))
	deletions := engine.store.FindDamageDeletions()
	if !errors.Is(err, store.ErrCorruption) || len(deletions) != 1 || !strings.Contains(err.Error(), "sensorlog delete '"+deletions[0].Selectors[0]) {
		t.Fatalf("Create returned %v, expected ErrCorruption with a deletion of %v", err, deletions)
	}
	command, err := store.EncodeDeletion(deletions[0].Selectors, deletions[0].Times)
	requireNoError(t, err)
	deletion := engine.store.NewDeletion(command)
	requireNoError(t, deletion.Resolve(t.Context()))
	engine.applyCommand(deletion.Command())
	requireNoError(t, errors.Join(engine.Flush(t.Context(), 0), engine.store.Compact(t.Context())))
	_, err = newDirectory(memfs.New()).Create(t.Context(), engine.buildOptions(nil))
	requireNoError(t, err)
}
