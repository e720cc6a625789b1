package ingest

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// windowSlack is the queueing delay that a full window adds to twice the unloaded commit latency.
	windowSlack = 100 * time.Millisecond
	// backfillWindowSlack is the same for backfill, which should add little delay to live writes.
	backfillWindowSlack = 30 * time.Millisecond
	// maxWindowDelay keeps the commit latency well below the request timeout.
	maxWindowDelay = time.Second
	// The least window is about 40 ms of work for each processor.
	minWindowBytesPerProcessor = 512 << 10
	maxWindowProcessors        = 8
	leastLatencyRiseTime       = 20 * time.Second
	minWindowScale             = 1.0 / 16
)

// commitWindow sizes the bytes of parts that may wait for their commit. More would not
// commit sooner, and would make every request time out (journal/overload.md).
//
// As in TCP's BBR, the size is the recent commit rate times a delay that follows the unloaded
// commit latency. So it adapts to the processors, disks and network of the whole cluster.
// If one leader is the bottleneck, its parts alone fill the window and wait longer than that
// delay; scale then shrinks the window. Shards that commit nothing do not affect scale.
type commitWindow struct {
	minBytes                 int64
	sizeBytes, backfillBytes atomic.Int64
	// submittedBytes is the size of all writes in the engine, finished parts included.
	submittedBytes atomic.Int64

	mutex           sync.Mutex
	unloadedLatency time.Duration // A moving average, like bytesPerSecond.
	bytesPerSecond  float64
	// leastLatency follows unloadedLatency down at once, and up within about leastLatencyRiseTime.
	// It replaces it during an overload, whose onset delays even writes that are alone in the engine.
	leastLatency time.Duration
	scale        float64
	sample       commitSample
}

type commitSample struct {
	start          time.Time
	committedBytes int64
	// byteSeconds sums the size times the latency of writes that committed entirely; completeBytes sums their sizes.
	byteSeconds, completeBytes float64
}

func newCommitWindow(processorCount int) *commitWindow {
	window := &commitWindow{minBytes: int64(min(processorCount, maxWindowProcessors)) * minWindowBytesPerProcessor, scale: 1}
	window.resize()
	return window
}

// submission is one write in the engine.
type submission struct {
	start                     time.Time
	sizeBytes, precedingBytes int64
}

func (w *commitWindow) beginWrite(sizeBytes int64) submission {
	return submission{time.Now(), sizeBytes, w.submittedBytes.Add(sizeBytes) - sizeBytes}
}

func (w *commitWindow) endWrite(write submission, now time.Time, committedBytes int64, isOverloaded bool) {
	otherBytes := max(write.precedingBytes, w.submittedBytes.Add(-write.sizeBytes))
	if committedBytes == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	sample := &w.sample
	sample.committedBytes += committedBytes
	if latency := now.Sub(write.start); committedBytes == write.sizeBytes {
		sample.byteSeconds += float64(committedBytes) * latency.Seconds()
		sample.completeBytes += float64(committedBytes)
		if otherBytes <= 2*w.minBytes { // The average falls faster than it rises, to forget a cold start.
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
		w.unloadedLatency = w.leastLatency
	}
	change := float64(sample.committedBytes)/elapsed.Seconds() - w.bytesPerSecond
	w.bytesPerSecond += max(change/2, change/4)
	if sample.byteSeconds > 0 {
		ratio := 2 * w.computeDelay(windowSlack) * sample.completeBytes / sample.byteSeconds
		w.scale = min(max(w.scale*min(max(ratio, 0.75), 1.5), minWindowScale), 1)
	}
	w.sample = commitSample{start: now}
	w.resize()
}

// computeDelay returns the seconds of commits that fill a window.
func (w *commitWindow) computeDelay(slack time.Duration) float64 {
	return min(2*w.unloadedLatency+slack, maxWindowDelay).Seconds()
}

func (w *commitWindow) resize() {
	w.sizeBytes.Store(int64(w.scale * max(w.bytesPerSecond*w.computeDelay(windowSlack), float64(w.minBytes))))
	w.backfillBytes.Store(int64(w.scale * max(w.bytesPerSecond*w.computeDelay(backfillWindowSlack), float64(w.minBytes/2))))
}
