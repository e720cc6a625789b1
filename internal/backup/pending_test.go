package backup

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// Two commands choose one name if they start in the same second, and one has taken the other's lock for expired.
func TestBackupNeverReplacesTheManifestOfAnotherCommand(t *testing.T) {
	_, directory := startMockBucket(t)
	engine := newTestEngine(t)
	engine.writeSegments(500)
	first, err := directory.Create(t.Context(), engine.buildOptions(nil))
	requireNoError(t, err)
	second := *first.Manifest
	second.ClusterID = "other"
	if directory.publishManifest(t.Context(), &second) == nil {
		t.Error("a backup has replaced a stored manifest")
	}
	requireRestore(t, directory, "", memfs.New(), computeDigest(t, engine.store))

	second.Name = "000002-20270108T041500Z"
	release, err := directory.addPendingManifest(t.Context(), second.Name, []byte("pending"))
	requireNoError(t, err)
	if directory.publishManifest(t.Context(), &second) == nil {
		t.Error("a backup has taken the name of a pending manifest")
	}
	release()
	requireNoError(t, directory.publishManifest(t.Context(), &second))
}
