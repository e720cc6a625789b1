package query

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/exec"
	"github.com/juniper-grid/sensorlog/internal/query/fanout"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

func (s *Service) SetRetryTimeout(timeout time.Duration) { s.dispatcher.RetryTimeout = timeout }

func (s *Service) SetMaxHeldBytes(limitBytes int) { s.dispatcher.MaxHeldBytes = limitBytes }

func (s *Service) SetMoveTarget(target topology.ShardID) {
	s.dispatcher.Config.IsMoveTarget = func(shard topology.ShardID) bool { return shard == target }
}

// ExhaustMemory charges all that running queries may use, until release is called.
func (s *Service) ExhaustMemory() (release func()) {
	buffers := &resources.BufferCharge{Account: s.budget.OpenAccount(&plan.Plan{})}
	_ = buffers.Resize(int(s.budget.LimitBytes * 3 / 2))
	s.budget.QueryCount.Add(resources.MaxUnrefusedQueries)
	return func() {
		buffers.Release()
		s.budget.QueryCount.Add(-resources.MaxUnrefusedQueries)
	}
}

// CountResources returns zeros while no query runs.
func (s *Service) CountResources() [4]int64 {
	dashboardCount, _ := s.config.Queue.Cores.CountSlots(admission.Dashboard)
	scanCount, _ := s.config.Queue.Cores.CountSlots(admission.Scan)
	return [4]int64{s.budget.QueryCount.Load(), s.budget.BufferBytes.Load(), int64(dashboardCount + scanCount), s.config.Memory.UsedBytes(memory.Queries) - s.budget.BufferBytes.Load()}
}

const PinCheckInterval = exec.PinCheckInterval

func (s *Service) CountStreamedParts() int64 { return s.dispatcher.StreamedPartCount.Load() }

// WrapEngine must precede the first query.
func (s *Service) WrapEngine(wrap func(fanout.Engine) fanout.Engine) {
	s.config.Engine = wrap(s.config.Engine)
	s.dispatcher.Config.Engine = s.config.Engine
	s.dispatcher.Executor = exec.NewExecutor(s.config.Engine, s.budget)
}

func (s *Service) GetEngine() fanout.Engine { return s.config.Engine }

// CountLeaderlessShards returns the number of shards whose queries fail without retries.
func (s *Service) CountLeaderlessShards() int {
	return len(s.dispatcher.ListLeaderlessShards())
}

// SetSessionLease must precede the first session.
func (s *Service) SetSessionLease(lease time.Duration) { s.dispatcher.Executor.SessionLease = lease }

// SetMemtableRetention must precede the first subscription.
func (s *Service) SetMemtableRetention(retention time.Duration) {
	s.dispatcher.Executor.MemtableRetention = retention
}

func (s *Subscription) SetSilenceTimeout(timeout time.Duration) { s.silenceTimeout = timeout }
