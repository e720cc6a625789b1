// Package engine drives a replica.Host in real time: it owns the mutex, the clock, the goroutines and the transport.
package engine

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/replication/wal"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/fatal"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore"
	"github.com/juniper-grid/sensorlog/internal/sys/poller"
)

const (
	callPath = "/replica/call"
	// maxCallBytes is far above the largest request, which holds seven numbers.
	maxCallBytes = 1 << 10
	// openConcurrency exceeds the cores of a small machine, because opening a store after a reboot waits for the disk.
	openConcurrency = 16
	// defaultTransferBytesPerSecond leaves disk and network capacity for live writes during catch-up.
	defaultTransferBytesPerSecond = 256 << 20
	// With two workers, a long merge or a slow sync holds up no other shard, even on one core.
	minWorkerCount = 2
	maxWorkerCount = 4
	// maxCombinedInputs bounds the delay of outputs while inputs keep arriving.
	maxCombinedInputs = 16
)

// Config configures an Engine. replica.HostOptions describes the fields of the same name.
type Config struct {
	Node                        topology.NodeID
	Disk                        *diskspace.Allocator // It also supplies the file system.
	Directory                   string
	Witness                     wal.Witness
	Format                      *topology.ClusterFormat
	Layout                      sharding.Layout
	Machine                     uint64
	DiskSeconds                 int64 // See tiering.Node.
	Transport                   *transport.Transport
	Placement, FoundingReplicas map[topology.ShardID][]topology.NodeID
	IsFoundingOver              bool
	IsFoundingProcess           bool
	RestoredTerm, FirstTerm     topology.Term
	PendingShards               []topology.ShardID
	RestoredClusterID           string
	HasCompleteOmissions        bool
	ClusterID                   string
	Objects                     objectstore.Store // See store.SharedOptions.
	// ReadPlacement returns a cluster map that has every update acknowledged before the call.
	// With isForMetadata it does without the metadata group, and only that group's entry need be current.
	ReadPlacement       func(ctx context.Context, isForMetadata bool) (replica.PlacementLookup, error)
	CatchUp             replica.CatchUp
	EntryRetentionBytes int64
	Memory              *memory.Budget
	Queue               *admission.Queue // See store.SharedOptions.
	SealBytes           int64
	ScaleDown           int // See store.SharedOptions.
	// TransferBytesPerSecond defaults to 256 MiB.
	TransferBytesPerSecond int64
	SeriesLimitPerShard    int
	MaxBatchDelay          time.Duration
	Logger                 *slog.Logger
	Registerer             prometheus.Registerer
	// Now and GetTimeBounds are those of store.SharedOptions.
	Now           func() time.Time
	GetTimeBounds func() (earliest, latest time.Time, isKnown bool)
}

// Engine runs a Host in real time. It is safe for concurrent use.
//
// There is no event loop goroutine: whoever has an input takes the mutex, applies
// it and emits the outputs, which saves a goroutine wake-up per frame.
type Engine struct {
	node          topology.NodeID
	transport     *transport.Transport
	logger        *slog.Logger
	readPlacement func(context.Context, bool) (replica.PlacementLookup, error)
	shared        *store.Shared
	disk          *diskspace.Allocator
	jobs          sync.WaitGroup
	stopped       chan struct{}

	memtableMemory                        memory.Reservation // Guarded by mutex.
	startedWriteBytes, finishedWriteBytes atomic.Int64
	clock                                 clock
	alarm                                 *poller.Alarm
	batchDelay                            time.Duration

	// waitingInputCount is the number of calls of update that wait for mutex.
	waitingInputCount atomic.Int64

	mutex     sync.Mutex
	host      *replica.Host
	isStopped bool
	// combinedInputCount is the number of inputs whose outputs have not been emitted.
	combinedInputCount int
	// alarmDue is the alarm's setting, or zero once it has expired.
	alarmDue time.Duration
	// finishedWrites have got their outcomes since the last outputs.
	finishedWrites []*blockingWrite
	ticks          tickSchedule
}

