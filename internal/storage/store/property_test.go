package store

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

var (
	seedCount = flag.Uint64("seeds", 120, "number of seeds of the property test")
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the property test")
)

// scenario drives replicas of one log through random operations, each at its own pace and into its own shape.
type scenario struct {
	t        *testing.T
	random   *rand.Rand
	workload *workload
	now      time.Time
	members  []*member
	coverage map[string]int
}

type member struct {
	*testReplica
	fileSystem *memfs.FS
	// An open snapshot must keep its state, whatever happens to the store.
	snapshot      *Snapshot
	snapshotIndex topology.LogIndex
	// mayHaveQuarantine means that the store was opened with a damaged rollup manifest.
	mayHaveQuarantine bool
}

// runSeeds calls run for count seeds in parallel subtests, and returns the sum of their coverage.
func runSeeds(t *testing.T, count uint64, run func(t *testing.T, seed uint64, coverage map[string]int)) map[string]int {
	total := map[string]int{}
	var mutex sync.Mutex
	t.Run("seeds", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+count; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				coverage := map[string]int{}
				run(t, seed, coverage)
				mutex.Lock()
				defer mutex.Unlock()
				for name, count := range coverage {
					total[name] += count
				}
			})
		}
	})
	return total
}

func TestAnyHistoryEqualsReplay(t *testing.T) {
	t.Parallel()
	coverage := runSeeds(t, *seedCount, runScenario)
	t.Log(coverage)
	for _, name := range []string{"catch-up", "overlapping install", "repair", "final rollups", "hour rollups", "10-minute rollups", "stale rollups",
		"invalid rollups", "rebuilt rollups", "repaired rollups", "lost rollup manifest", "purged tombstone", "dropped series", "unreadable", "comparison",
		"comparison without rollups"} {
		if coverage[name] == 0 && *seedCount >= 100 && !t.Failed() {
			t.Errorf("no seed reached the path %q", name)
		}
	}
}

func TestAnyHistoryWithKeptSeriesEqualsReplay(t *testing.T) {
	t.Parallel()
	coverage := runSeeds(t, *seedCount/2, func(t *testing.T, seed uint64, coverage map[string]int) {
		random := rand.New(rand.NewPCG(seed, 3))
		workload := newWorkload(random)
		workload.maintenance, workload.keepsSeries, workload.period = true, true, max(workload.period, 30e9)
		runWorkload(t, random, workload, coverage)
	})
	t.Log(coverage)
	for _, name := range []string{"catch-up", "repair", "final rollups", "dropped series", "kept reading below final rollups"} {
		if coverage[name] == 0 && *seedCount >= 100 && !t.Failed() {
			t.Errorf("no seed reached the path %q", name)
		}
	}
}

func runScenario(t *testing.T, seed uint64, coverage map[string]int) {
	random := rand.New(rand.NewPCG(seed, 1))
	runWorkload(t, random, newWorkload(random), coverage)
}

func runWorkload(t *testing.T, random *rand.Rand, workload *workload, coverage map[string]int) {
	s := &scenario{t: t, random: random, workload: workload, now: testStartTime, coverage: coverage}
	for i := range 3 {
		options := makeSmallOptions()
		options.Now = func() time.Time { return s.now }
		options.MergeFanIn, options.UnmergedSegments = 2+random.IntN(3), []int{-1, 1}[random.IntN(2)]
		options.BlockRows, options.MaxSegmentBytes = []int{1, 7, 50, 0}[random.IntN(4)], []int64{60_000, 0}[random.IntN(2)]
		options.CacheBytes = []int64{1, 200_000}[random.IntN(2)]
		if i == 1 { // Its table holds a few batch IDs, and its caches hold the filters.
			options.Memory = memory.NewBudget(1 << 30)
			options.Memory.SetLimitBytes(memory.Series, 2000)
		}
		options.MinRollupRows, options.RollupTileBytes = []int{1, 1, 5, 0}[random.IntN(4)], []int{300, 0}[random.IntN(2)]
		fileSystem := memfs.New()
		s.members = append(s.members, &member{testReplica: openReplica(t, fileSystem, options), fileSystem: fileSystem})
	}
	for range 150 {
		s.runStep(s.members[random.IntN(len(s.members))])
	}
	s.checkConvergence()
}

