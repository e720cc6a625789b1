package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// makeSensorBatch returns one reading and a quality for each of sourceCount sources. A few sources lack the row or a field, or have another quality.
func (w *workload) makeSensorBatch(timestamp int64, irregularPercent int) (entry testEntry) {
	header := row.BatchHeader{}
	entry.command = row.AppendBatchHeader(nil, header)
	for index := range w.sourceCount {
		source := fmt.Sprint("t", index)
		fields := []row.NamedField{{Name: "f0", Value: w.drawValue(0)}, {Name: "f3", Value: row.StringValue([]byte(fmt.Sprint("good", index/4)))}}
		if w.random.IntN(100) < irregularPercent {
			fields = [][]row.NamedField{nil, fields[:1], fields[1:], {{Name: "f3", Value: w.drawValue(3)}}}[w.random.IntN(4)]
		}
		if len(fields) == 0 {
			continue
		}
		for _, field := range fields {
			entry.readings = append(entry.readings, testReading{testSeries{source, field.Name}, timestamp, field.Value})
		}
		var isNamed bool
		entry.command, isNamed = appendTestRow(entry.command, w.names, makeSourceKey(source), timestamp, fields)
		header.HasNamedRows = header.HasNamedRows || isNamed
	}
	row.PutBatchHeader(entry.command, header)
	return entry
}

// With one source per sensor, a merge reuses the row order of the previous source, and does not decode a repeated string.
func TestSourcesWithEqualTimestampsEqualReplay(t *testing.T) {
	t.Parallel()
	runSeeds(t, 40, func(t *testing.T, seed uint64, _ map[string]int) {
		random := rand.New(rand.NewPCG(seed, 3))
		load := newWorkload(random)
		load.sourceCount = 12
		options := makeSmallOptions()
		options.BlockRows = []int{8, 30, 0}[random.IntN(3)]
		replica := openReplica(t, memfs.New(), options)
		irregularPercent := []int{0, 2, 10}[random.IntN(3)]
		for tick := range int64(80) {
			lateness := random.Int64N(40) * int64(random.IntN(8)/7) // A late row is new or replaces an old one.
			load.entries = append(load.entries, load.makeSensorBatch((2*tick-lateness)*1e9+tick*tick%7*2e9, irregularPercent))
			if random.IntN(6) == 0 || tick == 79 {
				replica.applyThrough(load.entries, len(load.entries))
				requireNoError(t, replica.flushAll())
				requireNoError(t, replica.mergeAll())
			}
		}
		replayIntoModel(load.entries).requireEqual(t, replica.Store)
		requireNoError(t, replica.Compact(t.Context()))
		replayIntoModel(load.entries).requireEqual(t, replica.Store)
	})
}
