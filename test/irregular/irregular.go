// Package irregular writes line protocol of every shape, and compares the answers bit for bit with a model.
//
// Lines have one field, some or all, in any order. They repeat and correct each other, and some are invalid. Each gateway
// owns a farm and writes in sequence, so exactly one answer is right. The package shares no code with the server.
package irregular

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

const (
	gatewayCount  = 4
	batchInterval = 50 * time.Millisecond
	// requestTimeout is short, so that a paused node delays a gateway little, and retries overlap their originals.
	requestTimeout = 2 * time.Second
)

// Options configures a Workload.
type Options struct {
	URLs        []string
	Credentials apiclient.Credentials
	Seed        uint64 // Must differ from that of any earlier run on the cluster.
	// ExceedsSeriesLimit adds new series without end. The server may refuse exactly the lines that have one.
	ExceedsSeriesLimit bool
}

// Workload runs the gateways.
type Workload struct {
	options   Options
	client    *apiclient.Client
	gateways  []*gateway
	isStopped atomic.Bool
	cancel    context.CancelFunc
	running   sync.WaitGroup

	mutex  sync.Mutex
	counts map[string]int
	err    error
}

// Start begins the workload. Call Finish or Abort to end it.
func Start(options Options) *Workload {
	ctx, cancel := context.WithCancel(context.Background())
	w := &Workload{options: options, client: options.Credentials.NewClient(requestTimeout), cancel: cancel, counts: map[string]int{}}
	for index := range gatewayCount {
		g := newGateway(w, index)
		w.gateways = append(w.gateways, g)
		w.running.Go(func() { w.recordError(g.run(ctx)) })
	}
	return w
}

func (w *Workload) recordError(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil {
		w.err = errors.Join(w.err, err)
	}
}

// Err returns the first violation of each gateway so far.
func (w *Workload) Err() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.err
}

func (w *Workload) addCount(kind string, count int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.counts[kind] += count
}

// CountOperations returns the number of operations of each kind so far.
func (w *Workload) CountOperations() map[string]int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.counts)
}

// Abort ends the workload without waiting for acknowledgments.
func (w *Workload) Abort() {
	w.isStopped.Store(true)
	w.cancel()
	w.running.Wait()
}

// Finish waits up to timeout for the last batches, and returns Err.
func (w *Workload) Finish(timeout time.Duration) error {
	w.isStopped.Store(true)
	defer time.AfterFunc(timeout, w.cancel).Stop()
	w.running.Wait()
	return w.Err()
}

// VerifyAllNodes follows Finish. It compares every reading, with the turbines divided among the nodes, and allows
// timeout for each answer. Only a follower read may differ meanwhile.
func (w *Workload) VerifyAllNodes(urls []string, timeout time.Duration) error {
	w.client = w.options.Credentials.NewClient(timeout)
	for gatewayIndex, g := range w.gateways {
		w.running.Go(func() {
			for turbineIndex, t := range g.turbines {
				url := urls[(gatewayIndex*turbinesPerGateway+turbineIndex)%len(urls)]
				q := query{endpoint: "readings", format: formats[turbineIndex%len(formats)], precision: "ns", turbine: t, isFollower: gatewayIndex > 0}
				deadline := time.Now().Add(timeout)
				err := g.checkQuery(url, q)
				for err != nil && (q.isFollower || errors.Is(err, apiclient.ErrUnavailable)) && time.Now().Before(deadline) {
					time.Sleep(200 * time.Millisecond)
					err = g.checkQuery(url, q)
				}
				w.recordError(err)
			}
		})
	}
	w.running.Wait()
	return w.Err()
}
