package replica

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
)

// journal/slow-nodes.md has the measurements.
const (
	// A peer is late while its latency is at least minLateTicks plus lateFactor times the median of the other peers.
	// The comparison keeps a long distance between all nodes, or an overload of all, from making any of them late.
	minLateTicks = 3
	lateFactor   = 3
	// No peer is late for overloadTicks after that median has exceeded maxReferenceTicks. Overloaded nodes gain nothing
	// from each other's shards, and their latencies vary tenfold from one second to the next.
	maxReferenceTicks = 4
	overloadTicks     = 3 * ticksPerSecond
	// A peer is slow once it has been late for slowScoreLimit more ticks than it has not. Ticks at twice that latency count twice.
	slowScoreLimit = 30
	// maxHoldTicks is how long the answer to a probe waits for a heartbeat or a response whose frame it can share.
	maxHoldTicks = HeartbeatTicks + 1
	// largeFrameTicks is the transit time from which a frame explains a late answer. It would delay any other leader as much.
	largeFrameTicks = 8
	// probeExpiryTicks is how long a measurement counts after the last probe, and a peer's verdict after its last record.
	probeExpiryTicks = ticksPerSecond
	// A peer's mean latency rises and falls with these time constants. The nodes recover from an overload one by one, and
	// the slow fall keeps the last ones from being late. A latency counts up to maxAveragedTicks, so that a pause is soon forgotten.
	riseTicks, fallTicks = float64(ticksPerSecond), float64(4 * ticksPerSecond)
	maxAveragedTicks     = ticksPerSecond
	// The election timeout grows by extraElectionFactor times the common latency above minLateTicks, up to maxExtraElectionTicks.
	extraElectionFactor   = 8
	maxExtraElectionTicks = 5 * ElectionTicks
	// It grows by overloadElectionTicks at once when an overload begins, during which single nodes fall silent for over a second.
	overloadElectionTicks = 2 * ElectionTicks
)

// latencyMonitor measures how long each node that shares a shard with this one takes to receive a frame, sync and answer, and so
// finds the slow ones. That covers their CPU, disk and network, whether they lead or follow. A node cannot measure this for
// itself: it sees neither the time that its input waits in sockets, nor whether the other nodes are as slow.
//
// Latencies are in this node's ticks, so its own pauses count against nobody. The probes share the frames of heartbeats.
type latencyMonitor struct {
	*groupSet
	persistence *persistence

	peers  []*peerLatency
	byNode map[topology.NodeID]*peerLatency
	// slowNodes is this node's verdict.
	slowNodes []topology.NodeID
	// accusedTick is the last tick at which a peer's verdict named this node.
	accusedTick uint64
	probeCount  uint64
	// commonTicks is the mean over time of the median peer's latency.
	commonTicks float64
	// overloadExpiry is the tick until which no peer is late.
	overloadExpiry uint64
	// answeredOverloadExpiry is overloadExpiry as of the last answer to a probe. So a node that is cut off infers no overload.
	answeredOverloadExpiry uint64
	// referenceTicks is scratch space for the latencies of all measured peers.
	referenceTicks []float64
}

// peerLatency is the state of the probes in both directions between this node and one peer.
type peerLatency struct {
	node topology.NodeID

	// probeID is the unanswered probe, or zero. It is repeated until its answer arrives, and counts from probeTick.
	probeID, probeTick uint64
	// nextProbeTick limits the probes to one per heartbeat interval.
	nextProbeTick uint64
	// sampleTicks is the latency of the last answered probe, if hasSample.
	sampleTicks uint64
	hasSample   bool
	meanTicks   float64
	slowScore   uint64

	// echoID is the peer's latest probe. It is answered once WAL frame echoSyncCount is durable, which it has been since echoTick.
	echoID, echoSyncCount, echoTick uint64
	isEchoPending, isEchoReady      bool

	// transitTick is when the first bytes of an incomplete frame were noticed, or zero.
	transitTick      uint64
	largeFrameExpiry uint64

	// slowNodes is the peer's verdict, which counts until verdictExpiry.
	slowNodes     []topology.NodeID
	verdictExpiry uint64
}

// estimateLatency includes the age of an unanswered probe, so that a stall shows before it ends.
func (p *peerLatency) estimateLatency(now uint64) uint64 {
	if p.probeID == 0 {
		return p.sampleTicks
	}
	return max(p.sampleTicks, max(now-p.probeTick, maxHoldTicks+1)-maxHoldTicks-1)
}

func (m *latencyMonitor) isMeasured(p *peerLatency) bool {
	return m.now < p.nextProbeTick+probeExpiryTicks && (p.hasSample || p.estimateLatency(m.now) > 0)
}

func (m *latencyMonitor) findOrAddPeer(node topology.NodeID) *peerLatency {
	p := m.byNode[node]
	if p == nil {
		p = &peerLatency{node: node}
		m.byNode[node] = p
		m.peers = append(m.peers, p)
	}
	return p
}

