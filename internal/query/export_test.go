package query

import "time"

func (s *Service) SetRetryTimeout(timeout time.Duration) { s.retryTimeout = timeout }

func (p *slotPool) countHeld() int64 { return int64(cap(p.free) - len(p.free)) }

func (s *Service) ExhaustLargeQueries() { s.largeQueryCount.Add(maxLargeQueries) }

// CountResources returns zeros while no query runs.
func (s *Service) CountResources() [4]int64 {
	return [4]int64{s.queryCount.Load(), s.largeQueryCount.Load(), s.scheduler.slots.countHeld() + s.scheduler.shortSlots.countHeld() + s.scheduler.heavySlots.countHeld(), s.memory.readUsedBytes()}
}

const PinCheckInterval = pinCheckInterval
