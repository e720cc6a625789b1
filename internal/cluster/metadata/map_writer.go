package metadata

import (
	"errors"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/sys/fatal"
)

// errUnchanged ends an update that has nothing to write.
var errUnchanged = errors.New("the cluster map is unchanged")

// mapWriter commits changes of the map. Those that arrive during one commit share the next version.
type mapWriter struct {
	loadMap func() *Map
	// commitMap makes an encoded map durable, and the result of loadMap.
	commitMap func(*Map) error

	queueMutex sync.Mutex
	queue      []*queuedChange

	// commitMutex serializes commits, and guards lastVersion and each queuedChange.err.
	commitMutex sync.Mutex
	// lastVersion is the version of the last attempted write. A write with an
	// unknown outcome may still commit, so its version is never used again.
	lastVersion uint64
}

type queuedChange struct {
	apply func(next *Map) error
	err   error
}

// update returns once the result of change is committed. change may modify its argument, and has no effect if it fails.
func (w *mapWriter) update(change func(next *Map) error) error {
	queued := &queuedChange{apply: change}
	w.queueMutex.Lock()
	w.queue = append(w.queue, queued)
	w.queueMutex.Unlock()

	w.commitMutex.Lock()
	defer w.commitMutex.Unlock()
	defer fatal.ExitOnPanic()
	w.commitQueue()
	if errors.Is(queued.err, errUnchanged) {
		return nil
	}
	return queued.err
}

func (w *mapWriter) commitQueue() {
	w.queueMutex.Lock()
	changes := w.queue
	w.queue = nil
	w.queueMutex.Unlock()

	current := w.loadMap()
	next := current
	for _, change := range changes {
		changed := next.clone()
		if next == current {
			changed.Version = max(current.Version, w.lastVersion) + 1
		}
		change.err = change.apply(changed)
		if change.err == nil {
			change.err = changed.validate()
		}
		if change.err == nil {
			next = changed
		}
	}
	if next == current {
		return
	}
	next.BaseVersion = current.Version
	next.encode()
	w.lastVersion = next.Version
	err := w.commitMap(next)
	if err != nil {
		for _, change := range changes { // A refusal may rest on an earlier change of this version.
			change.err = err
		}
	}
}
