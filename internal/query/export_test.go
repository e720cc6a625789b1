package query

import "time"

func (s *Service) SetRetryTimeout(timeout time.Duration) { s.retryTimeout = timeout }

// CountResources returns zeros while no query runs.
func (s *Service) CountResources() [4]int64 {
	return [4]int64{s.queryCount.Load(), s.largeQueryCount.Load(), int64(len(s.scheduler.slots) + len(s.scheduler.heavySlots)), s.memory.usedBytes.Load()}
}
