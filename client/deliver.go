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
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/pacing"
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

// delivery is the progress of one batch, or of one successor. Each attempt has the same ID,
// so the cluster applies each part at most once, whatever happened to earlier attempts.
type delivery struct {
	*deliveryPlan
	maxTimestamp int64
	session      *session
	// Each row is in one of unsplitRows, parts and refused.
	unsplitRows []pendingRow
	parts       []*part // Ascending by destination.
	refused     []RefusedRow
}

// deliveryPlan is the state of a delivery that beginSession keeps.
type deliveryPlan struct {
	client *Client
	id     string
	// rows and fingerprint are those of the whole batch, also in a successor.
	rows        []byte
	fingerprint uint64
	// aliasedRows holds the rows as given if a bucket of theirs is not normalized. It is nil in a successor.
	aliasedRows []byte
	// changesShards means that the delivery only cancels its ID, as do its successors; see chooseBucketNames.
	changesShards bool
	// isCancellation is set with changesShards by Client.Cancel. No successor then stores a row.
	isCancellation bool
	// deliveries collects the deliveries of the batch and its successors.
	deliveries *[]*delivery
	// isInherited means that an earlier Client may have sent the batch.
	isInherited bool
	// isUncertain means that an attempt had an unknown outcome, so it may still take effect.
	isUncertain atomic.Bool

	// span is the range of row indexes that the ID covers.
	span rowSpan
	// The other fields are set for a successor only.
	predecessor *delivery
	indexes     []int // The rows within span that it delivers, ascending.
	// isRecorded means that the shards have applied these rows under id, so an attempt only lists the refused ones.
	isRecorded bool
}

// part is the rows of one destination. One goroutine at a time uses it.
type part struct {
	sharding.Destination
	directoryEpoch sharding.DirectoryEpoch
	rows           []pendingRow
	sent           binarywrite.Part
	// needsNames means that no further attempt uses cached IDs.
	needsNames bool
	// hasResult means that a node has received the rows of the last attempt, whatever their outcome.
	hasResult bool

	// isStale means that the destination may have changed.
	isFinished, isStale bool
	refused             []RefusedRow
	succession          succession // Set if it is finished, but a successor must deliver its rows.
	// err is why the part failed for good if it is finished, and otherwise why its
	// last attempt failed. Nil for an unfinished part means that it needs no backoff.
	err error
}

// deliverBatch returns once no attempt of the batch can take effect any more, or the Client is closed.
func (c *Client) deliverBatch(receipt *Receipt) error {
	for {
		var deliveries []*delivery
		plan := &deliveryPlan{
			client: c, id: receipt.id, rows: receipt.rows, fingerprint: xxh3.Hash(receipt.rows), isInherited: receipt.isInherited, deliveries: &deliveries,
		}
		if receipt.hasAlias {
			plan.aliasedRows = receipt.rows
		}
		refused, err := deliverRows(plan)
		switch {
		case errors.Is(err, errClusterChanged):
		case err != nil:
			receipt.storedRows = listStoredRows(deliveries)
			return err
		case len(refused) == 0:
			return nil
		default:
			slices.SortFunc(refused, func(first, second RefusedRow) int { return cmp.Compare(first.Index, second.Index) })
			return &RefusedRowsError{Rows: refused}
		}
	}
}

// listStoredRows returns the ascending indexes of the rows that deliveries have stored, or nil if others may be stored too.
func listStoredRows(deliveries []*delivery) (indexes []int) {
	var appliedIndexes []int
	for _, d := range deliveries {
		for _, p := range d.parts {
			for _, pending := range p.rows {
				// An earlier Client may have stored the successors that this one has not reached.
				if p.succession == underSameID || p.succession != noSuccessor && d.isInherited {
					appliedIndexes = append(appliedIndexes, pending.index)
				} else if p.isFinished && p.err == nil && p.succession == noSuccessor {
					indexes = append(indexes, pending.index)
				}
			}
		}
	}
	slices.Sort(indexes)
	for _, index := range appliedIndexes {
		if _, isStored := slices.BinarySearch(indexes, index); !isStored {
			return nil
		}
	}
	return indexes
}

