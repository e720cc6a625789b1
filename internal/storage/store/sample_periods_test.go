package store

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// listsSegmentVersion is the version of a segment in which a block has several timestamp lists.
const listsSegmentVersion = 4

// countSegmentsWithLists returns the number of the member's segments whose trailer has listsSegmentVersion.
func (m *member) countSegmentsWithLists(t *testing.T) (count int) {
	for _, stored := range m.versions.Current().Segments {
		encoded, err := vfs.ReadFile(m.fileSystem, stored.Path())
		requireNoError(t, err)
		if binary.LittleEndian.Uint32(encoded[len(encoded)-16:]) == listsSegmentVersion { // The magic and a checksum follow.
			count++
		}
	}
	return count
}

// The replicas flush, merge, delete, crash and send segments to each other while the cluster's format rises.
func TestSamplePeriodsEqualReplayAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	coverage := runSeeds(t, 24, func(t *testing.T, seed uint64, coverage map[string]int) {
		random := rand.New(rand.NewPCG(seed, 2))
		s := &scenario{t: t, random: random, workload: newWorkload(random), now: testStartTime, coverage: coverage}
		s.workload.sourceCount, s.workload.fieldCount, s.workload.samplePeriods = 1+random.IntN(2), 24, []int64{2, 2, 3, 7}
		for range 3 {
			options := makeSmallOptions()
			options.Now, options.Format = func() time.Time { return s.now }, new(topology.ClusterFormat)
			options.BlockRows, options.CacheBytes = []int{50, 0}[random.IntN(2)], []int64{1, 200_000}[random.IntN(2)]
			fileSystem := memfs.New()
			s.members = append(s.members, &member{testReplica: openReplica(t, fileSystem, options), fileSystem: fileSystem})
		}
		for step := range 200 {
			m := s.members[random.IntN(len(s.members))]
			if step >= 80 {
				m.options.Format.Raise(topology.Format6)
			}
			s.runStep(m)
			count := m.countSegmentsWithLists(t)
			if step < 80 && count > 0 {
				t.Fatalf("%d segments have version %d at cluster format 5, expected none", count, listsSegmentVersion)
			}
			coverage["segment with lists"] += count
		}
		s.checkConvergence()
	})
	if coverage["segment with lists"] == 0 && !t.Failed() {
		t.Error("no segment had several timestamp lists")
	}
	t.Log(coverage)
}

// measureSegmentBytes returns the size of the segments of commands after a flush and after a compaction.
func measureSegmentBytes(t *testing.T, commands [][]byte, format *topology.ClusterFormat) (flushedBytes, compactedBytes float64) {
	replica := openReplica(t, memfs.New(), SharedOptions{Format: format})
	for part := range slices.Chunk(commands, len(commands)/2+1) {
		for _, command := range part {
			replica.applyNext(command)
		}
		requireNoError(t, replica.flushAll())
	}
	flushedBytes = float64(replica.Stats().SegmentBytes)
	requireNoError(t, replica.Compact(t.Context()))
	return flushedBytes, float64(replica.Stats().SegmentBytes)
}

func TestTimestampListsShrinkFleetAndEnlargeNoProfile(t *testing.T) {
	t.Parallel()
	for profile, maxRatio := range map[string]float64{"fleet": 0.9, "tidy": 1, "narrow": 1, "vibration": 1, "history": 1} {
		config := makeShardConfig(profile)
		config.Turbines = min(config.Turbines, 60)
		commands := newShardLoader(t, config).generateCommands(4 << 20)
		oldFlushed, oldCompacted := measureSegmentBytes(t, commands, new(topology.ClusterFormat))
		flushed, compacted := measureSegmentBytes(t, commands, nil)
		t.Logf("%s: %v to %v bytes flushed, and %v to %v compacted", profile, oldFlushed, flushed, oldCompacted, compacted)
		if flushed > maxRatio*oldFlushed || compacted > maxRatio*oldCompacted {
			t.Errorf("%s: a size at format 6 exceeds %v times that at format 5", profile, maxRatio)
		}
	}
}
