package query

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
)

func (s *Service) SetRetryTimeout(timeout time.Duration) { s.retryTimeout = timeout }

func (s *Service) ExhaustLargeQueries() { s.largeQueryCount.Add(maxLargeQueries) }

// CountResources returns zeros while no query runs.
func (s *Service) CountResources() [4]int64 {
	dashboardCount, _ := s.config.Queue.CountSlots(admission.Dashboard)
	scanCount, _ := s.config.Queue.CountSlots(admission.Scan)
	return [4]int64{s.queryCount.Load(), s.largeQueryCount.Load(), int64(dashboardCount + scanCount), s.memory.readUsedBytes()}
}

const PinCheckInterval = pinCheckInterval
