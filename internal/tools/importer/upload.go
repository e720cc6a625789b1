package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

const (
	maxPendingBlocks = 8
	// interruptionTimeout is how long an interrupted or failed import waits for all pending blocks. It outlasts a failover.
	interruptionTimeout = 30 * time.Second
	// finalWaitTimeout is how long it waits for each of them at least.
	finalWaitTimeout = 100 * time.Millisecond
	// definitionTimeout is how long the other rows of a block wait for those that define its series.
	definitionTimeout = time.Second
	// minRowsPerDefinition is the average from which that wait is worth its time.
	minRowsPerDefinition = 64
)

// uploader sends blocks. The client keeps the order of those that overlap, and divides those that are too large.
type uploader struct {
	config *Config
	// checkpoint is the saved state of the import. progress has the ID and the acknowledged blocks of this pass, and may be the same.
	checkpoint, progress *checkpoint
	unsettled            *batchDirectory
	// reportRefusal receives the rows that the cluster refused.
	reportRefusal func(fileIndex int, refused reader.Findings, readingCount int64)

	pending []*pendingBlock
	batch   client.Batch
}

type pendingBlock struct {
	index, fileIndex int
	definesSeries    bool // The block has the first readings of some series.
	skipped          SkippedCounts
	lines            []int64
	fieldCounts      []int32
	batches          []sentBatch // Empty for a block without rows.
}

// sentBatch holds the rows from firstRow on of a pendingBlock.
type sentBatch struct {
	*unsettledBatch
	receipt  *client.Receipt
	firstRow int
}

