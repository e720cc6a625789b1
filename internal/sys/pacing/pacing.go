// Package pacing sizes the bytes that a transfer has in flight by the measured rate of its link,
// so that each request takes a small part of its timeout. journal/slow-links.md has the measurements.
package pacing

import "time"

// maxGrowthFactor bounds a window by the bytes that were measured, since a burst says little about a link's rate.
const maxGrowthFactor = 8

// Policy describes a window: the bytes that a link carries in TargetDuration, and at least MinBytes.
// A new window has MinBytes, and so has one after a timeout or an idle period.
type Policy struct {
	MinBytes       int64
	TargetDuration time.Duration
}

// ResizeWindow returns the successor of windowBytes after transferredBytes have taken elapsed.
// A transfer within TargetDuration never shrinks the window, since a small one measures only the round trip.
func (p Policy) ResizeWindow(windowBytes, transferredBytes int64, elapsed time.Duration) int64 {
	factor := min(maxGrowthFactor, float64(p.TargetDuration)/float64(max(elapsed, 1)))
	measuredBytes := int64(factor * float64(transferredBytes))
	if elapsed > p.TargetDuration {
		return max(p.MinBytes, min(windowBytes, measuredBytes))
	}
	return max(p.MinBytes, windowBytes, measuredBytes)
}
