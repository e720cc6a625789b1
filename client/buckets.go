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
// the client cancels the ID on the shards of the given names. Those that lacked the batch get a successor.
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
