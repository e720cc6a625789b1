package security

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Scoped tokens are too many for the cluster map, which is sent whole, and a node of release 0.5.0 must not find them there.
// The metadata group stores their changes as the string readings of one series, whose timestamps ascend from 1 (journal/scoped-tokens.md).

const (
	// maxPageBytes is about the most of the log in one reply, and in one entry of the metadata group, whose heartbeats a larger one would delay.
	maxPageBytes  = 256 << 10
	commitTimeout = 4 * time.Second
	retryInterval = 100 * time.Millisecond
)

var (
	logSourceKey = row.AppendLabel(nil, row.MeasurementLabel, "tokens")
	errNotLeader = errors.New("the node does not lead the metadata group")
	errPageFull  = errors.New("the page is full")

	appendProcedure = rpc.Procedure[[]scopedState, struct{}]{Path: "/cluster/v1/tokens/append"}
	readProcedure   = rpc.Procedure[logCursor, logPage]{Path: "/cluster/v1/tokens/read"}
)

// logRecord is one reading of the log. Its nonce tells it from a record at the same position before a loss of entries.
type logRecord struct {
	Nonce uint64      `json:"nonce"`
	State scopedState `json:"state"`
}

// logCursor identifies a record. The zero value precedes the first.
type logCursor struct {
	Position int64  `json:"position"`
	Nonce    uint64 `json:"nonce"`
}

// logPage holds the states after a cursor, through Next.
type logPage struct {
	States  []scopedState `json:"states,omitempty"`
	Next    logCursor     `json:"next"`
	HasMore bool          `json:"has_more,omitempty"`
	// IsCursorLost means that the log no longer has the cursor's record, as after a forced recovery. The page is then empty.
	IsCursorLost bool `json:"is_cursor_lost,omitempty"`
}

// stateLog is the replicated log of scoped tokens.
type stateLog interface {
	// appendStates returns nil once states are committed. Up to two are appended atomically.
	appendStates(ctx context.Context, states []scopedState) error
	// readPage is linearizable.
	readPage(ctx context.Context, cursor logCursor) (logPage, error)
}

// groupLog is the stateLog in the metadata group. It is safe for concurrent use.
type groupLog struct {
	local *localnode.Process

	queueMutex sync.Mutex
	queue      []*queuedAppend
	// commitMutex serializes commits, and guards lastPosition and the results of each queuedAppend.
	commitMutex sync.Mutex
	// lastPosition is that of the last attempted write, which may still commit.
	lastPosition int64
}

type queuedAppend struct {
	records [][]byte
	isDone  bool
	err     error
}

func newGroupLog(local *localnode.Process) *groupLog {
	l := &groupLog{local: local}
	appendProcedure.Serve(local.Endpoint, l.handleAppend)
	readProcedure.Serve(local.Endpoint, l.handleRead)
	return l
}

func (l *groupLog) appendStates(ctx context.Context, states []scopedState) error {
	_, err := callLeader(ctx, l.local, appendProcedure, states)
	return err
}

func (l *groupLog) readPage(ctx context.Context, cursor logCursor) (logPage, error) {
	return callLeader(ctx, l.local, readProcedure, cursor)
}

// callLeader repeats an idempotent call until a leader of the metadata group has answered it.
func callLeader[Request, Reply any](ctx context.Context, local *localnode.Process, procedure rpc.Procedure[Request, Reply], request Request) (reply Reply, err error) {
	if local.Engine() == nil {
		return reply, rpc.ErrStarting
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.OperationTimeout)
	defer cancel()
	err = errors.New("the metadata group has no leader")
	for isRetry := false; ; isRetry = true {
		if leader := local.Engine().FindLeaders(ctx, []topology.ShardID{topology.MetadataShard}, isRetry)[0]; leader != 0 {
			if reply, err = procedure.CallWatched(ctx, local.Endpoint, leader, rpc.CallTimeout, request); err == nil {
				return reply, nil
			}
		}
		if !rpc.Sleep(ctx, retryInterval) {
			return reply, err
		}
	}
}

