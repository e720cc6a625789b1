package main

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// coresPerGroup is the unit of pinning. Small jobs share a group instead of getting one core each,
	// so that they can burst, and so that servers do not size themselves for a single core.
	coresPerGroup = 2
	slotsPerCore  = 2
	slotsPerGroup = coresPerGroup * slotsPerCore
	// priorityOffset is the byte of priority 0 in the lock file. It exceeds the number of slots of any machine.
	priorityOffset = 1 << 20
	pollInterval   = 50 * time.Millisecond
)

// queue is one process's handle of a queue whose whole state is in byte-range locks of one empty file, so that a killed process leaves nothing behind.
// A running job has a write lock on the bytes of its slots. A waiting process has a read lock on the byte of its next job's priority.
type queue struct {
	cores []int
	file  *os.File
}

// reservation holds slots until release is called.
type reservation struct {
	cores []int
	file  *os.File
}

// openQueue opens the queue of the processes with the same user and CPU affinity.
func openQueue() (*queue, error) {
	var affinity unix.CPUSet
	if err := unix.SchedGetaffinity(0, &affinity); err != nil {
		return nil, fmt.Errorf("sched_getaffinity: %w", err)
	}
	var cores []int
	for core := 0; len(cores) < affinity.Count(); core++ {
		if affinity.IsSet(core) {
			cores = append(cores, core)
		}
	}
	name := fmt.Sprintf("sensorlog-schedule-%d-%08x.lock", os.Getuid(), crc32.ChecksumIEEE(fmt.Append(nil, cores)))
	return newQueue(filepath.Join(os.TempDir(), name), cores)
}

func newQueue(path string, cores []int) (*queue, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	return &queue{cores, file}, err
}

// reserveCores waits until no other process waits with a higher priority, and the requested slots are free, or all on a smaller machine.
// The process keeps its position in the queue until its next call or leave, so that no job of lower priority starts in between.
func (q *queue) reserveCores(requested demand) (*reservation, error) {
	position := priorityOffset + requested.priority
	err := errors.Join(
		lockRange(q.file, unix.F_RDLCK, position, 1),
		lockRange(q.file, unix.F_UNLCK, 0, position), lockRange(q.file, unix.F_UNLCK, position+1, 0))
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(q.file.Name(), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	// The random delay keeps two processes of equal priority from splitting the free groups between them at each attempt.
	for ; ; time.Sleep(rand.N(pollInterval)) {
		higherWaiter := unix.Flock_t{Type: unix.F_WRLCK, Start: position + 1}
		err := unix.FcntlFlock(q.file.Fd(), unix.F_OFD_GETLK, &higherWaiter)
		var cores []int
		if err == nil && higherWaiter.Type == unix.F_UNLCK {
			cores, err = q.tryLockSlots(file, requested.slotCount)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("locking %s: %w", file.Name(), err), file.Close())
		}
		if cores != nil {
			return &reservation{cores, file}, nil
		}
	}
}

// tryLockSlots locks part of one group, or enough whole groups, and returns their cores. If too few are free, it locks none and returns nil.
func (q *queue) tryLockSlots(file *os.File, slotCount int) (cores []int, err error) {
	groups := slices.Collect(slices.Chunk(q.cores, coresPerGroup))
	missingCount, step := min(slotCount, len(groups)*slotsPerGroup), min(slotCount, slotsPerGroup)
	for first := 0; first < len(groups)*slotsPerGroup; first += step {
		err := lockRange(file, unix.F_WRLCK, int64(first), int64(step))
		if errors.Is(err, unix.EAGAIN) {
			continue
		}
		if err != nil {
			return nil, err
		}
		cores = append(cores, groups[first/slotsPerGroup]...)
		if missingCount -= step; missingCount <= 0 {
			return cores, nil
		}
	}
	return nil, lockRange(file, unix.F_UNLCK, 0, 0)
}

// leave gives up the process's position. Its reservations remain.
func (q *queue) leave() { _ = q.file.Close() }

func (r *reservation) release() { _ = r.file.Close() }

// lockRange does not wait. A length of 0 means all bytes from start on.
func lockRange(file *os.File, lockType int16, start, length int64) error {
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType, Start: start, Len: length})
}
