package backup

import (
	"bytes"
	"errors"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/knownissue"
	"github.com/juniper-grid/sensorlog/internal/segment"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/vfs/memfs"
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

// Only a peer's file replaces a damaged segment, even if all of its readings have expired.
func TestKnownIssueDamagedSoleReplicaBlocksBackups(t *testing.T) {
	engine := newDamagedEngine(t)
	engine.applyCommand(store.EncodeRetention(segment.Day, segment.Day))
	requireNoError(t, engine.Flush(t.Context(), 0))
	if err := engine.store.Compact(t.Context()); err != nil && !errors.Is(err, store.ErrCorruption) {
		t.Fatal(err)
	}
	_, err := newDirectory(memfs.New()).Create(t.Context(), engine.buildOptions(nil))
	if err != nil && !errors.Is(err, store.ErrCorruption) {
		t.Fatalf("Create returned %v, expected ErrCorruption", err)
	}
	knownissue.ExpectFailure(t, err)
}
