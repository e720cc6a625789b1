package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// Witness remembers the last synced frame outside the data directory, in memory
// that survives the process but not the machine. It is the evidence that a data
// directory is not an old copy. Implementations are safe for concurrent use.
type Witness interface {
	// Load returns the values of the last completed Store, if there was one.
	Load() (incarnation, sequence uint64, ok bool)
	// Store replaces the values atomically.
	Store(incarnation, sequence uint64)
}

// MemoryWitness is a Witness for tests. The zero value is empty.
type MemoryWitness struct {
	mutex                 sync.Mutex
	incarnation, sequence uint64
	stored                bool
}

// Load implements Witness.
func (witness *MemoryWitness) Load() (incarnation, sequence uint64, ok bool) {
	witness.mutex.Lock()
	defer witness.mutex.Unlock()
	return witness.incarnation, witness.sequence, witness.stored
}

// Store implements Witness.
func (witness *MemoryWitness) Store(incarnation, sequence uint64) {
	witness.mutex.Lock()
	defer witness.mutex.Unlock()
	witness.incarnation = incarnation
	witness.sequence = sequence
	witness.stored = true
}

// Witness file. Store fills the unused slot and then switches the selector with
// one atomic store, so a process that is killed leaves the old or the new slot.
//
//	| selector u64 | slot 0 | slot 1 |      slot: | incarnation u64 | sequence u64 | hash u64 |
const (
	witnessSelectorBytes = 8
	witnessSlotBytes     = 24
	witnessFileBytes     = witnessSelectorBytes + 2*witnessSlotBytes
	witnessVersion       = 1
)

// FileWitness is a Witness in a memory-mapped file.
type FileWitness struct {
	mutex   sync.Mutex
	mapping []byte
	// hashSeed depends on the boot ID, so a file that outlives a reboot because
	// it is not on tmpfs loads as empty instead of stale.
	hashSeed uint64
}

// OpenWitness maps the witness file at path, creating it if it is absent. The
// path belongs on tmpfs, for example below /dev/shm.
func OpenWitness(path string) (*FileWitness, error) {
	bootID, err := readBootID()
	if err != nil {
		return nil, fmt.Errorf("read the boot ID for sync witness %s: %w", path, err)
	}
	return openWitnessForBoot(path, bootID)
}

func openWitnessForBoot(path string, bootID []byte) (*FileWitness, error) {
	mapping, err := mapWitnessFile(path)
	if err != nil {
		return nil, fmt.Errorf("open sync witness %s: %w", path, err)
	}
	return &FileWitness{mapping: mapping, hashSeed: xxh3.HashSeed(bootID, witnessVersion)}, nil
}

func mapWitnessFile(path string) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return nil, err
	}
	if int(status.Uid) != os.Geteuid() { // The directory is usually world-writable.
		return nil, fmt.Errorf("file belongs to user %d, expected %d", status.Uid, os.Geteuid())
	}
	if status.Size < witnessFileBytes {
		// Allocate the page now: on a full tmpfs, a store to a hole raises SIGBUS.
		if _, err := file.WriteAt(make([]byte, witnessFileBytes), 0); err != nil {
			return nil, err
		}
	}
	return unix.Mmap(int(file.Fd()), 0, witnessFileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func (witness *FileWitness) selector() *atomic.Uint64 {
	return (*atomic.Uint64)(unsafe.Pointer(&witness.mapping[0]))
}

func (witness *FileWitness) findSlot(selector uint64) []byte {
	return witness.mapping[witnessSelectorBytes+selector%2*witnessSlotBytes:][:witnessSlotBytes]
}

// Load implements Witness. A damaged file loads as empty.
func (witness *FileWitness) Load() (incarnation, sequence uint64, ok bool) {
	witness.mutex.Lock()
	defer witness.mutex.Unlock()
	selector := witness.selector().Load()
	slot := witness.findSlot(selector)
	if binary.LittleEndian.Uint64(slot[16:]) != xxh3.HashSeed(slot[:16], witness.hashSeed+selector) {
		return 0, 0, false
	}
	return binary.LittleEndian.Uint64(slot), binary.LittleEndian.Uint64(slot[8:]), true
}

// Store implements Witness.
func (witness *FileWitness) Store(incarnation, sequence uint64) {
	witness.mutex.Lock()
	defer witness.mutex.Unlock()
	selector := witness.selector().Load() + 1
	slot := witness.findSlot(selector)
	binary.LittleEndian.PutUint64(slot, incarnation)
	binary.LittleEndian.PutUint64(slot[8:], sequence)
	binary.LittleEndian.PutUint64(slot[16:], xxh3.HashSeed(slot[:16], witness.hashSeed+selector))
	witness.selector().Store(selector)
}

// Close unmaps the file, which keeps its values. Load and Store must not follow.
func (witness *FileWitness) Close() error {
	witness.mutex.Lock()
	defer witness.mutex.Unlock()
	if witness.mapping == nil {
		return errors.New("sync witness is already closed")
	}
	mapping := witness.mapping
	witness.mapping = nil
	return unix.Munmap(mapping)
}
