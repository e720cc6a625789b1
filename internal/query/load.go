package query

import "github.com/juniper-grid/sensorlog/internal/admission"

// HasWaitingWork reports whether a write or a query is waiting for a core.
func (s *Service) HasWaitingWork() bool {
	_, writeCount := s.config.Queue.CountSlots(admission.LiveWrite)
	_, queryCount := s.config.Queue.CountSlots(admission.Dashboard)
	return writeCount+queryCount > 0
}
