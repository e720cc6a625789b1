package ingest

import (
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/directory"
	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/sharding"
)

// Cluster describes the cluster to clients of WriteBinary.
func (w *Writer) Cluster() binarywrite.Cluster {
	return binarywrite.Cluster{ID: w.config.ClusterID, Layout: w.layout}
}

// binaryPart is what validation found out about one part of a binary request.
type binaryPart struct {
	summary     row.Summary
	expiredRows []int // The ordinals of rows below the retention floor. Such a part is not submitted.
	// isStale means that the client's routes are outdated. Such a part is not submitted either.
	isStale     bool
	destination sharding.Destination
}

// WriteBinary writes a binarywrite.Request and returns its encoded results. After
// an error nothing was written. The client has done the work of a parser and of the
// source cache; this node validates the rows, and each leader checks their IDs.
func (w *Writer) WriteBinary(request *Request) (results []byte, err error) {
	err = w.handleRequest(Binary, request, func(b *batch, body []byte) error {
		if !b.hasID || len(b.bucket) > 0 {
			return newError(Invalid, "a binary request needs an Idempotency-Key, and names its buckets in its rows only")
		}
		if err := b.buildBinaryParts(body); err != nil {
			return err
		}
		b.freeBuffer(body)
		if len(b.parts) > 0 {
			if err := b.admitParts(); err != nil {
				return err
			}
			b.writeParts(b.parts)
			b.endSubmission()
		}
		results = b.encodeBinaryResults()
		return nil
	})
	return results, err
}

func (b *batch) buildBinaryParts(body []byte) error {
	decoded := &b.binaryRequest
	defer func() { clear(decoded.Parts) }()
	if err := binarywrite.DecodeRequest(decoded, body); err != nil {
		return newError(Invalid, "%v", err)
	}
	if err := b.writer.checkClusterHash(decoded.ClusterHash); err != nil {
		return err
	}
	b.key.MaxTimestamp = decoded.MaxTimestamp
	b.setContent(Binary, 0, decoded.Fingerprint)
	commands, err := b.allocateBuffer(len(body) + len(decoded.Parts)*row.BatchHeaderBytes)
	if err != nil {
		return err
	}
	for _, part := range decoded.Parts {
		checked, err := b.validatePart(part)
		if err != nil {
			return newError(Invalid, "shard %d: %v", part.Shard, err)
		}
		b.binaryParts = append(b.binaryParts, checked)
	}
	if err := b.checkRoutes(decoded.Parts); err != nil {
		return err
	}
	for index, part := range decoded.Parts {
		checked := &b.binaryParts[index]
		if len(checked.expiredRows) > 0 || checked.isStale {
			continue
		}
		start := len(commands)
		commands = append(row.AppendBatchHeader(commands, row.BatchHeader{
			Key: part.DeriveBatchKey(b.key), HasID: true, HasNamedRows: checked.summary.NamedRowCount > 0, Untrusted: true, Epoch: part.Epoch,
		}), part.Rows...)
		b.parts = append(b.parts, replica.Part{Shard: part.Shard, Command: commands[start:len(commands):len(commands)]})
		b.readingCount += checked.summary.ReadingCount
	}
	return nil
}

func (b *batch) validatePart(part binarywrite.Part) (checked binaryPart, err error) {
	config := &b.writer.config
	checked.destination = part.Destination
	if int64(part.Shard) >= int64(config.ShardCount) {
		return checked, fmt.Errorf("the cluster has %d shards", config.ShardCount)
	}
	checked.summary, err = row.Validate(part.Rows)
	if err != nil {
		return checked, err
	}
	if checked.summary.Times.Max > b.key.MaxTimestamp {
		return checked, fmt.Errorf("timestamp %d exceeds the stated maximum %d", checked.summary.Times.Max, b.key.MaxTimestamp)
	}
	if checked.summary.NamedRowCount == 0 && checked.summary.Times.Min >= b.retentionFloor {
		return checked, nil
	}
	for ordinal, rows := 0, part.Rows; len(rows) > 0; ordinal++ {
		var current row.Row
		current, rows = row.NextRow(rows)
		if current.Timestamp() < b.retentionFloor {
			checked.expiredRows = append(checked.expiredRows, ordinal)
		}
		if !current.Named() {
			continue
		}
		key, _ := current.Names()
		if b.writer.layout.FindKey(key) != (sharding.Key{}) {
			continue
		}
		if hashed := b.writer.layout.HashSource(key); hashed != part.Destination {
			return checked, fmt.Errorf("row %d belongs to shard %d", ordinal, hashed.Shard)
		}
	}
	return checked, nil
}

func (w *Writer) checkClusterHash(hash uint64) error {
	if hash == w.clusterHash {
		return nil
	}
	hashed := w.Cluster()
	hashed.LocalityKey = ""
	if hash == hashed.Hash() {
		return newError(OtherCluster, "the client splits rows by hash, but cluster %s assigns them by --locality-key %q; nothing was stored, upgrade the client",
			w.config.ClusterID, w.layout.LocalityKey)
	}
	return newError(OtherCluster, "the request was built for another cluster; this is %s", w.config.ClusterID)
}

