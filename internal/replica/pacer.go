package replica

import "time"

// A sync, a frame, or a visit to a shard's state costs as much CPU time as thousands
// of readings. So concurrent writes travel in waves: a node holds new writes for up
// to pacer.maxDelay, and releases them together, when its peers release theirs. Each
// later step then waits only briefly for the rest of the wave. A lone writer never
// waits. journal/group-commit.md has the measurements.
const (
	// stepDelay is how long a frame waits for the rest of a wave. A sync waits twice as long.
	stepDelay = time.Millisecond
	// In a small cluster a step starts as soon as its peers have contributed, and so can wait this many times as long for a late one.
	lateStepFactor = 4
	// The waves of many nodes do not coincide, so a step waits stepDelayPerWriter for each
	// peer with writes in flight, up to a share of pacer.maxDelay: journal/scale.md.
	stepDelayPerWriter = 200 * time.Microsecond
	minStepsPerWave    = 6
	// minWaveWrites is the number of concurrent writes from which steps are delayed.
	minWaveWrites = 4
	// Commands of this size repay a wave, or a step, without further waiting.
	waveBytes = 512 << 10
	stepBytes = 2 << 20
	// Clients that wait for each answer send nothing more while they are held. Holding is
	// suspended when a sample shows that hardly any write arrives in the second half of a wave.
	// Each sample stalls such clients, so a repeated one is smaller, and doubles the suspension.
	sampleWaves, sampleWrites                 = 4, 24
	repeatedSampleWaves, repeatedSampleWrites = 1, 6
	minSuspension, maxSuspension              = 2 * time.Second, 8 * time.Second
	// A wave also leaves once it has as many writes as were ever in progress at once in the last one or two of these periods.
	peakPeriod = time.Second
)

// pacer decides when the Engine starts writes, sends frames and starts syncs. Times count from origin.
type pacer struct {
	maxDelay time.Duration
	origin   time.Time
	alarm    *alarm
	// The due times are zero while nothing waits.
	alarmDue, releaseDue time.Duration
	send, sync           step

	held        []*callerWrite
	heldBytes   int
	arrivals    []time.Duration
	lastRelease time.Duration
	// isFullHold means that releaseDue is maxDelay after lastRelease.
	isFullHold bool
	sample     holdSample
	// suspension is the length of the last one, or zero if the last sample caused none.
	suspension, suspendedUntil time.Duration
	// busyUntil keeps waves going between two that overlap no other write.
	busyUntil time.Duration
	syncCount uint64
	peak      peakCount
	remote    remotePacer
}

// step is the wait before frames are sent or a sync starts.
type step struct {
	due time.Duration
	// lastEnd is when the step last carried commands. isWave means that it did so, or waits to, after a pause.
	lastEnd time.Duration
	isWave  bool
}

// peakCount is the greatest value recorded in the present and the previous peakPeriod.
type peakCount struct {
	periodEnd         time.Duration
	current, previous int
}

func (c *peakCount) record(now time.Duration, count int) {
	if now >= c.periodEnd {
		c.periodEnd, c.current, c.previous = now+peakPeriod, 0, c.current
	}
	c.current = max(c.current, count)
}

// isReachedBy reports whether count shows that all of a fixed set of clients are waiting. A new peak does not.
func (c *peakCount) isReachedBy(count int) bool { return c.previous == c.current && count == c.current }

type holdSample struct{ waveCount, writeCount, lateCount int }

func (p *pacer) now() time.Duration { return time.Since(p.origin) }

// holdWrite adds write to the next wave.
func (e *Engine) holdWrite(write *callerWrite) {
	p := &e.pacer
	now := p.now()
	concurrentCount := e.host.countConcurrentWrites() + len(p.held)
	if concurrentCount > 0 {
		p.busyUntil = now + 2*p.maxDelay
	}
	if len(p.held) == 0 {
		p.releaseDue, p.isFullHold = now, now < p.busyUntil && now >= p.suspendedUntil
		if p.isFullHold {
			p.releaseDue = max(now, p.lastRelease+p.maxDelay)
		} else if concurrentCount >= minWaveWrites {
			p.releaseDue += min(stepDelay, p.maxDelay)
		}
	}
	p.held, p.arrivals = append(p.held, write), append(p.arrivals, now)
	p.heldBytes += write.sizeBytes
	if p.peak.record(now, len(p.held)+e.host.router.callerCount); p.peak.isReachedBy(len(p.held)) {
		p.releaseDue, p.isFullHold = now, false
	}
}

// releaseWrites starts the held writes if they are due, or if a peer's wave has arrived and they are half due.
func (e *Engine) releaseWrites(now time.Duration) bool {
	h, p := e.host, &e.pacer
	isFollowing := h.hasPeerProposals && now >= p.releaseDue-p.maxDelay/2
	if h.hasPeerProposals && len(p.held) == 0 && now >= p.lastRelease+p.maxDelay/2 {
		p.lastRelease = now // The next write joins the peer's next wave.
	}
	h.hasPeerProposals = false
	isDue := p.remote.isWaveDue(now, p.maxDelay, now >= p.releaseDue || isFollowing)
	if len(p.held) == 0 || !isDue && p.heldBytes < waveBytes {
		return false
	}
	if p.isFullHold && p.heldBytes < waveBytes {
		p.judgeHolding(now)
	}
	e.startHeldWrites()
	p.lastRelease = now
	return true
}

