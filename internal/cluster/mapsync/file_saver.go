package mapsync

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// saveStallTimeout is how long a caller waits for one round of writes.
const saveStallTimeout = 3 * time.Second

// ErrSaveStalled reports a disk that has not finished a write of the map in time.
var ErrSaveStalled = fmt.Errorf("saving the cluster map has taken over %v", saveStallTimeout)

// fileSaver writes the cache's files in the background, so that a stalled disk delays no newer map.
// Only the latest content of a file is written. It is safe for concurrent use.
type fileSaver struct {
	fileSystem vfs.FS
	directory  string
	logger     *slog.Logger

	mutex sync.Mutex
	// unsaved holds the contents that no round has taken yet, or whose write has failed, by file name.
	unsaved map[string][]byte
	// queued starts once running has ended.
	running, queued *saveRound
}

// saveRound writes the files that were unsaved at its start. err is valid once done is closed.
type saveRound struct {
	startTime time.Time
	done      chan struct{}
	err       error
}

// save queues the content of a file.
func (s *fileSaver) save(name string, content []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsaved[name] = content
	s.queueRoundLocked()
}

// flush returns nil once every content that was queued before the call is durable. It repeats failed writes.
func (s *fileSaver) flush(ctx context.Context) error {
	s.mutex.Lock()
	if s.running == nil && len(s.unsaved) == 0 {
		s.mutex.Unlock()
		return nil
	}
	awaited := s.queueRoundLocked()
	deadline := s.running.startTime.Add(saveStallTimeout)
	s.mutex.Unlock()
	select {
	case <-awaited.done:
		return awaited.err
	case <-time.After(time.Until(deadline)):
		return ErrSaveStalled
	case <-ctx.Done():
		return ctx.Err()
	}
}

// isStalled reports whether the running round has exceeded saveStallTimeout.
func (s *fileSaver) isStalled() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.running != nil && time.Since(s.running.startTime) > saveStallTimeout
}

// queueRoundLocked returns a round that covers the present contents of unsaved.
func (s *fileSaver) queueRoundLocked() *saveRound {
	if s.queued == nil {
		s.queued = &saveRound{done: make(chan struct{})}
	}
	round := s.queued
	if s.running == nil {
		s.startRoundLocked()
	}
	return round
}

func (s *fileSaver) startRoundLocked() {
	s.running, s.queued = s.queued, nil
	if s.running != nil {
		s.running.startTime = time.Now()
		go s.runRound(s.running, s.unsaved)
		s.unsaved = map[string][]byte{}
	}
}

func (s *fileSaver) runRound(round *saveRound, contents map[string][]byte) {
	// mapFileName sorts before identityFileName, and is preferred at the start, so it is never the older copy.
	for _, name := range slices.Sorted(maps.Keys(contents)) {
		err := vfs.WriteFileAtomically(s.fileSystem, filepath.Join(s.directory, name), contents[name])
		if err != nil && (name == mapFileName || name == identityFileName) {
			err = errors.Join(err, raiseStoredFormat(s.fileSystem, filepath.Join(s.directory, name), contents[name]))
		}
		if err != nil {
			s.logger.Warn("cannot save a file of the data directory", "file", name, "error", err)
			round.err = errors.Join(round.err, err)
		} else {
			delete(contents, name)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.Copy(contents, s.unsaved)
	s.unsaved = contents
	close(round.done)
	s.startRoundLocked()
}

// retryFailedSaves repeats failed writes until ctx ends. The next save may be days away.
func (s *fileSaver) retryFailedSaves(ctx context.Context) {
	for rpc.Sleep(ctx, saveStallTimeout) {
		_ = s.flush(ctx) // The round logs its failure.
	}
}