// checkRoutes marks the parts that are of another directory epoch, or have a named row of another destination.
// Rows are never rerouted: the client's other requests for the same batch could reach the same shard.
func (b *batch) checkRoutes(parts []binarywrite.Part) error {
	var demandIndexes, partIndexes []int
	for index, part := range parts {
		if b.binaryParts[index].summary.NamedRowCount > 0 && b.writer.layout.HasDirectory() {
			b.addDemands(part.Rows, func(demandIndex int) {
				demandIndexes = append(demandIndexes, demandIndex)
				partIndexes = append(partIndexes, index)
			})
		}
	}
	routes, epoch, err := b.findRoutes()
	if err != nil {
		return err
	}
	for ordinal, index := range partIndexes {
		if routes[demandIndexes[ordinal]].Destination != parts[index].Destination {
			b.binaryParts[index].isStale = true
		}
	}
	// A command raises its shard's directory epoch, so the client's word is not enough.
	if slices.ContainsFunc(parts, func(part binarywrite.Part) bool { return sharding.DirectoryEpochOf(part.Epoch) > epoch }) {
		b.slot.Release()
		// If the epoch rises, the routes above are of the old one. The client's next attempt then succeeds.
		if refreshed := b.writer.router.RefreshEpoch(b.deadline); len(routes) == 0 {
			epoch = refreshed
		}
	}
	for index, part := range parts {
		if sharding.DirectoryEpochOf(part.Epoch) != epoch {
			b.binaryParts[index].isStale = true
		}
	}
	return nil
}

// ResolveRoutes answers a binarywrite.RoutesRequest with encoded binarywrite.Routes.
func (w *Writer) ResolveRoutes(request *Request) (encoded []byte, err error) {
	err = w.handleRequest(Binary, request, func(b *batch, body []byte) error {
		if !w.layout.HasDirectory() {
			return newError(Invalid, "%v", directory.ErrNoDirectory)
		}
		if err := b.chargeBytes(int64(len(body)) * demandBytes / minEncodedDemandBytes); err != nil {
			return err
		}
		decoded, err := binarywrite.DecodeRoutesRequest(body)
		if err != nil {
			return newError(Invalid, "%v", err)
		}
		if err := w.checkClusterHash(decoded.ClusterHash); err != nil {
			return err
		}
		b.slot.Release()
		routes, epoch, err := w.router.ResolveRoutes(decoded.Demands, b.deadline)
		if err != nil {
			return newError(Rejected, "a new turbine has no shard yet: %v", err)
		}
		encoded = binarywrite.Routes{Epoch: epoch, Routes: routes}.Encode()
		return nil
	})
	return encoded, err
}

const minEncodedDemandBytes = 17

var binaryOutcomes = [...]binarywrite.Outcome{
	replica.Unknown:     binarywrite.Unavailable,
	replica.Committed:   binarywrite.Committed,
	replica.Rejected:    binarywrite.Unavailable,
	replica.Conflict:    binarywrite.Conflict,
	replica.StaleEpoch:  binarywrite.StaleEpoch,
	replica.SeriesLimit: binarywrite.RowsRefused,
	replica.Invalid:     binarywrite.Invalid,
	replica.Dropped:     binarywrite.StaleEpoch, // The client forgets the shard's IDs, also if the epoch is the same.
	replica.Expired:     binarywrite.RowsRefused,
	replica.Omitted:     binarywrite.RowsRefused,
}

// encodeBinaryResults also leaves in readingCount only the committed readings.
func (b *batch) encodeBinaryResults() []byte {
	encoded := binarywrite.BeginResults(make([]byte, 0, 8+5*len(b.binaryParts)), len(b.binaryParts))
	submitted := b.parts
	for _, checked := range b.binaryParts {
		var result binarywrite.Result
		problem := lineProblem{cause: causeRetention, err: errRetention}
		if checked.isStale {
			result = binarywrite.Result{Outcome: binarywrite.StaleEpoch, Epoch: b.writer.router.LoadEpoch(checked.destination.Shard), Reason: "the routes are outdated"}
		} else if len(checked.expiredRows) > 0 {
			result = binarywrite.Result{Outcome: binarywrite.RowsRefused, RefusedRows: checked.expiredRows}
		} else {
			part := &submitted[0]
			submitted = submitted[1:]
			result = binarywrite.Result{
				Outcome: binaryOutcomes[part.Outcome], Epoch: part.Epoch, Reason: part.Reason, Resolution: part.Resolution, RefusedRows: part.RefusedRows,
			}
			problem = describeRefusal(part.Outcome)
			if part.Outcome != replica.Committed {
				b.readingCount -= checked.summary.ReadingCount
			}
		}
		for _, ordinal := range result.RefusedRows {
			result.Reason = problem.err.Error()
			b.rejectLine(ordinal+1, problem, nil)
		}
		encoded = binarywrite.AppendResult(encoded, &result)
	}
	return encoded
}
