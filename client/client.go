// Package client writes to and reads from a sensorlog cluster.
//
// A Client gives each batch an ID, sends it in a compact binary form, and retries
// through failovers and outages until it is persisted on a majority. Several batches
// are in flight at once, but the stored values are those of applying the batches in
// the order of the calls. With a spool directory, batches survive a restart.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// Config configures a Client. Only URLs is required.
type Config struct {
	URLs  []string // Of one or more nodes, such as http://127.0.0.1:8086.
	Token string
	TLS   *tls.Config // For https URLs. Default: the system's certificate authorities.
	// DisableRouting sends every request to URLs, never to the address that a leader advertises.
	DisableRouting bool

	// MaxInFlight bounds the batches that are being sent. With 1, every batch is
	// acknowledged before the next one starts. A slow link gets fewer at once. Default: 16.
	MaxInFlight int
	// MaxQueuedBytes bounds the unacknowledged batches; Send waits for room. Default:
	// 256 MiB of memory, or 4 GiB of disk with SpoolDirectory.
	MaxQueuedBytes int64
	// SpoolDirectory, if set, keeps each batch on disk from Send until its acknowledgment.
	// A new Client first sends the batches that it finds there.
	SpoolDirectory string
	// RequestTimeout ends an attempt that has neither sent nor received a byte for that long. Default: 1 minute.
	RequestTimeout time.Duration
	// SplitLargeBatches delivers a batch that gets status 413 in pieces, in order and each row at most once, but not
	// atomically. Every Client that sends one Batch.ID must have the same setting.
	SplitLargeBatches bool
	// StopOnFailure ends all later batches with ErrClosed once a batch fails with another error than a RefusedRowsError.
	// Sending the same batches again then keeps their order.
	StopOnFailure bool
	// RequiredClusterID, if set, closes the Client when its URLs name another cluster, as after a restore, instead of following them.
	// That cluster may lack batches that were acknowledged.
	RequiredClusterID string

	// OnError, if set, receives the error of each failed attempt and of each batch that
	// fails for good. It must not block, and may be called from several goroutines at once.
	OnError func(error)
}

// ErrClosed is the result of a batch that was unacknowledged when the Client was
// closed. Any of its rows may be stored. A spooled batch remains in the spool.
var ErrClosed = errors.New("the client is closed")

// Client is safe for concurrent use.
type Client struct {
	config  Config
	cluster *cluster
	spool   *spool // Nil without Config.SpoolDirectory.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup

	queuedBytes *semaphore.Weighted
	// enqueueMutex makes the order of the spool files that of the queue.
	enqueueMutex sync.Mutex
	wake         chan struct{}
	overlaps     overlapIndex
	uploads      *uploadWindow

	mutex      sync.Mutex
	queue      []*Receipt // Not yet dispatched, oldest first.
	unfinished map[*Receipt]struct{}
	// lastSequence is that of the newest Receipt.
	lastSequence uint64
	stop         stopState
	// stoppedCount is the number of batches that stop has ended, until Close reports them.
	stoppedCount int
	unreported   failureList
	lastFailure  error // Of an attempt.
}

