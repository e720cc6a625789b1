package ingest

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/juniper-grid/sensorlog/internal/ingest/gunzip"
	"github.com/juniper-grid/sensorlog/internal/ingest/linesplit"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// Collectors batch by the number of lines, and discard a batch that is too large. So their gzipped line protocol that exceeds
// the memory of one request is decompressed and written a piece at a time (journal/bugs/collector-loses-valid-lines.md).

const (
	// maxMemoryPerTextByte exceeds the memory that a request needs for each byte of its lines.
	maxMemoryPerTextByte = 64
	// pieceLookaheadBytes is the text that must follow the end of a piece, so that no valid string continues across that end.
	pieceLookaheadBytes = 4 * row.MaxStringBytes
)

// mayNeedPieces reports whether compressed, the body of request, must be kept for writeLinesInPieces.
func (r *requestState) mayNeedPieces(protocol Protocol, request *Request, compressed []byte) bool {
	isDivisible := request.DiscardsLargeBatch && protocol == LineProtocol && request.Encoding == "gzip" && !r.hasID && !r.refusesPartialWrite
	return isDivisible && gunzip.ReadStatedSize(compressed) > r.computeRequestLimit()/maxMemoryPerTextByte
}

func isTooLarge(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.Class == TooLarge
}

// writeLinesInPieces writes compressedBody as consecutive requests, and collects their invalid lines in r.
func (r *requestState) writeLinesInPieces(request *Request) error {
	r.resetRows()
	r.keepOnlyBuffer(r.compressedBody)
	r.scopeViolation = nil
	r.deadline = time.Now().Add(requestTimeout)
	if err := r.verifyCompressedBody(); err != nil {
		return err
	}
	r.releaseSlots()
	if err := r.setLowPriority(false); err != nil { // It would count against the request's own pieces.
		return err
	}
	plain, err := gzip.NewReader(bytes.NewReader(r.compressedBody))
	if err != nil {
		return err
	}
	var permanentErr error // A temporary failure outranks it, so the other pieces must still be tried.
	now, isFirst := r.writer.config.Now(), true
	pieces := bufio.NewScanner(plain)
	pieces.Split(r.newPieceSplitter())
	pieces.Buffer(nil, math.MaxInt)
	for ; pieces.Scan(); isFirst = false {
		err = r.writePiece(*request, pieces.Bytes(), now)
		if failure, ok := errors.AsType[*Error](err); ok && failure.Class == Invalid {
			permanentErr = err
		} else if err != nil {
			break
		}
		err = nil
	}
	if err == nil {
		err = pieces.Err()
	}
	switch {
	case err == nil && r.scopeViolation != nil && !r.hasStagedPiece:
		return r.scopeViolation
	case err == nil:
		return permanentErr
	case isFirst:
		return err
	case isTooLarge(err): // A retry would fail too, and hold back all later batches.
		return newError(Invalid, "the lines up to line %d are stored; of the rest: %v", r.precedingLineCount, err)
	}
	return newError(Unknown, "some readings of the request are stored; of the rest: %v", err)
}

// keepOnlyBuffer returns all memory of the request except kept, a result of allocateBuffer.
func (r *reservation) keepOnlyBuffer(kept []byte) {
	for index := len(r.buffers) - 1; index >= 0; index-- {
		if &r.buffers[index][:1][0] != &kept[0] {
			r.freeBuffer(r.buffers[index])
		}
	}
	r.flow.memory.Release(memory.Writes, r.usedBytes-int64(cap(kept)))
	r.usedBytes = int64(cap(kept))
}

// verifyCompressedBody decompresses it without keeping the text, so that a damaged or oversized body stores nothing.
func (r *requestState) verifyCompressedBody() error {
	plain, err := gzip.NewReader(bytes.NewReader(r.compressedBody))
	for sizeBytes := int64(0); err == nil; {
		var count int64
		count, err = io.CopyN(io.Discard, plain, yieldBytes)
		if sizeBytes += count; sizeBytes > MaxBodyBytes {
			return errBodySize
		} else if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = r.yieldSlot()
		}
	}
	return classifyError(err, Invalid, "the request body is not valid gzip")
}

// newPieceSplitter returns a function that cuts text after the first line that reaches the size of a piece. It charges for the scanner's buffer.
func (r *requestState) newPieceSplitter() bufio.SplitFunc {
	sizeBytes := int(min(pieceBytes, r.computeRequestLimit()/maxMemoryPerTextByte))
	chargedBytes, requiredBytes := 0, sizeBytes+2*pieceLookaheadBytes
	return func(text []byte, isLast bool) (advance int, piece []byte, err error) {
		if cap(text) > chargedBytes {
			err = r.chargeBytes(int64(cap(text) - chargedBytes))
			chargedBytes = cap(text)
		}
		if err != nil || len(text) == 0 || len(text) < requiredBytes && !isLast {
			return 0, nil, err
		}
		complete := text
		if !isLast {
			complete = text[:bytes.LastIndexByte(text, '\n')+1]
		}
		end := findPieceEnd(complete, sizeBytes)
		if !isLast && (end+pieceLookaheadBytes > len(complete) || linesplit.MayEndWithinString(text, end)) {
			requiredBytes = len(text) + len(text)/2
			return 0, nil, nil
		}
		requiredBytes = sizeBytes + 2*pieceLookaheadBytes
		return end, text[:end], nil
	}
}

// findPieceEnd returns the offset of the first line of text that starts at or after minBytes, or len(text).
func findPieceEnd(text []byte, minBytes int) (end int) {
	padded := padText(append(make([]byte, 0, len(text)+paddingBytes), text...))
	for end < min(minBytes, len(text)) {
		start := padded.skipSpaces(end)
		newline, isIgnored := padded.skipIgnoredLine(start)
		if !isIgnored {
			newline = padded.skipInvalidLine(start)
		}
		end = newline + 1
	}
	return min(end, len(text))
}

// writePiece writes the next lines of the request that r handles.
func (r *requestState) writePiece(request Request, lines []byte, now time.Time) error {
	request.Body, request.ContentLength, request.Encoding, request.AccessDelay = bytes.NewReader(lines), int64(len(lines)), "", 0
	request.isPiece = true
	err := r.writer.runRequest(LineProtocol, &request, func(piece *requestState, body []byte) error {
		piece.precedingLineCount = r.precedingLineCount
		err := piece.writeLines(&request, body, now)
		r.invalidLines = append(r.invalidLines, piece.invalidLines[:min(len(piece.invalidLines), MaxReportedLines-len(r.invalidLines))]...)
		r.invalidCount += piece.invalidCount
		piece.invalidCount = 0 // r reports them.
		r.scopeViolation = cmp.Or(r.scopeViolation, piece.scopeViolation)
		r.hasStagedPiece = r.hasStagedPiece || piece.hasStagedPiece
		return err
	})
	if !isTooLarge(err) {
		r.precedingLineCount += bytes.Count(lines, []byte{'\n'})
	}
	return err
}
