package store

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// fullDiskStore is a store that never merges, on a volume with a node's disk reserve.
type fullDiskStore struct {
	*scriptedStore
	disk   *diskspace.Allocator
	demand diskspace.Demand
}

// newFullDiskStore writes one segment per element of times, with one reading per period.
func newFullDiskStore(t *testing.T, period int64, times ...row.TimeRange) *fullDiskStore {
	fileSystem := memfs.New()
	disk := diskspace.NewAllocator(fileSystem, testDirectory)
	replica := openReplica(t, fileSystem, SharedOptions{Disk: disk, UnmergedSegments: 1000})
	s := &fullDiskStore{scriptedStore: &scriptedStore{replica, t, fileSystem, catalog.New(), newModel()}, disk: disk}
	random := rand.New(rand.NewPCG(1, 1))
	for _, segmentTimes := range times {
		s.write(row.BatchHeader{}, makeNoise(random, powerSeries, segmentTimes, period)...)
		requireNoError(t, s.flushAll())
	}
	_, largestBytes := s.MeasureFiles()
	s.demand = diskspace.Demand{ControlBytes: 32 << 10, RewriteBytes: largestBytes, MarginBytes: 2 * largestBytes}
	disk.SetDemand(s.demand)
	return s
}

func (s *fullDiskStore) setFreeBytes(freeBytes int64) {
	s.fileSystem.SetCapacity(s.fileSystem.UsedBytes() + freeBytes)
}

func (s *fullDiskStore) raiseReadingsFloor(dayCount int64) {
	floors := Floors{Readings: dayCount * segment.Day, Rollups: math.MinInt64}
	s.apply(testEntry{command: EncodeRetention(floors.Readings, floors.Rollups), floors: &floors})
	s.reclaimSpace()
}

func (s *fullDiskStore) deleteAll() {
	command, err := EncodeDeletion([]string{"power"}, row.AllTime)
	requireNoError(s.t, err)
	s.apply(testEntry{command: command, deletion: &testDeletion{times: row.AllTime}})
	s.reclaimSpace()
}

func (s *fullDiskStore) reclaimSpace() {
	requireNoError(s.t, s.flushAll())
	for attempt := 0; attempt < 50 && s.NeedsMerge(); attempt++ {
		_ = s.Merge(s.t.Context()) // Any attempt may lack space.
	}
}

// sweepFreeBytes calls remove on stores whose writes have stopped with different amounts of free space: from the headroom
// of batches down to the result of getMinFreeBytes. The segments must then have at most maxPercent of their size.
func sweepFreeBytes(t *testing.T, newStore func() *fullDiskStore, getMinFreeBytes func(diskspace.Demand) int64, remove func(*fullDiskStore), maxPercent int64) {
	t.Helper()
	const stepCount = 8
	for step := range int64(stepCount + 1) {
		s := newStore()
		minBytes, sizeBytes := getMinFreeBytes(s.demand), s.Stats().SegmentBytes
		freeBytes := minBytes + (s.demand.Headroom(diskspace.Batch)-minBytes)*step*step/(stepCount*stepCount)
		s.setFreeBytes(freeBytes)
		remove(s)
		if actual := s.Stats().SegmentBytes; actual > sizeBytes*maxPercent/100 {
			t.Errorf("with %d free bytes and %+v, the segments have %d of %d bytes, expected at most %d%%", freeBytes, s.demand, actual, sizeBytes, maxPercent)
		}
		s.expected.requireEqual(t, s.Store)
	}
}

func getControlBytes(demand diskspace.Demand) int64 { return demand.ControlBytes }

func TestRemovalsOfWholeSegmentsNeedOnlyTheSpaceForControl(t *testing.T) {
	t.Parallel()
	newStore := func() *fullDiskStore {
		return newFullDiskStore(t, 4e9, selectDays(0, 1), selectDays(1, 1), selectDays(2, 1))
	}
	sweepFreeBytes(t, newStore, getControlBytes, (*fullDiskStore).deleteAll, 10)
	sweepFreeBytes(t, newStore, getControlBytes, func(s *fullDiskStore) { s.raiseReadingsFloor(3) }, 10)
}

func TestFloorWithinASegmentFreesSpaceAfterBatchesHaveUsedTheMargin(t *testing.T) {
	t.Parallel()
	newStore := func() *fullDiskStore { return newFullDiskStore(t, 4e9, selectDays(0, 4)) }
	subtractMargin := func(demand diskspace.Demand) int64 { return demand.Headroom(diskspace.Batch) - demand.MarginBytes }
	sweepFreeBytes(t, newStore, subtractMargin, func(s *fullDiskStore) { s.raiseReadingsFloor(3) }, 40)
}

func TestFinalRollupsLargerThanTheirReadingsLeaveTheSpaceForADeletion(t *testing.T) {
	t.Parallel()
	const dayCount = 12
	newStore := func() *fullDiskStore {
		var days []row.TimeRange
		for day := range int64(dayCount) {
			days = append(days, selectDays(day, 1))
		}
		return newFullDiskStore(t, 200e9, days...)
	}
	sweepFreeBytes(t, newStore, getControlBytes, func(s *fullDiskStore) {
		spareBytes := max(s.disk.Measure()[diskspace.Expiry], 0)
		oldBytes, _ := s.MeasureFiles()
		s.raiseReadingsFloor(dayCount)
		const floorSegmentBytes = 256
		if newBytes, _ := s.MeasureFiles(); newBytes > oldBytes+spareBytes+floorSegmentBytes {
			t.Errorf("the files have grown by %d bytes, expected at most the %d spare bytes", newBytes-oldBytes, spareBytes)
		}
		s.deleteAll()
	}, 50)
}
