package history

import (
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

var (
	acknowledged = apiclient.WriteResult{Status: 204}
	unknown      = apiclient.WriteResult{Status: 503, Outcome: "unknown"}
	rejected     = apiclient.WriteResult{Status: 503, Outcome: "rejected"}
)

// script builds a sequential history of one group, in which every batch writes cells 0 and 1.
type script struct {
	History
	now time.Duration
}

func (s *script) nextInterval() Interval {
	s.now += 2 * time.Millisecond
	return Interval{s.now - time.Millisecond, s.now}
}

func (s *script) write(batch int, result apiclient.WriteResult) *Write {
	for len(s.Batches) < batch {
		s.Batches = append(s.Batches, &Batch{Number: len(s.Batches) + 1, Parts: []Part{{CellMask: 0b11}}})
	}
	s.Writes = append(s.Writes, Write{Interval: s.nextInterval(), URL: "n1", Batch: batch, Result: result})
	return &s.Writes[len(s.Writes)-1]
}

func (s *script) read(read Read) *Read {
	read.Interval = s.nextInterval()
	if read.Kind == ReadLatest && read.LatestDeletable == 0 {
		read.LatestDeletable = read.Batches[0]
	}
	for cell, batch := range read.Cells {
		if batch != 0 {
			read.Values[cell] = apiclient.FormatValue(computeCellValue(batch, cell))
		}
	}
	s.Reads = append(s.Reads, read)
	return &s.Reads[len(s.Reads)-1]
}

func (s *script) readCells(first, second int32) *Read {
	return s.read(Read{Kind: ReadCells, Cells: cells{first, second}})
}

func (s *script) readFinalLedger(batches ...int32) {
	s.read(Read{Kind: ReadLedger, IsFinal: true, Batches: batches})
}

func (s *script) deleteBatches(first, end, status int) {
	s.Deletions = append(s.Deletions, Deletion{Interval: s.nextInterval(), FirstBatch: first, EndBatch: end, Result: apiclient.WriteResult{Status: status}})
}

func (s *script) readLedgerWithDeleted(batches []int32, deleted ...int32) *Read {
	return s.read(Read{Kind: ReadLedger, IsFinal: true, Batches: batches, DeletedBatches: deleted})
}

// Each script runs after batch 1 was acknowledged.
var scripts = []struct {
	name     string
	expected []Promise
	run      func(*script)
}{
	{"unknown write takes effect late", nil, func(s *script) {
		s.write(2, unknown)
		s.write(3, acknowledged)
		s.readCells(3, 3)
		s.readCells(2, 2)
		s.readFinalLedger(1, 2, 3)
	}},
	{"unknown write takes no effect", nil, func(s *script) {
		s.write(2, unknown)
		s.readCells(1, 1)
		s.readFinalLedger(1)
	}},
	{"follower lags", nil, func(s *script) {
		s.write(2, acknowledged)
		s.readCells(1, 1).IsFollower = true
		s.readCells(0, 0).IsFollower = true
		s.readFinalLedger(1, 2)
	}},
	{"retry after a correction is ignored", nil, func(s *script) {
		s.write(2, acknowledged)
		s.write(1, acknowledged)
		s.readCells(2, 2)
		s.readFinalLedger(1, 2)
	}},
	{"paused node is slow", nil, func(s *script) {
		s.write(2, unknown).Return += 6 * time.Second
		s.Faults = []Fault{{Interval: Interval{0, time.Second}, PausedURLs: []string{"n1"}}}
		s.readFinalLedger(1)
	}},
	{"running node is slow", []Promise{PromiseLatency}, func(s *script) {
		s.write(2, unknown).Return += 6 * time.Second
		s.readFinalLedger(1)
	}},
	{"retry undoes a correction", []Promise{PromiseLinearizable}, func(s *script) {
		s.write(2, acknowledged)
		s.write(1, acknowledged)
		s.readCells(1, 1)
		s.readFinalLedger(1, 2)
	}},
	{"one request takes effect twice", []Promise{PromiseLinearizable}, func(s *script) {
		s.write(2, unknown)
		s.readCells(2, 2)
		s.write(3, acknowledged)
		s.readCells(2, 2)
		s.readFinalLedger(1, 2, 3)
	}},
	{"follower shows half of a batch", []Promise{PromiseLinearizable}, func(s *script) {
		s.write(2, acknowledged)
		s.readCells(2, 1).IsFollower = true
		s.readFinalLedger(1, 2)
	}},
	{"leader lags behind a follower", []Promise{PromiseLinearizable}, func(s *script) {
		s.write(2, unknown)
		s.readCells(2, 2).IsFollower = true
		s.readCells(1, 1)
		s.readFinalLedger(1, 2)
	}},
	{"follower shows a truncated entry", []Promise{PromiseCommittedOnly, PromiseFresh}, func(s *script) {
		s.write(2, unknown)
		s.readCells(2, 2).IsFollower = true
		s.readFinalLedger(1)
	}},
	{"count includes a truncated entry", []Promise{PromiseCommittedOnly}, func(s *script) {
		s.write(2, unknown)
		s.read(Read{Kind: ReadCounts, Counts: []int{2}, IsFollower: true})
		s.readFinalLedger(1)
	}},
	{"rejected write takes effect", []Promise{PromiseNoEffect}, func(s *script) {
		s.write(2, rejected)
		s.readFinalLedger(1, 2)
	}},
	{"acknowledged write is lost", []Promise{PromiseDurable, PromiseFresh}, func(s *script) { s.readFinalLedger() }},
	{"latest is stale", []Promise{PromiseFresh}, func(s *script) {
		s.write(2, acknowledged)
		s.read(Read{Kind: ReadLatest, Batches: []int32{1}})
		s.readFinalLedger(1, 2)
	}},
	{"aggregate omits a shard", []Promise{PromiseFresh}, func(s *script) {
		s.read(Read{Kind: ReadCounts, Counts: []int{0}})
		s.readFinalLedger(1)
	}},
	{"value changes", []Promise{PromiseExactValues}, func(s *script) {
		s.readCells(1, 1).Values[1] = apiclient.FormatValue(0.0)
		s.readFinalLedger(1)
	}},
	{"reused ID is acknowledged", []Promise{PromiseResponses}, func(s *script) {
		s.write(2, acknowledged)
		s.Batches[1].ReusesID = true
		s.readFinalLedger(1)
	}},
	{"503 makes clients discard the batch", []Promise{PromiseResponses}, func(s *script) {
		s.write(2, unknown).Result.Message = "partial write: timeout"
		s.readFinalLedger(1)
	}},
	{"replicas differ", []Promise{PromiseConvergence}, func(s *script) {
		s.readFinalLedger(1)
		s.read(Read{Kind: ReadLedger, IsFinal: true, IsFollower: true})
	}},
	{"deletion spares a later write", nil, func(s *script) {
		s.deleteBatches(1, 3, 200)
		s.write(2, acknowledged)
		s.read(Read{Kind: ReadCounts, Counts: []int{2}, DeletedCounts: []int{1}})
		s.readLedgerWithDeleted([]int32{1, 2}, 1)
	}},
	{"deletion removes a later write", []Promise{PromiseDeletion}, func(s *script) {
		s.deleteBatches(1, 3, 200)
		s.write(2, acknowledged)
		s.readLedgerWithDeleted([]int32{1, 2}, 1, 2)
	}},
	{"deletion exceeds its range", []Promise{PromiseDeletion}, func(s *script) {
		s.deleteBatches(0, 1, 200)
		s.readLedgerWithDeleted([]int32{1}, 1)
	}},
	{"retry undoes a deletion", []Promise{PromiseDeletion}, func(s *script) {
		s.deleteBatches(1, 2, 200)
		s.write(1, acknowledged)
		s.readFinalLedger(1)
	}},
	{"deletion of unknown outcome is shown and undone", []Promise{PromiseDeletion}, func(s *script) {
		s.deleteBatches(1, 2, 503)
		s.readLedgerWithDeleted([]int32{1}, 1).IsFinal = false
		s.readFinalLedger(1)
	}},
	{"aggregate counts a deleted reading", []Promise{PromiseDeletion}, func(s *script) {
		s.deleteBatches(1, 2, 200)
		s.read(Read{Kind: ReadCounts, Counts: []int{1}, DeletedCounts: []int{0}})
		s.readLedgerWithDeleted([]int32{1}, 1)
	}},
	{"latest shows a deleted reading", []Promise{PromiseDeletion}, func(s *script) {
		s.deleteBatches(1, 2, 200)
		s.read(Read{Kind: ReadLatest, Batches: []int32{1}})
		s.readLedgerWithDeleted([]int32{1}, 1)
	}},
	{"latest skips a reading that is not deleted", []Promise{PromiseDeletion}, func(s *script) {
		s.write(2, acknowledged)
		s.read(Read{Kind: ReadLatest, Batches: []int32{2}, LatestDeletable: 1})
		s.readFinalLedger(1, 2)
	}},
	{"cluster never recovers", []Promise{PromiseConvergence}, func(*script) {}},
}

func TestCheckReportsExactlyTheBrokenPromises(t *testing.T) {
	for _, test := range scripts {
		t.Run(test.name, func(t *testing.T) {
			s := &script{History: History{GroupCount: 1, ChecksLatency: true}}
			s.write(1, acknowledged)
			test.run(s)
			violations := Check(&s.History)
			var actual []Promise
			for _, violation := range violations {
				actual = append(actual, violation.Promise)
			}
			if !slices.Equal(actual, test.expected) {
				t.Errorf("violations = %v, expected %v", violations, test.expected)
			}
		})
	}
}
