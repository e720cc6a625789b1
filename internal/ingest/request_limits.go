package ingest

import (
	"errors"
	"math"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Rows with names are several times as large as rows with cached IDs. A client discards a batch that is too large, and its retry
// may reach any node. So a request that could exceed a limit with names is parsed without the cache, as on a node that has just started.

var (
	emptySourceCache = newSourceCache(0)
	// errMayExceedLimits ends the parsing of a request with the cache.
	errMayExceedLimits = errors.New("the request may exceed a limit without the cache")
)

const (
	// keyOverheadBytes exceeds what a source key has beyond its spelling and the bucket name.
	keyOverheadBytes = 8 + len(row.MeasurementLabel) + len(row.BucketLabel)
	// maxRecordBytes is the most that recordBytes counts for one row.
	maxRecordBytes = int(unsafe.Sizeof(rowRecord{})+unsafe.Sizeof(sourceHash{})+unsafe.Sizeof(unroutedRow{})) + demandBytes
)

// parseRows calls parse, which stages the rows of body. No error for a limit depends on the cache, then or later.
func (r *requestState) parseRows(body []byte, parse func() error) error {
	r.bodyBytes = cap(body)
	err := r.runParser(body, parse)
	if err == nil {
		err = r.checkUncachedLimits()
	}
	if !errors.Is(err, errMayExceedLimits) {
		return err
	}
	r.resetRows()
	r.key.MaxTimestamp = math.MinInt64
	cache := r.cache
	r.cache = emptySourceCache
	defer func() { r.cache = cache }()
	return r.runParser(body, parse)
}

func (r *requestState) runParser(body []byte, parse func() error) error {
	r.nextYield = yieldBytes
	if f := r.flow; f.window.IsShedding(admission.LiveWrite) || f.window.IsShedding(admission.Backfill) || f.queue.Cores.IsShedding(admission.Backfill) {
		r.nextYield = classificationBytes
	}
	if err := r.growStaging(min(len(body)/2, stagingChunkBytes)); err != nil {
		return err
	}
	if err := parse(); err != nil {
		return err
	}
	if err := r.checkParsedScope(); !errors.Is(err, errForeignSources) {
		return err
	}
	r.resetRows()
	r.key.MaxTimestamp = math.MinInt64
	return r.runParser(body, parse)
}

// checkUncachedLimits returns errMayExceedLimits unless the staged rows would be within every limit if all had names.
func (r *requestState) checkUncachedLimits() error {
	if r.cache == emptySourceCache {
		return nil
	}
	// A length of 128 or more takes a further byte.
	namedBytes := r.sumStagedBytes() + r.spellingBytes + r.spellingBytes/64 + len(r.records)*(keyOverheadBytes+len(r.bucket)+row.BatchHeaderBytes)
	// Buffers are up to twice their content. The commands are built after the body is freed.
	memoryBytes := max(r.bodyBytes+3*namedBytes, 4*namedBytes+len(r.records)*maxRecordBytes)
	memoryBytes += min(2*stagingChunkBytes, 2*r.bodyBytes+4*namedBytes) // The unused end of the staging buffer.
	if r.hasID && namedBytes > MaxAtomicBytes || namedBytes >= maxRowsBytes || int64(memoryBytes) > r.computeRequestLimit() {
		return errMayExceedLimits
	}
	return nil
}
