// Package ingest turns write requests into one command per shard, and the outcomes
// of those commands into one answer. It parses line protocol and Prometheus remote
// write, and validates the Go client's binary requests.
package ingest

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// The limits on a request. Package row has those on names and strings.
const (
	MaxBodyBytes     = 128_000_000            // Before and after decompression.
	MaxLineBytes     = MaxAtomicBytes - 1<<20 // Keeps the row of one line within a log entry.
	MaxLineFields    = 65536
	MaxBatchIDBytes  = 128
	MaxBucketBytes   = 255
	MaxReportedLines = 100
	maxRowsBytes     = 192 << 20 // Keeps the parts for one node within a transport frame.
)

const (
	// requestTimeout leaves time to answer within 4 s.
	requestTimeout = 3700 * time.Millisecond
	// isolatedTimeout replaces it on a node that reaches no shard, so that the client soon tries another node.
	isolatedTimeout = 300 * time.Millisecond
	// maxUploadDeduction is how much of its upload time counts against a request's
	// timeout. The rest must suffice for an election, however slow the client's link is.
	maxUploadDeduction = 1700 * time.Millisecond
)

// Protocol is the format of a request body.
type Protocol uint8

// The protocols. Their numbers are part of stored batch fingerprints.
const (
	LineProtocol Protocol = iota
	RemoteWrite
	Binary
)

var protocolNames = [...]string{"line", "remote_write", "binary"}

// Engine replicates commands; see engine.Engine.
type Engine interface {
	Write(parts []replica.Part, deadline time.Time, backfill bool)
	PendingWriteBytes() int64
}

// Config configures a Writer.
type Config struct {
	ClusterID string
	// RestoredFrom is the ID of the cluster whose backup this one was created from, or empty.
	RestoredFrom string
	ShardCount   int
	ShardKey     string
	// Router must have that ShardCount and ShardKey. Default: one that hashes ShardKey.
	Router *directory.Router
	Engine Engine
	// Queue is the node's. Default: one of its own.
	Queue *admission.Queue
	// BatchDelay is how long the Engine may hold a write for a group commit, which is no sign of an overload.
	BatchDelay time.Duration
	// Memory is the node's budget, for requests in flight and for the source cache, which needs about 55 bytes and the key per source.
	Memory *memory.Budget
	// RetentionFloor, unless nil, estimates the oldest timestamp that may be written. Only a shard refuses an older line;
	// the Writer just saves its text for the answer.
	RetentionFloor func() int64
	// Now returns the time of the lines without a timestamp. Default: time.Now.
	Now func() time.Time
	// Format is the cluster's. Nil means the newest.
	Format     *topology.ClusterFormat
	Registerer prometheus.Registerer // Optional.
}

// Writer handles the write requests of one node. It is safe for concurrent use.
type Writer struct {
	config            Config
	clusterHash       uint64
	flow              *flowControl
	cache             atomic.Pointer[sourceCache]
	chargedCacheBytes atomic.Int64
	router            *directory.Router
	layout            sharding.Layout
	requestStates     sync.Pool
	runningPrefetches sync.Map // A channel that closes at the end, by the sourceHash of the first line.
	rejectionLog      rejectionLog
	metrics           *metrics
}

// NewWriter returns a Writer. It starts no goroutines.
func NewWriter(config Config) *Writer {
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Queue == nil {
		config.Queue = admission.NewQueue(admission.CountCores())
	}
	if config.Router == nil {
		config.Router = directory.NewRouter(directory.Config{Layout: sharding.Layout{ShardCount: config.ShardCount, ShardKey: config.ShardKey}})
	}
	writer := &Writer{
		config: config,
		flow:   newFlowControl(config),
		router: config.Router,
		layout: config.Router.Layout(),
	}
	writer.cache.Store(newSourceCache(config.Memory.LimitBytes(memory.Routes)))
	writer.requestStates.New = func() any {
		created := &requestState{writer: writer, destinationsByShard: make([]destinationIndex, config.ShardCount)}
		created.flow = writer.flow
		created.parser.request = created
		return created
	}
	writer.clusterHash = writer.Cluster().Hash()
	writer.metrics = newMetrics(writer)
	return writer
}

// chargeSourceCache reports the current size of the source cache to the budget.
func (w *Writer) chargeSourceCache() {
	sizeBytes := w.cache.Load().usedBytes.Load()
	w.config.Memory.ForceCharge(memory.Routes, sizeBytes-w.chargedCacheBytes.Swap(sizeBytes))
}

// AutoPrecision takes the unit of each timestamp from its magnitude, as InfluxDB 3
// does: seconds below 5e9, milliseconds below 5e12, microseconds below 5e15.
const AutoPrecision time.Duration = -1

