package replica

import (
	"runtime"
	"time"
)

// In a large cluster, results for many nodes become ready at different times, and each would be a frame.
// So a busy node sends all frames for nodes outside its groups, proposals and results alike, in rounds.
// The interval grows with the number of those nodes, and only if there are enough parts to share frames.
// journal/scale.md has the measurements.
const (
	// remoteDelayPerPeer and remoteDelayPerPartRate are for one core. The latter is multiplied by the parts per second.
	remoteDelayPerPeer     = 5 * time.Millisecond
	remoteDelayPerPartRate = 6 * time.Microsecond
	// maxRemoteWaves limits the interval, in multiples of pacer.maxDelay.
	maxRemoteWaves   = 2
	remoteSampleTime = 500 * time.Millisecond
)

// remotePacer times the rounds of frames in peerTable.remoteQueue. Times count from pacer.origin.
type remotePacer struct {
	interval, due time.Duration
	// The sample began at sampleStart, when peerTable.remotePartCount was startPartCount. peerCount is its largest round.
	sampleStart               time.Duration
	startPartCount, peerCount int
}

// isWaveDue aligns the release of held writes with the rounds. isDue says whether they are due regardless of rounds.
func (p *remotePacer) isWaveDue(now, maxDelay time.Duration, isDue bool) bool {
	return now >= p.due && (isDue || p.interval > maxDelay/2)
}

// emitRemoteFrames sends a round if it is due, and returns when the next one is, or zero if nothing waits for it.
func (e *Engine) emitRemoteFrames(now time.Duration, hasReleased bool) time.Duration {
	h, p := e.host, &e.pacer.remote
	if frameCount := len(h.peers.remoteQueue); frameCount > 0 && (hasReleased || now >= p.due) {
		p.recordRound(now, e.pacer.maxDelay, frameCount, h.peers.remotePartCount)
		h.sendRemoteFrames()
	}
	if len(h.peers.remoteQueue) == 0 && len(e.pacer.held) == 0 {
		return 0
	}
	return p.due
}

func (p *remotePacer) recordRound(now, maxDelay time.Duration, frameCount, totalPartCount int) {
	p.peerCount = max(p.peerCount, frameCount)
	if elapsed := now - p.sampleStart; elapsed >= remoteSampleTime {
		partsPerSecond := float64(totalPartCount-p.startPartCount) / elapsed.Seconds()
		p.interval = computeRemoteInterval(p.peerCount, partsPerSecond, runtime.NumCPU(), maxDelay)
		p.sampleStart, p.startPartCount, p.peerCount = now, totalPartCount, 0
	}
	p.due = now + p.interval
}

func computeRemoteInterval(peerCount int, partsPerSecond float64, coreCount int, maxDelay time.Duration) time.Duration {
	interval := min(time.Duration(peerCount)*remoteDelayPerPeer, time.Duration(partsPerSecond*float64(remoteDelayPerPartRate)))
	return min(interval/time.Duration(coreCount), maxRemoteWaves*maxDelay)
}