func (s *scenario) runStep(m *member) {
	switch choice := s.random.IntN(100); {
	case choice < 35:
		target := int(m.applied) + 1 + s.random.IntN(6)
		for len(s.workload.entries) < target {
			s.workload.appendEntry()
		}
		m.applyThrough(s.workload.entries, target)
	case choice < 43:
		m.Seal(makePosition(m.applied))
	case choice < 48:
		requireNoError(s.t, m.Flush())
	case choice < 58:
		requireNoError(s.t, m.flushAll())
	case choice < 60:
		s.damageRollups(m)
	case choice < 63:
		requireNoError(s.t, m.mergeAll())
	case choice < 70:
		requireNoError(s.t, m.Merge(context.Background()))
	case choice < 71:
		requireNoError(s.t, m.Compact(context.Background()))
	case choice < 80:
		s.install(m, m.applied+1)
	case choice < 82:
		s.install(m, topology.LogIndex(1+s.random.Uint64N(uint64(m.applied+1))))
	case choice < 84:
		s.damageAndRepair(m)
	case choice < 87:
		s.checkOldSnapshot(m)
		m.fileSystem = m.fileSystem.Crash(s.random)
		durable := m.Durable()
		m.testReplica = openReplica(s.t, m.fileSystem, m.options)
		if m.applied != durable.Index {
			s.t.Fatalf("durable index is %d after a crash, expected %d", m.applied, durable.Index)
		}
	case choice < 90:
		s.now = s.now.Add(time.Duration(s.random.IntN(15)) * time.Minute)
		requireNoError(s.t, m.MergeIdle(context.Background()))
	default:
		s.checkOldSnapshot(m)
		s.compare(m)
	}
}

// install installs the segment with index from a random member that has one, and reports whether one has.
func (s *scenario) install(m *member, index topology.LogIndex) bool {
	for _, senderIndex := range s.random.Perm(len(s.members)) {
		if sender := s.members[senderIndex]; sender != m && sender.Durable().Index >= index {
			if index > m.applied {
				s.coverage["catch-up"]++
			}
			// A sender that has lost final files of expired days refuses until its background work has covered those days.
			err := m.installFrom(sender.Store, index)
			if err != nil && manifest.FindFinalGap(sender.versions.Current().Rollups.Finals, math.MinInt64, nil) < sender.versions.Current().FinalFloor &&
				strings.Contains(err.Error(), "the sender has no final rollups") {
				requireNoError(s.t, sender.mergeAll())
				err = m.installFrom(sender.Store, index)
			}
			requireNoError(s.t, err)
			for rank, stored := range m.versions.Current().Segments {
				if rank > 0 && stored.First <= m.versions.Current().Segments[rank-1].Last.Index {
					s.coverage["overlapping install"]++
				}
			}
			return true
		}
	}
	return false
}

func (s *scenario) damageAndRepair(m *member) {
	segments := m.versions.Current().Segments
	if len(segments) == 0 {
		return
	}
	damagedSegment := segments[s.random.IntN(len(segments))]
	if !slices.ContainsFunc(s.members, func(other *member) bool { return other != m && other.Durable().Index >= damagedSegment.Last.Index }) {
		return
	}
	s.checkOldSnapshot(m)
	requireNoError(s.t, m.fileSystem.FlipBits(m.directory.LocateSegment(damagedSegment.Number), s.random.Int64N(damagedSegment.Size), 0x10))
	requireNoError(s.t, errors.Join(m.Scrub(1<<40), m.Scrub(1<<40)))
	if len(m.DamagedRanges()) != 1 {
		s.t.Fatalf("damaged ranges = %v, expected one", m.DamagedRanges())
	}
	for count := 0; len(m.DamagedRanges()) > 0; count++ {
		if !s.install(m, m.DamagedRanges()[0].First) || count > 200 {
			s.t.Fatalf("%v remains damaged after %d installs", m.DamagedRanges(), count)
		}
		requireNoError(s.t, m.Merge(context.Background()))
	}
	s.coverage["repair"]++
}