// Request is one write request.
type Request struct {
	Body          io.Reader
	ContentLength int64         // The size of Body, or -1 if unknown.
	Encoding      string        // The lower-case Content-Encoding.
	Bucket        string        // As sent; see row.NormalizeBucket.
	Precision     time.Duration // The unit of line protocol timestamps; 0 means nanoseconds.
	BatchID       string        // The Idempotency-Key; empty for none.
	Client        string        // The sender's address, for the list of rejected lines.
	AccessDelay   time.Duration // The time that the check of its token took, which counts against its timeout.
	// Scope, unless nil, holds the series that the request may write.
	Scope *scope.Scope
	// OmitsForeignLines makes a line outside Scope an invalid line, if the request has another that is within Scope.
	// It is for a collector, which can only repeat or discard a refused batch as a whole.
	OmitsForeignLines bool
	// isPiece means that the body is a part of a larger one, so only writeLinesInPieces can tell whether the scope permits no line.
	isPiece bool
	// DiscardsLargeBatch means that the client may not divide its batch after an error of the class TooLarge; see writeLinesInPieces.
	DiscardsLargeBatch bool
	// IsAbandoned, unless nil, reports whether the client has disconnected.
	IsAbandoned func() bool
	// RefusesPartialWrite means that no line is stored if one is invalid, or exceeds a limit.
	RefusesPartialWrite bool
	// IsFromEarlierSpool means that a binary request has binarywrite.EarlierSpoolHeader.
	IsFromEarlierSpool bool
	// AcceptsAddedShards means that it has binarywrite.AddedShardsHeader.
	AcceptsAddedShards bool
}

// WriteLines writes line protocol. It returns nil once every line is persisted on a majority.
func (w *Writer) WriteLines(request *Request) error {
	return w.handleRequest(LineProtocol, request, func(r *requestState, body []byte) error {
		return r.writeLines(request, body, w.config.Now())
	})
}

// writeLines writes body. now is the time of the lines without a timestamp.
func (r *requestState) writeLines(request *Request, body []byte, now time.Time) error {
	parser := &r.parser
	parser.precision = cmp.Or(request.Precision, time.Nanosecond)
	parser.defaultTimestamp = now.UnixNano() - now.UnixNano()%int64(max(parser.precision, 1))
	return r.writeParsedRows(request, LineProtocol, parser.precision, body, func() error {
		parser.namespace = r.buildNamespace(LineProtocol)
		r.hasTextLines = true
		r.spellingBytes = len(body)
		return parser.parseLines(padText(body))
	})
}

// handleRequest receives the body of request and passes it to write, once it is admitted.
func (w *Writer) handleRequest(protocol Protocol, request *Request, write func(r *requestState, body []byte) error) error {
	start := time.Now()
	err := w.runRequest(protocol, request, write)
	failure, _ := errors.AsType[*Error](err)
	if failure == errAbandoned {
		w.metrics.abandoned.Inc()
	} else if failure != nil && failure.Class == Rejected && (time.Since(start) < maxQueueDelay || w.flow.hasBacklog()) {
		// Outside a backlog, a later refusal has slowed its client enough.
		w.flow.paceRefusal(start.Add(-request.AccessDelay))
	}
	w.metrics.countRequest(protocol, failure, time.Since(start))
	return err
}

func (w *Writer) runRequest(protocol Protocol, request *Request, write func(r *requestState, body []byte) error) error {
	r := w.requestStates.Get().(*requestState)
	defer r.release()
	r.scopeState = newScopeState(protocol, request)
	r.precedingLineCount = 0
	r.minLimitBytes = 0
	if protocol == Binary {
		r.minLimitBytes = maxBinaryRequestBytes
	}
	err := r.beginRequest(request)
	if err == nil {
		var body []byte
		body, err = r.receiveBody(protocol, request)
		if err == nil {
			err = write(r, body)
		}
		if r.compressedBody != nil && isTooLarge(err) {
			err = r.writeLinesInPieces(request)
		}
	}
	if err == nil {
		w.metrics.countWritten(protocol, r)
		r.recordRetryEvidence()
		invalid := r.reportRejections(request, true)
		if protocol != Binary { // Binary results name their rows.
			err = invalid
		}
	} else if r.scopeViolation != nil && errors.Is(err, r.scopeViolation) {
		w.rejectionLog.addLines(request, r.scopeViolation.Lines)
	}
	return err
}

