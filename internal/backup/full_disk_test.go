package backup

import (
	"errors"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestBackupOfAFullDiskHoldsTheMemtables(t *testing.T) {
	for name, applyChange := range map[string]func(*testEngine){
		"rows":  func(e *testEngine) { e.writeRows(300) },
		"floor": func(e *testEngine) { e.applyCommand(store.EncodeRetention(segment.Day, 0)) },
		"deletion": func(e *testEngine) {
			deletion, err := store.EncodeDeletion([]string{"power"}, row.AllTime)
			requireNoError(t, err)
			e.applyCommand(deletion)
			e.writeRows(10)
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk, engine, directory := memfs.New(), newTestEngine(t), newDirectory(memfs.New())
			engine.store = openStore(t, disk)
			engine.writeSegments(900)
			disk.SetCapacity(disk.UsedBytes())
			engine.writeRows(2000)
			if err := engine.Flush(t.Context(), 0); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("the flush returned %v, expected ENOSPC", err)
			}
			applyChange(engine)
			_, err := directory.Create(t.Context(), engine.buildOptions(nil))
			requireNoError(t, err)
			requireRestore(t, directory, "", memfs.New(), computeDigest(t, engine.store))
			manifest, err := directory.ReadManifest("")
			requireNoError(t, err)
			if actual, expected := manifest.Shards[0].Floors, engine.store.Snapshot().Floors(); actual != expected {
				t.Fatalf("the backup has floors %+v, expected %+v", actual, expected)
			}
		})
	}
}