// deliverRows makes attempts until every part of plan has a final outcome.
func deliverRows(plan *deliveryPlan) (refused []RefusedRow, err error) {
	c := plan.client
	d := &delivery{deliveryPlan: plan}
	*d.deliveries = append(*d.deliveries, d)
	d.isUncertain.Store(d.isInherited)
	for failureCount, attempt := 0, 0; c.ctx.Err() == nil; attempt++ {
		isFinished, err := d.runAttempt(attempt)
		switch {
		case isFinished:
			return d.finishDelivery()
		case c.ctx.Err() != nil:
		case errors.Is(err, errClusterChanged), c.isPermanent(err) && !d.isUncertain.Load():
			return nil, err
		case isScopeRefusal(err) && len(d.parts) == 0: // The scope refuses the routes, so no attempt under it has sent a row.
			return nil, err
		case err != nil:
			c.reportAttempt(err)
			c.cluster.refreshLeaders(leaderRefreshAfterFailure)
			fallthrough
		case attempt > 4: // Answers that need no backoff must not cause a busy loop either.
			waitBeforeRetry(c.ctx, failureCount)
			failureCount++
		}
	}
	return nil, context.Cause(c.ctx)
}

// isPermanent reports whether a retry would get err again. A spool also outlasts
// refused credentials and wrong addresses, which an operator can correct. They concern every batch,
// whereas a batch outside the token's scope would keep the others from being sent.
func (c *Client) isPermanent(err error) bool {
	refusal, ok := errors.AsType[*StatusError](err)
	if !ok {
		return false
	}
	switch refusal.StatusCode {
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge:
		return c.spool == nil || refusal.Code != ""
	}
	return c.spool == nil && isFinalStatus(refusal.StatusCode) || isScopeRefusal(refusal)
}