// sendBlock completes sent, which describes b.
func (u *uploader) sendBlock(ctx context.Context, b *reader.Block, sent *pendingBlock) (err error) {
	if len(u.pending) == maxPendingBlocks {
		if err := u.awaitOldest(ctx); err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if len(b.Lines) == 0 {
		u.pending = append(u.pending, sent)
		return nil
	}
	for index, part := range splitBlock(b, sent.definesSeries) {
		if index > 0 {
			waitCtx, cancel := context.WithTimeout(ctx, min(definitionTimeout, u.config.Timeout))
			_ = sent.batches[0].receipt.Wait(waitCtx) // awaitBlock reports the outcome.
			cancel()
		}
		if err := u.sendBatch(ctx, part, sent); err != nil {
			return err
		}
	}
	u.pending = append(u.pending, sent)
	return nil
}

// splitBlock returns the rows of each batch of b. definesSeries means that b has the first readings of some series.
func splitBlock(b *reader.Block, definesSeries bool) []*reader.Block {
	if definesSeries {
		if first, others := splitDefinitions(b); len(b.Lines) >= minRowsPerDefinition*len(first.Lines) {
			return []*reader.Block{first, others}
		}
	}
	return []*reader.Block{b}
}

// splitDefinitions separates the first row of each source and list of fields from the other rows. The answer to the former
// gives the client the IDs for the latter, which then cost the cluster a fraction. The order is free, since no reading occurs twice.
func splitDefinitions(b *reader.Block) (first, others *reader.Block) {
	first, others = &reader.Block{}, &reader.Block{Rows: make([]byte, 0, len(b.Rows))}
	isSeen := map[uint64]bool{}
	rowIndex := 0
	for line, current := range b.AllRows() {
		key, names := current.Names()
		target := others
		if hash := xxh3.HashSeed(names, xxh3.Hash(key)); !isSeen[hash] {
			isSeen[hash], target = true, first
		}
		target.Rows, target.Lines, target.FieldCounts = append(target.Rows, current...), append(target.Lines, line), append(target.FieldCounts, b.FieldCounts[rowIndex])
		rowIndex++
	}
	return first, others
}

// sendBatch adds the rows of b to sent. An interruption does not end it, so that a block is either pending or unsent.
func (u *uploader) sendBatch(ctx context.Context, b *reader.Block, sent *pendingBlock) error {
	u.batch.Reset()
	// A resumed import may omit other readings of the block, so the ID includes the content.
	u.batch.ID = fmt.Sprintf("import-%s-%d-%x", u.progress.ImportID, sent.index, xxh3.Hash(b.Rows))
	if err := u.batch.AddEncodedRows(b.Rows); err != nil {
		return err
	}
	record := &unsettledBatch{ID: u.batch.ID, CompressedRows: s2.Encode(nil, b.Rows), FileIndex: sent.fileIndex}
	_, record.CheckpointName = filepath.Split(u.checkpoint.path)
	if err := u.unsettled.addBatch(record); err != nil {
		return err
	}
	receipt, err := u.config.Client.Send(context.WithoutCancel(ctx), &u.batch) // The pending blocks are far below the client's queue limit.
	sent.batches = append(sent.batches, sentBatch{record, receipt, len(sent.lines)})
	sent.lines, sent.fieldCounts = append(sent.lines, b.Lines...), append(sent.fieldCounts, b.FieldCounts...)
	return err
}

// awaitBlock waits for the batches of a block, and returns the rows that the cluster refused, in the order of the file.
func (u *uploader) awaitBlock(ctx context.Context, b *pendingBlock) (refused []client.RefusedRow, err error) {
	ctx, cancel := context.WithTimeout(ctx, u.config.Timeout)
	defer cancel()
	for _, batch := range b.batches {
		err := batch.receipt.Wait(ctx)
		if refusal, isRefused := errors.AsType[*client.RefusedRowsError](err); isRefused {
			for _, refusedRow := range refusal.Rows {
				refusedRow.Index += batch.firstRow
				refused = append(refused, refusedRow)
			}
		} else if errors.Is(err, context.DeadlineExceeded) {
			return nil, fmt.Errorf("no acknowledgment within --timeout %v: %w", u.config.Timeout, err)
		} else if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(refused, func(first, second client.RefusedRow) int {
		return cmp.Compare(b.lines[first.Index], b.lines[second.Index])
	})
	return refused, nil
}

func (u *uploader) awaitOldest(ctx context.Context) error {
	oldest := u.pending[0]
	refusedRows, err := u.awaitBlock(ctx, oldest)
	if err != nil {
		return err
	}
	saveErr := u.recordOutcome(oldest, len(refusedRows))
	if len(refusedRows) > 0 {
		// The checkpoint omits this block, so a resumed import reports these rows too.
		var refused reader.Findings
		var readingCount int64
		for _, refusedRow := range refusedRows {
			refused.Add(oldest.lines[refusedRow.Index], refusedRow.Reason)
			readingCount += int64(oldest.fieldCounts[refusedRow.Index])
		}
		u.reportRefusal(oldest.fileIndex, refused, readingCount)
	}
	u.pending = slices.Delete(u.pending, 0, 1)
	return saveErr
}

// recordOutcome takes a block whose batches are all answered.
func (u *uploader) recordOutcome(b *pendingBlock, refusedCount int) (err error) {
	if refusedCount < len(b.lines) {
		u.checkpoint.StoredFiles[b.fileIndex] = true
	}
	if refusedCount == 0 {
		u.progress.addAcknowledged(b)
	}
	if len(b.batches) > 0 {
		err = u.checkpoint.save()
	}
	for _, batch := range b.batches {
		u.unsettled.removeBatch(batch.ID)
	}
	return err
}

// settleFinishedBatches takes a block with a failed or unanswered batch. No request of a finished batch takes effect later, unless the client was closed.
func (u *uploader) settleFinishedBatches(ctx context.Context, b *pendingBlock) {
	for _, batch := range b.batches {
		err := batch.receipt.Wait(ctx)
		if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrClosed) {
			continue
		}
		isApplied := err == nil
		if !isApplied {
			isApplied, _ = u.config.cancelBatch(ctx, batch.unsettledBatch) // It only asks whether a shard has stored its part.
		}
		if isApplied {
			u.checkpoint.StoredFiles[b.fileIndex] = true
		}
		u.unsettled.removeBatch(batch.ID)
	}
}

func (u *uploader) awaitAll(ctx context.Context) (err error) {
	for err == nil && len(u.pending) > 0 {
		err = u.awaitOldest(ctx)
	}
	return err
}

// recordFinishedBlocks ends a failed pass, and adds the blocks that still get an answer to the checkpoint.
// Unless failure is a timeout it waits for them, because an abandoned request could take effect at any later time.
func (u *uploader) recordFinishedBlocks(ctx context.Context, failure error) {
	if ctx.Err() != nil && len(u.pending) > 0 {
		fmt.Fprintln(u.config.Log, "Waiting for the batches that have been sent; interrupt again to stop at once.")
	}
	deadline := time.Now()
	if !errors.Is(failure, context.DeadlineExceeded) {
		deadline = deadline.Add(min(interruptionTimeout, u.config.Timeout))
	}
	for _, b := range u.pending {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), max(finalWaitTimeout, time.Until(deadline)))
		if refusedRows, err := u.awaitBlock(ctx, b); err == nil {
			_ = u.recordOutcome(b, len(refusedRows)) // The caller saves the checkpoint again.
		} else {
			u.settleFinishedBatches(ctx, b)
		}
		cancel()
	}
}
