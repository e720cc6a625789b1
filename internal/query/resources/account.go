package resources

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
)

const (
	// dashboardBudget is how long a query computes on a node before it has the priority of a scan.
	dashboardBudget = 25 * time.Millisecond
	// latestDashboardBudget replaces it for latest readings: a large farm's live panel must not queue behind scans.
	latestDashboardBudget = 500 * time.Millisecond
)

// Account is the computing time and the buffers of one query on one node.
type Account struct {
	admission.Ticket
	Budget      *Budget
	bufferBytes atomic.Int64
	// Request, unless nil, is the account of the client's request that runs this query. It holds the compiled patterns.
	Request *Account
}

type requestAccountKey struct{}

// WithRequestAccount returns a context for FindRequestAccount.
func WithRequestAccount(ctx context.Context, account *Account) context.Context {
	return context.WithValue(ctx, requestAccountKey{}, account)
}

// FindRequestAccount returns the account of WithRequestAccount, or nil.
func FindRequestAccount(ctx context.Context) *Account {
	account, _ := ctx.Value(requestAccountKey{}).(*Account)
	return account
}

// OpenAccount returns the account of a query with the plan p.
func (b *Budget) OpenAccount(p *plan.Plan) *Account {
	opened := &Account{Budget: b, Ticket: admission.Ticket{Priority: admission.Dashboard, DashboardTime: dashboardBudget}}
	if p.Operation == plan.OperationLatest {
		opened.DashboardTime = latestDashboardBudget
	}
	if p.Operation == plan.OperationChanges {
		opened.Priority = admission.Scan
	}
	return opened
}

// Pacer charges the time of one goroutine to an account. The goroutine computes
// between resume and pause, and never waits for another query or node there.
type Pacer struct {
	Account *Account
	Slot    admission.Slot
}

func (p *Pacer) Resume(ctx context.Context) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return p.Account.Budget.Queue.Cores.Acquire(ctx, &p.Account.Ticket, &p.Slot, time.Time{})
}

func (p *Pacer) Pause() { p.Slot.Release() }

// RunPaced runs work as one slice.
func (p *Pacer) RunPaced(ctx context.Context, work func() error) error {
	if err := p.Resume(ctx); err != nil {
		return err
	}
	defer p.Pause()
	return work()
}
