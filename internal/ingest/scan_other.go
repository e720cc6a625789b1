//go:build !amd64

package ingest

import "unsafe"

// prefetchLines does nothing on this architecture.
func prefetchLines(unsafe.Pointer) {}

// scanCommonFields consumes nothing on this architecture; see scan_amd64.go.
func (s *fieldScan) scanCommonFields() (finished bool) { return false }
