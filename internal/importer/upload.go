package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/row"
)

const (
	maxPendingBlocks   = 8
	checkpointInterval = time.Second
	// minBatchBytes is the size below which a 413 is an error.
	minBatchBytes = 4 << 10
)

// uploader sends blocks. The client keeps the order of those that overlap.
type uploader struct {
	config     *Config
	checkpoint *checkpoint
	savedAt    time.Time
	// reportRefusal receives the rows that the cluster refused.
	reportRefusal func(path string, refused Findings, readingCount int64)

	blockCount int
	pending    []*pendingBlock
	batch      client.Batch
}

type pendingBlock struct {
	index       int
	path        string
	rows        []byte
	lines       []int64
	fieldCounts []int32
	batches     []pendingBatch
}

// pendingBatch is a whole block, or after a 413 a part of it.
type pendingBatch struct {
	firstRow int
	receipt  *client.Receipt
}

func (u *uploader) sendBlock(ctx context.Context, path string, b *block) error {
	index := u.blockCount
	u.blockCount++
	if index < u.checkpoint.AcknowledgedCount {
		return nil
	}
	if len(u.pending) == maxPendingBlocks {
		if err := u.awaitOldest(ctx); err != nil {
			return err
		}
	}
	added := &pendingBlock{index: index, path: path, rows: slices.Clone(b.rows), lines: slices.Clone(b.lines), fieldCounts: slices.Clone(b.fieldCounts)}
	u.pending = append(u.pending, added)
	return u.sendBatches(ctx, added)
}

func (u *uploader) sendBatches(ctx context.Context, b *pendingBlock) error {
	b.batches = nil
	limitBytes := cmp.Or(u.checkpoint.MaxBatchBytes, len(b.rows))
	for rows, rowIndex := b.rows, 0; len(rows) > 0; {
		firstRow := rowIndex
		rest := rows
		for len(rest) > 0 && len(rows)-len(rest) < limitBytes {
			_, rest = row.NextRow(rest)
			rowIndex++
		}
		batchRows := rows[:len(rows)-len(rest)]
		rows = rest
		u.batch.Reset()
		u.batch.ID = fmt.Sprintf("import-%s-%d-r%d.%d.%x", u.checkpoint.ImportID, b.index, firstRow, u.checkpoint.MaxBatchBytes, xxh3.Hash(batchRows))
		if err := u.batch.AddEncodedRows(batchRows); err != nil {
			return err
		}
		receipt, err := u.config.Client.Send(ctx, &u.batch)
		if err != nil {
			return err
		}
		b.batches = append(b.batches, pendingBatch{firstRow, receipt})
	}
	return nil
}

// awaitBlock waits for all batches of a block, and returns the rows that the cluster refused.
func (u *uploader) awaitBlock(ctx context.Context, b *pendingBlock) (refused []client.RefusedRow, isTooLarge bool, err error) {
	for _, batch := range b.batches {
		waitCtx, cancel := context.WithTimeout(ctx, u.config.Timeout)
		err := batch.receipt.Wait(waitCtx)
		cancel()
		refusal, isRefused := errors.AsType[*client.RefusedRowsError](err)
		status, hasStatus := errors.AsType[*client.StatusError](err)
		switch {
		case isRefused:
			for _, refusedRow := range refusal.Rows {
				refused = append(refused, client.RefusedRow{Index: batch.firstRow + refusedRow.Index, Reason: refusedRow.Reason})
			}
		case hasStatus && status.StatusCode == http.StatusRequestEntityTooLarge && cmp.Or(u.checkpoint.MaxBatchBytes, blockBytes) > minBatchBytes:
			isTooLarge = true
		case errors.Is(err, context.DeadlineExceeded):
			return nil, false, fmt.Errorf("no acknowledgment within --timeout %v: %w", u.config.Timeout, err)
		case err != nil:
			return nil, false, err
		}
	}
	return refused, isTooLarge, nil
}

// resendSmallerBatches follows a 413, as from a proxy. It sends all pending blocks again under
// new IDs, also those that were accepted, because their rows must overwrite those of the first.
func (u *uploader) resendSmallerBatches(ctx context.Context) error {
	for _, b := range u.pending {
		if _, _, err := u.awaitBlock(ctx, b); err != nil {
			return err
		}
	}
	u.checkpoint.MaxBatchBytes = cmp.Or(u.checkpoint.MaxBatchBytes, blockBytes) / 4
	if err := u.checkpoint.save(); err != nil {
		return err
	}
	for _, b := range u.pending {
		if err := u.sendBatches(ctx, b); err != nil {
			return err
		}
	}
	return nil
}

func (u *uploader) awaitOldest(ctx context.Context) error {
	oldest := u.pending[0]
	refusedRows, isTooLarge, err := u.awaitBlock(ctx, oldest)
	switch {
	case err != nil:
		return err
	case isTooLarge:
		if err := u.resendSmallerBatches(ctx); err != nil {
			return err
		}
		return u.awaitOldest(ctx)
	case len(refusedRows) > 0:
		// The checkpoint stays before this block, so a resumed import reports these rows too.
		var refused Findings
		var readingCount int64
		for _, refusedRow := range refusedRows {
			refused.add(oldest.lines[refusedRow.Index], refusedRow.Reason)
			readingCount += int64(oldest.fieldCounts[refusedRow.Index])
		}
		u.reportRefusal(oldest.path, refused, readingCount)
	case oldest.index == u.checkpoint.AcknowledgedCount:
		u.checkpoint.AcknowledgedCount++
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
