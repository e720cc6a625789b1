package query

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

func (s *Service) SetRetryTimeout(timeout time.Duration) { s.retryTimeout = timeout }

func (s *Service) SetMaxHeldBytes(limitBytes int) { s.maxHeldBytes = limitBytes }

func (s *Service) SetMoveTarget(target topology.ShardID) {
	s.config.IsMoveTarget = func(shard topology.ShardID) bool { return shard == target }
}

// ExhaustMemory charges all that running queries may use, until release is called.
func (s *Service) ExhaustMemory() (release func()) {
	buffers := &bufferCharge{account: s.openAccount(&plan{})}
	_ = buffers.resize(int(s.memory.limitBytes * 3 / 2))
	s.memory.queryCount.Add(maxUnrefusedQueries)
	return func() {
		buffers.release()
		s.memory.queryCount.Add(-maxUnrefusedQueries)
	}
}

// CountResources returns zeros while no query runs.
func (s *Service) CountResources() [4]int64 {
	dashboardCount, _ := s.config.Queue.CountSlots(admission.Dashboard)
	scanCount, _ := s.config.Queue.CountSlots(admission.Scan)
	return [4]int64{s.memory.queryCount.Load(), s.memory.bufferBytes.Load(), int64(dashboardCount + scanCount), s.config.Memory.UsedBytes(memory.Queries) - s.memory.bufferBytes.Load()}
}

const PinCheckInterval = pinCheckInterval

func (s *Service) CountStreamedParts() int64 { return s.streamedPartCount.Load() }