// damageRollups damages or deletes a rollup file or their manifest. It repairs final rollups, and leaves the others to Merge.
func (s *scenario) damageRollups(m *member) {
	files, finalFloor := m.versions.Current().Rollups.ListFiles(), m.versions.Current().FinalFloor
	index := slices.IndexFunc(s.members, func(other *member) bool { return other != m && other.versions.Current().FinalFloor >= finalFloor })
	if len(files) == 0 || index < 0 {
		return
	}
	s.checkOldSnapshot(m)
	switch damaged := files[s.random.IntN(len(files))]; s.random.IntN(4) {
	case 0:
		requireNoError(s.t, m.fileSystem.FlipBits(m.directory.LocateRollupManifest(), 14, 0x10))
		m.Close()
		m.testReplica = openReplica(s.t, m.fileSystem, m.options)
		m.mayHaveQuarantine = true
		s.coverage["lost rollup manifest"]++
	case 1:
		requireNoError(s.t, m.directory.RemoveFile(damaged.Path()))
		requireNoError(s.t, errors.Join(m.Scrub(1<<40), m.Scrub(1<<40)))
	default:
		if damaged.Damaged() {
			return
		}
		requireNoError(s.t, m.fileSystem.FlipBits(damaged.Path(), s.random.Int64N(damaged.Size), 0x10))
		if damaged.Info.Level != segment.LevelFinal && m.applied >= m.versions.Current().PurgedIndex {
			s.compare(m) // A query may be the first to find it.
		}
		requireNoError(s.t, errors.Join(m.Scrub(1<<40), m.Scrub(1<<40)))
	}
	for timestamp, isMissing := m.FindMissingRollups(); isMissing; timestamp, isMissing = m.FindMissingRollups() {
		requireNoError(s.t, m.installRollupsFrom(s.members[index].Store, timestamp))
		s.coverage["repaired rollups"]++
	}
	if s.random.IntN(2) == 0 {
		requireNoError(s.t, m.mergeAll())
		s.coverage["rebuilt rollups"]++
	}
}

func (s *scenario) compare(m *member) {
	entries := s.workload.entries
	m.snapshot, m.snapshotIndex = m.Snapshot(), m.applied
	if m.applied < m.snapshot.MinReadableIndex() {
		s.coverage["unreadable"]++
		m.snapshot.Release()
		m.snapshot = nil
		return
	}
	expected := replayIntoModel(entries[:m.applied])
	requireNoError(s.t, expected.checkAll(m.snapshot))
	requireNoError(s.t, expected.checkRandomQueries(m.snapshot, s.workload, s.random))
	requireNoError(s.t, m.checkBatchIDs(entries, expected.floors.Readings))

	s.coverage["comparison"]++
	for series := range expected.readings {
		if len(expected.keep) > 0 {
			finalTimes := segment.Before(m.versions.Current().FindSegmentsFinalFloor())
			s.coverage["kept reading below final rollups"] += len(expected.listReadings(series, finalTimes, expected.findFloor(series)))
		}
	}
	if m == s.members[0] {
		s.compareWithoutRollups(m)
	}
	for _, stored := range m.versions.Current().Segments {
		if stored.FinalFloor() > m.versions.Current().Floors.Rollups {
			s.coverage["final rollups"]++
		}
	}
	stored, err := manifest.ReadTombstones(m.versions.Current().Segments)
	requireNoError(s.t, err)
	s.coverage["purged tombstone"] += len(stored) - len(m.versions.Current().Tombstones)
	s.coverage["dropped series"] += len(m.snapshot.Catalog().Dropped())
	if actual := m.snapshot.Catalog().SeriesCount(); actual != len(expected.readings) {
		s.t.Fatalf("the catalog has %d series, expected %d", actual, len(expected.readings))
	}
	rollups := m.versions.Current().Rollups
	s.coverage["hour rollups"] += len(rollups.Derived[segment.LevelHour])
	s.coverage["10-minute rollups"] += len(rollups.Derived[segment.LevelTenMinutes])
	s.coverage["invalid rollups"] += len(rollups.Invalid)
	if rollups.Index > 0 && rollups.Index < m.applied {
		s.coverage["stale rollups"]++
	}
}