// readAsLeader calls read with a linearizable snapshot of the log, unless that is empty, and returns the term in which this node leads.
func (l *groupLog) readAsLeader(ctx context.Context, read func(replica.ReadResult, catalog.Selection) error) (topology.Term, error) {
	if l.local.Engine() == nil {
		return 0, rpc.ErrStarting
	}
	result := l.local.Engine().Read(ctx, []topology.ShardID{topology.MetadataShard}, true)[0]
	if result.Err != nil {
		return 0, result.Err
	}
	defer result.Snapshot.Release()
	if status, _ := l.local.FindReplicaStatus(topology.MetadataShard); !status.IsLeader || status.Term != result.Term {
		return 0, errNotLeader
	}
	source, isDefined := result.Snapshot.Catalog().LookupSource(logSourceKey)
	if !isDefined {
		return result.Term, nil
	}
	return result.Term, read(result, catalog.Selection{Source: source, Fields: []row.FieldIndex{0}})
}

func (l *groupLog) handleRead(ctx context.Context, cursor logCursor) (logPage, error) {
	page := logPage{Next: cursor, IsCursorLost: cursor != logCursor{}}
	sizeBytes := 0
	addRecords := func(_ row.FieldIndex, positions []int64, values *codec.Column) error {
		for index, position := range positions {
			var record logRecord
			encoded := values.Value(index).Text
			if err := json.Unmarshal(encoded, &record); err != nil {
				return fmt.Errorf("record %d of the scoped tokens: %w", position, err)
			}
			switch current := (logCursor{position, record.Nonce}); {
			case current == cursor:
				page.IsCursorLost = false
			case page.IsCursorLost:
				return errPageFull
			case sizeBytes >= maxPageBytes:
				page.HasMore = true
				return errPageFull
			default:
				page.States, page.Next = append(page.States, record.State), current
				sizeBytes += len(encoded)
			}
		}
		return nil
	}
	_, err := l.readAsLeader(ctx, func(result replica.ReadResult, selection catalog.Selection) error {
		return result.Snapshot.NewReader().Read(selection, row.TimeRange{Min: cursor.Position, Max: math.MaxInt64}, addRecords)
	})
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return page, err
}

// handleAppend commits the requests that arrive during one commit together.
func (l *groupLog) handleAppend(ctx context.Context, states []scopedState) (struct{}, error) {
	queued := &queuedAppend{}
	for _, state := range states {
		encoded, err := json.Marshal(logRecord{rand.Uint64(), state})
		if err != nil {
			return struct{}{}, err
		}
		queued.records = append(queued.records, encoded)
	}
	l.queueMutex.Lock()
	l.queue = append(l.queue, queued)
	l.queueMutex.Unlock()

	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	for !queued.isDone {
		taken := l.takeQueued()
		err := l.commitRecords(context.WithoutCancel(ctx), taken)
		for _, request := range taken {
			request.isDone, request.err = true, err
		}
	}
	return struct{}{}, queued.err
}

// takeQueued removes the first requests of the queue, until they have maxPageBytes.
func (l *groupLog) takeQueued() (taken []*queuedAppend) {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	for sizeBytes := 0; len(l.queue) > 0 && sizeBytes < maxPageBytes; l.queue = l.queue[1:] {
		taken = append(taken, l.queue[0])
		for _, record := range l.queue[0].records {
			sizeBytes += len(record)
		}
	}
	return taken
}

func (l *groupLog) commitRecords(ctx context.Context, requests []*queuedAppend) error {
	deadline := time.Now().Add(commitTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	term, err := l.readAsLeader(ctx, func(result replica.ReadResult, selection catalog.Selection) error {
		return result.Snapshot.NewReader().Latest(selection, row.AllTime, func(_ row.FieldIndex, position int64, _ row.Value) error {
			l.lastPosition = max(l.lastPosition, position)
			return nil
		})
	})
	if err != nil {
		return err
	}
	command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true, Epoch: consensus.EpochOf(term)})
	for _, request := range requests {
		for _, record := range request.records {
			l.lastPosition++
			command = row.AppendNamedRow(command, logSourceKey, l.lastPosition, row.NamedField{Name: "records", Value: row.StringValue(record)})
		}
	}
	parts := []replica.Part{{Shard: topology.MetadataShard, Command: command, Term: term}}
	l.local.Engine().Write(parts, deadline, false)
	if parts[0].Outcome != replica.Committed {
		return fmt.Errorf("the change of the token is not known to be committed: %s", parts[0].Reason)
	}
	return nil
}