// probe measures node. The caller is sending it a frame anyway, or needs the measurement enough to send one.
func (m *latencyMonitor) probe(node topology.NodeID) {
	if !m.options.Format.Allows(topology.Format6) {
		return
	}
	p := m.findOrAddPeer(node)
	if m.now < p.nextProbeTick {
		if p.isEchoReady {
			m.sendRecord(p)
		}
		return
	}
	if m.now >= p.nextProbeTick+probeExpiryTicks { // The earlier measurements are out of date.
		p.probeID, p.sampleTicks, p.hasSample = 0, 0, false
	}
	p.nextProbeTick = m.now + HeartbeatTicks
	if p.probeID == 0 {
		m.probeCount++
		// The incarnation keeps an answer to an earlier process from matching.
		p.probeID = m.probeCount<<8 | m.options.WAL.Incarnation&0xff
		p.probeTick = m.now
	}
	m.sendRecord(p)
}

func (m *latencyMonitor) sendRecord(p *peerLatency) {
	record := frame.LatencyProbe{ID: p.probeID, IsReceivingLargeFrame: m.now < p.largeFrameExpiry}
	if m.canSucceedLeaders() {
		record.SlowNodes = m.slowNodes
	}
	m.updateEcho(p)
	if p.isEchoReady {
		record.EchoID, record.HoldTicks = p.echoID, m.now-p.echoTick
		p.isEchoPending, p.isEchoReady = false, false
	}
	m.outbox.AddLatencyProbe(p.node, &record)
}

// canSucceedLeaders reports whether this node's disk has just worked. An idle node does not know that its disk is full,
// and an election without WAL space would leave a shard without even a slow leader.
func (m *latencyMonitor) canSucceedLeaders() bool {
	return !m.config.IsCampaignDisabled && m.now < m.persistence.lastSyncTick+diskProbeTicks
}

// updateEcho notes when everything that preceded the peer's probe is durable. A disk that fails is not slow, and has its own rule.
func (m *latencyMonitor) updateEcho(p *peerLatency) {
	disk := m.persistence
	if p.isEchoPending && !p.isEchoReady && (disk.syncCount >= p.echoSyncCount || !disk.isInFlight && !disk.canSync() || disk.failure != nil) {
		p.isEchoReady = true
		p.echoTick = m.now
	}
}

func (m *latencyMonitor) handleProbe(from topology.NodeID, record *frame.LatencyProbe) {
	p := m.findOrAddPeer(from)
	if record.ID != 0 && (record.ID != p.echoID || !p.isEchoPending && m.now >= p.echoTick+2*maxHoldTicks) { // The first answer may be lost.
		p.echoID, p.echoSyncCount = record.ID, m.persistence.startCount+1
		p.isEchoPending, p.isEchoReady = true, false
	}
	if record.EchoID != 0 && record.EchoID == p.probeID {
		elapsedTicks := m.now - p.probeTick
		p.sampleTicks, p.hasSample = elapsedTicks-min(elapsedTicks, record.HoldTicks), true
		p.probeID = 0
		m.answeredOverloadExpiry = m.overloadExpiry
	}
	if record.IsReceivingLargeFrame {
		p.restartMeasurement(m.now)
	}
	p.slowNodes, p.verdictExpiry = record.SlowNodes, m.now+probeExpiryTicks
	if slices.Contains(record.SlowNodes, m.options.Node) {
		m.accusedTick = m.now
	}
}

func (p *peerLatency) restartMeasurement(now uint64) {
	p.probeTick, p.sampleTicks, p.slowScore = now, 0, 0
}

// recordProgress notes that part of a frame has arrived from node.
func (m *latencyMonitor) recordProgress(node topology.NodeID) {
	switch p := m.byNode[node]; {
	case p == nil:
	case p.transitTick == 0:
		p.transitTick = m.now
	case m.now >= p.transitTick+largeFrameTicks:
		p.largeFrameExpiry = m.now + largeFrameTicks
		p.restartMeasurement(m.now)
	}
}

// recordFrame notes that a whole frame has arrived from node.
func (m *latencyMonitor) recordFrame(node topology.NodeID) {
	if p := m.byNode[node]; p != nil {
		p.transitTick = 0
	}
}

// handleDisconnect forgets the measurements of node, whose next process may be as fast as any.
func (m *latencyMonitor) handleDisconnect(node topology.NodeID) {
	if p := m.byNode[node]; p != nil {
		*p = peerLatency{node: node, meanTicks: p.meanTicks}
	}
}

