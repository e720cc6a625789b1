package query

import (
	"context"
	"errors"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
)

const (
	// longSpan is the range from which a query may hold megabytes for a long time.
	longSpan = 2 * time.Hour
	// maxQueryWait is how long a query waits for its start, and a long one for memory.
	maxQueryWait = 2 * time.Second
)

// Ticket is the permission to run a client's query. One goroutine owns it.
type Ticket struct {
	service *Service
	slot    admission.Slot
	account account
	buffers bufferCharge
}

// ErrQueueFull is the ErrOverloaded of a node that does not start a query.
var ErrQueueFull = wrapOverload(admission.Query.Refusal())

// CheckQueue returns ErrQueueFull, and counts a failure, if a new query would wait for too long. It does not allocate.
func (s *Service) CheckQueue() error {
	if s.config.Queue.Admit(admission.Query) == nil {
		return nil
	}
	s.metrics.refusals.Inc()
	return ErrQueueFull
}

// Admit waits until the node has time for a client's new query, or returns ErrQueueFull. Call it before any work on the request.
func (s *Service) Admit(ctx context.Context) (*Ticket, error) {
	if err := s.CheckQueue(); err != nil {
		return nil, err
	}
	queue := s.config.Queue
	ticket := &Ticket{service: s, slot: admission.Slot{MayBlock: true}, account: account{memory: &s.memory}}
	ticket.buffers.account = &ticket.account
	err := queue.Acquire(ctx, &ticket.slot, &ticket.account.Account, admission.Query, time.Now().Add(maxQueryWait))
	if errors.Is(err, admission.ErrOverloaded) {
		s.metrics.refusals.Inc()
		return nil, ErrQueueFull
	}
	if err != nil {
		return nil, err
	}
	return ticket, nil
}

// admitForPeer is Admit for a part of a query that another node has admitted. After a success the caller releases slot.
func (s *Service) admitForPeer(ctx context.Context, slot *admission.Slot) error {
	if err := s.config.Queue.Admit(admission.PeerQuery); err != nil {
		return wrapOverload(err)
	}
	slot.MayBlock = true
	return s.config.Queue.Acquire(ctx, slot, new(admission.Account), admission.PeerQuery, time.Time{})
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

// ChargeBuffers accounts for memory that the caller holds until Release.
func (t *Ticket) ChargeBuffers(sizeBytes int) error {
	return t.buffers.resize(int(t.buffers.sizeBytes) + sizeBytes)
}

func (r *Request) hasLongRange() bool {
	return r.Range.Min <= r.Range.Max && uint64(r.Range.Max-r.Range.Min) > uint64(longSpan)
}

// AdmitRange makes a query of a long range wait for memory, without keeping short ones out meanwhile.
func (t *Ticket) AdmitRange(ctx context.Context, request Request) error {
	if !request.hasLongRange() {
		return nil
	}
	queue := t.service.config.Queue
	t.slot.Release()
	err := errors.Join(queue.Admit(admission.Scan), queue.Admit(admission.LongQuery))
	if err == nil {
		err = queue.Acquire(ctx, &t.slot, &t.account.Account, admission.LongQuery, time.Now().Add(maxQueryWait))
	}
	if !errors.Is(err, admission.ErrOverloaded) {
		return err
	}
	t.service.metrics.refusals.Inc()
	return wrapOverload(err)
}

// Release must follow the answer.
func (t *Ticket) Release() {
	t.buffers.release()
	t.slot.Release()
}
