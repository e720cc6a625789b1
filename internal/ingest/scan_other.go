//go:build !amd64

package ingest

import "unsafe"

// templateScan has no kernel on this architecture; see template_amd64.go.
type templateScan struct{}

func (*templateScan) scanLine(*fieldScan, *layout, int) bool { return false }

// prefetchLines does nothing on this architecture.
func prefetchLines(unsafe.Pointer) {}

// scanCommonFields consumes nothing on this architecture; see scan_amd64.go.
func (s *fieldScan) scanCommonFields() (finished bool) { return false }
