package query

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/query/fanout"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
)

// Ticket is the permission to run a client's query. One goroutine owns it.
type Ticket struct {
	service *Service
	slot    admission.Slot
	account resources.Account
	buffers resources.BufferCharge
	// subscriberBytes is the part of buffers that counts in Budget.SubscriberBytes.
	subscriberBytes int64
	// resumedSlot, unless nil, is a slot of ResumedQueries. An abandoned lookup may set it after Release.
	resumedSlot atomic.Pointer[admission.Slot]
}

// ErrQueueFull is the ErrOverloaded of a node that does not start a query.
var ErrQueueFull = plan.WrapOverload(resources.ErrQueryRefused)

// RefusesQuery reports whether a new query would wait for too long, and then counts a failure. It does not allocate.
func (s *Service) RefusesQuery() bool {
	isRefused := s.budget.Queries.Refuses(admission.Dashboard)
	if isRefused {
		s.metrics.refusals.Inc()
	}
	return isRefused
}

// Admit waits until the node has time for a client's new query, or returns ErrOverloaded. Call it before any work on the request.
func (s *Service) Admit(ctx context.Context) (*Ticket, error) {
	ticket := &Ticket{service: s, account: resources.Account{Budget: s.budget, Ticket: admission.Ticket{Priority: admission.Dashboard}}}
	ticket.buffers.Account = &ticket.account
	if err := ticket.acquireSlot(ctx, s.budget.Queries); err != nil {
		return nil, err
	}
	return ticket, nil
}

// acquireSlot replaces the ticket's slot with one of resource.
func (t *Ticket) acquireSlot(ctx context.Context, resource *admission.Resource) error {
	t.slot.Release()
	err := admit(ctx, resource, &t.account.Ticket, &t.slot)
	if errors.Is(err, plan.ErrOverloaded) {
		t.service.metrics.refusals.Inc()
	}
	return err
}

// admit waits for a slot of resource. A refusal becomes ErrOverloaded.
func admit(ctx context.Context, resource *admission.Resource, ticket *admission.Ticket, slot *admission.Slot) error {
	err := resource.Admit(ctx, ticket, slot)
	if errors.Is(err, admission.ErrOverloaded) {
		return plan.WrapOverload(err)
	}
	return err
}

// maxSuspendedQueries bounds the queries that wait for the directory without a slot. Further ones keep theirs.
const maxSuspendedQueries = 1024

// Bind returns the context for the ticket's reads.
func (t *Ticket) Bind(ctx context.Context) context.Context {
	return resources.WithRequestAccount(fanout.WithSuspender(ctx, t), &t.account)
}

// Suspend implements fanout.Suspender.
func (t *Ticket) Suspend() (resume func(context.Context)) {
	s := t.service
	var resumeSlot func()
	if s.suspendedCount.Add(1) <= maxSuspendedQueries {
		resumeSlot = s.budget.Queries.Suspend(&t.slot) // A slot of LongQueries bounds the memory that its holder is about to take.
	}
	if resumeSlot == nil {
		s.suspendedCount.Add(-1)
		return nil
	}
	t.replaceResumedSlot(nil)
	return func(ctx context.Context) {
		defer s.suspendedCount.Add(-1)
		// One lookup answers many queries at once. Those have been admitted, so only ctx ends this wait.
		slot := new(admission.Slot)
		if s.budget.ResumedQueries.Acquire(ctx, &admission.Ticket{Priority: admission.Dashboard}, slot, time.Time{}) != nil {
			return
		}
		t.replaceResumedSlot(slot)
		if ctx.Err() != nil { // Release may have run already.
			t.replaceResumedSlot(nil)
			return
		}
		resumeSlot()
	}
}

func (t *Ticket) replaceResumedSlot(slot *admission.Slot) {
	if previous := t.resumedSlot.Swap(slot); previous != nil {
		previous.Release()
	}
}

