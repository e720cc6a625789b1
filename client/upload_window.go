package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/pacing"
)

const (
	// slowLinkBytesPerSecond, 256 kbit/s, is the rate that a client assumes until it has measured one.
	slowLinkBytesPerSecond = 32_000
	// maxWindowDuration stays well below the nodes' timeouts for an upload, whatever Config.RequestTimeout is.
	maxWindowDuration = 15 * time.Second
)

// uploadWindow limits the bytes of concurrent attempts, so that they finish in turn on a slow link instead of timing out together.
// It admits them in the order of their arrival, and one of any size if no other runs.
type uploadWindow struct {
	policy pacing.Policy
	// idleTimeout is how long after the last attempt a measurement stays valid.
	idleTimeout time.Duration
	// admission is held by the first waiting attempt, which released wakes.
	admission, released chan struct{}

	mutex   sync.Mutex
	running []*upload // Oldest first.
	// deliveredBytes is the total of all measured attempts.
	windowBytes, runningBytes, deliveredBytes int64
	releasedAt                                time.Time
	// isSlow means that the last attempt above policy.MinBytes has taken over policy.TargetDuration.
	isSlow bool
}

// upload is an admitted attempt.
type upload struct {
	sizeBytes int64
	startedAt time.Time
	// At startedAt, the window had this deliveredBytes, and its oldest attempt had run since oldestStartedAt.
	deliveredBytes  int64
	oldestStartedAt time.Time
}

func newUploadWindow(requestTimeout time.Duration) *uploadWindow {
	target := min(requestTimeout/4, maxWindowDuration)
	return &uploadWindow{
		policy:      pacing.Policy{MinBytes: int64(slowLinkBytesPerSecond * target.Seconds()), TargetDuration: target},
		idleTimeout: 4 * target, admission: make(chan struct{}, 1), released: make(chan struct{}, 1),
	}
}

// admitUpload waits for room. Unless it fails, the caller must call releaseUpload.
func (w *uploadWindow) admitUpload(ctx context.Context, sizeBytes int) (*upload, error) {
	w.admission <- struct{}{} // Its holder has the same ctx.
	defer func() { <-w.admission }()
	for {
		if admitted := w.tryAdmitUpload(int64(sizeBytes), time.Now()); admitted != nil {
			return admitted, nil
		}
		select {
		case <-w.released:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (w *uploadWindow) tryAdmitUpload(sizeBytes int64, now time.Time) *upload {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now.Sub(w.releasedAt) > w.idleTimeout {
		w.windowBytes = w.policy.MinBytes
	}
	if len(w.running) > 0 && w.runningBytes+sizeBytes > w.windowBytes {
		return nil
	}
	admitted := &upload{sizeBytes: sizeBytes, startedAt: now, deliveredBytes: w.deliveredBytes}
	w.running = append(w.running, admitted)
	w.runningBytes += sizeBytes
	admitted.oldestStartedAt = w.running[0].startedAt
	return admitted
}

// releaseUpload ends an attempt. isDelivered means that all of its bytes have crossed the link.
func (w *uploadWindow) releaseUpload(ended *upload, isDelivered bool, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.running = slices.DeleteFunc(w.running, func(other *upload) bool { return other == ended })
	w.runningBytes -= ended.sizeBytes
	if isDelivered {
		w.deliveredBytes += ended.sizeBytes
	}
	elapsed, transferredBytes := now.Sub(ended.startedAt), w.deliveredBytes-ended.deliveredBytes
	isSlow := elapsed > w.policy.TargetDuration
	if isSlow {
		w.windowBytes = w.policy.ResizeWindow(w.windowBytes, transferredBytes, elapsed)
	} else { // transferredBytes includes attempts that began before this one.
		w.windowBytes = max(w.windowBytes, w.policy.ResizeWindow(w.windowBytes, transferredBytes, now.Sub(ended.oldestStartedAt)))
	}
	if isSlow || isDelivered {
		w.releasedAt = now
		if ended.sizeBytes > w.policy.MinBytes {
			w.isSlow = isSlow
		}
	}
	select {
	case w.released <- struct{}{}:
	default:
	}
}

// estimateDrainDuration returns how long a body of sizeBytes may still be in transit once its connection has accepted it.
// A tunnel or proxy before a slow link can buffer all of it.
func (w *uploadWindow) estimateDrainDuration(sizeBytes int) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isSlow {
		return 0
	}
	return time.Duration(sizeBytes) * (time.Second / slowLinkBytesPerSecond)
}
