//go:build !linux

package transport

import "time"

// setUserTimeout does nothing, because TCP_USER_TIMEOUT is specific to Linux.
// Recovery from a partition then waits for the kernel's next retransmission.
func setUserTimeout(int, time.Duration) error { return nil }

// measureBacklog returns zeros, so a backlog shows only once the socket's buffer is full.
func measureBacklog(int) (unsentBytes int, queueDelay time.Duration) { return 0, 0 }

// readLeastRoundTrip returns zero, because the system does not report it.
func readLeastRoundTrip(int) time.Duration { return 0 }

// readSendProgress reports no closed window, which has no timeout on these systems.
func readSendProgress(int) sendProgress { return sendProgress{} }
