//go:build !amd64 || purego

package ingest

import "unsafe"

// templateScan has no kernel in this build; see template_amd64.go.
type templateScan struct{}

func (*templateScan) scanLine(*fieldScan, *layout, int) bool { return false }

// prefetchLines does nothing in this build.
func prefetchLines(unsafe.Pointer) {}

// scanCommonFields consumes nothing in this build; see scan_amd64.go.
func (s *fieldScan) scanCommonFields() (finished bool) { return false }
