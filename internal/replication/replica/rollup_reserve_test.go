package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// writeRandomRows commits rowCount rows of 20 fields for each turbine, at multiples of interval.
func (m *hostMesh) writeRandomRows(turbineCount, rowCount int, interval time.Duration) {
	const rowsPerBatch = 80
	random := rand.New(rand.NewPCG(1, 2))
	fields := make([]row.NamedField, 20)
	for start := 0; start < turbineCount*rowCount; start += rowsPerBatch {
		command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
		for rowIndex := start; rowIndex < min(start+rowsPerBatch, turbineCount*rowCount); rowIndex++ {
			for index := range fields {
				fields[index] = row.NamedField{Name: fmt.Sprintf("v%02d", index), Value: row.FloatValue(float64(random.IntN(1000)) / 100)}
			}
			key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: fmt.Sprint("t", rowIndex%turbineCount)}})
			command = row.AppendNamedRow(command, key, int64(rowIndex/turbineCount)*int64(interval), fields...)
		}
		m.requireCommandOutcome(command, Committed)
	}
}

// Writes end when only the reserve is free. Rollups of few readings per bucket would need several times that.
func TestRollupsLeaveTheSpaceForADeletion(t *testing.T) {
	for name, test := range map[string]struct {
		turbineCount, rowCount int
		interval               time.Duration
		setsFloor              bool
	}{
		"deferred update": {turbineCount: 3200, rowCount: 3, interval: 10 * time.Second},
		"readings floor":  {turbineCount: 80, rowCount: 288, interval: 5 * time.Minute, setsFloor: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := memfs.New()
			allocator := diskspace.NewAllocator(disk, "/")
			m := newHostMesh(t, func(options *HostOptions) {
				if options.Node == leaderNode {
					options.FS, options.Shared = disk, store.NewShared(store.SharedOptions{Disk: allocator})
				}
			})
			h := m.nodes[leaderNode]
			g := h.groups.find(remoteShard)
			m.writeRandomRows(test.turbineCount, test.rowCount, test.interval)
			m.runTicks(int(idleSealTicks + ticksPerSecond))
			initialBytes, _ := g.store.MeasureFiles()
			demand := h.ComputeDiskDemand()
			allocator.SetDemand(demand)
			disk.SetCapacity(disk.UsedBytes() + demand.Headroom(diskspace.Batch))
			if test.setsFloor {
				m.requireCommandOutcome(store.EncodeRetention(segment.Day, 0), Committed)
			}
			m.runTicks(int(idleMergeTicks))
			if spare := allocator.Measure(); spare[diskspace.Reclaim] < demand.RewriteBytes/2 {
				t.Fatalf("the spare bytes are %v after the rollups, expected at least %d for a rewrite", spare, demand.RewriteBytes/2)
			}
			deletion, err := store.EncodeDeletion([]string{`{turbine=~".+"}`}, row.AllTime)
			if err != nil {
				t.Fatal(err)
			}
			m.requireCommandOutcome(deletion, Committed)
			m.runTicks(int(idleSealTicks))
			if finalBytes, _ := g.store.MeasureFiles(); finalBytes > initialBytes*3/4 {
				t.Fatalf("the files have %d of %d bytes after the deletion, expected at most three quarters", finalBytes, initialBytes)
			}
		})
	}
}