func (r *requestState) beginRequest(request *Request) error {
	if len(request.BatchID) > MaxBatchIDBytes {
		return newError(Invalid, "Idempotency-Key has %d bytes, expected 1 to %d", len(request.BatchID), MaxBatchIDBytes)
	}
	if len(request.Bucket) > MaxBucketBytes || !utf8.ValidString(request.Bucket) {
		return newError(Invalid, "the bucket name must be valid UTF-8 of at most %d bytes", MaxBucketBytes)
	}
	r.bucket = append(r.bucket[:0], row.NormalizeBucket(request.Bucket)...)
	r.key = row.BatchKey{ID: rand.Uint64(), MaxTimestamp: math.MinInt64}
	r.hasID = request.BatchID != ""
	r.refusesPartialWrite = request.RefusesPartialWrite
	r.hasWaitedForBatch = false
	isFormat7 := r.writer.config.Format.Allows(topology.Format7)
	r.listsExpiredRows = r.hasID && isFormat7
	r.hasSharedKey = r.hasID && isFormat7 && r.scope != nil
	if r.hasID {
		r.key.ID = r.hashBatchIdentity([]byte(request.BatchID))
	}
	if r.hasSharedKey {
		r.sharedKey.ID = xxh3.HashString(request.BatchID)
	}
	r.cache = r.writer.cache.Load()
	r.retentionFloor = math.MinInt64
	r.hasOldRows = false
	r.directoryEpoch = r.writer.router.DirectoryEpoch()
	if r.writer.config.RetentionFloor != nil {
		r.retentionFloor = r.writer.config.RetentionFloor()
	}
	return nil
}

// setContent derives key.Content from the batch ID and all that determines the readings.
func (r *requestState) setContent(protocol Protocol, precision time.Duration, fingerprint uint64, bucket []byte) {
	identity := make([]byte, 0, 32+MaxBucketBytes)
	for _, number := range [...]uint64{r.key.ID, uint64(protocol), uint64(precision), fingerprint} {
		identity = binary.LittleEndian.AppendUint64(identity, number)
	}
	identity = append(identity, bucket...)
	r.key.Content = r.hashBatchIdentity(identity)
	if r.hasSharedKey {
		binary.LittleEndian.PutUint64(identity, r.sharedKey.ID)
		r.sharedKey.Content = xxh3.Hash(identity)
	}
}

// writeParsedRows calls parse, which stages the rows of body, and writes them.
func (r *requestState) writeParsedRows(request *Request, protocol Protocol, precision time.Duration, body []byte, parse func() error) (err error) {
	if r.hasID {
		fingerprint := xxh3.Hash(body)
		if protocol == RemoteWrite && hasSourceLabels(body) {
			// Releases up to 0.5.0 stored such a batch without those series. Under their fingerprint, a retry would get 204 and omit them too.
			fingerprint = ^fingerprint
		}
		err = r.parseIdentifiedRows(request.Bucket, body, parse, func(bucket []byte) { r.setContent(protocol, precision, fingerprint, bucket) })
	} else {
		err = r.parseRows(body, parse)
	}
	if err != nil {
		return err
	}
	r.hasMalformedLines = r.invalidCount > 0
	if r.refusesPartialWrite && r.invalidCount > 0 && !r.hasID { // With an ID, another attempt may have stored lines.
		return r.reportRejections(request, false)
	}
	r.saveOldLines(body)
	r.freeBuffer(body) // The text is several times the size of the rows, and an election may take a second.
	if err := r.splitRows(); err != nil {
		return err
	}
	if r.refusesPartialWrite {
		err = r.checkLimits()
	}
	switch {
	case err != nil:
	case sumCommandBytes(r.parts) > MaxAtomicBytes:
		r.refusesPartialWrite = false // The refusal of one piece says nothing about the earlier ones.
		err = r.submitInPieces()
	default:
		err = r.submitParts()
	}
	if errors.Is(err, errLinesRejected) {
		return r.reportRejections(request, false)
	}
	return err
}

// reportRejections returns the error of a request with invalid lines. isStored means that its valid lines are persisted.
func (r *requestState) reportRejections(request *Request, isStored bool) error {
	if r.invalidCount == 0 {
		return nil
	}
	lines := r.invalidLines
	r.writer.rejectionLog.addLines(request, lines)
	if !isStored {
		message := fmt.Sprintf("%d invalid lines; nothing was stored, because accept_partial is false; line %d: %s",
			r.invalidCount, lines[0].Line, lines[0].Message)
		return &Error{Class: Invalid, Message: message, Lines: lines}
	}
	// InfluxDB clients recognize the first two words, and do not send the batch again.
	message := fmt.Sprintf("partial write: %d invalid lines, all others are stored; line %d: %s",
		r.invalidCount, lines[0].Line, lines[0].Message)
	return &Error{Class: Invalid, Message: message, Lines: lines, IsPartial: true}
}
