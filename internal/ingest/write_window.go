package ingest

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// windowSlack is the queueing delay that a full write window adds to twice the unloaded commit latency.
	windowSlack = 100 * time.Millisecond
	// backfillWindowSlack is the same for backfill, which should add little delay to live writes.
	backfillWindowSlack = 30 * time.Millisecond
	// maxWindowDelay keeps the commit latency well below the request timeout.
	maxWindowDelay = time.Second
	// The least write window is about 40 ms of work for each core.
	minWindowBytesPerCore = 512 << 10
	maxWindowCores        = 8
	leastLatencyRiseTime  = 20 * time.Second
	minWindowScale        = 1.0 / 16
	// Shedding normally brings the commit latency far below congestedLatency. If it does not, the refused bodies themselves fill the network.
	congestedLatency = 500 * time.Millisecond
)

// writeWindow sizes the bytes of parts that may wait for their commit. More would not
// commit sooner, and would make every request time out (journal/overload.md).
//
// As in TCP's BBR, the size is the recent commit rate times a delay that follows the unloaded
// commit latency. So it adapts to the processors, disks and network of the whole cluster.
// If one leader is the bottleneck, its parts alone fill the write window and wait longer than that
// delay; scale then shrinks the write window. If one shard is, shardScale shrinks only the limit
// per shard. Shards that commit nothing affect neither.
type writeWindow struct {
	minBytes                             int64
	sizeBytes, backfillBytes, shardBytes atomic.Int64
	// submittedBytes is the size of all writes in the engine, finished parts included.
	submittedBytes atomic.Int64

	mutex           sync.Mutex
	unloadedLatency time.Duration // A moving average, like bytesPerSecond.
	bytesPerSecond  float64
	// leastLatency follows unloadedLatency down at once, and up within about leastLatencyRiseTime.
	// It replaces it during an overload, whose onset delays even writes that are alone in the engine.
	leastLatency      time.Duration
	scale, shardScale float64
	sample            commitSample
	// cutTime is when an overload last halved unloadedLatency. Earlier writes waited in a larger write window,
	// so their latency says nothing about the scales.
	cutTime time.Time
	// slowShare is the moving share of the commits that took longer than congestedLatency.
	slowShare float64
}

type commitSample struct {
	start          time.Time
	committedBytes int64
	// Writes that committed entirely, without and with a shard that had more than its share.
	ordinary, busy latencySample
}

// latencySample weighs latencies by size.
type latencySample struct{ byteSeconds, sizeBytes float64 }

// adjustScale returns a scale that brings the mean latency toward twice delay, which is in seconds.
func (s latencySample) adjustScale(scale, delay float64) float64 {
	ratio := 1.1 // Without writes, a limit slowly recovers.
	if s.byteSeconds > 0 {
		ratio = 2 * delay * s.sizeBytes / s.byteSeconds
	}
	return min(max(scale*min(max(ratio, 0.75), 1.5), minWindowScale), 1)
}

func newWriteWindow(coreCount int) *writeWindow {
	window := &writeWindow{minBytes: int64(min(coreCount, maxWindowCores)) * minWindowBytesPerCore, scale: 1, shardScale: 1}
	window.resize()
	return window
}

// submission is one write in the engine.
type submission struct {
	start                     time.Time
	sizeBytes, precedingBytes int64
	hasBusyShard              bool
}

func (w *writeWindow) beginWrite(sizeBytes int64, hasBusyShard bool) submission {
	return submission{time.Now(), sizeBytes, w.submittedBytes.Add(sizeBytes) - sizeBytes, hasBusyShard}
}

func (w *writeWindow) endWrite(write submission, now time.Time, committedBytes int64, isOverloaded bool) {
	otherBytes := max(write.precedingBytes, w.submittedBytes.Add(-write.sizeBytes))
	if committedBytes == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	sample := &w.sample
	sample.committedBytes += committedBytes
	if latency := now.Sub(write.start); committedBytes == write.sizeBytes {
		latencies := &sample.ordinary
		if write.hasBusyShard {
			latencies = &sample.busy
		}
		if write.start.After(w.cutTime) {
			latencies.byteSeconds += float64(committedBytes) * latency.Seconds()
			latencies.sizeBytes += float64(committedBytes)
		}
		w.slowShare *= 15.0 / 16
		if latency > congestedLatency {
			w.slowShare += 1.0 / 16
		}
		// A node with a share of a core is overloaded by less than minBytes, so during an overload a write must be nearly alone.
		maxOtherBytes := 2 * w.minBytes
		if isOverloaded {
			maxOtherBytes = w.minBytes / 8
		}
		if otherBytes <= maxOtherBytes { // The average falls faster than it rises, to forget a cold start.
			w.unloadedLatency += min((latency-w.unloadedLatency)/2, (latency-w.unloadedLatency)/8)
		}
	}
	// A shorter sample would mistake one group commit for the rate. A stall is one long sample, so it changes little.
	elapsed := now.Sub(sample.start)
	if elapsed < w.unloadedLatency+windowSlack {
		return
	}
	rise := float64(w.unloadedLatency-w.leastLatency) * min(elapsed, time.Second).Seconds() / leastLatencyRiseTime.Seconds()
	w.leastLatency = min(w.leastLatency+time.Duration(rise), w.unloadedLatency)
	if isOverloaded {
		if w.unloadedLatency > 2*w.leastLatency {
			w.cutTime = now
			sample.ordinary, sample.busy = latencySample{}, latencySample{}
		}
		w.unloadedLatency = w.leastLatency
	}
	change := float64(sample.committedBytes)/elapsed.Seconds() - w.bytesPerSecond
	w.bytesPerSecond += max(change/2, change/4)
	w.scale = sample.ordinary.adjustScale(w.scale, w.computeDelay(windowSlack))
	w.shardScale = sample.busy.adjustScale(w.shardScale, w.computeDelay(windowSlack))
	w.sample = commitSample{start: now}
	w.resize()
}

// isCongested reports whether most recent commits were slow.
func (w *writeWindow) isCongested() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.slowShare > 0.5 && time.Since(w.sample.start) < maxRefusalDelay
}

// computeDelay returns the seconds of commits that fill a write window.
func (w *writeWindow) computeDelay(slack time.Duration) float64 {
	return min(2*w.unloadedLatency+slack, maxWindowDelay).Seconds()
}

func (w *writeWindow) resize() {
	unscaledBytes := max(w.bytesPerSecond*w.computeDelay(windowSlack), float64(w.minBytes))
	w.sizeBytes.Store(int64(w.scale * unscaledBytes))
	w.shardBytes.Store(int64(max(w.shardScale, w.scale/shardShareDivisor) * unscaledBytes))
	w.backfillBytes.Store(int64(w.scale * max(w.bytesPerSecond*w.computeDelay(backfillWindowSlack), float64(w.minBytes/2))))
}
