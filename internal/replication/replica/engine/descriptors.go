package engine

import (
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// computeMaxOpenFiles returns the number of segments that may stay open. Clients' connections take up to half of
// the process's descriptors, and a quarter remains for peers, the write-ahead log and files that are being written.
func computeMaxOpenFiles() int {
	var descriptors syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) != nil {
		return store.DefaultMaxOpenFiles
	}
	return int(max(1, min(descriptors.Cur/4, store.DefaultMaxOpenFiles)))
}
