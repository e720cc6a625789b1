package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/sharding"
)

// RefusedRowsError lists the rows of a batch that the cluster will not store,
// because of its series limit, its directory limit or its retention period. All other rows are persisted.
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
	// Each row is in one of unsplitRows, parts and refused.
	unsplitRows []pendingRow
	parts       []*part // Ascending by destination.
	refused     []RefusedRow
	// unroutedRows identifies the elements of refused for which the directory had no room.
	unroutedRows row.Fingerprints
}

// part is the rows of one destination. One goroutine at a time uses it.
type part struct {
	sharding.Destination
	directoryEpoch sharding.DirectoryEpoch
	rows           []pendingRow
	sent           binarywrite.Part
	// needsNames means that no further attempt uses cached IDs.
	needsNames bool

	// isStale means that the destination may have changed.
	isFinished, isStale bool
	refused             []RefusedRow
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
			if len(d.unroutedRows) > 0 {
				d.session = nil // The next attempt starts anew, since the directory may have room by then.
			}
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
	}
	return c.spool == nil && isFinalStatus(refusal.StatusCode)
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
	current, err := d.client.cluster.openSession(d.client.ctx)
	if err != nil {
		return false, err
	}
	if d.session == nil || d.session.hash != current.hash {
		d.beginSession(current)
	}
	if slices.ContainsFunc(d.parts, func(p *part) bool { return p.isStale }) {
		d.joinUnfinishedParts()
	}
	if err := d.splitRows(); err != nil {
		return false, err
	}
	var pending []*part
	for _, p := range d.parts {
		if !p.isFinished {
			d.session.encodePart(p)
			p.err = nil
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
			isFinished = false
			err = cmp.Or(err, p.err)
		}
	}
	return isFinished, err
}

// maxResultsBytes exceeds the results of any request.
const maxResultsBytes = 256 << 20

// sendParts makes one request and updates parts, which ascend by destination.
func (d *delivery) sendParts(target *node, parts []*part) {
	request := binarywrite.Request{ClusterHash: d.session.hash, Fingerprint: d.fingerprint, MaxTimestamp: d.maxTimestamp, UnroutedRows: d.unroutedRows}
	request.HasNameChecksums = d.session.sendsNameChecksums()
	sizeBytes := 64
	for _, p := range parts {
		request.Parts = append(request.Parts, p.sent)
		sizeBytes += 24 + len(p.sent.Rows)
	}
	var results []binarywrite.Result
	body := binarywrite.AppendRequest(make([]byte, 0, sizeBytes), &request)
	err := d.post(target, call{path: binarywrite.Path, batchID: d.id, body: body, isFromEarlierSpool: len(d.rows) > MaxBatchBytes}, func(encoded []byte) (err error) {
		results, err = binarywrite.DecodeResults(encoded)
		if err == nil && len(results) != len(parts) {
			err = fmt.Errorf("received %d results for %d parts", len(results), len(parts))
		}
		return err
	})
	refusal, isRefused := errors.AsType[*StatusError](err)
	if isRefused && refusal.StatusCode == http.StatusBadRequest && len(d.unroutedRows) > 0 && strings.Contains(refusal.Message, "binary write message") {
		// A node before 0.4.0 cannot decode UnroutedRows.
		err = sharding.ErrDirectoryFull
	}
	for index, p := range parts {
		p.err = err
		if err == nil {
			p.applyResult(&results[index], d.session)
		}
	}
}

// post makes one binary request.
func (d *delivery) post(target *node, request call, decode func(encoded []byte) error) error {
	cluster := d.client.cluster
	ctx, cancel := context.WithTimeout(cluster.ctx, d.client.config.RequestTimeout)
	defer cancel()
	request.contentType = binarywrite.ContentType
	return cluster.call(ctx, target, request, func(body io.Reader) error {
		encoded, err := io.ReadAll(io.LimitReader(body, maxResultsBytes))
		if err != nil {
			return err
		}
		return decode(encoded)
	})
}

func (p *part) applyResult(result *binarywrite.Result, current *session) {
	ids := &current.shards[p.Shard]
	if result.Reason == binarywrite.ReasonNameChecksums {
		current.isUpgraded.Store(true)
	}
	switch result.Outcome {
	case binarywrite.Committed:
		p.isFinished = true
		if len(result.Resolution) > 0 {
			ids.learnResolution(p.sent, result)
		}
	case binarywrite.StaleEpoch:
		ids.forgetIDs(p.sent.Epoch, result.Epoch)
		current.routes.forgetRoutes(result.Epoch)
		p.isStale = true
	case binarywrite.RowsRefused:
		slices.Sort(result.RefusedRows)
		if len(result.Resolution) > 0 {
			ids.learnResolution(p.sent, result)
		}
		p.removeRows(result)
	case binarywrite.NeedsNames:
		p.needsNames = true
	case binarywrite.Conflict:
		p.isFinished = true
		p.err = ErrConflict
	case binarywrite.Invalid:
		ids.forgetIDs(p.sent.Epoch, p.sent.Epoch)
		summary, _ := row.Validate(p.sent.Rows)
		p.isFinished = summary.NamedRowCount == summary.RowCount // Otherwise the next attempt has no cached IDs.
		fallthrough
	default:
		p.err = fmt.Errorf("shard %d: %s", p.Shard, result.Reason)
	}
}

func (p *part) removeRows(result *binarywrite.Result) {
	keptCount := 0
	for ordinal, pending := range p.rows {
		if _, isRefused := slices.BinarySearch(result.RefusedRows, ordinal); isRefused {
			p.refused = append(p.refused, RefusedRow{Index: pending.index, Reason: result.Reason})
			continue
		}
		p.rows[keptCount] = pending
		keptCount++
	}
	p.rows = p.rows[:keptCount]
	p.isFinished = keptCount == 0
}

// collectErrors returns the result of a batch whose parts are all finished.
func (d *delivery) collectErrors() error {
	refused := d.refused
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
