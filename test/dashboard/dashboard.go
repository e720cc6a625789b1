// Package dashboard writes live readings with late data, corrections and deletions, and compares
// the value of every answer to the queries of a dashboard with a model, while the writes continue.
//
// A farm writes in sequence, so each turbine passes through numbered versions. A leader read must show
// one version of each turbine, from the last that was acknowledged before the read began, or that
// an earlier leader read showed, to the last that was sent before it ended. A follower read may also show any earlier one.
//
// The farms write through line protocol, Prometheus remote write, and the Go client with a spool.
// Options.Churn selects a second workload, in which turbines and series come and go, and readings expire.
package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

const (
	requestTimeout = 8 * time.Second
	// readersPerNode keeps a paused node from absorbing all queries.
	readersPerNode = 4
	maxErrorCount  = 5
)

// Options configures a Workload.
type Options struct {
	URLs             []string
	Credentials      apiclient.Credentials
	Seed             uint64 // Must differ from that of any earlier run on the cluster.
	SpoolDirectory   string // An empty directory for the Go client.
	QueriesPerSecond int    // Upper limit; default 100.
	// Churn selects the workload of churn.go, which sets the cluster's retention period and rebuilds its directory.
	Churn bool
	// OmitsReports leaves out the queries of report.go and analysis.go, some of which earlier releases lack or answer differently.
	OmitsReports bool
	// UsesInfluxQL asks for the panels in InfluxQL. That sees no series of remote write, so line protocol replaces it.
	UsesInfluxQL bool
}

// Workload is a running or finished workload.
type Workload struct {
	options    Options
	name       string // The value of the tag "dashboard".
	client     *apiclient.Client
	farms      []*farm
	turbines   []*turbine
	isStopping atomic.Bool
	cancel     context.CancelFunc
	workers    sync.WaitGroup

	// floor is no lower than the cluster's readings floor. It starts at firstFloor.
	floor      atomic.Int64
	firstFloor int64
	// writeEndTime is 0 until Finish sets it to just after the newest live rows.
	writeEndTime atomic.Int64

	// modelMutex guards the turbines' readings and versions.
	modelMutex sync.RWMutex

	mutex  sync.Mutex
	counts map[string]int
	errs   []error
}

// Start begins the workload. Call Finish or Abort to end it.
func Start(options Options) *Workload {
	ctx, cancel := context.WithCancel(context.Background())
	w := &Workload{options: options, client: options.Credentials.NewClient(requestTimeout), cancel: cancel, counts: map[string]int{}}
	drawAnalysisKind := func(random *rand.Rand) string { return pickRandom(random, analysisKinds...) }
	if options.Churn {
		w.startChurn(ctx)
		w.startReaders(ctx, 2200, 0.2, drawAnalysisKind)
		w.startReaders(ctx, 200, 1, func(random *rand.Rand) string { return pickRandom(random, churnKinds...) })
		return w
	}
	w.startLiveFarms(ctx)
	w.startReaders(ctx, 200, 1, drawKind)
	if !options.OmitsReports { // They have readers of their own, so that they take nothing from the panels.
		w.startReaders(ctx, 1200, 0.3, func(random *rand.Rand) string { return pickRandom(random, reportKinds...) })
		w.startReaders(ctx, 2200, 0.2, drawAnalysisKind)
	}
	return w
}

// startReaders sends rateShare of Options.QueriesPerSecond. stream selects their random numbers.
func (w *Workload) startReaders(ctx context.Context, stream uint64, rateShare float64, drawKind func(*rand.Rand) string) {
	urls := w.options.URLs
	readerCount := readersPerNode * len(urls)
	meanSeconds := float64(readerCount) / rateShare / float64(cmp.Or(w.options.QueriesPerSecond, 100))
	for index := range readerCount {
		random := rand.New(rand.NewPCG(w.options.Seed, stream+uint64(index)))
		w.workers.Go(func() {
			for w.isRunning(ctx) {
				time.Sleep(time.Duration(2 * random.Float64() * meanSeconds * 1e9))
				w.runQuery(urls[index%len(urls)], w.drawQuery(random, drawKind(random)), random.IntN(5) == 0)
			}
		})
	}
}

func (w *Workload) isRunning(ctx context.Context) bool {
	return ctx.Err() == nil && !w.isStopping.Load()
}

// repeatEqualQueries keeps several copies of q in flight on one node, so that it shares their executions.
// The returned function sends one more copy, which must see what was acknowledged meanwhile, and ends the others.
func (w *Workload) repeatEqualQueries(baseURL string, q *query) (finish func()) {
	const copyCount, maxRepeatCount = 4, 12
	q.kind = "equal_panels"
	var isFinished atomic.Bool
	for range copyCount {
		w.workers.Go(func() {
			for count := 0; count < maxRepeatCount && !isFinished.Load(); count++ {
				w.runQuery(baseURL, q, false)
			}
		})
	}
	return func() {
		w.workers.Go(func() {
			w.runQuery(baseURL, q, false)
			isFinished.Store(true)
		})
	}
}

