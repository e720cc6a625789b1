package simulation

import (
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func (s *scenario) newLine(turbine int) *batch {
	field := row.NamedField{Name: "f0", Value: row.IntValue(int64(len(s.batches)))}
	return s.newBatch(false, s.shards, &request{lines: []line{{turbine: turbine, slot: slotsPerDay, fields: []row.NamedField{field}}}})
}

func TestLeaderRefusesSeriesThatAFollowerCannotHold(t *testing.T) {
	runScenario(t, func(s *scenario) {
		restartFollower := func() {
			s.c.stop(false)
			s.c.start()
			s.runFor(time.Second)
		}
		s.commit(s.newLine(0))
		s.settings.nodeWithoutSeriesMemory = s.c.id
		restartFollower()
		s.send(s.newLine(turbineCount-1), s.a)
		s.waitUntil("the new series is refused", func() bool { return s.counts["series over the limit refused"] == 1 })
		s.commit(s.newLine(0))
		s.settings.nodeWithoutSeriesMemory = 0
		restartFollower()
		s.commit(s.newLine(turbineCount - 1))
	})
}

// Writes arrive at every stage of a deletion's resolution, with cached IDs and with new series. The model checks
// that each one is either deleted or kept, as its place in the log says.
func TestWritesDuringADeletionFollowTheLog(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for round := range 300 {
			if round%3 > 0 {
				s.commit(s.newLine(0))
				s.runFor(20 * time.Millisecond)
			}
			deleted := s.newBatch(false, s.shards, &request{deletion: &deletion{0, round % 2, dayCount}})
			s.send(deleted, s.a)
			s.runFor(time.Duration(round/12) * 200 * time.Microsecond)
			written := s.newLine(0)
			if round%4 >= 2 {
				written.requests[0].lines[0].fields[0].Name = "f1"
			} else {
				written.requests[0].lines[0].slot = 0
			}
			s.send(written, s.a)
			s.waitUntil("the deletion is applied", func() bool { return deleted.requests[0].appliedIndex != 0 })
			s.runFor(200 * time.Millisecond)
			s.checkReads(s.a)
			s.commit(s.newBatch(false, s.shards, &request{deletion: &deletion{0, 0, dayCount}}))
			s.a.process.caches[0] = sourceCache{}
			s.runFor(20 * time.Millisecond)
		}
	})
}
