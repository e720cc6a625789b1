package backup

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// Releases before 0.5.0 restore only versions 1 and 2.
func TestOnlyBackupsOfFormat4HaveVersion3(t *testing.T) {
	for format, expected := range map[topology.FormatVersion]int{topology.Format3: 1, topology.Format4: 3} {
		engine := newTestEngine(t)
		engine.writeSegments(10)
		options := engine.buildOptions(nil)
		options.FormatVersion = format
		directory := newDirectory(memfs.New())
		result, err := directory.Create(t.Context(), options)
		requireNoError(t, err)
		if actual := result.Manifest.Version; actual != expected {
			t.Errorf("a cluster at format version %d has manifest version %d, expected %d", format, actual, expected)
		}
		requireRestore(t, directory, result.Manifest.Name, memfs.New(), computeDigest(t, engine.store))
	}
}