func (w *Workload) runQuery(baseURL string, q *query, isFollower bool) {
	isFollower = isFollower && !q.isCombined
	first := w.GetAcknowledgedVersions()
	if isFollower {
		clear(first)
	}
	switch err := w.checkQuery(w.client, baseURL, q, isFollower, first, w.GetSentVersions); {
	case errors.Is(err, apiclient.ErrUnavailable):
		w.increment("query_failed")
	case errors.Is(err, errUnchecked):
		w.increment("query_unchecked")
	case err != nil:
		w.recordError(err)
		w.increment("query_wrong")
	default:
		w.increment(q.kind)
	}
}

func (w *Workload) increment(name string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.counts[name]++
}

func (w *Workload) recordError(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil && len(w.errs) < maxErrorCount {
		w.errs = append(w.errs, err)
	}
}

// CountOperations returns the number of operations of each kind and result.
func (w *Workload) CountOperations() map[string]int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.counts)
}

// Finish waits until the writes in progress are acknowledged, and returns the first wrong answers.
func (w *Workload) Finish(timeout time.Duration) error {
	w.isStopping.Store(true)
	defer time.AfterFunc(timeout, w.cancel).Stop()
	w.workers.Wait()
	var newestTime int64
	for _, farm := range w.farms {
		newestTime = max(newestTime, farm.newestTime)
	}
	w.writeEndTime.Store(newestTime + timeGrid)
	return errors.Join(w.errs...)
}

// Abort ends the workload at once.
func (w *Workload) Abort() {
	w.cancel()
	w.workers.Wait()
}

// Versions holds one version of each turbine.
type Versions []int

// GetAcknowledgedVersions returns the oldest versions that a read may show if it begins now.
func (w *Workload) GetAcknowledgedVersions() Versions {
	return w.collectVersions(func(t *turbine) int { return max(t.acknowledgedVersion, int(t.shownVersion.Load())) })
}

// GetSentVersions returns the newest versions that a read may show if it ends now.
func (w *Workload) GetSentVersions() Versions {
	return w.collectVersions(func(t *turbine) int { return t.sentVersion })
}

func (w *Workload) collectVersions(getVersion func(*turbine) int) (versions Versions) {
	w.modelMutex.RLock()
	defer w.modelMutex.RUnlock()
	for _, turbine := range w.turbines {
		versions = append(versions, getVersion(turbine))
	}
	return versions
}

// VerifyCopy requires another cluster, such as a restored one, to show versions from first to last.
func (w *Workload) VerifyCopy(client *apiclient.Client, baseURL string, first, last Versions) error {
	return w.verifyQueries(client, baseURL, w.drawEachKind(), false, first, last, time.Time{})
}

// drawEachKind returns the full query, and two of each kind.
func (w *Workload) drawEachKind() []*query {
	random := rand.New(rand.NewPCG(w.options.Seed, 199))
	queries := []*query{w.buildFullQuery()}
	for _, kind := range w.QueryKinds() {
		queries = append(queries, w.drawQuery(random, kind), w.drawQuery(random, kind))
	}
	return queries
}

// verifyQueries repeats an unavailable query until deadline, since a node under load may refuse any of them.
func (w *Workload) verifyQueries(client *apiclient.Client, baseURL string, queries []*query, isFollower bool, first, last Versions, deadline time.Time) error {
	for _, q := range queries {
		check := func() error {
			return w.checkQuery(client, baseURL, q, isFollower, first, func() Versions { return last })
		}
		err := check()
		for ; errors.Is(err, apiclient.ErrUnavailable) && time.Now().Before(deadline); err = check() {
			time.Sleep(200 * time.Millisecond)
		}
		if err != nil && !errors.Is(err, errUnchecked) {
			return err
		}
	}
	return nil
}

// verifyLastVersions requires one node to answer queries with the last versions of a finished workload.
// Until deadline, leader reads may be unavailable, and follower reads may lag.
func (w *Workload) verifyLastVersions(baseURL string, queries []*query, isFollower bool, deadline time.Time) error {
	for versions := w.GetSentVersions(); ; time.Sleep(200 * time.Millisecond) {
		err := w.verifyQueries(w.client, baseURL, queries, isFollower, versions, versions, deadline)
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || !isFollower {
			return fmt.Errorf("after the last write: %w", err)
		}
	}
}

// VerifyAllNodes requires every node to show the last versions of a finished workload, in each kind of query and at both
// consistency levels. timeout applies to the whole check.
func (w *Workload) VerifyAllNodes(urls []string, timeout time.Duration) error {
	deadline, queries := time.Now().Add(timeout), w.drawEachKind()
	for _, baseURL := range urls {
		for _, isFollower := range []bool{false, true} {
			if err := w.verifyLastVersions(baseURL, queries, isFollower, deadline); err != nil {
				return err
			}
		}
	}
	return nil
}

// VerifyUnderLoad is VerifyAllNodes for a cluster under load, which admits few long queries. Every node must answer the query of
// all data at both consistency levels. Each other query goes to one node and level, in turn. timeout applies to each answer.
func (w *Workload) VerifyUnderLoad(urls []string, timeout time.Duration) error {
	targetCount, queries := 2*len(urls), w.drawEachKind()
	for index, q := range append(slices.Repeat(queries[:1], targetCount), queries[1:]...) {
		if err := w.verifyLastVersions(urls[index/2%len(urls)], []*query{q}, index%2 == 1, time.Now().Add(timeout)); err != nil {
			return err
		}
	}
	return nil
}