// isScopeRefusal reports whether a node has accepted the token, and refused rows that are outside its scope.
func isScopeRefusal(err error) bool {
	refusal, ok := errors.AsType[*StatusError](err)
	return ok && refusal.StatusCode == http.StatusForbidden && strings.Contains(refusal.Message, binarywrite.ScopeRefusalSuffix)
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
	d.client.cluster.renewSelection()
	current, err := d.client.cluster.openSession(d.client.ctx)
	if err != nil {
		return false, err
	}
	if d.predecessor != nil && d.predecessor.session.hash != current.hash {
		return false, errClusterChanged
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
	sizeBytes := 0
	for _, p := range d.parts {
		if !p.isFinished {
			pending = append(pending, p)
			for index := range p.rows {
				sizeBytes += len(p.rows[index].Row)
			}
		}
	}
	// The wait precedes the choice of the node and the encoding, which use what earlier attempts have learned.
	admitted, err := d.client.uploads.admitUpload(d.client.ctx, sizeBytes)
	if err != nil {
		return false, err
	}
	for _, p := range pending {
		d.session.encodePart(p)
		p.err, p.hasResult = nil, false
	}
	var requests sync.WaitGroup
	for target, parts := range d.client.cluster.routeParts(pending, attempt > 1) {
		requests.Go(func() { d.sendParts(target, parts) })
	}
	requests.Wait()
	d.client.uploads.releaseUpload(admitted, !slices.ContainsFunc(pending, func(p *part) bool { return !p.hasResult }), time.Now())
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

// sendParts sends parts, which ascend by destination, to one node and updates them.
func (d *delivery) sendParts(target *node, parts []*part) {
	if d.changesShards {
		d.cancelParts(target, parts, errBucketAlias, true)
		return
	}
	var request binarywrite.Request
	for _, p := range parts {
		request.Parts = append(request.Parts, p.sent)
	}
	var connectionCount atomic.Int32
	results, err := d.postParts(target, &request, &connectionCount)
	// The transport repeats a request on another connection if the first breaks.
	if count := connectionCount.Load(); count > 1 || count == 1 && err != nil && !provesNoEffect(err) {
		d.isUncertain.Store(true)
	}
	refusal, isRefused := errors.AsType[*StatusError](err)
	isUndecodable := isRefused && refusal.StatusCode == http.StatusBadRequest && strings.Contains(refusal.Message, "binary write message")
	switch {
	case isUndecodable: // No node of the session's cluster is older than 0.5.0.
		d.client.cluster.noteOtherCluster(target)
		err, isRefused = fmt.Errorf("%w: %s", errForeignAnswer, refusal.Error()), false
	case isRefused && refusal.StatusCode == http.StatusRequestEntityTooLarge && len(parts) > 1:
		d.sendParts(target, parts[:len(parts)/2])
		d.sendParts(target, parts[len(parts)/2:])
		return
	}
	for index, p := range parts {
		p.err, p.hasResult = err, err == nil
		if err != nil {
			continue
		}
		p.applyResult(&results[index], d.session)
		if results[index].Outcome == binarywrite.Unavailable {
			target.markUnavailable()
		}
		// With refused rows the shard may have stored the others, so the refusal of the next request proves nothing about them.
		if outcome := results[index].Outcome; outcome == binarywrite.Unavailable || outcome == binarywrite.RowsRefused && !p.isFinished {
			d.isUncertain.Store(true)
		}
	}
	if isRefused {
		d.handleRefusal(target, parts, refusal)
	}
}

// postParts completes request and sends it. It adds the connections that may have carried it to connectionCount.
func (d *delivery) postParts(target *node, request *binarywrite.Request, connectionCount *atomic.Int32) (results []binarywrite.Result, err error) {
	request.ClusterHash, request.Fingerprint, request.MaxTimestamp = d.session.hash, d.fingerprint, d.maxTimestamp
	request.HasNameChecksums = true
	sizeBytes := 64
	for _, sent := range request.Parts {
		sizeBytes += 24 + len(sent.Rows)
	}
	body := binarywrite.AppendRequest(make([]byte, 0, sizeBytes), request)
	err = d.post(target, call{path: binarywrite.Path, batchID: d.id, body: body, isFromEarlierSpool: len(d.rows) > MaxBatchBytes, connectionCount: connectionCount}, func(encoded []byte) (err error) {
		results, err = binarywrite.DecodeResults(encoded)
		if err == nil && len(results) != len(request.Parts) {
			err = fmt.Errorf("received %d results for %d parts", len(results), len(request.Parts))
		}
		return err
	})
	return results, err
}

// minWatchedBodyBytes is the size from which an upload reports progress. That costs a separate write of the header.
const minWatchedBodyBytes = 64 << 10

// post makes one binary request, which fails after Config.RequestTimeout without progress.
func (d *delivery) post(target *node, request call, decode func(encoded []byte) error) error {
	cluster, timeout := d.client.cluster, d.client.config.RequestTimeout
	ctx, cancel := context.WithCancelCause(cluster.ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	if len(request.body) >= minWatchedBodyBytes {
		drainTimeout := max(timeout, timeout+d.client.uploads.estimateDrainDuration(len(request.body))) // The sum may overflow.
		request.onUploadProgress = func(remainingBytes int) {
			if remainingBytes > 0 {
				timer.Reset(timeout)
			} else {
				timer.Reset(drainTimeout)
			}
		}
	}
	request.contentType = binarywrite.ContentType
	return cluster.call(ctx, target, request, func(body io.Reader) error {
		encoded, err := io.ReadAll(io.LimitReader(pacing.ProgressReader{Source: body, OnProgress: func() { timer.Reset(timeout) }}, maxResultsBytes))
		if err != nil {
			return err
		}
		return decode(encoded)
	})
}

func (p *part) applyResult(result *binarywrite.Result, current *session) {
	ids := current.findShardIDs(p.Shard)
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
	case binarywrite.Canceled:
		p.finishWithSuccessor(underNewID)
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

// finishDelivery returns the result of a delivery whose parts are all finished, after delivering their successors.
func (d *delivery) finishDelivery() (refused []RefusedRow, err error) {
	refused = d.refused
	for _, p := range d.parts {
		refused = append(refused, p.refused...)
		err = cmp.Or(err, p.err)
	}
	for _, plan := range d.planSuccessors() {
		plan.deliveries = d.deliveries
		more, successorErr := deliverRows(plan)
		if successorErr != nil { // The later rows of a series must not be stored before the earlier ones.
			return nil, successorErr
		}
		refused = append(refused, more...)
	}
	more, successorErr := d.deliverNormalizedRows()
	if successorErr != nil {
		return nil, successorErr
	}
	return append(refused, more...), err
}