// Start recovers the node's replicas and starts to serve them.
func Start(config Config) (*Engine, error) {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	e := &Engine{
		disk: config.Disk,
		shared: store.NewShared(store.SharedOptions{
			Memory: config.Memory, Queue: config.Queue, Now: config.Now, MonotonicNow: time.Now, GetTimeBounds: config.GetTimeBounds, Logger: config.Logger, Format: config.Format, ScaleDown: config.ScaleDown, Layout: config.Layout, RestoredClusterID: config.RestoredClusterID,
			MaxOpenFiles: computeMaxOpenFiles(), Disk: config.Disk, HasCompleteOmissions: config.HasCompleteOmissions,
			ClusterID: config.ClusterID, Objects: config.Objects, DiskID: IdentifyDisk(config.Machine, config.Directory), PrefetchesObjects: true,
			DiskSeconds: config.DiskSeconds,
		}),
		node: config.Node, transport: config.Transport, logger: config.Logger, readPlacement: config.ReadPlacement, stopped: make(chan struct{}),
	}
	alarm, err := poller.NewAlarm()
	if err != nil {
		return nil, err
	}
	e.alarm = alarm
	e.batchDelay = config.MaxBatchDelay
	e.clock = clock{start: time.Now()}
	e.ticks.due = e.clock.now() + replica.TickInterval
	e.memtableMemory = config.Memory.NewReservation(memory.Memtables)
	if config.TransferBytesPerSecond == 0 {
		config.TransferBytesPerSecond = defaultTransferBytesPerSecond
	}
	memoryBytes := config.Memory.LimitBytes(memory.Memtables)
	walFileBytes := min(max(min(memoryBytes, replica.MaxSealBytes*int64(len(config.FoundingReplicas)+4))/16, 1<<20), 64<<20)
	e.mutex.Lock() // Jobs that start during OpenHost wait for the Host.
	host, err := replica.OpenHost(replica.HostOptions{
		Node: config.Node, FS: config.Disk.FS(), Directory: config.Directory, Witness: config.Witness, Machine: config.Machine, Format: config.Format,
		Placement: config.Placement, FoundingReplicas: config.FoundingReplicas, IsFoundingOver: config.IsFoundingOver, RestoredTerm: config.RestoredTerm,
		PendingShards: config.PendingShards, FirstTerm: config.FirstTerm, IsFoundingProcess: config.IsFoundingProcess,
		CatchUp: config.CatchUp, EntryRetentionBytes: config.EntryRetentionBytes, MemoryBytes: memoryBytes, SealBytes: config.SealBytes,
		TransferBytesPerSecond: config.TransferBytesPerSecond, SeriesLimitPerShard: config.SeriesLimitPerShard,
		WorkerCount: min(max(admission.CountCores()/2, minWorkerCount), maxWorkerCount), MaxBatchDelay: config.MaxBatchDelay, OpenConcurrency: openConcurrency,
		ReadClock: e.clock.now,
		WAL:       wal.Options{FileBytes: walFileBytes}, Shared: e.shared, Random: rand.New(rand.NewChaCha8(seed)), Logger: config.Logger,
	}, (*engineEnvironment)(e))
	e.host = host
	e.isStopped = err != nil
	e.mutex.Unlock()
	if err != nil {
		alarm.Close()
		return nil, err
	}
	if config.Registerer != nil {
		config.Registerer.MustRegister(collector{e})
	}
	config.Transport.Handle(callPath, http.HandlerFunc(e.serveCall))
	config.Transport.SetReceiver((*engineEnvironment)(e))
	e.jobs.Go(e.serveAlarms)
	e.jobs.Go(e.pollFreeSpace)
	return e, nil
}

