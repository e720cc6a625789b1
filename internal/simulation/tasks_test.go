package simulation

import (
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// taskPollInterval is how often a task checks a condition that has no event.
const taskPollInterval = 5 * time.Millisecond

var errTaskEnded = errors.New("the run has ended")

// task is blocking code that runs as a coroutine. Each of its steps is an input of its process.
type task struct {
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
}

// frontend is the directory and the write path of one process. It is their Environment.
//
// They read the time package's clock, so a run needs a synctest bubble, whose clock follows the simulation's.
type frontend struct {
	run       *directoryRun
	process   *process
	startTime time.Duration
	server    *directory.Server
	router    *directory.Router
	writer    *ingest.Writer
}

func (f *frontend) resumeTask(t *task) {
	time.Sleep(time.Until(f.run.startTime.Add(f.run.now)))
	f.run.currentTask = t
	_, isRunning := t.resume()
	if !isRunning {
		delete(f.run.tasks, t)
	}
}

// await suspends the current task until start's callback is called, or timeout has passed. It reports which came first.
func (f *frontend) await(timeout time.Duration, start func(finish func())) (isFinished bool) {
	t := f.run.currentTask
	isResumed := false
	resume := func(hasFinished bool) func() {
		return func() {
			if !isResumed {
				isResumed = true
				isFinished = hasFinished
				f.resumeTask(t)
			}
		}
	}
	f.process.deliver(max(timeout, 0), resume(false))
	start(func() { f.process.deliver(0, resume(true)) })
	isResumed = t.yield(struct{}{})
	if !isResumed {
		panic(errTaskEnded)
	}
	return isFinished
}

func (f *frontend) Go(body func()) {
	f.process.deliver(0, func() {
		t := &task{}
		t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
			defer func() {
				cause := recover()
				if cause != nil && cause != any(errTaskEnded) {
					panic(cause)
				}
			}()
			t.yield = yield
			body()
		})
		f.run.tasks[t] = true
		f.resumeTask(t)
	})
}

func (f *frontend) Now() time.Time               { return time.Now() }
func (f *frontend) Sleep(duration time.Duration) { f.await(duration, func(func()) {}) }

func (f *frontend) ListNodes() (nodes []topology.NodeID) {
	for _, n := range f.run.nodes {
		nodes = append(nodes, n.id)
	}
	return nodes
}

func (f *frontend) Wait(done <-chan struct{}, deadline time.Time) bool {
	for ; time.Now().Before(deadline); f.Sleep(taskPollInterval) {
		select {
		case <-done:
			return true
		default:
		}
	}
	return false
}

func (f *frontend) ListReplicaNodes(shard topology.ShardID) []topology.NodeID {
	// The controller would have replaced the replicas of lost nodes.
	return slices.DeleteFunc(slices.Clone(f.process.node.view.placement[shard]), func(id topology.NodeID) bool {
		return f.run.recoveryTime > 0 && f.run.nodes[id-1].downUntil == forever
	})
}

func (f *frontend) Acquire(semaphore chan<- struct{}, deadline time.Time) bool {
	for ; time.Now().Before(deadline); f.Sleep(taskPollInterval) {
		select {
		case semaphore <- struct{}{}:
			return true
		default:
		}
	}
	return false
}

func (f *frontend) Write(parts []replica.Part, deadline time.Time) {
	// Markers usually share a frame with the rows that follow them, so the network alone rarely loses only the markers.
	isMarkers := len(parts) > 0 && store.IsWrite(parts[0].Command) && !row.IsBatch(parts[0].Command)
	if isMarkers && !f.run.isHealed && f.run.chance(f.run.markerLossRate) {
		f.Sleep(f.run.delay(time.Second))
		return
	}
	f.await(forever, func(finish func()) {
		f.process.startWrite(&replica.Write{Parts: parts, Done: finish}, max(time.Until(deadline), time.Millisecond))
	})
}

func (f *frontend) Read(shard topology.ShardID, isLinearizable bool, deadline time.Time) replica.ReadResult {
	result := replica.ReadResult{Err: errInjected}
	isAbandoned := false
	f.await(time.Until(deadline), func(finish func()) {
		f.process.host.StartRead(&replica.Read{Shards: []topology.ShardID{shard}, IsLinearizable: isLinearizable, Done: func(results []replica.ReadResult) {
			if isAbandoned && results[0].Err == nil {
				results[0].Snapshot.Release()
			}
			result = results[0]
			finish()
		}})
	})
	isAbandoned = true
	return result
}

func (f *frontend) FindLeader(shard topology.ShardID, refresh bool, deadline time.Time) topology.NodeID {
	var since uint64
	if refresh {
		since = f.process.host.ConfirmationCount()
	}
	for ; ; f.Sleep(replica.TickInterval) {
		if leader := f.process.host.FindLeader(shard, since); leader != 0 || !time.Now().Before(deadline) {
			return leader
		}
	}
}

func (f *frontend) Call(node topology.NodeID, request []byte, deadline time.Time) ([]byte, error) {
	var reply []byte
	hasRun := f.runOnNode(node, deadline, func(remote *frontend) { reply = remote.server.HandleCall(request) })
	if !hasRun {
		return nil, errInjected
	}
	return reply, nil
}

// runOnNode runs body as a task of node. The request or the reply may be lost or late.
func (f *frontend) runOnNode(node topology.NodeID, deadline time.Time, body func(remote *frontend)) (isAnswered bool) {
	s := f.run.simulation
	self := f.process.node.id
	send := func(from, to topology.NodeID, receive func()) {
		switch {
		case from == to:
			receive()
		case !s.network.isOpen(from, to) || s.chance(s.network.lossRate/4):
		case s.chance(s.network.lateRate):
			s.schedule(s.delay(3*time.Second), receive)
		default:
			s.schedule(s.delay(s.network.maxDelay), receive)
		}
	}
	if s.nodes[node-1].process == nil {
		f.Sleep(s.delay(s.network.maxDelay))
		return false
	}
	return f.await(time.Until(deadline), func(finish func()) {
		send(self, node, func() {
			if remote := f.run.findFrontend(s.nodes[node-1]); remote != nil {
				remote.Go(func() {
					body(remote)
					send(node, self, finish)
				})
			}
		})
	})
}

// frontendEngine is a frontend as an ingest.Engine.
type frontendEngine frontend

func (e *frontendEngine) Write(parts []replica.Part, deadline time.Time, _ bool) {
	(*frontend)(e).Write(parts, deadline)
}

func (e *frontendEngine) PendingWriteBytes() int64 { return 0 }