// ChargePatterns must precede the parsing of selectors or PromQL expressions, which compiles their regular expressions.
func (t *Ticket) ChargePatterns(texts []string) error {
	var patterns RegexpMeter
	for _, text := range texts {
		if err := patterns.AddExpression(text); err != nil {
			return err
		}
	}
	return t.ChargeBuffers(patterns.MemoryBytes())
}

// ChargeBuffers accounts for memory that the caller holds until Release. A request that can never fit gets ErrLimit.
func (t *Ticket) ChargeBuffers(sizeBytes int) error {
	if err := t.service.budget.CheckRequestBytes(t.buffers.SizeBytes + int64(sizeBytes)); err != nil {
		return err
	}
	return t.buffers.Resize(int(t.buffers.SizeBytes) + sizeBytes)
}

// ChargeSubscription is ChargeBuffers for a subscription to the change feed, and must be its last charge.
func (t *Ticket) ChargeSubscription(sizeBytes int) error {
	t.subscriberBytes = t.buffers.SizeBytes + int64(sizeBytes)
	if err := t.service.budget.AddSubscriberBytes(t.subscriberBytes); err != nil {
		return err
	}
	return t.ChargeBuffers(sizeBytes)
}

// AdmitRange makes a query of a long range wait for memory, without keeping short ones out meanwhile.
func (t *Ticket) AdmitRange(ctx context.Context, request Request) error {
	if !request.HasLongRange() {
		return nil
	}
	budget := t.service.budget
	budget.WaitingBytes.Add(t.buffers.SizeBytes)
	defer budget.WaitingBytes.Add(-t.buffers.SizeBytes)
	return t.acquireSlot(ctx, budget.LongQueries)
}

// Release must follow the answer.
func (t *Ticket) Release() {
	if t.subscriberBytes > 0 {
		_ = t.service.budget.AddSubscriberBytes(-t.subscriberBytes) // Shrinking never fails.
		t.subscriberBytes = 0
	}
	t.buffers.Release()
	t.slot.Release()
	t.replaceResumedSlot(nil)
}

// Reservation accounts for a result that the caller of a Service retains. It is safe for concurrent use.
type Reservation struct {
	mutex       sync.Mutex
	reservation resources.Reservation
}

// NewReservation returns an empty share of the memory for queries. The caller must release it.
func (s *Service) NewReservation() *Reservation {
	return &Reservation{reservation: resources.Reservation{Budget: s.budget}}
}

// QueryMemoryBytes returns the most memory that one query may retain.
func (s *Service) QueryMemoryBytes() int64 { return s.budget.LimitBytes / 2 }

// Grow records an allocation, and returns ErrLimit or ErrOverloaded if it is past a limit.
func (r *Reservation) Grow(bytes int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reservation.Grow(bytes)
}

// Release returns all recorded bytes.
func (r *Reservation) Release() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reservation.Release()
}

// RunEvaluation runs work that takes long and cannot be sliced, on a share of the cores. It may return ErrOverloaded instead.
func (s *Service) RunEvaluation(ctx context.Context, work func()) error {
	var slot admission.Slot
	if err := admit(ctx, s.budget.Evaluations, &admission.Ticket{Priority: admission.Scan}, &slot); err != nil {
		return err
	}
	defer slot.Release()
	work()
	return nil
}

// OutputPacer shares cores between queries and a goroutine that formats a result which it already holds.
// The goroutine computes between Resume and Pause.
type OutputPacer struct{ pacer resources.Pacer }

// NewOutputPacer returns a paused OutputPacer.
func (s *Service) NewOutputPacer() *OutputPacer {
	return &OutputPacer{resources.Pacer{Account: s.budget.OpenAccount(&plan.Plan{}), Slot: admission.Slot{MayBlock: true}}}
}

// Resume waits for the goroutine's turn.
func (p *OutputPacer) Resume(ctx context.Context) error { return p.pacer.Resume(ctx) }

// Pause ends the turn, if there is one.
func (p *OutputPacer) Pause() { p.pacer.Pause() }