// update applies an input to the Host and emits its outputs. It reports false after Stop.
//
// While other inputs wait for the mutex, it leaves the outputs to the last of them. One frame per peer then serves them all,
// so the cost of an input falls as the queue grows, and the mutex is not held across a system call for each.
func (e *Engine) update(input func()) bool {
	e.waitingInputCount.Add(1)
	e.mutex.Lock()
	e.waitingInputCount.Add(-1)
	defer e.mutex.Unlock()
	defer fatal.ExitOnPanic()
	if e.isStopped {
		return false
	}
	input()
	e.host.Advance()
	if e.waitingInputCount.Load() > 0 && e.combinedInputCount < maxCombinedInputs && !e.isStopped {
		e.combinedInputCount++
		return true
	}
	e.combinedInputCount = 0
	e.emitOutputs()
	e.reportFinishedWrites()
	return true
}

// Stop hands over leadership and leaves shutdown tokens, for as long as ctx and a few election timeouts allow, and closes the files.
func (e *Engine) Stop(ctx context.Context) error {
	handover, cancel := context.WithTimeout(ctx, 2*replica.ElectionTicks*replica.TickInterval)
	defer cancel()
	// After a failed handover the other replicas hold an election.
	_ = e.await(handover, func() (bool, error) { return e.host.HandOverLeadership() == 0, nil })
	// Without a token, the next start after a reboot awaits every peer.
	tokenCtx := ctx
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline { // The rest of the time is for closing the files.
		tokenCtx, cancel = context.WithTimeout(ctx, time.Until(deadline)*4/5)
		defer cancel()
	}
	_ = e.perform(tokenCtx, func() (replica.Condition, error) { return e.host.BeginShutdown(), nil })
	isFirstCall := e.update(func() {
		e.host.Interrupt()
		e.isStopped = true
		close(e.stopped)
	})
	if !isFirstCall {
		return nil
	}
	e.alarm.Close()
	finished := make(chan error, 1)
	go func() {
		e.jobs.Wait()
		finished <- e.host.Close()
	}()
	select {
	case err := <-finished:
		return err
	case <-ctx.Done():
		return fmt.Errorf("background disk work did not finish: %w", ctx.Err())
	}
}

func (e *Engine) serveCall(response http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(response, request.Body, maxCallBytes))
	if err == nil {
		body, err = e.callLocally(request.Context(), body)
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = response.Write(body) // The caller detects a truncated reply.
}

func (e *Engine) callLocally(ctx context.Context, request []byte) ([]byte, error) {
	var reply replica.Reply
	err := replica.ErrStopped
	e.update(func() { reply, err = e.host.PrepareCall(request) })
	if err != nil {
		return nil, err
	}
	return reply(ctx)
}

// engineEnvironment is the Engine as the Host's Environment and the transport's receiver.
type engineEnvironment Engine

func (env *engineEnvironment) Send(node topology.NodeID, frame []byte) bool {
	return env.transport.Send(node, frame)
}

func (env *engineEnvironment) Run(work, done func()) {
	env.jobs.Go(func() {
		work()
		(*Engine)(env).update(done)
	})
}

func (env *engineEnvironment) Call(ctx context.Context, node topology.NodeID, request []byte) ([]byte, error) {
	if node == env.node {
		return (*Engine)(env).callLocally(ctx, request)
	}
	reply, err := env.transport.Call(ctx, node, callPath, request)
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	return io.ReadAll(reply)
}

func (env *engineEnvironment) ReadPlacement(ctx context.Context, isForMetadata bool, done func(replica.PlacementLookup)) {
	var lookup replica.PlacementLookup
	env.Run(func() {
		var err error
		lookup, err = env.readPlacement(ctx, isForMetadata)
		if err != nil && ctx.Err() == nil {
			env.logger.Warn("cannot read the placement for a recovery", "error", err)
		}
	}, func() { done(lookup) })
}

func (env *engineEnvironment) HandleFrame(from topology.NodeID, frame []byte) {
	var err error
	(*Engine)(env).update(func() { err = env.host.HandleFrame(from, frame) })
	if err != nil {
		env.logger.Error("cannot decode a frame", "from", from, "size_bytes", len(frame), "error", err)
	}
}

func (env *engineEnvironment) HandleDisconnect(peer topology.NodeID) {
	(*Engine)(env).update(func() {
		env.ticks.resumeTicks(env.clock.now()) // An election may follow within a tick.
		env.host.HandleDisconnect(peer)
	})
}
