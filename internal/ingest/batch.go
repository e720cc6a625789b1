package ingest

import (
	"errors"
	"time"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// batch is the state of one request. Parsers append rows in line order to one
// staging buffer, and splitRows then copies them into one command per destination.
type batch struct {
	reservation
	rejections
	writer *Writer
	cache  *sourceCache
	parser lineParser
	lookup sourceLookup

	bucket         []byte // Empty for the default bucket.
	key            row.BatchKey
	hasID          bool
	retentionFloor int64
	requiredFloor  int64 // See row.Omissions.
	readingCount   int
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
	shardCharges      []shardCharge
	hasBusyShard      bool // One has more than its share of the window.
	holdsBackfillTurn bool // The request counts in flowControl.backfillWriteCount.

	// The scratch memory of learnResolutions.
	resolvedRows    []resolvedRow
	resolvedIndexes []row.FieldIndex
	resolvedGroups  [][]resolvedRow // By the hashIndex of each group's first row.

	binaryRequest binarywrite.Request
	binaryParts   []binaryPart
}

// rowRecord describes one row of batch.rows.
type rowRecord struct {
	destination  destinationIndex
	sizeBytes    uint32
	line         uint32
	readingCount uint32
	hashIndex    int32            // The index in batch.namedHashes, or -1 for a numbered row.
	next         int32            // The next record of the same destination, or -1.
	nameChecksum row.NameChecksum // Zero for a named row.
}

var (
	errRetention     = errors.New("the timestamp is older than the retention period")
	retentionProblem = &lineProblem{cause: causeRetention, err: errRetention}
)

// checkTimestamp accounts for the timestamp of an otherwise valid row. A refused
// row counts too, so that retries agree on key.MaxTimestamp when the floor moves.
func (b *batch) checkTimestamp(timestamp int64) *lineProblem {
	b.key.MaxTimestamp = max(b.key.MaxTimestamp, timestamp)
	if timestamp < b.retentionFloor {
		b.requiredFloor = max(b.requiredFloor, timestamp+1)
		return retentionProblem
	}
	return nil
}

// addRow accepts extended, which is rows and one more row.
func (b *batch) addRow(extended []byte, destination destinationIndex, line, readingCount int) {
	// A composite literal would be built on the stack and copied, and that copy stalls on its narrow stores.
	b.records = append(b.records, rowRecord{})
	record := &b.records[len(b.records)-1]
	record.destination = destination
	record.sizeBytes = uint32(len(extended) - len(b.rows))
	record.line = uint32(line)
	record.readingCount = uint32(readingCount)
	record.hashIndex = -1
	record.next = -1
	b.readingCount += readingCount
	b.rows = extended
}

// addNamedRow is addRow for a named row with the given source key and spelling.
func (b *batch) addNamedRow(extended, sourceKey []byte, hash sourceHash, line, readingCount int) {
	destination := noDestination
	if key := b.writer.layout.FindKey(sourceKey); key == (sharding.Key{}) {
		destination = b.useDestination(b.writer.layout.HashSource(sourceKey))
	} else {
		demand := b.demands.AddRow(key, readingCount, row.Row(extended[len(b.rows):]).Timestamp())
		b.unroutedRows = append(b.unroutedRows, unroutedRow{record: int32(len(b.records)), demand: int32(demand)})
	}
	b.addRow(extended, destination, line, readingCount)
	b.records[len(b.records)-1].hashIndex = int32(len(b.namedHashes))
	b.namedHashes = append(b.namedHashes, hash)
}

// checkProgress is called before each row, with the position in the input.
func (b *batch) checkProgress(position int) error {
	if position < b.nextYield && len(b.rows) < b.rowsLimit {
		return nil
	}
	return b.renewResources(position)
}

var errRowsSize = newError(TooLarge, "the request exceeds the limit of %d bytes of binary rows; send smaller batches", maxRowsBytes)

func (b *batch) renewResources(position int) error {
	if err := b.checkUncachedLimits(); err != nil {
		return err
	}
	if len(b.rows) >= b.rowsLimit {
		if err := b.extendStaging(); err != nil {
			return err
		}
	}
	if position < b.nextYield {
		return nil
	}
	b.nextYield = position + yieldBytes
	if err := b.setBackfill(b.hasOnlyOldReadings()); err != nil {
		return err
	}
	return b.yieldSlot()
}

// stagingChunkBytes is the size from which the staging buffer no longer doubles, which would take three times the size of the rows.
const stagingChunkBytes = 1 << 20

// extendStaging makes room for more rows.
func (b *batch) extendStaging() error {
	isInStaging := unsafe.SliceData(b.rows) == unsafe.SliceData(b.staging)
	if !isInStaging || cap(b.staging) < stagingChunkBytes {
		return b.growStaging(max(len(b.rows), min(2*len(b.rows), stagingChunkBytes)))
	}
	b.stagedChunks = append(b.stagedChunks, b.rows)
	b.stagedChunkBytes += len(b.rows)
	b.rows = nil
	b.staging = nil
	return b.growStaging(stagingChunkBytes)
}

func (b *batch) sumStagedBytes() int { return b.stagedChunkBytes + len(b.rows) }

// visitStagedRows calls visit for each row, in line order.
func (b *batch) visitStagedRows(visit func(record *rowRecord, encoded []byte)) {
	index := 0
	visitChunk := func(rows []byte) {
		for ; len(rows) > 0; index++ {
			record := &b.records[index]
			visit(record, rows[:record.sizeBytes])
			rows = rows[record.sizeBytes:]
		}
	}
	for _, chunk := range b.stagedChunks {
		visitChunk(chunk)
	}
	visitChunk(b.rows)
}

func (b *batch) freeStaging() {
	for _, chunk := range b.stagedChunks {
		b.freeBuffer(chunk)
	}
	b.freeBuffer(b.staging)
	b.stagedChunks = nil
	b.stagedChunkBytes = 0
	b.rows = nil
	b.staging = nil
}

// growStaging moves rows to a buffer of at least size bytes. An eighth stays spare, so a
// line outgrows the buffer only if the line is large enough to amortize the copy.
func (b *batch) growStaging(size int) error {
	if b.sumStagedBytes() >= maxRowsBytes {
		return errRowsSize
	}
	grown, err := b.allocateBuffer(size)
	if err != nil {
		return err
	}
	b.rows = append(grown, b.rows...)
	b.freeBuffer(b.staging)
	b.staging = grown
	b.rowsLimit = cap(grown) / 8 * 7
	return nil
}

func (b *batch) hasOnlyOldReadings() bool {
	return b.readingCount > 0 && b.key.MaxTimestamp < time.Now().Add(-backfillAge).UnixNano()
}

// demandBytes is about the memory of one element of batch.demands, with its route.
const demandBytes = 128

func (b *batch) recordBytes() int {
	return len(b.records)*int(unsafe.Sizeof(rowRecord{})) + len(b.namedHashes)*int(unsafe.Sizeof(sourceHash{})) +
		len(b.unroutedRows)*int(unsafe.Sizeof(unroutedRow{})) + b.demands.Len()*demandBytes
}

// maxPooledBytes is the size of each scratch slice above which a batch is not reused.
const maxPooledBytes = 4 << 20

// release returns the batch and its resources to the writer.
func (b *batch) release() {
	b.releaseAll()
	if max(b.recordBytes(), 4*cap(b.resolvedIndexes), 128*cap(b.resolvedRows), cap(b.parser.values), cap(b.parser.unescaped), cap(b.parser.key), b.joiner.SizeBytes()) > maxPooledBytes {
		return
	}
	b.resetRows()
	clear(b.parts)
	clear(b.lookup.sources[:])
	clear(b.binaryParts)
	b.binaryParts = b.binaryParts[:0]
	clear(b.parser.tags[:cap(b.parser.tags)])
	b.parts = b.parts[:0]
	b.cache = nil
	b.writer.batches.Put(b)
}

// resetRows undoes the work of a parser.
func (b *batch) resetRows() {
	b.freeStaging()
	b.resetDestinations()
	b.records = b.records[:0]
	b.namedHashes = b.namedHashes[:0]
	b.numberedRowCount = 0
	b.rejections = rejections{}
	b.readingCount = 0
	b.fragmentCount = 0
	b.spellingBytes = 0
}
