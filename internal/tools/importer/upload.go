package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

const (
	maxPendingBlocks   = 8
	checkpointInterval = time.Second
	// finalWaitTimeout is how long a failed import waits for each further pending block.
	finalWaitTimeout = 100 * time.Millisecond
	// definitionTimeout is how long the other rows of a block wait for those that define its series.
	definitionTimeout = time.Second
	// minRowsPerDefinition is the average from which that wait is worth its time.
	minRowsPerDefinition = 64
)

// uploader sends blocks. The client keeps the order of those that overlap, and divides those that are too large.
type uploader struct {
	config     *Config
	checkpoint *checkpoint
	savedAt    time.Time
	// reportRefusal receives the rows that the cluster refused.
	reportRefusal func(fileIndex int, refused reader.Findings, readingCount int64)

	pending []*pendingBlock
	batch   client.Batch
}

type pendingBlock struct {
	index       int
	fileIndex   int
	skipped     SkippedCounts
	lines       []int64
	fieldCounts []int32
	// definesSeries means that the block has the first readings of some series.
	definesSeries bool
	batches       []sentBatch // Empty for a block without rows.
}

// sentBatch holds the rows from firstRow on of a pendingBlock.
type sentBatch struct {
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
	if len(b.Lines) == 0 {
		u.pending = append(u.pending, sent)
		return nil
	}
	rest := b
	if sent.definesSeries {
		if first, others := splitDefinitions(b); len(b.Lines) >= minRowsPerDefinition*len(first.Lines) {
			if err := u.sendBatch(ctx, first, sent); err != nil {
				return err
			}
			waitCtx, cancel := context.WithTimeout(ctx, min(definitionTimeout, u.config.Timeout))
			_ = sent.batches[0].receipt.Wait(waitCtx) // awaitBlock reports the outcome.
			cancel()
			rest = others
		}
	}
	if err = u.sendBatch(ctx, rest, sent); err == nil {
		u.pending = append(u.pending, sent)
	}
	return err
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

// sendBatch adds the rows of b to sent.
func (u *uploader) sendBatch(ctx context.Context, b *reader.Block, sent *pendingBlock) error {
	u.batch.Reset()
	// A resumed import may omit other readings of the block, so the ID includes the content.
	u.batch.ID = fmt.Sprintf("import-%s-%d-%x", u.checkpoint.ImportID, sent.index, xxh3.Hash(b.Rows))
	if err := u.batch.AddEncodedRows(b.Rows); err != nil {
		return err
	}
	receipt, err := u.config.Client.Send(ctx, &u.batch)
	sent.batches = append(sent.batches, sentBatch{receipt, len(sent.lines)})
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
	switch {
	case err != nil:
		return err
	case len(refusedRows) > 0:
		// The checkpoint omits this block, so a resumed import reports these rows too.
		var refused reader.Findings
		var readingCount int64
		for _, refusedRow := range refusedRows {
			refused.Add(oldest.lines[refusedRow.Index], refusedRow.Reason)
			readingCount += int64(oldest.fieldCounts[refusedRow.Index])
		}
		u.reportRefusal(oldest.fileIndex, refused, readingCount)
	default:
		u.checkpoint.addAcknowledged(oldest)
	}
	u.pending = slices.Delete(u.pending, 0, 1)
	if time.Since(u.savedAt) < checkpointInterval {
		return nil
	}
	u.savedAt = time.Now()
	return u.checkpoint.save()
}

func (u *uploader) awaitAll(ctx context.Context) (err error) {
	for err == nil && len(u.pending) > 0 {
		err = u.awaitOldest(ctx)
	}
	return err
}

// recordFinishedBlocks adds to the checkpoint the blocks that were acknowledged after one that has failed.
func (u *uploader) recordFinishedBlocks(ctx context.Context) {
	for _, b := range u.pending {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalWaitTimeout)
		if refusedRows, err := u.awaitBlock(ctx, b); err == nil && len(refusedRows) == 0 {
			u.checkpoint.addAcknowledged(b)
		}
		cancel()
	}
}