// compareWithoutRollups checks the answers of a copy of m that has no derived rollups, and so reads the readings.
func (s *scenario) compareWithoutRollups(m *member) {
	fileSystem := m.fileSystem.Clone()
	derived := m.versions.Current().Rollups.ListDerived()
	for _, stored := range derived {
		if err := fileSystem.DeleteFile(stored.Path()); !stored.Damaged() { // damageRollups may have deleted it.
			requireNoError(s.t, err)
		}
	}
	copied := openReplica(s.t, fileSystem, makeSmallOptions())
	defer copied.Close()
	snapshot := copied.Snapshot()
	defer snapshot.Release()
	if len(derived) == 0 || copied.applied < snapshot.MinReadableIndex() {
		return
	}
	expected := replayIntoModel(s.workload.entries[:copied.applied])
	requireNoError(s.t, expected.checkRandomQueries(snapshot, s.workload, rand.New(rand.NewPCG(uint64(copied.applied), 2))))
	s.coverage["comparison without rollups"]++
}

func (s *scenario) checkOldSnapshot(m *member) {
	if m.snapshot != nil {
		requireNoError(s.t, replayIntoModel(s.workload.entries[:m.snapshotIndex]).checkRandomQueries(m.snapshot, s.workload, s.random))
		m.snapshot.Release()
		m.snapshot = nil
	}
}

// checkConvergence brings all members to the end of the log, and compares their digests and files.
func (s *scenario) checkConvergence() {
	var digests []Digest
	for _, m := range s.members {
		s.checkOldSnapshot(m)
		m.applyThrough(s.workload.entries, len(s.workload.entries))
		requireNoError(s.t, errors.Join(m.flushAll(), m.mergeAll()))
		if len(m.versions.Current().Tombstones) > 0 || m.shared.IsFreeingCatalogs() || m.Catalog().Mark() != s.workload.names.Mark() {
			s.t.Fatalf("after all merges: %d tombstones in memory, freeing %v, catalog at %+v; expected 0, false, %+v",
				len(m.versions.Current().Tombstones), m.shared.IsFreeingCatalogs(), m.Catalog().Mark(), s.workload.names.Mark())
		}
		s.compare(m)
		digest, err := m.snapshot.Digest(context.Background())
		requireNoError(s.t, err)
		digests = append(digests, digest)
		m.snapshot.Release()

		fileCount := 0
		for _, file := range m.fileSystem.ListFiles(testDirectory) {
			isQuarantined := m.mayHaveQuarantine && strings.Contains(file.Path, manifest.QuarantineName) && strings.Contains(file.Path, manifest.RollupSuffix)
			if name := path.Base(file.Path); name != manifest.FileName && name != manifest.RollupFileName && !isQuarantined {
				fileCount++
			}
		}
		m.Close()
		if fileCount != len(m.versions.Current().Files) || m.fileSystem.OpenFileCount() != 0 {
			s.t.Fatalf("%d files on disk, %d listed, and %d open", fileCount, len(m.versions.Current().Files), m.fileSystem.OpenFileCount())
		}
	}
	if slices.ContainsFunc(digests, func(digest Digest) bool {
		return digest.Add(Digest{}) != digests[0].Add(Digest{}) || !digest.Expired.Matches(digests[0].Expired)
	}) {
		s.t.Fatalf("digests differ: %v", digests)
	}
}
