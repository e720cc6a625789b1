package query

import (
	"context"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
)

// OutputResources holds the cores and the memory that the writer of a result uses beyond the calls of its visitor.
type OutputResources struct {
	ctx      context.Context
	ticket   *Ticket
	account  *resources.Account
	reserved resources.Reservation
}

// OpenOutput returns resources that last until ctx ends. The caller must release them.
func (t *Ticket) OpenOutput(ctx context.Context) *OutputResources {
	budget := t.service.budget
	account := budget.OpenAccount(&plan.Plan{})
	account.Request = &t.account
	return &OutputResources{ctx: ctx, ticket: t, account: account, reserved: resources.Reservation{Budget: budget}}
}

// RunPaced runs work as one slice on a core. It alone is safe for concurrent use.
func (r *OutputResources) RunPaced(work func() error) error {
	pacer := resources.Pacer{Account: r.account, Slot: admission.Slot{MayBlock: true}}
	return pacer.RunPaced(r.ctx, work)
}

// GrowBuffers accounts for buffers of an answer that may have begun, until the ticket is released.
func (r *OutputResources) GrowBuffers(sizeBytes int) error { return r.ticket.buffers.Grow(sizeBytes) }

// ReserveMemory accounts for memory that grows with the result, up to the limit of one query.
func (r *OutputResources) ReserveMemory(sizeBytes int) error { return r.reserved.Grow(sizeBytes) }

// Release returns the memory of ReserveMemory.
func (r *OutputResources) Release() { r.reserved.Release() }
