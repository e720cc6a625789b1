//go:build !amd64 || purego

package ingest

import "unsafe"

// prefetchLines does nothing in this build.
func prefetchLines(unsafe.Pointer) {}

// scanCommonFields consumes nothing in this build; see scan_amd64.go.
func (s *fieldScan) scanCommonFields() (finished bool) { return false }
