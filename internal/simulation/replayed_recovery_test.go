package simulation

import (
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/store"
)

// a survives a lossless forced recovery, and later gets an empty disk. It receives the first segment with the final
// rollups of a later series, and then the entry of that recovery.
func TestReplayedForcedRecoveryKeepsReceivedRollups(t *testing.T) {
	runScenario(t, func(s *scenario) {
		writeReading := func(turbine int) {
			fields := []row.NamedField{{Name: "f0", Value: row.IntValue(int64(turbine))}}
			s.commit(s.newBatch(true, s.shards, &request{lines: []line{{turbine: turbine, fields: fields}}}))
		}
		s.settings.unmergedSegments = 100
		s.settings.sealBytes = 64 << 10
		s.a.stop(false)
		s.a.start()
		s.waitUntil("a leads again", func() bool { return s.findLeader(0) == s.a })
		for range 200 { // More than the log's tail retains.
			writeReading(5)
		}
		s.flush(s.a)
		for _, n := range []*node{s.b, s.c} {
			n.wipeDisk()
			n.isAbandoned = true
			n.downUntil = forever
			s.updatePlacement(0, nil, n.id)
		}
		s.waitUntil("a accepts the forced recovery", func() bool { return s.forceRecovery(s.a) })
		s.schedule(moveInterval, s.stepMove)
		s.waitUntil("the forced recovery is durable", func() bool { return s.forced.isDone })
		s.b.start()
		s.c.start()
		s.waitUntil("the shard has three voters", func() bool { return len(s.model.membership.Voters) == 3 && s.move == nil })
		writeReading(6)
		s.commit(s.newBatch(false, s.shards, &request{floors: store.Floors{Readings: day}}))
		s.runFor(10 * time.Second) // All write the final file, and rewrite their segments.

		s.a.wipeDisk()
		s.runFor(3 * time.Second)
		s.a.start()
		s.runFor(10 * time.Second)
		s.checkReads(s.a)
	})
}
