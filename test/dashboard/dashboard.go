// Package dashboard writes live readings with late data, corrections and deletions, and compares
// the value of every answer to the queries of a dashboard with a model, while the writes continue.
//
// A farm writes in sequence, so each turbine passes through numbered versions. A leader read must show
// one version of each turbine, from the last that was acknowledged before the read began to the last
// that was sent before it ended. A follower read may also show any earlier one.
//
// The farms write through line protocol, Prometheus remote write, and the Go client with a spool.
package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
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
}

// Workload is a running or finished workload.
type Workload struct {
	options    Options
	client     *apiclient.Client
	farms      []*farm
	turbines   []*turbine
	isStopping atomic.Bool
	cancel     context.CancelFunc
	workers    sync.WaitGroup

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
	w.addFarm(1, &lineSender{})
	w.addFarm(2, &spoolSender{})
	w.addFarm(4, &remoteSender{})
	w.addFarm(9, &lineSender{})
	for _, farm := range w.farms {
		w.workers.Go(func() { w.recordError(farm.run(ctx)) })
	}
	readerCount := readersPerNode * len(options.URLs)
	for index := range readerCount {
		random := rand.New(rand.NewPCG(options.Seed, 200+uint64(index)))
		w.workers.Go(func() {
			for ctx.Err() == nil && !w.isStopping.Load() {
				time.Sleep(time.Duration(2 * random.Float64() * float64(readerCount) / float64(cmp.Or(options.QueriesPerSecond, 100)) * 1e9))
				w.runQuery(options.URLs[index%len(options.URLs)], w.drawQuery(random, drawKind(random)), random.IntN(5) == 0)
			}
		})
	}
	return w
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
	case errors.Is(err, errTooManyStates):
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
	return w.collectVersions(func(t *turbine) int { return t.acknowledgedVersion })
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
	return w.verifyEachKind(client, baseURL, false, first, last)
}

func (w *Workload) verifyEachKind(client *apiclient.Client, baseURL string, isFollower bool, first, last Versions) error {
	random := rand.New(rand.NewPCG(w.options.Seed, 199))
	queries := []*query{w.buildFullQuery()}
	for _, kind := range queryKinds {
		queries = append(queries, w.drawQuery(random, kind.name), w.drawQuery(random, kind.name))
	}
	for _, q := range queries {
		if err := w.checkQuery(client, baseURL, q, isFollower, first, func() Versions { return last }); err != nil && !errors.Is(err, errTooManyStates) {
			return err
		}
	}
	return nil
}

// VerifyAllNodes requires every node to show the last versions of a finished workload.
// Until the timeout, leader reads may be unavailable, and follower reads may lag.
func (w *Workload) VerifyAllNodes(urls []string, timeout time.Duration) error {
	deadline, versions := time.Now().Add(timeout), w.GetSentVersions()
	for _, baseURL := range urls {
		for _, isFollower := range []bool{false, true} {
			for {
				err := w.verifyEachKind(w.client, baseURL, isFollower, versions, versions)
				if err == nil {
					break
				}
				if time.Now().After(deadline) || !isFollower && !errors.Is(err, apiclient.ErrUnavailable) {
					return fmt.Errorf("after the last write: %w", err)
				}
				time.Sleep(200 * time.Millisecond)
			}
		}
	}
	return nil
}
