package ingest

import (
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Cluster describes the cluster to clients of WriteBinary.
func (w *Writer) Cluster() binarywrite.Cluster {
	return binarywrite.Cluster{
		ID: w.config.ClusterID, RestoredFrom: w.config.RestoredFrom, Layout: w.layout, HasNameChecksums: true,
	}
}

// binaryPart is the state of one part of a binary request.
type binaryPart struct {
	// Part has the outcome Unknown until it is submitted. Its command lacks the refused rows.
	replica.Part
	route    sharding.Route
	summary  row.Summary
	refusals []refusal
	// ordinals has the position in the client's part of each row of the command. It is nil until a row is refused.
	ordinals  []int
	omissions row.Fingerprints
	// isFinished means that the part is not submitted again.
	isFinished bool
	// needsNames means that NameChecksum covers refused rows. Only the client knows their names.
	needsNames bool
	// isRenamed means that the bucket of some row was normalized, so the client's name checksums would not match its IDs.
	isRenamed bool
}

// WriteBinary writes a binarywrite.Request and returns its encoded results. After
// an error nothing was written. The client has done the work of a parser and of the
// source cache; this node validates the rows, and each leader checks their IDs.
func (w *Writer) WriteBinary(request *Request) (results []byte, err error) {
	err = w.handleRequest(Binary, request, func(r *requestState, body []byte) error {
		if !r.hasID || len(r.bucket) > 0 {
			return newError(Invalid, "a binary request needs an Idempotency-Key, and names its buckets in its rows only")
		}
		if err := r.buildBinaryParts(body, findPartLimit(request)); err != nil {
			return err
		}
		r.freeBuffer(body)
		if err := r.chargeUnroutedRows(); err != nil {
			return err
		}
		// The request may have waited in the socket of a paused node, and would undo what was written since its client ended.
		// Other protocols cannot assume that, because their clients may close only the sending half of the connection.
		if request.IsAbandoned != nil && request.IsAbandoned() {
			return errAbandoned
		}
		if err := r.submitBinaryParts(); err != nil {
			return err
		}
		results = r.encodeBinaryResults()
		return nil
	})
	return results, err
}

func findPartLimit(request *Request) int {
	if request.IsFromEarlierSpool {
		return binarywrite.MaxPartBytes
	}
	return MaxAtomicBytes
}

func (r *requestState) buildBinaryParts(body []byte, partLimitBytes int) error {
	decoded := &r.binaryRequest
	defer func() {
		clear(decoded.Parts)
		decoded.UnroutedRows = nil
	}()
	if err := binarywrite.DecodeRequest(decoded, body); err != nil {
		return newError(Invalid, "%v", err)
	}
	if err := r.writer.checkClusterHash(decoded.ClusterHash); err != nil {
		return err
	}
	if len(decoded.Parts) == 0 {
		return r.retainCanceledTurbines(decoded.UnroutedRows)
	}
	r.key.MaxTimestamp = decoded.MaxTimestamp
	r.setContent(Binary, 0, decoded.Fingerprint, nil)
	commands, err := r.allocateBuffer(len(body) + len(decoded.Parts)*row.BatchHeaderBytes)
	if err != nil {
		return err
	}
	unroutedRows, err := r.copyUnroutedRows(decoded)
	if err != nil {
		return err
	}
	for _, part := range decoded.Parts {
		if len(part.Rows) > partLimitBytes {
			return newError(TooLarge, "the request has %d bytes of rows for shard %d, more than the limit of %d; send smaller batches",
				len(part.Rows), part.Shard, partLimitBytes)
		}
		if err := r.writer.checkShard(part.Shard); err != nil {
			return err
		}
		summary, err := r.validatePart(part)
		if err != nil {
			return newError(Invalid, "shard %d: %v", part.Shard, err)
		}
		start := len(commands)
		header := row.BatchHeader{
			Key: part.DeriveBatchKey(r.key), HasID: true, HasNamedRows: summary.NamedRowCount > 0, Untrusted: true, Epoch: part.Epoch,
			HasCompleteOmissions: true, ListsExpiredRows: r.listsExpiredRows,
		}
		commands = row.AppendBatchHeader(commands, header)
		var isRenamed bool
		if summary.NamedRowCount > 0 {
			// The client has chosen the shard, so a row that would belong to another keeps its name.
			commands, isRenamed = row.AppendNormalizedRows(commands, part.Rows, r.writer.layout.HasSameDestination)
		} else {
			commands = append(commands, part.Rows...)
		}
		r.binaryParts = append(r.binaryParts, binaryPart{
			Part: replica.Part{Shard: part.Shard, Command: slices.Clip(commands[start:]), NameChecksum: part.NameChecksum}, summary: summary,
			route:     sharding.Route{Destination: part.Destination, Epoch: part.Epoch},
			omissions: unroutedRows, isRenamed: isRenamed,
		})
		r.requireNameChecksum(&r.binaryParts[len(r.binaryParts)-1])
		if summary.RowCount == 0 {
			r.prepareCancellation(&r.binaryParts[len(r.binaryParts)-1])
		}
		r.readingCount += summary.ReadingCount
	}
	if err := r.checkBinaryScope(); err != nil {
		return err
	}
	return r.checkRoutes(decoded.Parts)
}

// checkShard refuses a shard that the node does not know. The client may have learned of an added one from another node.
func (w *Writer) checkShard(shard topology.ShardID) error {
	switch shardCount := w.router.ShardCount(); {
	case int64(shard) < int64(shardCount):
		return nil
	case w.layout.HasDirectory() && shard < sharding.MaxShardCount:
		return newError(Rejected, "shard %d: this node knows only %d shards; nothing was stored, send the batch again", shard, shardCount)
	default:
		return newError(Invalid, "shard %d: the cluster has %d shards", shard, shardCount)
	}
}

func (r *requestState) validatePart(part binarywrite.Part) (summary row.Summary, err error) {
	summary, err = row.Validate(part.Rows)
	if err != nil {
		return summary, err
	}
	if summary.Times.Max > r.key.MaxTimestamp {
		return summary, fmt.Errorf("timestamp %d exceeds the stated maximum %d", summary.Times.Max, r.key.MaxTimestamp)
	}
	for ordinal, rows := 0, part.Rows; summary.NamedRowCount > 0 && len(rows) > 0; ordinal++ {
		var current row.Row
		current, rows = row.NextRow(rows)
		if !current.Named() {
			continue
		}
		key, _ := current.Names()
		if r.writer.layout.FindKey(key) != (sharding.Key{}) {
			continue
		}
		if hashed := r.writer.layout.HashSource(key); hashed != part.Destination {
			return summary, fmt.Errorf("row %d belongs to shard %d", ordinal, hashed.Shard)
		}
	}
	return summary, nil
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
func (r *requestState) checkRoutes(parts []binarywrite.Part) error {
	var demandIndexes, partIndexes, rowOrdinals []int
	for index, part := range parts {
		if r.binaryParts[index].summary.NamedRowCount > 0 && r.writer.layout.HasDirectory() {
			r.addDemands(part.Rows, func(demandIndex, rowOrdinal int) {
				rowOrdinals = append(rowOrdinals, rowOrdinal)
				demandIndexes = append(demandIndexes, demandIndex)
				partIndexes = append(partIndexes, index)
			})
		}
	}
	routes, epoch, err := r.findRoutes()
	if err != nil {
		return err
	}
	reservedRoutes, err := r.findReservedRoutes(r.demands.ListDemands(), routes, epoch)
	if err != nil {
		return err
	}
	for ordinal, index := range partIndexes {
		part := &r.binaryParts[index]
		route, isRefused := reservedRoutes[demandIndexes[ordinal]]
		if isRefused {
			part.RefusedRows = append(part.RefusedRows, rowOrdinals[ordinal])
		} else {
			route = routes[demandIndexes[ordinal]]
		}
		if route.Destination != parts[index].Destination {
			r.markStale(part)
		}
	}
	// A command raises its shard's directory epoch, so the client's word is not enough.
	if slices.ContainsFunc(parts, func(part binarywrite.Part) bool { return sharding.DirectoryEpochOf(part.Epoch) > epoch }) {
		r.releaseSlots()
		// If the epoch rises, the routes above are of the old one. The client's next attempt then succeeds.
		refreshed := r.writer.router.RefreshEpoch(r.deadline)
		if len(routes) == 0 {
			epoch = refreshed
		}
	}
	for index, part := range parts {
		// The marker of a refused turbine precedes the part. In an earlier shard epoch it would fail, and no result would state the new one.
		lacksShardEpoch := len(r.binaryParts[index].RefusedRows) > 0 && part.Epoch < r.writer.router.LoadEpoch(part.Shard)
		if sharding.DirectoryEpochOf(part.Epoch) != epoch || lacksShardEpoch {
			r.markStale(&r.binaryParts[index])
		}
		r.removeUnroutedRows(&r.binaryParts[index])
	}
	return nil
}

// removeUnroutedRows removes the RefusedRows that checkRoutes has set. The shard records them like those of the series limit.
func (r *requestState) removeUnroutedRows(part *binaryPart) {
	if !part.isFinished && len(part.RefusedRows) > 0 {
		part.Outcome = replica.SeriesLimit
		r.trimBinaryPart(part)
		part.refusals[0].problem = directoryLimitProblem
	}
	part.RefusedRows = nil
}

func (r *requestState) markStale(part *binaryPart) {
	part.Outcome = replica.StaleEpoch
	part.Epoch = r.writer.router.LoadEpoch(part.Shard)
	part.Reason = "the routes are outdated"
	part.isFinished = true
}

// ResolveRoutes answers a binarywrite.RoutesRequest with encoded binarywrite.Routes.
func (w *Writer) ResolveRoutes(request *Request) (encoded []byte, err error) {
	err = w.handleRequest(Binary, request, func(r *requestState, body []byte) error {
		if err := r.chargeBytes(int64(len(body)) * demandBytes / minEncodedDemandBytes); err != nil {
			return err
		}
		decoded, err := binarywrite.DecodeRoutesRequest(body)
		if err != nil {
			return newError(Invalid, "%v", err)
		}
		if err := w.checkClusterHash(decoded.ClusterHash); err != nil {
			return err
		}
		if !w.layout.HasDirectory() {
			return newError(Invalid, "%v", directory.ErrNoDirectory)
		}
		if err := r.checkDemands(decoded.Demands); err != nil {
			return err
		}
		r.releaseSlots()
		routes, epoch, err := r.resolveDemands(decoded.Demands)
		if err != nil {
			return newError(Rejected, "this node could not look up the shard of a turbine: %v", err)
		}
		// The client sends a refused turbine's rows to its reserved destination, where checkRoutes refuses them.
		reservedRoutes, err := r.findReservedRoutes(decoded.Demands, routes, epoch)
		if err != nil {
			return err
		}
		for index, route := range reservedRoutes {
			routes[index] = route
		}
		isAdded := func(route sharding.Route) bool {
			return route.Shard != sharding.NoShard && int(route.Shard) >= w.layout.ShardCount
		}
		if !request.AcceptsAddedShards && slices.ContainsFunc(routes, isAdded) {
			return newError(Rejected, "a turbine of the batch is on an added shard, which the Go client of release 0.5.0 cannot address; nothing was stored, upgrade the client")
		}
		encoded = binarywrite.Routes{Epoch: epoch, Routes: routes}.Encode()
		return nil
	})
	return encoded, err
}

const minEncodedDemandBytes = 17
