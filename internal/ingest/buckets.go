package ingest

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Releases up to 0.5.0 stored a bucket under its name as sent, and that name is part of their batch fingerprints.
// A shard stores nothing of a batch whose fingerprint it knows, so no row may change its shard under one fingerprint (journal/bucket-names.md).

// hasSameDestination reports whether two source keys are always written to the same shard.
func hasSameDestination(layout sharding.Layout, first, second []byte) bool {
	key := layout.FindKey(first)
	return key == layout.FindKey(second) && (key != sharding.Key{} || layout.HashSource(first) == layout.HashSource(second))
}

// parseIdentifiedRows is parseRows for a batch with an ID. It returns the bucket name for the batch's fingerprint: sentBucket,
// so that an attempt through any release is recognized, unless a row belongs to another shard under that name.
func (r *requestState) parseIdentifiedRows(sentBucket string, body []byte, parse func() error) (fingerprintBucket []byte, err error) {
	if sentBucket == string(r.bucket) || sentBucket == row.DefaultBucket {
		return r.bucket, r.parseRows(body, parse)
	}
	cache := r.cache
	r.cache = emptySourceCache // Only a named row has its source key.
	err = r.parseRows(body, parse)
	r.cache = cache
	if err != nil {
		return nil, err
	}
	sent, keepsDestinations := []byte(sentBucket), true
	var sentKey []byte
	r.visitStagedRows(func(_ *rowRecord, encoded []byte) {
		key, _ := row.Row(encoded).Names()
		sentKey = row.AppendKeyWithBucket(sentKey[:0], key, sent)
		keepsDestinations = keepsDestinations && hasSameDestination(r.writer.layout, key, sentKey)
	})
	if keepsDestinations {
		return sent, nil
	}
	return r.bucket, nil
}

// appendNormalizedRows appends the valid rows of a binary request, with the buckets of the named ones normalized. The result
// is never longer. The client has chosen the shard, so a row that would belong to another keeps its name.
func appendNormalizedRows(dst, rows []byte, layout sharding.Layout) (_ []byte, isRenamed bool) {
	var normalizedKey []byte
	for len(rows) > 0 {
		var current row.Row
		current, rows = row.NextRow(rows)
		if !current.Named() {
			dst = append(dst, current...)
			continue
		}
		key, _ := current.Names()
		bucket := row.FindLabel(key, row.BucketLabel)
		normalizedKey = normalizedKey[:0]
		if normalized := row.NormalizeBucket(bucket); len(normalized) < len(bucket) {
			normalizedKey = row.AppendKeyWithBucket(normalizedKey, key, normalized)
		}
		if len(normalizedKey) == 0 || !hasSameDestination(layout, key, normalizedKey) {
			dst = append(dst, current...)
			continue
		}
		isRenamed = true
		dst = current.AppendWithKey(dst, normalizedKey)
	}
	return dst, isRenamed
}
