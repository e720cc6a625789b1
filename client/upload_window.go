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
// It admits an attempt once the earlier ones, each counted with at most this attempt's size, leave room in the window.
// On a shared link they send no more than that before it finishes, and one that waits for its answer sends nothing.
// Later attempts do not count, so they cannot starve it.
type uploadWindow struct {
	policy pacing.Policy
	// idleTimeout is how long after the last attempt a measurement stays valid.
	idleTimeout time.Duration

	mutex   sync.Mutex
	uploads []*upload // Running or waiting, in the order of arrival.
	// deliveredBytes is the total of all measured attempts.
	windowBytes, deliveredBytes int64
	releasedAt                  time.Time
	// isSlow means that the last attempt above policy.MinBytes has taken over policy.TargetDuration.
	isSlow bool
}

// upload is an attempt that runs or waits.
type upload struct {
	sizeBytes int64
	// admitted is closed at startedAt, which is zero until then.
	admitted  chan struct{}
	startedAt time.Time
	// At startedAt, the window had this deliveredBytes, and its oldest attempt had run since oldestStartedAt.
	deliveredBytes  int64
	oldestStartedAt time.Time
}

func newUploadWindow(requestTimeout time.Duration) *uploadWindow {
	target := min(requestTimeout/4, maxWindowDuration)
	return &uploadWindow{
		policy:      pacing.Policy{MinBytes: int64(slowLinkBytesPerSecond * target.Seconds()), TargetDuration: target},
		idleTimeout: 4 * target,
	}
}

// admitUpload waits for room. Unless it fails, the caller must call releaseUpload.
func (w *uploadWindow) admitUpload(ctx context.Context, sizeBytes int) (*upload, error) {
	waiting := &upload{sizeBytes: int64(sizeBytes), admitted: make(chan struct{})}
	w.mutex.Lock()
	w.uploads = append(w.uploads, waiting)
	w.admitWaitingLocked(time.Now())
	w.mutex.Unlock()
	select {
	case <-waiting.admitted:
		return waiting, nil
	case <-ctx.Done(): // All attempts have the same ctx, so the window is not used again.
		return nil, context.Cause(ctx)
	}
}

func (w *uploadWindow) admitWaitingLocked(now time.Time) {
	if now.Sub(w.releasedAt) > w.idleTimeout {
		w.windowBytes = w.policy.MinBytes
	}
	oldestStartedAt := now
	for _, other := range w.uploads {
		if !other.startedAt.IsZero() && other.startedAt.Before(oldestStartedAt) {
			oldestStartedAt = other.startedAt
		}
	}
	for index, waiting := range w.uploads {
		if waiting.startedAt.IsZero() && w.hasRoomLocked(w.uploads[:index], waiting.sizeBytes) {
			waiting.startedAt, waiting.oldestStartedAt, waiting.deliveredBytes = now, oldestStartedAt, w.deliveredBytes
			close(waiting.admitted)
		}
	}
}

func (w *uploadWindow) hasRoomLocked(earlier []*upload, sizeBytes int64) bool {
	freeBytes := w.windowBytes
	for _, other := range earlier {
		if freeBytes -= min(other.sizeBytes, sizeBytes); freeBytes <= 0 {
			return false
		}
	}
	return true
}

// releaseUpload ends an attempt. isDelivered means that all of its bytes have crossed the link.
func (w *uploadWindow) releaseUpload(ended *upload, isDelivered bool, now time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.uploads = slices.DeleteFunc(w.uploads, func(other *upload) bool { return other == ended })
	if isDelivered {
		w.deliveredBytes += ended.sizeBytes
	}
	elapsed, transferredBytes := now.Sub(ended.startedAt), w.deliveredBytes-ended.deliveredBytes
	isSlow := elapsed > w.policy.TargetDuration
	if isSlow {
		w.windowBytes = w.policy.ResizeWindow(w.windowBytes, transferredBytes, elapsed)
	} else { // transferredBytes includes attempts that began before this one.
		w.windowBytes = max(w.windowBytes, w.policy.ResizeWindow(w.windowBytes, transferredBytes, now.Sub(ended.oldestStartedAt)))
		if isDelivered { // Its own rate is a lower bound, however long the oldest attempt has been silent.
			w.windowBytes = w.policy.ResizeWindow(w.windowBytes, ended.sizeBytes, elapsed)
		}
	}
	if isSlow || isDelivered {
		w.releasedAt = now
		if ended.sizeBytes > w.policy.MinBytes {
			w.isSlow = isSlow
		}
	}
	w.admitWaitingLocked(now)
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
