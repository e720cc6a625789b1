package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Each sensor is a source, and most have the irregular timestamps of their device.
func TestSourcesShareTimestamps(t *testing.T) {
	t.Parallel()
	sizes := map[bool]int64{}
	for _, areEqual := range []bool{true, false} {
		store, random := newScriptedStore(t, SharedOptions{BlockRows: 64, MergeFanIn: 3, UnmergedSegments: -1}), rand.New(rand.NewPCG(1, 1))
		for round := range int64(8) {
			var readings []testReading
			for index := range int64(100) {
				timestamp := (round*90+index)*1e9 + random.Int64N(1e9)
				for sensor := range 12 {
					if !areEqual {
						timestamp++
					}
					if sensor != 5 || random.IntN(50) > 0 {
						readings = append(readings, testReading{testSeries{fmt.Sprint("t", sensor), "power"}, timestamp, row.IntValue(random.Int64N(4))})
					}
				}
			}
			store.write(row.BatchHeader{}, readings...)
			store.flush()
			store.expected.requireEqual(t, store.Store)
		}
		command, err := EncodeDeletion([]string{`power{turbine="t0"}`}, row.AllTime)
		requireNoError(t, err)
		store.apply(testEntry{command: command, deletion: &testDeletion{series: powerSeries, times: row.AllTime}})
		store.flush()
		store.expected.requireEqual(t, openReplica(t, store.fileSystem.Crash(nil), store.options).Store)
		sizes[areEqual] = store.Stats().SegmentBytes
	}
	if sizes[true] > sizes[false]/2 {
		t.Fatalf("segments have %d bytes, expected at most half of the %d with distinct timestamps", sizes[true], sizes[false])
	}
}
