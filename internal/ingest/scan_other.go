//go:build !amd64 || purego

package ingest

import "unsafe"

// prefetchLines does nothing in this build.
func prefetchLines(unsafe.Pointer) {}

// scanCommonFields consumes nothing in this build; see scan_amd64.go.
func (s *fieldScan) scanCommonFields() (finished bool) { return false }

// findLines describes the lines that start from position on and before limit, and returns the start of the next one.
func (t paddedText) findLines(lines *[lookaheadLines]lookahead, position, limit int) (count, end int) {
	return t.findLinesScalar(lines, position, limit)
}

// prefetchLayouts does nothing in this build.
func prefetchLayouts([]foundSource) {}
