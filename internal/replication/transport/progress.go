package transport

import (
	"io"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// A ProgressReceiver is told at most once per progressInterval, and after at least progressBytes.
const (
	progressInterval = 25 * time.Millisecond
	progressBytes    = 16 << 10
)

// ProgressReceiver is a Receiver that also learns of frames that are still arriving, which can take seconds on a slow link.
type ProgressReceiver interface {
	// HandleProgress reports that bytes of frames keep arriving from peer.
	HandleProgress(peer topology.NodeID)
}

// progressReader reads the socket of a frame connection.
type progressReader struct {
	source          io.Reader
	peer            *peer
	unreportedBytes int
	nextReport      time.Time
}

func (r *progressReader) Read(dst []byte) (int, error) {
	count, err := r.source.Read(dst)
	r.peer.liveness.readCount.Add(1)
	r.unreportedBytes += count
	if r.unreportedBytes >= progressBytes {
		r.unreportedBytes = 0
		if now := time.Now(); now.After(r.nextReport) {
			r.nextReport = now.Add(progressInterval)
			r.peer.reportProgress()
		}
	}
	return count, err
}

func (remote *peer) reportProgress() {
	receiver := remote.transport.receiver.Load()
	if receiver == nil {
		return
	}
	if observer, isObserver := (*receiver).(ProgressReceiver); isObserver {
		remote.receiveMutex.Lock()
		defer remote.receiveMutex.Unlock()
		observer.HandleProgress(remote.node)
	}
}
