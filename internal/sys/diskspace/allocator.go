// Package diskspace divides the free space of a node's volume among its writers, by priority.
//
// Freeing space takes a log entry, a flush and the rewrite of a file. So each priority must leave a headroom for those above
// it, and no sequence of writes fills the volume so far that a deletion cannot free it. Control records and flushes have the
// highest priority and are never refused: the Demand is their standing reservation. All other writers call Allocator.Reserve.
package diskspace

import (
	"fmt"
	"math"
	"sync"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// Priority is the class of a write. A smaller value may use more of the volume.
type Priority uint8

const (
	// Reclaim is for a file whose completion frees at least its own size, such as a segment without its deleted data.
	Reclaim Priority = iota
	// Expiry is for the final rollups that replace expired readings. They may be larger than those, so they leave room for a rewrite.
	// They leave no margin, because batches may have used all of it.
	Expiry
	// Backlog is for the consequences of committed entries, such as a replica's catch-up.
	Backlog
	// Batch is for new readings.
	Batch
	// Optional is for merges and derived rollups, without which queries are only slower.
	Optional
	// Cache is for copies of data that is stored elsewhere. Its user evicts while Allocator.Measure shows a deficit.
	Cache
	priorityCount
)

// unlimitedBytes stands for the free space of a volume that cannot be measured. Its write errors then decide.
const unlimitedBytes = math.MaxInt64 / 2

// Demand is the free space that a node needs in order to free more.
type Demand struct {
	ControlBytes int64 // Votes, log entries other than batches, manifests and the cluster map.
	FlushBytes   int64 // The segments of the batches that were accepted.
	RewriteBytes int64 // The output of one rewrite.
	MarginBytes  int64 // The batches that leaders accept before they learn of a measurement.
	FileCount    int64 // The inodes of the files of control records and flushes.
	// IsFlushBlocked means that a flush keeps failing for lack of space. Only a rewrite can end that, so it need not leave FlushBytes.
	IsFlushBlocked bool
}

// Headroom returns the free space that a write of the given priority must leave.
func (d Demand) Headroom(priority Priority) int64 {
	switch priority {
	case Reclaim:
		if d.IsFlushBlocked {
			return d.ControlBytes / 2
		}
		return d.FlushBytes + d.ControlBytes/2
	case Expiry:
		return d.FlushBytes + d.ControlBytes + d.RewriteBytes/2
	case Backlog:
		return d.FlushBytes + d.ControlBytes + (d.RewriteBytes+d.MarginBytes)/2
	case Batch:
		return d.FlushBytes + d.ControlBytes + d.RewriteBytes + d.MarginBytes
	case Optional:
		return d.Headroom(Batch) + d.MarginBytes
	default:
		return d.Headroom(Optional) + d.RewriteBytes
	}
}

// SpareBytes holds, by Priority, the bytes that can still be reserved. A negative value is a deficit.
type SpareBytes [priorityCount]int64

// Allocator accounts for the space of one volume. It is safe for concurrent use.
type Allocator struct {
	fileSystem vfs.FS
	directory  string
	ballast    ballast

	mutex  sync.Mutex // Guards the fields below, and is not held during I/O.
	demand Demand
	// reservedBytes is the total that reservations have not yet written, and writtenBytes the total that they have.
	reservedBytes, writtenBytes int64
	// growing holds, by Priority, the one reservation that may grow within the headroom of Batch.
	// Several could each take a part of that space, and all fail.
	growing [priorityCount]*Reservation
	spare   SpareBytes
	// inodeShortage is the result of CheckInodes.
	inodeShortage error
}

// NewAllocator returns the allocator of the volume of directory, with a Demand of zero. It does no I/O.
func NewAllocator(fileSystem vfs.FS, directory string) *Allocator {
	return &Allocator{fileSystem: fileSystem, directory: directory, ballast: newBallast(fileSystem, directory)}
}

// SetDemand replaces the demand.
func (a *Allocator) SetDemand(demand Demand) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.demand = demand
}

// Measure returns the present spare bytes.
func (a *Allocator) Measure() SpareBytes {
	a.measureAndLock()
	defer a.mutex.Unlock()
	return a.spare
}

// HasDeficit reports whether the last measurement showed a deficit for priority. It does no I/O.
func (a *Allocator) HasDeficit(priority Priority) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.spare[priority] < 0
}

// measureAndLock updates a.spare, and returns with a.mutex locked.
func (a *Allocator) measureAndLock() {
	a.mutex.Lock()
	earlierWrittenBytes := a.writtenBytes
	a.mutex.Unlock()
	ballastBytes := a.ballast.sizeBytes.Load()
	freeBytes, err := a.fileSystem.FreeBytes(a.directory)
	if err != nil {
		freeBytes = unlimitedBytes
	}
	freeInodeCount := a.ballast.inodes.countFreeInodes()
	a.mutex.Lock()
	a.inodeShortage = a.demand.checkInodes(freeInodeCount)
	freeBytes = min(freeBytes, unlimitedBytes) + min(ballastBytes, a.demand.computeBallastBytes())
	// The measurement may have missed the writes that ended during it.
	freeBytes -= a.reservedBytes + a.writtenBytes - earlierWrittenBytes
	for priority := range priorityCount {
		a.spare[priority] = freeBytes - a.demand.Headroom(priority)
		if a.inodeShortage != nil && priority >= Backlog {
			a.spare[priority] = min(a.spare[priority], -1)
		}
	}
}

