package resources

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

const (
	maxQueriesPerCore = 128
	// busyResumedQueriesPerCore equals the limit that Limits.Queries adapts to while the cores are busy. More need spare memory.
	busyResumedQueriesPerCore = 8
	// resumedQueryBytes is the memory that a resumed query is assumed to need. A burst starts before any of it is charged.
	resumedQueryBytes = 1 << 20
	// queryLease is how long a query counts as in flight. A longer one is a scan, or waits for its client or an election.
	queryLease = 200 * time.Millisecond
	// maxQueryDelay is how long a query waits for its start.
	maxQueryDelay = 2 * time.Second
	// With more slices of its priority waiting for each core, no query starts.
	maxDashboardWaitersPerCore = 4
	maxScanWaitersPerCore      = 32
	// maxFeedRoundsPerCore keeps the waiting slices of subscribers below maxScanWaitersPerCore.
	maxFeedRoundsPerCore = 4
)

// ErrQueryRefused is the error of Limits.Queries.
var ErrQueryRefused = admission.DescribeRefusal("query", maxQueryDelay)

// Limits bounds the queries that a node has in flight.
type Limits struct {
	// Queries has a slot for each query that the node has received, until it has answered.
	Queries *admission.Resource
	// ResumedQueries has one for each query that has waited for the directory, in addition to its slot of Queries.
	// Such a query cannot wait for Queries, whose holders may all be waiting to share its answer.
	ResumedQueries *admission.Resource
	// PeerQueries has one for each part of a query that another node has admitted.
	PeerQueries *admission.Resource
	// LongQueries replaces Queries for a long range. Its few slots let the memory of each show before more start.
	LongQueries *admission.Resource
	// Evaluations is for work that cannot be sliced. It runs beside the slices, so it blocks none of them.
	Evaluations *admission.Resource
	// FeedRounds has a slot for each round of the change feed that the node coordinates.
	FeedRounds *admission.Resource
}

func (b *Budget) createLimits() {
	q, coreCount := b.Queue, b.Queue.CoreCount()
	hasShortCoreQueue := func(priority admission.Priority, maxWaitersPerCore int) bool {
		_, waiterCount := q.Cores.CountSlots(priority)
		return waiterCount <= maxWaitersPerCore*coreCount
	}
	hasCoreForQuery := func(admission.Priority) bool {
		return hasShortCoreQueue(admission.Dashboard, maxDashboardWaitersPerCore)
	}
	b.PeerQueries = q.NewResource(admission.Options{
		Name: "peer_query", Limit: maxQueriesPerCore * coreCount, Lease: queryLease, MaxDelay: maxQueryDelay, OverloadDelay: 200 * time.Millisecond, IsAdaptive: true,
		HasRoom: hasCoreForQuery,
	})
	b.ResumedQueries = q.NewResource(admission.Options{
		Name: "resumed_query", Limit: maxQueriesPerCore * coreCount, Lease: queryLease, IsAdaptive: true,
		HasRoom: func(priority admission.Priority) bool {
			heldCount, _ := b.ResumedQueries.CountSlots(priority)
			hasMemory := b.Node.UsedBytes(memory.Queries) < b.LimitBytes/8 && int64(heldCount)*resumedQueryBytes < b.LimitBytes
			return hasCoreForQuery(priority) && (heldCount < busyResumedQueriesPerCore*coreCount || hasMemory)
		},
	})
	b.Queries = q.NewResource(admission.Options{
		Name: "query", Limit: maxQueriesPerCore * coreCount, Lease: queryLease, MaxDelay: maxQueryDelay, OverloadDelay: 50 * time.Millisecond, IsAdaptive: true, IsPaced: true,
		// The queries that have begun go first, here or on another node.
		HasRoom: func(priority admission.Priority) bool {
			heldCount, _ := b.Queries.CountSlots(priority)
			_, peerWaiterCount := b.PeerQueries.CountSlots(priority)
			_, resumedWaiterCount := b.ResumedQueries.CountSlots(priority)
			return hasCoreForQuery(priority) && resumedWaiterCount == 0 && (heldCount < coreCount || peerWaiterCount == 0)
		},
	})
	b.LongQueries = q.NewResource(admission.Options{
		Name: "long_query", Limit: min(4+2*coreCount, 16), Lease: 50 * time.Millisecond, MaxDelay: maxQueryDelay, OverloadDelay: 500 * time.Millisecond, IsPaced: true,
		HasRoom: func(admission.Priority) bool {
			return b.hasSpareMemory() && hasShortCoreQueue(admission.Scan, maxScanWaitersPerCore)
		},
	})
	b.Evaluations = q.NewResource(admission.Options{Name: "evaluation", Limit: max(1, coreCount/4), MaxDelay: 30 * time.Second, OverloadDelay: 5 * time.Second})
	b.FeedRounds = q.NewResource(admission.Options{
		Name: "feed_round", Limit: maxFeedRoundsPerCore * coreCount, Lease: queryLease, MaxDelay: 5 * time.Second, OverloadDelay: 5 * time.Second,
	})
}