func (p *pacer) judgeHolding(now time.Duration) {
	p.sample.waveCount++
	for _, arrival := range p.arrivals {
		if p.sample.writeCount++; arrival > (p.lastRelease+now)/2 {
			p.sample.lateCount++
		}
	}
	minWaves, minWrites := sampleWaves, sampleWrites
	if p.suspension > 0 {
		minWaves, minWrites = repeatedSampleWaves, repeatedSampleWrites
	}
	if p.sample.waveCount < minWaves || p.sample.writeCount < minWrites {
		return
	}
	if p.sample.lateCount*8 < p.sample.writeCount {
		p.suspension = min(max(2*p.suspension, minSuspension), maxSuspension)
	} else {
		p.suspension = 0
	}
	p.suspendedUntil, p.sample = now+p.suspension, holdSample{}
}

func (e *Engine) startHeldWrites() {
	h, p := e.host, &e.pacer
	if combined, savedBytes := e.combiner.combineWrites(p.held); combined != nil {
		h.router.finishedBytes += int64(savedBytes)
		h.StartWrite(combined)
	}
	for _, write := range p.held {
		if write.combined == nil {
			h.StartWrite(&write.Write)
		}
	}
	clear(p.held)
	p.held, p.arrivals, p.heldBytes, p.releaseDue = p.held[:0], p.arrivals[:0], 0, 0
	h.Advance()
}

// emitOutputs releases, ticks, sends and syncs what is due, and sets the alarm for the rest.
func (e *Engine) emitOutputs() {
	h, p := e.host, &e.pacer
	now := p.now()
	hasReleased := e.releaseWrites(now)
	due := e.tickIfDue(now, hasReleased)
	var delay time.Duration
	if h.countConcurrentWrites() >= minWaveWrites {
		delay = computeStepDelay(len(h.peers.writers), p.maxDelay)
	}
	sendDelay := delay
	if p.syncCount != h.persistence.syncCount { // The acknowledgments of a sync are a whole wave already.
		p.syncCount, sendDelay = h.persistence.syncCount, 0
	}
	if h.hasGroupFrames() && e.isSendDue(now, sendDelay) {
		h.sendGroupFrames()
	} else if hasReleased {
		h.sendQueuedFrames()
	}
	if h.CanSync() && e.isStepDue(&p.sync, &h.appenders, now, 2*delay, h.unsyncedBytes, h.unsentBytes == 0) {
		h.StartSync()
	}
	remoteDue := e.emitRemoteFrames(now, hasReleased)
	for _, stepDue := range [...]time.Duration{p.releaseDue, p.send.due, p.sync.due, remoteDue} {
		if stepDue > now {
			due = min(due, stepDue)
		}
	}
	if due != p.alarmDue {
		p.alarmDue = due
		p.alarm.set(due - now)
	}
}

// isSendDue lets a wave's results leave at once. Other frames without commands wait for the acknowledgments of a sync, if one is coming.
func (e *Engine) isSendDue(now, delay time.Duration) bool {
	h := e.host
	isReady := h.unsentBytes > 0 || !h.persistence.isInFlight && h.unsyncedBytes == 0
	return e.isStepDue(&e.pacer.send, &h.proposers, now, delay, h.unsentBytes, isReady)
}

func computeStepDelay(writerCount int, maxDelay time.Duration) time.Duration {
	return max(min(stepDelay, maxDelay), min(time.Duration(writerCount)*stepDelayPerWriter, maxDelay/minStepsPerWave))
}

// isStepDue starts the wait of a step that has none, and ends it once delay has passed or enough bytes wait.
// The step of a wave waits longer, but only until it isReady and its contributors have arrived.
func (e *Engine) isStepDue(s *step, peers *contributors, now, delay time.Duration, waitingBytes int, isReady bool) bool {
	tick, maxDelay := e.host.now, e.pacer.maxDelay
	if s.due == 0 && waitingBytes > 0 {
		s.isWave = now >= s.lastEnd+maxDelay/2
	}
	isWave := s.isWave && !e.host.proposers.isCrowded(tick) && !e.host.appenders.isCrowded(tick)
	if s.due == 0 {
		if s.due = now + delay; isWave {
			s.due = now + max(delay, min(lateStepFactor*delay, maxDelay/4))
		}
	}
	isComplete := isWave && isReady && (waitingBytes == 0 || peers.haveAllArrived(tick))
	if delay > 0 && now < s.due && waitingBytes < stepBytes && !isComplete {
		return false
	}
	if s.due = 0; waitingBytes > 0 {
		s.lastEnd = now
		peers.endStep(tick)
	}
	return true
}

func (e *Engine) handleAlarm() {
	e.update(func() { e.pacer.alarmDue = 0 })
}
