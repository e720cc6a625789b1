//go:build !linux

package zerocopy

// Contains reports false, since only Linux has buffers.
func Contains([]byte) bool { return false }

// CountResidentBytes returns zero.
func CountResidentBytes() int64 { return 0 }

func mapPage() []byte { return nil }

func isPageQueued([]byte) bool { return false }

func unmapPage([]byte) {}