// New returns a Client. It does not wait for a connection, so it works offline.
func New(config Config) (*Client, error) {
	if config.MaxInFlight < 0 || config.MaxQueuedBytes < 0 || config.RequestTimeout < 0 {
		return nil, fmt.Errorf("MaxInFlight %d, MaxQueuedBytes %d and RequestTimeout %v must not be negative",
			config.MaxInFlight, config.MaxQueuedBytes, config.RequestTimeout)
	}
	config.MaxInFlight = cmp.Or(config.MaxInFlight, 16)
	config.RequestTimeout = cmp.Or(config.RequestTimeout, time.Minute)
	if config.SpoolDirectory != "" {
		config.MaxQueuedBytes = cmp.Or(config.MaxQueuedBytes, 4<<30)
	}
	config.MaxQueuedBytes = cmp.Or(config.MaxQueuedBytes, 256<<20)
	c := &Client{config: config, wake: make(chan struct{}, 1), unfinished: map[*Receipt]struct{}{}, uploads: newUploadWindow(config.RequestTimeout)}
	var err error
	c.cluster, err = newCluster(&c.config)
	if err != nil {
		return nil, err
	}
	var spooled []spoolFile
	if config.SpoolDirectory != "" {
		c.spool, spooled, err = openSpool(config.SpoolDirectory)
		if err != nil {
			return nil, err
		}
		c.cluster.selection = c.spool.selection
		c.cluster.saveSelection = func(selection clusterSelection) error {
			err := c.spool.saveSelection(selection)
			if err != nil {
				c.reportAttempt(err)
			}
			return err
		}
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.cluster.ctx = c.ctx
	c.cluster.stopClient = c.cancelWithCause
	c.queuedBytes = semaphore.NewWeighted(config.MaxQueuedBytes)
	for _, file := range spooled {
		receipt := &Receipt{client: c, done: make(chan struct{}), spoolName: file.name, isInherited: true, err: file.failure}
		hasRoom := c.queuedBytes.TryAcquire(file.sizeBytes)
		if hasRoom { // The limit may have been lowered.
			receipt.chargedBytes = file.sizeBytes
		}
		c.queueBatchLocked(receipt)
	}
	c.workers.Go(c.dispatchBatches)
	return c, nil
}

// Receipt tracks one batch.
type Receipt struct {
	client       *Client
	done         chan struct{}
	err          error // Before done is closed, it is set only for the unreported failure of an earlier Client.
	chargedBytes int64
	sequence     uint64 // The order of the batch, from 1.
	spoolName    string
	isInherited  bool // From the spool of an earlier Client.
	// id and rows are empty while the batch is only in the spool.
	id   string
	rows []byte
	// failureState is guarded by Client.mutex.
	failureState failureState
	// storedRows holds the indexes of the rows that a failed batch is known to have stored.
	storedRows []int
	// hasAlias means that a bucket of rows is not normalized. claimRows sets it.
	hasAlias bool
}

// Wait returns nil once every row is persisted on a majority. If ctx ends first,
// the Client keeps trying, and Wait may be called again.
func (r *Receipt) Wait(ctx context.Context) error {
	if err := r.waitUntilDone(ctx); err != nil {
		return err
	}
	if r.err != nil {
		r.markReported()
		r.client.mutex.Lock()
		defer r.client.mutex.Unlock()
		r.client.unreported.removeFailure(r)
	}
	return r.err
}

// markReported keeps the next Client from reporting the failure of r again.
func (r *Receipt) markReported() {
	if r.spoolName != "" && !errors.Is(r.err, ErrClosed) {
		_ = r.client.spool.markReported(r.spoolName) // After an error it is reported twice.
	}
}

func (r *Receipt) waitUntilDone(ctx context.Context) error {
	select {
	case <-r.done:
		return nil
	case <-ctx.Done():
		return r.client.explainTimeout(ctx)
	}
}

// explainTimeout adds the latest failure of an attempt to the error of ctx.
func (c *Client) explainTimeout(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lastFailure == nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w; the latest attempt failed: %s", ctx.Err(), c.lastFailure.Error())
}

// Write is Send followed by Receipt.Wait.
func (c *Client) Write(ctx context.Context, batch *Batch) error {
	receipt, err := c.Send(ctx, batch)
	if err != nil {
		return err
	}
	return receipt.Wait(ctx)
}

const maxBatchIDBytes = 128

// Send queues a copy of batch. With a spool, the copy is synced to disk when Send
// returns. ctx bounds only the wait for room. After an error the batch is not queued.
func (c *Client) Send(ctx context.Context, batch *Batch) (*Receipt, error) {
	if len(batch.ID) > maxBatchIDBytes || strings.ContainsFunc(batch.ID, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, fmt.Errorf("batch ID %.32q must be up to %d bytes of printable ASCII without spaces", batch.ID, maxBatchIDBytes)
	}
	receipt := &Receipt{client: c, done: make(chan struct{}), chargedBytes: min(int64(len(batch.rows)), c.config.MaxQueuedBytes)}
	if batch.rowCount == 0 {
		close(receipt.done)
		return receipt, nil
	}
	if err := c.queuedBytes.Acquire(ctx, receipt.chargedBytes); err != nil {
		return nil, c.explainTimeout(ctx)
	}
	rows := batch.rows
	if batch.hasAlias && batch.ID == "" {
		rows = normalizeBuckets(rows)
	}
	if err := c.enqueue(receipt, cmp.Or(batch.ID, rand.Text()), rows); err != nil {
		c.queuedBytes.Release(receipt.chargedBytes)
		return nil, err
	}
	return receipt, nil
}

func (c *Client) enqueue(receipt *Receipt, id string, rows []byte) (err error) {
	if c.spool == nil {
		receipt.id = id
		receipt.rows = slices.Clone(rows)
	}
	c.enqueueMutex.Lock()
	defer c.enqueueMutex.Unlock()
	if err := cmp.Or(context.Cause(c.ctx), c.checkStopped(math.MaxUint64)); err != nil {
		return err
	}
	if c.spool != nil {
		receipt.spoolName, err = c.spool.appendBatch(id, rows)
		if err != nil {
			return err
		}
	}
	c.mutex.Lock()
	c.queueBatchLocked(receipt)
	c.mutex.Unlock()
	select {
	case c.wake <- struct{}{}:
	default:
	}
	return nil
}

func (c *Client) queueBatchLocked(receipt *Receipt) {
	c.lastSequence++
	receipt.sequence = c.lastSequence
	c.queue = append(c.queue, receipt)
	c.unfinished[receipt] = struct{}{}
}

// Flush waits for every batch that was queued before the call. It returns the errors
// of failed batches that no Receipt.Wait and no earlier Flush has returned.
func (c *Client) Flush(ctx context.Context) error {
	c.mutex.Lock()
	awaited := slices.Collect(maps.Keys(c.unfinished))
	c.mutex.Unlock()
	for _, receipt := range awaited {
		if err := receipt.waitUntilDone(ctx); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	failures, unlistedCount := c.unreported.takeFailures()
	c.mutex.Unlock()
	var errs []error
	for _, failed := range failures {
		errs = append(errs, failed.err)
		failed.markReported()
	}
	if unlistedCount > 0 {
		errs = append(errs, fmt.Errorf("%d more batches have failed; their errors exceed the limit of %d bytes between calls of Flush", unlistedCount, maxFailureBytes))
	}
	return errors.Join(errs...)
}

// Close stops at once; call Flush first to wait for acknowledgments. Without a
// spool, it returns an error if that abandons batches.
func (c *Client) Close() error {
	c.enqueueMutex.Lock()
	c.mutex.Lock()
	abandonedCount := len(c.unfinished) + c.stoppedCount
	c.stoppedCount = 0
	c.mutex.Unlock()
	c.cancel(ErrClosed)
	c.enqueueMutex.Unlock()
	c.workers.Wait()
	<-c.cluster.handshake.DoChan("", func() (any, error) { return nil, ErrClosed }) // A running handshake may write to the spool.
	c.cluster.httpClient.CloseIdleConnections()
	switch {
	case c.spool != nil:
		return c.spool.lock.Unlock()
	case abandonedCount > 0:
		return fmt.Errorf("%w with %d unacknowledged batches", ErrClosed, abandonedCount)
	}
	return nil
}

// dequeue returns the oldest queued batch, or nil.
func (c *Client) dequeue() (receipt *Receipt) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) > 0 {
		receipt = c.queue[0]
		c.queue[0] = nil
		c.queue = c.queue[1:]
	}
	return receipt
}

