package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

// RefusedRowsError lists the rows of a batch that the cluster will not store,
// because of its series limit or retention period. All other rows are persisted.
type RefusedRowsError struct {
	Rows []RefusedRow // Ascending by Index.
}

// RefusedRow is one row of a RefusedRowsError.
type RefusedRow struct {
	Index  int // 0 for the first row that was added to the batch.
	Reason string
}

func (e *RefusedRowsError) Error() string {
	return fmt.Sprintf("%d rows were refused, all others are stored; row %d: %s", len(e.Rows), e.Rows[0].Index, e.Rows[0].Reason)
}

// ErrConflict means that Batch.ID was recently used with different rows.
var ErrConflict = errors.New("the batch ID was recently used with different content")

// delivery is the progress of one batch. Each attempt has the same ID, so the cluster
// applies each part at most once, whatever happened to earlier attempts.
type delivery struct {
	client       *Client
	id           string
	rows         []byte
	fingerprint  uint64
	maxTimestamp int64
	session      *session
	parts        []*part // Ascending by shard.
}

// part is the rows of one shard. One goroutine at a time uses it.
type part struct {
	shard      topology.ShardID
	rows       []row.Row // Named.
	rowIndexes []int
	sent       binarywrite.Part

	isFinished bool
	refused    []RefusedRow
	// err is why the part failed for good if it is finished, and otherwise why its
	// last attempt failed. Nil for an unfinished part means that it needs no backoff.
	err error
}

// deliverBatch returns once every part has a final outcome, or the Client is closed.
func (c *Client) deliverBatch(id string, rows []byte) error {
	d := &delivery{client: c, id: id, rows: rows, fingerprint: xxh3.Hash(rows)}
	for failureCount, attempt := 0, 0; c.ctx.Err() == nil; attempt++ {
		isFinished, err := d.runAttempt(attempt)
		switch {
		case isFinished:
			return d.collectErrors()
		case c.ctx.Err() != nil:
		case c.isPermanent(err):
			return err
		case err != nil:
			c.reportAttempt(err)
			c.cluster.refreshLeaders(leaderRefreshAfterFailure)
			fallthrough
		case attempt > 4: // Answers that need no backoff must not cause a busy loop either.
			waitBeforeRetry(c.ctx, failureCount)
			failureCount++
		}
	}
	return ErrClosed
}

// isPermanent reports whether a retry would get err again. A spool also outlasts
// refused credentials and wrong addresses, which an operator can correct.
func (c *Client) isPermanent(err error) bool {
	refusal, ok := errors.AsType[*StatusError](err)
	if !ok {
		return false
	}
	switch refusal.StatusCode {
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge:
		return c.spool == nil || refusal.Code != ""
	case http.StatusRequestTimeout, http.StatusPreconditionFailed, http.StatusTooManyRequests:
		return false
	}
	return c.spool == nil && refusal.StatusCode < http.StatusInternalServerError
}

// waitBeforeRetry sleeps for a random time that doubles with failureCount, from about 10 ms to 2 s.
func waitBeforeRetry(ctx context.Context, failureCount int) bool {
	limit := 16 * time.Millisecond << min(failureCount, 7)
	select {
	case <-time.After(limit/2 + rand.N(limit/2)):
		return true
	case <-ctx.Done():
		return false
	}
}

// runAttempt sends each unfinished part once.
func (d *delivery) runAttempt(attempt int) (isFinished bool, err error) {
	current, err := d.client.cluster.openSession()
	if err != nil {
		return false, err
	}
	if d.session == nil || d.session.hash != current.hash {
		d.splitRows(current)
	}
	var pending []*part
	for _, p := range d.parts {
		if !p.isFinished {
			p.sent.Shard, p.err = p.shard, nil
			p.sent.Epoch, p.sent.Rows = d.session.shards[p.shard].encodeRows(p.rows)
			pending = append(pending, p)
		}
	}
	var requests sync.WaitGroup
	for target, parts := range d.client.cluster.routeParts(pending, attempt > 1) {
		requests.Go(func() { d.sendParts(target, parts) })
	}
	requests.Wait()
	isFinished = true
	for _, p := range pending {
		if !p.isFinished {
			isFinished, err = false, cmp.Or(err, p.err)
		}
	}
	return isFinished, err
}

