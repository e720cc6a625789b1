package ingest

import (
	"bytes"
	"errors"
	"time"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// requestState is the state of one request. Parsers append rows in line order to one
// staging buffer, and splitRows then copies them into one command per destination.
type requestState struct {
	reservation
	rejections
	scopeState
	writer *Writer
	cache  *sourceCache
	parser lineParser
	lookup sourceLookup

	bucket []byte // Empty for the default bucket.
	key    row.BatchKey
	hasID  bool
	// sharedKey is valid if hasSharedKey; see row.AppendSharedKey.
	sharedKey    row.BatchKey
	hasSharedKey bool
	// listsExpiredRows is row.BatchHeader.ListsExpiredRows.
	listsExpiredRows bool
	// retentionFloor is Config.RetentionFloor, and hasOldRows means that a row precedes it.
	retentionFloor int64
	hasOldRows     bool
	readingCount   int
	// precedingLineCount is the number of lines before the body, if that is a piece of a larger one.
	precedingLineCount int
	// compressedBody is the body as received, if writeLinesInPieces may need it.
	compressedBody []byte
	// refusesPartialWrite is Request.RefusesPartialWrite.
	refusesPartialWrite bool
	// hasWaitedForBatch means that sendBatches has sent a write of the request that the batch delay applies to.
	hasWaitedForBatch bool
	// hasMalformedLines means that the parser has rejected lines.
	hasMalformedLines bool
	// fragmentCount is the number of rows that may share their source and timestamp with others.
	fragmentCount int
	joiner        row.Joiner

	rows    []byte
	staging []byte // The charged buffer; rows leaves it if one line outgrows the spare capacity.
	// stagedChunks hold the rows that precede rows, and stagedChunkBytes is their size.
	stagedChunks     [][]byte
	stagedChunkBytes int
	// bodyBytes is the capacity of the body. spellingBytes is at least the input that has the names of the rows, once for each row.
	bodyBytes, spellingBytes int
	// checkProgress does its work once the input position or the size of rows reaches these.
	nextYield, rowsLimit int

	records     []rowRecord
	namedHashes []sourceHash
	// numberedRowCount is the number of the rows with namedHashes that a lookup has numbered.
	numberedRowCount int
	// prefetchedSourceCount is the number of spellings whose IDs a prefetch has returned.
	prefetchedSourceCount int
	// hasOnlyNewSources means that a prefetch has asked for all uncached sources, so a lookup would find nothing.
	hasOnlyNewSources bool
	// directoryEpoch is that of every destination.
	directoryEpoch      sharding.DirectoryEpoch
	destinations        []destinationState
	destinationsByShard []destinationIndex // 1 plus the index of a shard's newest state, or 0.
	demands             sharding.DemandSet
	unroutedRows        []unroutedRow
	refusedTurbines     directory.TurbineRoutes
	// hasOmittedLines means that some element of destinations has omittedLines.
	hasOmittedLines bool
	parts           []replica.Part
	// These are set from admitParts to endSubmission.
	shardCharges []shardCharge
	hasBusyShard bool // One has more than its share of the write window.

	// The scratch memory of learnResolutions.
	resolvedRows    []resolvedRow
	resolvedIndexes []row.FieldIndex
	resolvedGroups  [][]resolvedRow // By the hashIndex of each group's first row.

	binaryRequest binarywrite.Request
	binaryParts   []binaryPart
}

// rowRecord describes one row of requestState.rows.
type rowRecord struct {
	destination  destinationIndex
	sizeBytes    uint32
	line         uint32
	readingCount uint32
	hashIndex    int32            // The index in requestState.namedHashes, or -1 for a numbered row.
	next         int32            // The next record of the same destination, or -1.
	nameChecksum row.NameChecksum // Zero for a named row.
}

var errRetention = errors.New("the timestamp is older than the retention period")

// observeTimestamp accounts for the timestamp of an otherwise valid row.
func (r *requestState) observeTimestamp(timestamp int64) {
	r.key.MaxTimestamp = max(r.key.MaxTimestamp, timestamp)
	r.hasOldRows = r.hasOldRows || timestamp < r.retentionFloor
}

// saveOldLines copies the start of the first lines that a shard will probably refuse as expired, because body is freed before that.
func (r *requestState) saveOldLines(body []byte) {
	if !r.hasOldRows || !r.hasTextLines {
		return
	}
	r.savedTexts = map[int][]byte{}
	bodyLine := 1 + r.precedingLineCount
	r.visitStagedRows(func(record *rowRecord, encoded []byte) {
		if len(r.savedTexts) < MaxReportedLines && row.Row(encoded).Timestamp() < r.retentionFloor {
			for ; bodyLine < int(record.line); bodyLine++ {
				_, body, _ = bytes.Cut(body, []byte{'\n'})
			}
			text, _, _ := bytes.Cut(body[:min(len(body), maxReportedTextBytes)], []byte{'\n'})
			r.savedTexts[bodyLine] = bytes.Clone(text)
		}
	})
}

// addRow accepts extended, which is rows and one more row.
func (r *requestState) addRow(extended []byte, destination destinationIndex, line, readingCount int) {
	// A composite literal would be built on the stack and copied, and that copy stalls on its narrow stores.
	r.records = append(r.records, rowRecord{})
	record := &r.records[len(r.records)-1]
	record.destination = destination
	record.sizeBytes = uint32(len(extended) - len(r.rows))
	record.line = uint32(line)
	record.readingCount = uint32(readingCount)
	record.hashIndex = -1
	record.next = -1
	r.readingCount += readingCount
	r.rows = extended
}

// addNamedRow is addRow for a named row with the given source key and spelling.
func (r *requestState) addNamedRow(extended, sourceKey []byte, hash sourceHash, line, readingCount int) {
	destination := noDestination
	if key := r.writer.layout.FindKey(sourceKey); key == (sharding.Key{}) {
		destination = r.useDestination(r.writer.layout.HashSource(sourceKey))
	} else {
		demand := r.demands.AddRow(key, readingCount, row.Row(extended[len(r.rows):]).Timestamp())
		r.unroutedRows = append(r.unroutedRows, unroutedRow{record: int32(len(r.records)), demand: int32(demand)})
	}
	r.addRow(extended, destination, line, readingCount)
	r.records[len(r.records)-1].hashIndex = int32(len(r.namedHashes))
	r.namedHashes = append(r.namedHashes, hash)
}

// checkProgress is called before each row, with the position in the input.
func (r *requestState) checkProgress(position int) error {
	if position < r.nextYield && len(r.rows) < r.rowsLimit {
		return nil
	}
	return r.renewResources(position)
}

var errRowsSize = newError(TooLarge, "the request exceeds the limit of %d bytes of binary rows; send smaller batches", maxRowsBytes)

func (r *requestState) renewResources(position int) error {
	if err := r.checkUncachedLimits(); err != nil {
		return err
	}
	if len(r.rows) >= r.rowsLimit {
		if err := r.extendStaging(); err != nil {
			return err
		}
	}
	if position < r.nextYield {
		return nil
	}
	r.nextYield = position + yieldBytes
	if err := r.setBackfill(r.hasOnlyOldReadings() || r.isUncachedInOverload()); err != nil {
		return err
	}
	return r.yieldSlot()
}

// stagingChunkBytes is the size from which the staging buffer no longer doubles, which would take three times the size of the rows.
const stagingChunkBytes = 1 << 20

// extendStaging makes room for more rows.
func (r *requestState) extendStaging() error {
	isInStaging := unsafe.SliceData(r.rows) == unsafe.SliceData(r.staging)
	if !isInStaging || cap(r.staging) < stagingChunkBytes {
		return r.growStaging(max(len(r.rows), min(2*len(r.rows), stagingChunkBytes)))
	}
	r.stagedChunks = append(r.stagedChunks, r.rows)
	r.stagedChunkBytes += len(r.rows)
	r.rows = nil
	r.staging = nil
	return r.growStaging(stagingChunkBytes)
}

func (r *requestState) sumStagedBytes() int { return r.stagedChunkBytes + len(r.rows) }

// visitStagedRows calls visit for each row, in line order.
func (r *requestState) visitStagedRows(visit func(record *rowRecord, encoded []byte)) {
	index := 0
	visitChunk := func(rows []byte) {
		for ; len(rows) > 0; index++ {
			record := &r.records[index]
			visit(record, rows[:record.sizeBytes])
			rows = rows[record.sizeBytes:]
		}
	}
	for _, chunk := range r.stagedChunks {
		visitChunk(chunk)
	}
	visitChunk(r.rows)
}

func (r *requestState) freeStaging() {
	for _, chunk := range r.stagedChunks {
		r.freeBuffer(chunk)
	}
	r.freeBuffer(r.staging)
	r.stagedChunks = nil
	r.stagedChunkBytes = 0
	r.rows = nil
	r.staging = nil
}

// growStaging moves rows to a buffer of at least size bytes. An eighth stays spare, so a
// line outgrows the buffer only if the line is large enough to amortize the copy.
func (r *requestState) growStaging(size int) error {
	if r.sumStagedBytes() >= maxRowsBytes {
		return errRowsSize
	}
	grown, err := r.allocateBuffer(size)
	if err != nil {
		return err
	}
	r.rows = append(grown, r.rows...)
	r.freeBuffer(r.staging)
	r.staging = grown
	r.rowsLimit = cap(grown) / 8 * 7
	return nil
}

func (r *requestState) hasOnlyOldReadings() bool {
	return r.readingCount > 0 && r.key.MaxTimestamp < time.Now().Add(-backfillAge).UnixNano()
}

// isUncachedInOverload reports whether the node is refusing live writes, and has not cached most rows so far. Such a request costs several
// times as much as others, and is usually a retry that its client's own node has refused. So it is parsed with the priority of backfill.
func (r *requestState) isUncachedInOverload() bool {
	return 2*len(r.namedHashes) > len(r.records) && r.flow.window.IsShedding(admission.LiveWrite)
}

// demandBytes is about the memory of one element of requestState.demands, with its route.
const demandBytes = 128

func (r *requestState) recordBytes() int {
	return len(r.records)*int(unsafe.Sizeof(rowRecord{})) + len(r.namedHashes)*int(unsafe.Sizeof(sourceHash{})) +
		len(r.unroutedRows)*int(unsafe.Sizeof(unroutedRow{})) + r.demands.Len()*demandBytes
}

// maxPooledBytes is the size of each scratch slice above which a requestState is not reused.
const maxPooledBytes = 4 << 20

// release returns the state and its resources to the writer.
func (r *requestState) release() {
	r.releaseAll()
	r.compressedBody = nil
	if max(r.recordBytes(), 4*cap(r.resolvedIndexes), 128*cap(r.resolvedRows), cap(r.parser.values), cap(r.parser.unescaped), cap(r.parser.key), r.joiner.SizeBytes()) > maxPooledBytes {
		return
	}
	r.resetRows()
	clear(r.parts)
	clear(r.lookup.sources[:])
	clear(r.binaryParts)
	r.binaryParts = r.binaryParts[:0]
	clear(r.parser.tags[:cap(r.parser.tags)])
	r.parts = r.parts[:0]
	r.cache = nil
	r.writer.requestStates.Put(r)
}

// resetRows undoes the work of a parser.
func (r *requestState) resetRows() {
	r.freeStaging()
	r.resetDestinations()
	r.records = r.records[:0]
	r.namedHashes = r.namedHashes[:0]
	r.numberedRowCount = 0
	r.prefetchedSourceCount = 0
	r.hasOnlyNewSources = false
	r.rejections = rejections{}
	r.readingCount = 0
	r.fragmentCount = 0
	r.spellingBytes = 0
}