// dispatchBatches starts the queued batches in order, until the Client is closed.
func (c *Client) dispatchBatches() {
	defer func() {
		for receipt := c.dequeue(); receipt != nil; receipt = c.dequeue() {
			c.finishBatch(receipt, context.Cause(c.ctx))
		}
	}()
	inFlight := semaphore.NewWeighted(int64(c.config.MaxInFlight))
	for inFlight.Acquire(c.ctx, 1) == nil {
		receipt := c.dequeue()
		for ; receipt == nil; receipt = c.dequeue() {
			select {
			case <-c.wake:
			case <-c.ctx.Done():
				return
			}
		}
		err := receipt.err
		if err == nil {
			err = c.loadSpooledBatch(receipt)
			c.stopAfterFailure(receipt, err)
		}
		if err != nil {
			c.finishBatch(receipt, err)
			inFlight.Release(1)
			continue
		}
		claims, predecessors := c.overlaps.claimRows(receipt)
		c.workers.Go(func() {
			defer inFlight.Release(1)
			for _, predecessor := range predecessors {
				<-predecessor.done
			}
			err := c.checkStopped(receipt.sequence)
			if err == nil {
				err = c.deliverBatch(receipt)
			}
			if c.completeTrim(receipt, err) {
				err = c.deliverBatch(receipt)
			}
			c.stopAfterFailure(receipt, err)
			c.overlaps.releaseClaims(claims, receipt)
			c.finishBatch(receipt, err)
		})
	}
}