// Reservation is the space of one job's files. It is safe for concurrent use.
type Reservation struct {
	allocator *Allocator
	priority  Priority
	maxBytes  int64 // The limit of neededBytes.
	// Allocator.mutex guards these fields.
	remainingBytes, neededBytes int64
}

// NewReservation returns an empty reservation, which grows as its files are written. The caller must release it.
func (a *Allocator) NewReservation(priority Priority) *Reservation {
	return a.NewLimitedReservation(priority, unlimitedBytes)
}

// NewLimitedReservation is NewReservation for a job that gets at most maxBytes in total.
func (a *Allocator) NewLimitedReservation(priority Priority, maxBytes int64) *Reservation {
	return &Reservation{allocator: a, priority: priority, maxBytes: maxBytes}
}

// Reserve returns a reservation of sizeBytes, or an error that matches syscall.ENOSPC. The caller must release the result.
func (a *Allocator) Reserve(priority Priority, sizeBytes int64) (*Reservation, error) {
	r := a.NewReservation(priority)
	if err := r.Require(sizeBytes); err != nil {
		return nil, err
	}
	return r, nil
}

// Require makes sure that a further sizeBytes can be written, or returns an error that matches syscall.ENOSPC.
func (r *Reservation) Require(sizeBytes int64) error { return r.require(sizeBytes, false) }

func (r *Reservation) require(sizeBytes int64, isGrowth bool) error {
	a := r.allocator
	a.mutex.Lock()
	isCovered := sizeBytes <= r.remainingBytes && sizeBytes > 0
	a.mutex.Unlock()
	if isCovered {
		return nil
	}
	a.measureAndLock()
	defer a.mutex.Unlock()
	addedBytes := max(sizeBytes-r.remainingBytes, 0)
	r.neededBytes += addedBytes
	if a.inodeShortage != nil && r.priority >= Backlog {
		return a.inodeShortage
	}
	if addedBytes > a.spare[r.priority] {
		return fmt.Errorf("%w: a job lacks %d bytes, because it must leave %d free for more urgent writes",
			syscall.ENOSPC, addedBytes-a.spare[r.priority], a.demand.Headroom(r.priority))
	}
	if r.neededBytes > r.maxBytes {
		return fmt.Errorf("%w: a job needs %d bytes, and may use %d", syscall.ENOSPC, r.neededBytes, r.maxBytes)
	}
	if isGrowth && addedBytes > a.spare[Batch] {
		if other := a.growing[r.priority]; other != nil && other != r {
			return fmt.Errorf("%w: another job is using the disk reserve", syscall.ENOSPC)
		}
		a.growing[r.priority] = r
	}
	r.remainingBytes += addedBytes
	a.reservedBytes += addedBytes
	return nil
}

// NeededBytes returns the total that was requested, including what was refused.
func (r *Reservation) NeededBytes() int64 {
	r.allocator.mutex.Lock()
	defer r.allocator.mutex.Unlock()
	return r.neededBytes
}

func (r *Reservation) recordWrite(sizeBytes int64) {
	a := r.allocator
	a.mutex.Lock()
	defer a.mutex.Unlock()
	sizeBytes = min(sizeBytes, r.remainingBytes)
	r.remainingBytes -= sizeBytes
	a.reservedBytes -= sizeBytes
	a.writtenBytes += sizeBytes
}

// Release returns the bytes that were not written. It may be called repeatedly, and on nil.
func (r *Reservation) Release() {
	if r == nil {
		return
	}
	a := r.allocator
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.reservedBytes -= r.remainingBytes
	r.remainingBytes = 0
	if a.growing[r.priority] == r {
		a.growing[r.priority] = nil
	}
}

// Track returns file with its writes charged to r. Each is taken to extend the file. One that exceeds r enlarges it,
// or fails like Require without having written anything.
func (r *Reservation) Track(file vfs.File) vfs.File {
	if privileged, hasBallast := file.(ballastFile); hasBallast && r.priority > Reclaim {
		file = privileged.File
	}
	return trackedFile{File: file, reservation: r}
}

type trackedFile struct {
	vfs.File
	reservation *Reservation
}

func (f trackedFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	if err := f.reservation.require(int64(len(data)), true); err != nil {
		return 0, err
	}
	count, err := f.File.WriteAt(data, offset)
	f.reservation.recordWrite(int64(count))
	return count, err
}
