package simulation

import (
	"context"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// process is one run of a node. It is the Host's Environment.
type process struct {
	node   *node
	disk   *memfs.FS
	host   *replica.Host
	shared *store.Shared // That of host.
	space  *diskspace.Allocator
	// tick is the input that advances the Host's clock, at a rate that differs between processes.
	tick func()
	// batchDelay, unless zero, lets the Host's scheduler time the outputs, by a clock that is clockOffset ahead of the simulation's.
	batchDelay, clockOffset time.Duration
	// alarmDue is the clock time of the earliest scheduled wake-up, or zero.
	alarmDue time.Duration
	// Without a batchDelay, isSendDelayed and isSyncDelayed hold back those outputs until an event that is already scheduled.
	isSendDelayed, isSyncDelayed bool
	leaderStarts                 int64
	job                          *job
	// caches holds the IDs of each shard's sources, as the ingest path does.
	caches []sourceCache
}

// job is background work that is running.
type job struct {
	process *process
	work    func()
	// mayHoldManifestLock is set while the job is suspended outside a segment's file or a call.
	mayHoldManifestLock bool
}

func newProcess(n *node) *process {
	if n.caches == nil || !n.s.settings.keepsCaches {
		n.caches = make([]sourceCache, len(n.s.shards))
	}
	p := &process{node: n, disk: n.disk, caches: n.caches, space: diskspace.NewAllocator(n.disk, "/data")}
	if len(n.s.settings.faultWeights) > 0 && n.s.chance(0.5) { // Scripted scenarios have no weights.
		p.batchDelay = pick(n.s, 5*time.Millisecond, 25*time.Millisecond, 25*time.Millisecond, 200*time.Millisecond)
		p.clockOffset = time.Hour + n.s.delay(pick(n.s, time.Millisecond, time.Second))
	}
	interval := replica.TickInterval * time.Duration(pick(n.s, 8, 10, 10, 10, 13)) / 10
	p.tick = func() {
		p.measureDisk()
		p.host.Tick()
		p.deliver(interval, p.tick)
	}
	return p
}

// measureDisk does what the engine does, except for the ballast, whose lock a suspended job would hold.
func (p *process) measureDisk() {
	s := p.node.s
	if s.settings.controlBytes == 0 {
		return
	}
	p.space.SetDemand(p.host.ComputeDiskDemand())
	spare := p.space.Measure()
	p.host.RecordSpareBytes(spare)
	if spare[diskspace.Backlog] < 0 {
		s.counts["tick on an exhausted disk"]++
	}
}

func (p *process) isRunning() bool { return p.node.process == p }

// deliver runs input on the process after delay, or after a pause has ended.
func (p *process) deliver(delay time.Duration, input func()) { p.node.s.scheduleOn(p, delay, input) }

// apply runs an input, and emits each kind of output at once or a little later.
func (p *process) apply(input func()) {
	n := p.node
	s := p.node.s
	input()
	if !p.isRunning() {
		return
	}
	if !n.isCrashing {
		p.host.Advance()
	}
	if n.isCrashing {
		s.record("crash inside a disk operation", n.id)
		n.stop(s.chance(0.5))
		return
	}
	if count := p.host.Counters().LeaderStarts; count != p.leaderStarts {
		p.leaderStarts = count
		for _, status := range p.host.Status() {
			if status.IsLeader && s.observer == nil {
				s.shards[status.Shard].checkLeader(status)
			}
		}
	}
	if p.batchDelay > 0 {
		p.emitScheduledOutputs()
		return
	}
	isSyncDue := p.host.CanSync() && !p.delayOutput(&p.isSyncDelayed)
	if isSyncDue {
		p.host.StartSync()
	}
	isSendDue := p.host.HasFrames() && !p.delayOutput(&p.isSendDelayed)
	if isSendDue {
		p.host.SendFrames()
	}
}

func (p *process) readClock() time.Duration { return p.node.s.now + p.clockOffset }

func (p *process) emitScheduledOutputs() {
	now := p.readClock()
	due := p.host.EmitOutputs(now)
	if due != 0 && (p.alarmDue <= now || due < p.alarmDue) {
		p.alarmDue = due
		p.deliver(due-now, func() {})
	}
}

// startWrite passes write to the Host, which cancels it after timeout.
func (p *process) startWrite(write *replica.Write, timeout time.Duration) {
	if p.batchDelay == 0 {
		p.host.StartWrite(write)
		p.deliver(timeout, func() { p.host.CancelWrite(write) })
		return
	}
	now := p.readClock()
	write.Deadline = now + timeout
	p.host.AddWrite(write, now)
	switch due := p.host.Scheduler().ReleaseDue(); {
	case due > now+time.Millisecond:
		p.node.s.counts["write held for the whole batch delay"]++
	case due > now:
		p.node.s.counts["write held for its batch"]++
	}
}

// delayOutput reports whether the output that isDelayed guards must wait.
func (p *process) delayOutput(isDelayed *bool) bool {
	if s := p.node.s; !*isDelayed && s.chance(0.2) {
		*isDelayed = true
		p.deliver(s.delay(5*time.Millisecond), func() { *isDelayed = false })
	}
	return *isDelayed
}

func (p *process) refreshView() {
	p.node.view = p.node.s.view
	p.refreshTiering()
	p.host.SetShards(p.node.view.placement, p.node.listFoundingReplicas(), p.node.view.pendingShards, 0)
	p.deliver(p.node.s.delay(3*time.Second), p.refreshView)
}

// countDownToCrash reports whether the process dies at this disk operation, or already has.
func (p *process) countDownToCrash() bool {
	n := p.node
	if n.disk != p.disk {
		return true
	}
	if n.crashCountdown > 0 {
		n.crashCountdown--
		n.isCrashing = n.crashCountdown == 0
	}
	return n.isCrashing
}

func (p *process) checkDiskOperation(operation memfs.Operation, path string) error {
	n := p.node
	if operation == memfs.OperationRead {
		return nil
	}
	if operation == memfs.OperationSync && strings.HasSuffix(path, ".rollup") {
		n.s.counts["rollup file written"]++
	}
	if operation != memfs.OperationOpen {
		isSegmentData := operation == memfs.OperationWrite || operation == memfs.OperationSync
		p.suspendJob(!isSegmentData || strings.Contains(path, "MANIFEST") || strings.Contains(path, "ROLLUPS"))
	}
	isCrashing := p.countDownToCrash()
	if isCrashing {
		return errInjected
	}
	if n.errorRate > 0 && operation != memfs.OperationOpen && strings.Contains(string(operation)+" "+path, n.errorFilter) && n.s.chance(n.errorRate) {
		n.s.record("failed "+string(operation), n.id, path)
		return errInjected
	}
	return nil
}

// suspendJob may run other events in the middle of the current job, as other goroutines would.
func (p *process) suspendJob(mayHoldManifestLock bool) {
	s := p.node.s
	if p.job == nil || s.suspended != nil || p.node.isCrashing || !p.isRunning() || !s.chance(s.settings.suspendRate) {
		return
	}
	s.counts["job suspended"]++
	s.suspended = p.job
	p.job.mayHoldManifestLock = mayHoldManifestLock
	limit := s.settings.maxDiskDelay
	if s.chance(0.05) {
		limit = time.Second
	}
	s.runFor(s.delay(limit))
	s.suspended = nil
}

// isStartedBy reports whether the job's work is a closure of the named method of the Host.
func (j *job) isStartedBy(method string) bool {
	return strings.Contains(runtime.FuncForPC(reflect.ValueOf(j.work).Pointer()).Name(), "."+method+".")
}

// mayBlock reports whether other could need a lock of the suspended job. With one thread, that would be a deadlock.
func (j *job) mayBlock(other *job) bool {
	if j.process != other.process || j.isStartedBy("writeFrame") || other.isStartedBy("writeFrame") {
		return false
	}
	if j.mayHoldManifestLock || !j.isStartedBy("startMerges") && !other.isStartedBy("startMerges") {
		return true
	}
	j.process.node.s.counts["job overlapped a merge"]++
	return false
}

// Run implements replica.Environment.
func (p *process) Run(work, done func()) {
	s := p.node.s
	j := &job{process: p, work: work}
	var start func()
	start = func() {
		if s.suspended != nil && s.suspended.mayBlock(j) {
			p.deliver(s.delay(50*time.Millisecond), start)
			return
		}
		outer := p.job
		p.job = j
		work()
		p.job = outer
		p.deliver(s.delay(s.settings.maxDiskDelay), done)
	}
	p.deliverAfterStall(s.delay(s.settings.maxDiskDelay), start)
}

// deliverAfterStall runs input at delay after the end of the disk's stall, which heal may bring forward.
func (p *process) deliverAfterStall(delay time.Duration, input func()) {
	if remaining := p.node.stalledUntil - p.node.s.now; remaining > 0 {
		p.deliver(min(remaining, 100*time.Millisecond), func() { p.deliverAfterStall(delay, input) })
		return
	}
	p.deliver(delay, input)
}

// Send implements replica.Environment.
func (p *process) Send(to topology.NodeID, frame []byte) bool {
	return p.node.s.sendFrame(p.node.id, to, slices.Clone(frame))
}

// Call implements replica.Environment.
func (p *process) Call(ctx context.Context, to topology.NodeID, request []byte) ([]byte, error) {
	s := p.node.s
	from := p.node.id
	target := s.nodes[to-1]
	if target.process == nil || s.now < target.pausedUntil || !s.network.isOpen(from, to) || !s.network.isOpen(to, from) || s.chance(s.network.lossRate/4) {
		s.counts["call failed"]++
		return nil, errInjected
	}
	reply, err := target.process.host.PrepareCall(request)
	if err != nil {
		return nil, err
	}
	p.suspendJob(false)
	return reply(ctx)
}

// processWitness is the node's witness as a process uses it. The process can die between a sync and Store.
type processWitness process

func (w *processWitness) Load() (incarnation, sequence uint64, ok bool) { return w.node.witness.Load() }

func (w *processWitness) Store(incarnation, sequence uint64) {
	isCrashing := (*process)(w).countDownToCrash()
	if !isCrashing {
		w.node.witness.Store(incarnation, sequence)
	}
}