// completeTrim is spool.completeTrim for a batch of an earlier Client.
func (c *Client) completeTrim(receipt *Receipt, failure error) (isTrimmed bool) {
	if !receipt.isInherited || failure == nil || errors.Is(failure, ErrClosed) {
		return false
	}
	isTrimmed, err := c.spool.completeTrim(receipt, failure)
	if err != nil {
		c.reportAttempt(err)
	}
	return isTrimmed
}

// loadSpooledBatch retries a failed read, because skipping the batch would reorder it.
func (c *Client) loadSpooledBatch(receipt *Receipt) (err error) {
	for attempt := 0; receipt.spoolName != ""; attempt++ {
		receipt.id, receipt.rows, err = c.spool.readBatch(receipt.spoolName)
		if err == nil || errors.Is(err, ErrDamagedSpoolFile) || errors.Is(err, fs.ErrNotExist) {
			break
		}
		c.reportAttempt(err)
		isOpen := waitBeforeRetry(c.ctx, attempt)
		if !isOpen {
			return ErrClosed
		}
	}
	return err
}

func (c *Client) finishBatch(receipt *Receipt, err error) {
	if receipt.spoolName != "" && receipt.err == nil && !errors.Is(err, ErrClosed) {
		// If this fails, the next Client sends the batch again, which its ID makes harmless.
		if spoolErr := c.spool.retireBatch(receipt, err); spoolErr != nil {
			c.reportAttempt(spoolErr)
		}
	}
	receipt.err = err
	if err != nil && !errors.Is(err, ErrClosed) && c.config.OnError != nil {
		c.config.OnError(err)
		receipt.markReported()
	}
	receipt.rows = nil
	c.mutex.Lock()
	delete(c.unfinished, receipt)
	if c.stop.cause != nil && errors.Is(err, ErrClosed) {
		c.stoppedCount++
	}
	if err == nil {
		c.lastFailure = nil
	} else {
		c.unreported.addFailure(receipt)
	}
	c.mutex.Unlock()
	c.completeStop()
	c.queuedBytes.Release(receipt.chargedBytes)
	close(receipt.done)
}

func (c *Client) reportAttempt(err error) {
	c.mutex.Lock()
	c.lastFailure = err
	c.mutex.Unlock()
	if c.config.OnError != nil {
		c.config.OnError(err)
	}
}
