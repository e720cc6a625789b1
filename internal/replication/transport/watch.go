package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

// journal/failure-detection.md has the measurements.
const (
	// probePath has no handler. Any release answers it with status 404, which proves that its process runs.
	probePath    = "/transport/v1/probe"
	probeTimeout = 4 * time.Second
	// maxProbes bounds the probes in flight, so that a node whose calls to a large cluster are all late adds few connections.
	maxProbes = 32
	// A probe that takes slowProbeDelay shows a slow peer, and its round trip extends that peer's timeouts for roundTripLifetime.
	slowProbeDelay    = 100 * time.Millisecond
	roundTripLifetime = 10 * time.Second

	// A Watch checks its peer stepsPerTimeout times per timeout, and probes it from the second step of a silence on.
	stepsPerTimeout = 8
	// LiveTimeoutFactor is how many times its timeout a Watch waits for a peer that keeps answering probes.
	LiveTimeoutFactor = 4

	// unresponsiveTimeout is that of WatchPeer. It is repeatedTimeout for a peer that has answered no probe since it last timed out.
	unresponsiveTimeout = 10 * time.Second
	repeatedTimeout     = 2 * time.Second
)

// ErrUnresponsive is the verdict on a peer that has stopped answering.
var ErrUnresponsive = errors.New("the node does not answer; it may be paused")

// liveness is the evidence that a peer runs, which all of its Watches share.
type liveness struct {
	// readCount counts the reads from its frame connections, and answerCount its answers to probes.
	readCount, answerCount atomic.Uint64
	isProbing, hasTimedOut atomic.Bool
	roundTrip              atomic.Pointer[roundTrip]
}

type roundTrip struct {
	duration time.Duration
	expiry   time.Time
}

// startProbe does nothing while the peer has a probe in flight. The probe outlives its Watch, so that a late answer extends the next one.
func (remote *peer) startProbe() {
	transport := remote.transport
	if remote.liveness.isProbing.Swap(true) {
		return
	}
	go func() {
		defer remote.liveness.isProbing.Store(false)
		defer transport.probeCount.Add(-1)
		if transport.probeCount.Add(1) > maxProbes {
			return
		}
		duration, isAnswered := remote.sendProbe()
		if isAnswered && duration >= slowProbeDelay { // A peer that has resumed answers the second probe at once. A slow one does not.
			duration, isAnswered = remote.sendProbe()
		}
		if isAnswered {
			remote.liveness.roundTrip.Store(&roundTrip{duration, time.Now().Add(roundTripLifetime)})
		}
	}()
}

func (remote *peer) sendProbe() (duration time.Duration, isAnswered bool) {
	ctx, cancel := context.WithTimeout(remote.transport.lifetime, probeTimeout)
	defer cancel()
	startTime := time.Now()
	reply, err := remote.transport.Call(ctx, remote.node, probePath, nil)
	if err == nil {
		reply.Close()
	} else if _, hasStatus := errors.AsType[*StatusError](err); !hasStatus {
		return 0, false
	}
	remote.liveness.hasTimedOut.Store(false)
	remote.liveness.answerCount.Add(1)
	return time.Since(startTime), true
}

// Watch is the failure detector of one call. Its timeout is the time after which a silent peer has failed, and no limit on a slow one:
//
//   - Each answer to a probe restarts the timeout, and twice the round trip of a recent one extends it.
//   - Frames from the peer double it. They do not restart it, since they prove only one direction.
//   - It is counted in steps, and a late step counts as one. So it grows with this node's own scheduling delay.
//
// A peer that runs may still never answer, so a Watch also expires after LiveTimeoutFactor times its timeout.
// Until its first step it costs one timer. It is safe for concurrent use.
type Watch struct {
	remote *peer
	expire func()
	// isUnbounded exempts a peer that answers probes from LiveTimeoutFactor.
	isUnbounded bool

	mutex     sync.Mutex
	timer     *time.Timer
	isRunning bool
	timeout   time.Duration
	// stepCount counts from Start, and silentStepCount from the last answer to a probe.
	stepCount, silentStepCount int
	// The counts are the peer's, at the start of the silence.
	readCount, answerCount uint64
}

// NewWatch returns a stopped Watch of node, which may be the local one. It calls expire on another goroutine.
func (transport *Transport) NewWatch(node topology.NodeID, expire func()) *Watch {
	return &Watch{remote: transport.findPeer(node), expire: expire}
}

// Start begins a wait for the peer.
func (w *Watch) Start(timeout time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isRunning, w.timeout, w.stepCount, w.silentStepCount = true, timeout, 0, 0
	w.answerCount = w.remote.liveness.answerCount.Load()
	if w.timer == nil {
		w.timer = runqueue.AfterFunc(timeout/stepsPerTimeout, w.step)
	} else {
		runqueue.ResetTimer(w.timer, timeout/stepsPerTimeout)
	}
}

// Stop ends the wait. It requires an earlier Start.
func (w *Watch) Stop() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isRunning = false
	w.timer.Stop()
}

func (w *Watch) step() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isRunning {
		return
	}
	evidence := &w.remote.liveness
	w.stepCount++
	w.silentStepCount++
	if count := evidence.answerCount.Load(); count != w.answerCount {
		w.answerCount, w.silentStepCount = count, 0
		if w.isUnbounded {
			w.timeout = unresponsiveTimeout
		}
	}
	if w.silentStepCount <= 1 { // Frames that were in transit when the peer stopped have arrived by now.
		w.readCount = evidence.readCount.Load()
	} else {
		w.remote.startProbe()
	}
	interval := w.timeout / stepsPerTimeout
	if interval*time.Duration(w.silentStepCount) < w.extendTimeout() && (w.isUnbounded || w.stepCount < LiveTimeoutFactor*stepsPerTimeout) {
		w.timer.Reset(interval)
		return
	}
	w.isRunning = false
	w.expire()
}

func (w *Watch) extendTimeout() time.Duration {
	evidence := &w.remote.liveness
	timeout := w.timeout
	if evidence.readCount.Load() != w.readCount {
		timeout *= 2
	}
	if recent := evidence.roundTrip.Load(); recent != nil && recent.duration >= slowProbeDelay && time.Now().Before(recent.expiry) {
		timeout += 2 * recent.duration
	}
	return timeout
}

// WatchCall returns a context that ends with ErrUnresponsive when a Watch of node with that timeout expires.
func (transport *Transport) WatchCall(parent context.Context, node topology.NodeID, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	watch := transport.NewWatch(node, func() { cancel(ErrUnresponsive) })
	watch.Start(timeout)
	return ctx, func() {
		watch.Stop()
		cancel(nil)
	}
}

// WatchPeer is WatchCall for a call of unbounded length. It ends only once node stops answering, as a paused process does.
func (transport *Transport) WatchPeer(parent context.Context, node topology.NodeID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	evidence := &transport.findPeer(node).liveness
	watch := transport.NewWatch(node, func() {
		evidence.hasTimedOut.Store(true)
		cancel(ErrUnresponsive)
	})
	watch.isUnbounded = true
	if evidence.hasTimedOut.Load() {
		watch.Start(repeatedTimeout)
	} else {
		watch.Start(unresponsiveTimeout)
	}
	context.AfterFunc(ctx, watch.Stop)
	return ctx, func() { cancel(nil) }
}
