package ingest

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Releases up to 0.5.0 stored a bucket under its name as sent, and that name is part of their batch fingerprints.
// A shard stores nothing of a batch whose fingerprint it knows, so no row may change its shard under one fingerprint (journal/bucket-names.md).

// parseIdentifiedRows is parseRows for a batch with an ID. It calls setContent with the bucket name for the batch's fingerprint:
// sentBucket, so that an attempt through any release is recognized, unless a row belongs to another shard under that name.
// Such a batch is stored and fingerprinted under the name that an earlier attempt has used.
func (r *requestState) parseIdentifiedRows(sentBucket string, body []byte, parse func() error, setContent func(bucket []byte)) error {
	if sentBucket == string(r.bucket) || sentBucket == row.DefaultBucket {
		setContent(r.bucket)
		return r.parseRows(body, parse)
	}
	cache := r.cache
	r.cache = emptySourceCache // Only a named row has its source key.
	defer func() { r.cache = cache }()
	if err := r.parseRows(body, parse); err != nil {
		return err
	}
	sent, keepsDestinations := []byte(sentBucket), true
	var sentKey []byte
	r.visitStagedRows(func(_ *rowRecord, encoded []byte) {
		key, _ := row.Row(encoded).Names()
		sentKey = row.AppendKeyWithBucket(sentKey[:0], key, sent)
		keepsDestinations = keepsDestinations && r.writer.layout.HasSameDestination(key, sentKey)
	})
	if keepsDestinations {
		setContent(sent)
		return nil
	}
	parseWithBucket := func(bucket string, permitted *scope.Scope) error {
		r.resetRows()
		r.bucket = append(r.bucket[:0], bucket...)
		setContent(r.bucket)
		requestScope := r.scope
		r.scope = permitted
		defer func() { r.scope = requestScope }()
		return r.parseRows(body, parse)
	}
	preferred, other := string(r.bucket), sentBucket
	if !r.writer.config.Format.Allows(topology.Format6) { // The next attempt may reach a node of 0.5.0.
		preferred, other = other, preferred
	}
	// These rows only choose the shards to ask. The first parse has checked the scope, under the normalized name.
	if err := parseWithBucket(other, nil); err != nil {
		return err
	}
	isRecorded, err := r.isBatchRecorded()
	if err != nil {
		return err
	} else if isRecorded {
		preferred = other
	}
	return parseWithBucket(preferred, r.scope)
}

// isBatchRecorded reports whether a shard of the staged rows has applied r.key. The rows must be parsed again afterwards.
func (r *requestState) isBatchRecorded() (isRecorded bool, err error) {
	if err := r.routeRows(); err != nil {
		return false, err
	}
	r.slot.Release()
	if isRecorded, err = r.lookUpBatchID(); err != nil {
		return false, err
	}
	return isRecorded, r.acquireSlot()
}

// lookUpBatchID reports whether the shard of one of r.destinations has applied r.key. The request must hold no CPU slot.
func (r *requestState) lookUpBatchID() (isRecorded bool, err error) {
	lookups := make([]replica.Part, len(r.destinations))
	for index := range lookups {
		state := &r.destinations[index]
		header := row.BatchHeader{Key: state.DeriveBatchKey(r.key), HasID: true, Epoch: state.epoch, IsLookup: true}
		lookups[index] = replica.Part{Shard: state.Shard, Command: row.AppendBatchHeader(nil, header)}
	}
	r.sendBatches(lookups)
	for index := range lookups {
		switch lookup := &lookups[index]; lookup.Outcome {
		case replica.Committed, replica.Omitted:
			isRecorded = true
		case replica.Absent, replica.Conflict: // An attempt under the other name has the same ID.
		default:
			r.observeEpoch(lookup)
			err = newError(Rejected, "shard %d: %s; nothing was stored, send the batch again", lookup.Shard, lookup.Reason)
		}
	}
	return isRecorded, err
}
