package query

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
)

const (
	// dashboardBudget is how long a query computes on a node before it has the priority of a scan.
	dashboardBudget = 25 * time.Millisecond
	// latestDashboardBudget replaces it for latest readings: a large farm's live panel must not queue behind scans.
	latestDashboardBudget = 500 * time.Millisecond
)

// wrapOverload turns a refusal of the admission queue or the memory budget into ErrOverloaded.
func wrapOverload(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrOverloaded, err)
}

// account is the computing time and the buffers of one query on one node.
type account struct {
	admission.Account
	queue       *admission.Queue
	budget      time.Duration
	memory      *memoryBudget
	bufferBytes atomic.Int64
}

func (s *Service) openAccount(p *plan) *account {
	opened := &account{queue: s.config.Queue, budget: dashboardBudget, memory: &s.memory}
	if p.operation == operationLatest {
		opened.budget = latestDashboardBudget
	}
	return opened
}

// pacer charges the time of one goroutine to an account. The goroutine computes
// between resume and pause, and never waits for another query or node there.
type pacer struct {
	account *account
	slot    admission.Slot
}

func (p *pacer) resume(ctx context.Context) error {
	priority := admission.Dashboard
	if p.account.ServiceTime() > p.account.budget {
		priority = admission.Scan
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return p.account.queue.Acquire(ctx, &p.slot, &p.account.Account, priority, time.Time{})
}

func (p *pacer) pause() { p.slot.Release() }

// runPaced runs work as one slice.
func (p *pacer) runPaced(ctx context.Context, work func() error) error {
	if err := p.resume(ctx); err != nil {
		return err
	}
	defer p.pause()
	return work()
}

// RunEvaluation runs work that takes long and cannot be sliced, on a share of the cores. It may return ErrOverloaded instead.
func (s *Service) RunEvaluation(ctx context.Context, work func()) error {
	if err := s.config.Queue.Admit(admission.Evaluation); err != nil {
		return wrapOverload(err)
	}
	var slot admission.Slot
	err := s.config.Queue.Acquire(ctx, &slot, new(admission.Account), admission.Evaluation, time.Now().Add(admission.Evaluation.MaxDelay()))
	if errors.Is(err, admission.ErrOverloaded) {
		return wrapOverload(err)
	} else if err != nil {
		return err
	}
	defer slot.Release()
	work()
	return nil
}
