// Package history records what clients send to a cluster and receive from it,
// and checks the record against the promises in docs/guarantees.md. It uses
// only the public HTTP API and the public Go client.
//
// The data is divided into groups. A group has one shard key value, so it lies
// in one shard. Its cells and its ledger are in different farms. It consists of:
//
//   - cells, which batches overwrite. A cell is two fields at one timestamp: the
//     number of the batch, and a value of any type derived from that number.
//   - a ledger, in which each batch writes one reading at a timestamp of its own.
//     It is never overwritten, so it shows which batches took effect. Beside each
//     reading is a deletable copy in another field, of which deletions remove ranges.
//
// A Recorder produces a History, and Check is a pure function of it.
package history

import (
	"fmt"
	"net/http"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

// cellCount is the number of cells in a group.
const cellCount = 6

// History is the record of one run.
type History struct {
	Seed       uint64
	GroupCount int
	Batches    []*Batch // Batches[i].Number is i+1.
	Writes     []Write
	Deletions  []Deletion
	Reads      []Read
	// Faults lists what was injected, if known.
	Faults []Fault
	// ChecksLatency is set if Faults lists every time at which a node could not answer.
	ChecksLatency bool
}

// Interval is a span of time since the start of the run.
type Interval struct{ Call, Return time.Duration }

// Fault is one injected fault.
type Fault struct {
	Interval
	Description string
	PausedURLs  []string
}

// Batch is the content of a write request. A batch with an ID may be sent many times.
type Batch struct {
	Number int
	Parts  []Part
	ID     string
	// IsBinary means that the Go client sends it, and retries until it has a final result.
	IsBinary bool
	// HasInvalidLine means that the first line is invalid.
	HasInvalidLine bool
	// ReusesID means that an acknowledged batch with other content, in the same groups, has this ID.
	ReusesID bool
}

// Part is what a batch writes to one group, besides its ledger reading.
type Part struct {
	Group    int
	CellMask uint8
}

// Write is one request that carried a batch.
type Write struct {
	Interval
	URL    string
	Batch  int
	Result apiclient.WriteResult
}

// Deletion is one request to delete a group's deletable readings of the batches [FirstBatch, EndBatch).
type Deletion struct {
	Interval
	URL                         string
	Group, FirstBatch, EndBatch int
	Result                      apiclient.WriteResult
}

// ReadKind selects what a read asks for.
type ReadKind string

// The kinds of reads.
const (
	ReadCells  ReadKind = "cells"  // All cells of a group.
	ReadLedger ReadKind = "ledger" // A group's ledger from FirstBatch on.
	ReadLatest ReadKind = "latest" // The last reading of a group's ledger.
	ReadCounts ReadKind = "counts" // The length of every group's ledger, in one aggregate query.
)

// Read is one read request and its answer.
type Read struct {
	Interval
	URL        string
	Kind       ReadKind
	Group      int
	FirstBatch int
	IsFollower bool
	// IsByFarm means that the selector restricts the farm, so that the farm's list of shards is used.
	IsByFarm bool
	// These apply to ReadCounts. IsStepped asks for groups by time bucket, which nodes cache.
	UsesPromQL, IsStepped bool
	// IsFinal marks the last reads of a run, made after all writes and faults.
	IsFinal bool

	// Unavailable is the message of a failure that the API permits.
	Unavailable string `json:",omitempty"`
	// Malformed describes any other failure, or a reading that no batch contains.
	Malformed string `json:",omitempty"`

	Cells   cells             // The batch number in each cell; 0 if it is empty.
	Values  [cellCount]string // The value in each cell, from apiclient.FormatValue.
	Batches []int32           `json:",omitempty"` // The batch numbers in the ledger.
	Counts  []int             `json:",omitempty"`

	// These describe the deletable readings in the answer to ReadLedger, ReadLatest and ReadCounts.
	DeletedBatches  []int32 `json:",omitempty"`
	LatestDeletable int32   `json:",omitempty"`
	DeletedCounts   []int   `json:",omitempty"`
}

type cells [cellCount]int32

func (r *Read) hasAnswer() bool { return r.Unavailable == "" && r.Malformed == "" }

func (r *Read) String() string {
	return fmt.Sprintf("%s read of group %d (follower=%t, by farm=%t) from %s during %v", r.Kind, r.Group, r.IsFollower, r.IsByFarm, r.URL, r.Interval)
}

func (w *Write) String() string {
	return fmt.Sprintf("write of batch %d to %s during %v with result %+v", w.Batch, w.URL, w.Interval, w.Result)
}

// CountOperations returns the number of operations of each kind and result.
func (h *History) CountOperations() map[string]int {
	counts := map[string]int{"faults": len(h.Faults)}
	isAcknowledged := map[int]bool{}
	for _, write := range h.Writes {
		if h.Batches[write.Batch-1].IsBinary {
			counts["of_writes_binary"]++
		}
		switch result := write.Result; {
		case result.IsUnsent:
			counts["write_unsent"]++
		case result.Status == 0:
			counts["write_no_response"]++
		case result.Outcome != "":
			counts["write_"+result.Outcome]++
		case isAcknowledged[write.Batch]:
			counts["write_repeated"]++
		default:
			counts[fmt.Sprintf("write_%d", result.Status)]++
			isAcknowledged[write.Batch] = true
		}
	}
	for _, deletion := range h.Deletions {
		if deletion.Result.Status == http.StatusOK {
			counts["deletion_200"]++
		} else {
			counts["deletion_failed"]++
		}
	}
	for _, read := range h.Reads {
		if read.UsesPromQL {
			counts["of_reads_promql"]++
		}
		switch {
		case !read.hasAnswer():
			counts["read_failed"]++
		case read.IsFollower:
			counts["read_follower"]++
		default:
			counts["read_leader"]++
		}
	}
	return counts
}