func (d *delivery) splitRows(current *session) {
	d.session, d.maxTimestamp = current, math.MinInt64
	partByShard := map[topology.ShardID]*part{}
	for index, rows := 0, d.rows; len(rows) > 0; index++ {
		var named row.Row
		named, rows = row.NextRow(rows)
		key, _ := named.Names()
		shard := row.ShardOf(key, current.ShardKey, current.ShardCount)
		p := partByShard[shard]
		if p == nil {
			p = &part{shard: shard}
			partByShard[shard] = p
		}
		p.rows, p.rowIndexes = append(p.rows, named), append(p.rowIndexes, index)
		d.maxTimestamp = max(d.maxTimestamp, named.Timestamp())
	}
	d.parts = slices.SortedFunc(maps.Values(partByShard), compareShards)
}

func compareShards(first, second *part) int { return cmp.Compare(first.shard, second.shard) }

// maxResultsBytes exceeds the results of any request.
const maxResultsBytes = 4 * MaxBatchBytes

// sendParts makes one request and updates parts, which ascend by shard.
func (d *delivery) sendParts(target *node, parts []*part) {
	request := binarywrite.Request{ClusterHash: d.session.hash, Fingerprint: d.fingerprint, MaxTimestamp: d.maxTimestamp}
	sizeBytes := 64
	for _, p := range parts {
		request.Parts = append(request.Parts, p.sent)
		sizeBytes += 16 + len(p.sent.Rows)
	}
	cluster := d.client.cluster
	ctx, cancel := context.WithTimeout(cluster.ctx, d.client.config.RequestTimeout)
	defer cancel()
	var results []binarywrite.Result
	err := cluster.call(ctx, target, call{
		path: binarywrite.Path, contentType: binarywrite.ContentType, batchID: d.id,
		body: binarywrite.AppendRequest(make([]byte, 0, sizeBytes), &request),
	}, func(body io.Reader) error {
		encoded, err := io.ReadAll(io.LimitReader(body, maxResultsBytes))
		if err == nil {
			results, err = binarywrite.DecodeResults(encoded)
		}
		if err == nil && len(results) != len(parts) {
			err = fmt.Errorf("received %d results for %d parts", len(results), len(parts))
		}
		return err
	})
	if refusal, ok := errors.AsType[*StatusError](err); ok && refusal.StatusCode == http.StatusPreconditionFailed {
		cluster.session.CompareAndSwap(d.session, nil)
	}
	for index, p := range parts {
		if p.err = err; err == nil {
			p.applyResult(&results[index], &d.session.shards[p.shard])
		}
	}
}

func (p *part) applyResult(result *binarywrite.Result, ids *shardIDs) {
	switch result.Outcome {
	case binarywrite.Committed:
		p.isFinished = true
		if len(result.Resolution) > 0 {
			ids.learnResolution(p.sent, result.Resolution)
		}
	case binarywrite.StaleEpoch:
		ids.forgetIDs(p.sent.Epoch, result.Epoch)
	case binarywrite.RowsRefused:
		p.removeRows(result)
	case binarywrite.Conflict:
		p.isFinished, p.err = true, ErrConflict
	case binarywrite.Invalid:
		ids.forgetIDs(p.sent.Epoch, p.sent.Epoch)
		summary, _ := row.Validate(p.sent.Rows)
		p.isFinished = summary.NamedRowCount == summary.RowCount // Otherwise the next attempt has no cached IDs.
		fallthrough
	default:
		p.err = fmt.Errorf("shard %d: %s", p.shard, result.Reason)
	}
}

func (p *part) removeRows(result *binarywrite.Result) {
	slices.Sort(result.RefusedRows)
	keptCount := 0
	for ordinal, named := range p.rows {
		if _, isRefused := slices.BinarySearch(result.RefusedRows, ordinal); isRefused {
			p.refused = append(p.refused, RefusedRow{Index: p.rowIndexes[ordinal], Reason: result.Reason})
			continue
		}
		p.rows[keptCount], p.rowIndexes[keptCount] = named, p.rowIndexes[ordinal]
		keptCount++
	}
	p.rows, p.rowIndexes, p.isFinished = p.rows[:keptCount], p.rowIndexes[:keptCount], keptCount == 0
}

// collectErrors returns the result of a batch whose parts are all finished.
func (d *delivery) collectErrors() error {
	var refused []RefusedRow
	for _, p := range d.parts {
		if p.err != nil {
			return p.err
		}
		refused = append(refused, p.refused...)
	}
	if len(refused) == 0 {
		return nil
	}
	slices.SortFunc(refused, func(first, second RefusedRow) int { return cmp.Compare(first.Index, second.Index) })
	return &RefusedRowsError{Rows: refused}
}
