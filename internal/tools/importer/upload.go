package importer

import (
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
	receipt     *client.Receipt // Nil for a block without rows.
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
	u.batch.Reset()
	// A resumed import may omit other readings of the block, so the ID includes the content.
	u.batch.ID = fmt.Sprintf("import-%s-%d-%x", u.checkpoint.ImportID, sent.index, xxh3.Hash(b.Rows))
	if err := u.batch.AddEncodedRows(b.Rows); err != nil {
		return err
	}
	sent.lines, sent.fieldCounts = slices.Clone(b.Lines), slices.Clone(b.FieldCounts)
	if sent.receipt, err = u.config.Client.Send(ctx, &u.batch); err == nil {
		u.pending = append(u.pending, sent)
	}
	return err
}

// awaitBlock waits for the batch of a block, and returns the rows that the cluster refused.
func (u *uploader) awaitBlock(ctx context.Context, b *pendingBlock) (refused []client.RefusedRow, err error) {
	if b.receipt == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, u.config.Timeout)
	defer cancel()
	err = b.receipt.Wait(ctx)
	if refusal, isRefused := errors.AsType[*client.RefusedRowsError](err); isRefused {
		return refusal.Rows, nil
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("no acknowledgment within --timeout %v: %w", u.config.Timeout, err)
	}
	return nil, err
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
