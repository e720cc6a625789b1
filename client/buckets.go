package client

import (
	"errors"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Release 0.5.0 stored wind/autogen apart from wind, and the name is part of a batch's fingerprint. So a batch with the
// program's own ID keeps its names as given until it is delivered, and that release's copy is recognized (journal/bucket-names.md).

var errBucketAlias = errors.New("an earlier release may have stored the batch under another bucket name")

func normalizeBuckets(rows []byte) []byte {
	normalized, _ := row.AppendNormalizedRows(make([]byte, 0, len(rows)), rows, func(_, _ []byte) bool { return true })
	return normalized
}

// chooseBucketNames sets rows from aliasedRows. No row may change its shard under one fingerprint, so if one would,
// the client cancels the ID on the shards of the given names. Where it was canceled before, that release may have divided the
// batch, so the client cancels its successors in turn. The rows that no shard has under any of these IDs get one successor.
func (d *delivery) chooseBucketNames() {
	d.changesShards = false
	d.rows, _ = row.AppendNormalizedRows(nil, d.aliasedRows, func(key, normalizedKey []byte) bool {
		d.changesShards = d.changesShards || !d.session.HasSameDestination(key, normalizedKey)
		return true
	})
	if d.changesShards {
		d.rows = d.aliasedRows
	}
}

// isIndivisible reports whether d is a successor whose whole span is too small to be divided after status 413.
// That bounds the search for stored pieces, which otherwise goes one level deeper with each repetition of the batch.
func (d *delivery) isIndivisible() bool {
	sizeBytes := 0
	for index, rows := 0, d.rows; index < d.span.end; index++ {
		var current row.Row
		if current, rows = row.NextRow(rows); index >= d.span.start {
			sizeBytes += len(current)
		}
	}
	return d.predecessor != nil && (sizeBytes <= minSplitBytes || d.span.end-d.span.start == 1)
}

// deliverNormalizedRows must follow all other successors of the batch. Every Client arrives at the same rows, since a cancellation is final.
func (d *delivery) deliverNormalizedRows() (refused []RefusedRow, err error) {
	if d.predecessor != nil || d.isCancellation {
		return nil, nil
	}
	indexes := listContinuedRows(*d.deliveries, underNormalizedNames)
	if len(indexes) == 0 {
		return nil, nil
	}
	return deliverRows(&deliveryPlan{
		client: d.client, id: deriveBatchID(d.id, "bucket"), rows: normalizeBuckets(d.rows), fingerprint: d.fingerprint,
		deliveries: d.deliveries, isInherited: d.isInherited, span: d.span, predecessor: d, indexes: indexes,
	})
}