// tick precedes the increment of the clock, so that an answer counts as ready from the tick in which its sync ended.
func (m *latencyMonitor) tick() {
	m.updateElectionTimeout()
	m.referenceTicks = m.referenceTicks[:0]
	for _, p := range m.peers {
		m.updateEcho(p)
		if p.isEchoReady && m.now >= p.echoTick+maxHoldTicks {
			m.sendRecord(p)
		}
		if !m.isMeasured(p) {
			p.meanTicks = updateMean(p.meanTicks, 0)
		} else {
			p.meanTicks = updateMean(p.meanTicks, float64(p.estimateLatency(m.now)))
			m.referenceTicks = append(m.referenceTicks, p.estimateReference(m.now))
		}
	}
	slices.Sort(m.referenceTicks)
	m.slowNodes = m.slowNodes[:0]
	for _, p := range m.peers {
		if lateness := m.measureLateness(p); lateness > 0 {
			p.slowScore = min(p.slowScore+lateness, 2*slowScoreLimit)
		} else if p.slowScore > 0 {
			p.slowScore--
		}
		if p.slowScore >= slowScoreLimit {
			m.slowNodes = append(m.slowNodes, p.node)
		}
	}
}

// updateMean returns mean after one more tick with latencyTicks.
func updateMean(mean, latencyTicks float64) float64 {
	difference := min(latencyTicks, float64(maxAveragedTicks)) - mean
	return mean + max(difference/riseTicks, difference/fallTicks)
}

// updateElectionTimeout extends the timeout while most peers answer late. Silence is then no sign of a failure, and elections only add load.
// Unanswered probes do not count, so that a node that is cut off steps down as soon as ever.
func (m *latencyMonitor) updateElectionTimeout() {
	samples := m.referenceTicks[:0]
	for _, p := range m.peers {
		if m.isMeasured(p) && p.hasSample {
			samples = append(samples, float64(p.sampleTicks))
		}
	}
	medianTicks := 0.0
	if len(samples) >= 2 {
		slices.Sort(samples)
		medianTicks = samples[(len(samples)-1)/2]
	}
	m.commonTicks = updateMean(m.commonTicks, medianTicks)
	m.config.ExtraElectionTicks = m.computeCommonExtraTicks()
	if m.isOverloaded() {
		m.config.ExtraElectionTicks = max(m.config.ExtraElectionTicks, overloadElectionTicks)
	}
}

func (m *latencyMonitor) computeCommonExtraTicks() uint64 {
	return min(uint64(extraElectionFactor*max(0, m.commonTicks-minLateTicks)), maxExtraElectionTicks)
}

// computeExtraSilenceTicks extends the threshold of the failure detector as soon as most peers answer later than within a tick.
// That precedes isOverloaded, because the first nodes stall within a second of the start of a burst.
func (m *latencyMonitor) computeExtraSilenceTicks() uint64 {
	if len(m.referenceTicks) < 2 {
		return 0
	}
	return uint64(extraElectionFactor * max(0, m.findMedianReference()-1))
}

// findMedianReference returns the lower median of the peers other than a late one, which is above it. It requires two measured peers.
func (m *latencyMonitor) findMedianReference() float64 {
	return m.referenceTicks[(len(m.referenceTicks)-2)/2]
}

// isOverloaded reports whether most peers have recently been late at the same time, while answers still arrived.
func (m *latencyMonitor) isOverloaded() bool { return m.now < m.answeredOverloadExpiry }

// estimateReference rises at once and falls gradually, so that one fast answer of an overloaded peer makes no other one late.
func (p *peerLatency) estimateReference(now uint64) float64 {
	return max(p.meanTicks, float64(p.estimateLatency(now))-1) // Even the fastest answer may span a tick.
}

// measureLateness returns 0 unless p is late, and 2 if its latency is twice what that takes.
func (m *latencyMonitor) measureLateness(p *peerLatency) uint64 {
	if !m.isMeasured(p) || len(m.referenceTicks) < 2 {
		return 0
	}
	medianTicks := m.findMedianReference()
	if medianTicks > maxReferenceTicks {
		m.overloadExpiry = m.now + overloadTicks
	}
	if m.now < m.overloadExpiry {
		return 0
	}
	return min(p.estimateLatency(m.now)/(m.findLatencyFloor()+uint64(lateFactor*medianTicks)), 2)
}

// findLatencyFloor returns the least latency that can be late. An idle node advances its clock by a whole heartbeat interval at once.
func (m *latencyMonitor) findLatencyFloor() uint64 {
	if m.now >= m.persistence.lastSyncTick+IdleDelayTicks {
		return minLateTicks + HeartbeatTicks
	}
	return minLateTicks
}

// mayBeLate reports whether node would be late beside the fastest possible peers.
func (m *latencyMonitor) mayBeLate(node topology.NodeID) bool {
	p := m.byNode[node]
	return p != nil && m.isMeasured(p) && (p.slowScore > 0 || p.estimateLatency(m.now) >= m.findLatencyFloor())
}

// findsSlow reports whether the verdict of observer, which may be this node, names node.
func (m *latencyMonitor) findsSlow(observer, node topology.NodeID) bool {
	if observer == m.options.Node {
		return m.canSucceedLeaders() && slices.Contains(m.slowNodes, node)
	}
	p := m.byNode[observer]
	return p != nil && m.now < p.verdictExpiry && slices.Contains(p.slowNodes, node)
}
