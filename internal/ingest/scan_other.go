//go:build !amd64

package ingest

// scanCommonFields consumes nothing on this architecture; see scan_amd64.go.
func (s *fieldScan) scanCommonFields() (finished bool) { return false }
