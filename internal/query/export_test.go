package query

import "time"

func (s *Service) SetRetryTimeout(timeout time.Duration) { s.retryTimeout = timeout }

// CountResources returns zeros while no query runs.
func (s *Service) CountResources() [4]int64 {
	return [4]int64{s.queryCount.Load(), s.lane.queryCount.Load(), int64(len(s.lane.slots)), s.memory.usedBytes.Load()}
}
