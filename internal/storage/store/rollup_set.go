package store

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

const rollupSuffix = ".rollup"

// storedRollup is a rollup file and what this replica knows about it.
type storedRollup struct {
	storedFile
	info segment.RollupInfo
}

func formatRollupName(number uint64) string { return fmt.Sprintf("%012d%s", number, rollupSuffix) }

func (s *Store) locateRollup(number uint64) string {
	return filepath.Join(s.directory, formatRollupName(number))
}

func (s *Store) newRollup(number uint64, file segment.RollupResult) *storedRollup {
	stored := &storedRollup{info: file.Info}
	stored.File = segment.NewRollupFile(s.shared.cache, s.fileSystem, s.locateRollup(number), file.Size, file.Info)
	stored.number = number
	stored.hash = file.Hash
	stored.cleanedIndex.Store(file.Info.Index)
	return stored
}

// rollupSet is an immutable list of rollup files. docs/storage.md explains how they stay exact.
type rollupSet struct {
	// derived holds the files of each level, oldest first. The records of a series and bucket in a later file
	// replace those in earlier files.
	derived [segment.LevelCount][]*storedRollup
	// finals ascend by their days, which may overlap. Unless files were lost, they cover all time before the last one ends.
	finals []*storedRollup
	// index is the log index through which the derived files are exact: they reflect every tombstone up to it, and
	// every segment that ends by it.
	index topology.LogIndex
	// invalid holds the whole days for which the derived files must not be used.
	invalid segment.TimeSet
	// directions is the declaration that new records follow. Those of the whole days in undeclared may predate it.
	directions string
	undeclared segment.TimeSet
	// outdated holds the whole days whose derived records may ignore staleness markers, as those of release 0.5.0 and earlier do.
	outdated segment.TimeSet
}

func (r *rollupSet) clone() *rollupSet {
	cloned := *r
	for level, files := range r.derived {
		cloned.derived[level] = slices.Clone(files)
	}
	cloned.finals = slices.Clone(r.finals)
	cloned.invalid = slices.Clone(r.invalid)
	cloned.undeclared = slices.Clone(r.undeclared)
	cloned.outdated = slices.Clone(r.outdated)
	return &cloned
}

// listUnusableDays returns the whole days for which scanner must not get derived records.
func (r *rollupSet) listUnusableDays(scanner *Scanner) segment.TimeSet {
	if len(r.outdated) == 0 || !scanner.needsIntegrals() {
		return r.invalid
	}
	return slices.Clone(r.invalid).AddWidened(r.outdated, segment.Day)
}

func (r *rollupSet) listDerived() []*storedRollup { return slices.Concat(r.derived[:]...) }

func (r *rollupSet) listFiles() []*storedRollup { return append(r.listDerived(), r.finals...) }

// findFinalEnd returns the timestamp before which the final files end, or math.MinInt64.
func (r *rollupSet) findFinalEnd() int64 {
	end := int64(math.MinInt64)
	for _, stored := range r.finals {
		end = max(end, stored.info.Days.Max+1)
	}
	return end
}

// findFinalGap returns the first timestamp from start on that no intact final file but excluded covers.
func findFinalGap(finals []*storedRollup, start int64, excluded *storedRollup) int64 {
	for _, stored := range finals {
		if stored.info.Days.Contains(start) && stored != excluded && !stored.Damaged() {
			start = stored.info.Days.Max + 1
		}
	}
	return start
}

// findFinal returns the intact final file that covers timestamp and reaches furthest, or nil.
func (r *rollupSet) findFinal(timestamp int64) *storedRollup {
	end, _ := slices.BinarySearchFunc(r.finals, timestamp, func(stored *storedRollup, timestamp int64) int {
		return cmp.Or(cmp.Compare(stored.info.Days.Min, timestamp), -1)
	})
	for _, stored := range slices.Backward(r.finals[:end]) {
		if stored.info.Days.Max >= timestamp && !stored.Damaged() {
			return stored
		}
	}
	return nil
}

// insertFinal adds a final file, and drops those that intact ones make redundant. added is the last to be dropped.
func (r *rollupSet) insertFinal(added *storedRollup) {
	candidates := append(slices.Clone(r.finals), added)
	r.finals = append(r.finals, added)
	slices.SortStableFunc(r.finals, func(left, right *storedRollup) int { return cmp.Compare(left.info.Days.Min, right.info.Days.Min) })
	for _, stored := range candidates {
		days := stored.info.Days
		if days.Overlaps(added.info.Days) && findFinalGap(r.finals, days.Min, stored) > days.Max {
			r.finals = slices.DeleteFunc(r.finals, func(other *storedRollup) bool { return other == stored })
		}
	}
}

func (r *rollupSet) hasDamagedDerived() bool {
	return slices.ContainsFunc(r.listDerived(), (*storedRollup).Damaged)
}

// dropDamaged removes the damaged derived files, and invalidates their days.
func (r *rollupSet) dropDamaged() {
	for level, files := range r.derived {
		r.derived[level] = slices.DeleteFunc(files, func(stored *storedRollup) bool {
			isDamaged := stored.Damaged()
			if isDamaged {
				r.invalid = r.invalid.AddWidened(stored.info.Times, segment.Day)
			}
			return isDamaged
		})
	}
}

// commitRollups durably changes the set of rollup files, and publishes the new version. The caller holds a
// reference to each file that edit adds.
func (s *Store) commitRollups(edit func(next *rollupSet, current *version)) error {
	s.manifest.mutex.Lock()
	defer s.manifest.mutex.Unlock()
	previous := s.version // Writers of this field hold both locks.
	rollups := previous.rollups.clone()
	edit(rollups, previous)
	isListed := map[*storedRollup]bool{}
	for _, stored := range previous.rollups.listFiles() {
		isListed[stored] = true
	}
	cleanedIndex := topology.LogIndex(math.MaxUint64)
	for _, stored := range rollups.listFiles() {
		if !isListed[stored] {
			cleanedIndex = min(cleanedIndex, stored.cleanedIndex.Load())
		}
	}
	pending, err := updateTombstones(previous, previous.segments, rollups, nil, cleanedIndex)
	if err != nil {
		return err
	}
	next := s.newVersion(previous.segments, rollups, pending)
	if err := s.writeRollupManifest(rollups); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setVersion(next)
	s.releaseVersion(previous)
	return nil
}

// findMissingFinal returns the first retained timestamp below finalFloor that no intact final file covers.
func (v *version) findMissingFinal() (timestamp int64, isMissing bool) {
	timestamp = findFinalGap(v.rollups.finals, max(v.floors.Rollups, v.purgedFloors.Rollups), nil)
	return timestamp, timestamp < v.finalFloor
}

// FindMissingRollups returns the first timestamp of which the final rollups are damaged or lost. Installing a
// peer's file for it repairs that.
func (s *Store) FindMissingRollups() (timestamp int64, isMissing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.version.findMissingFinal()
}

// splitIntoSpans calls visit for consecutive parts of times, which consists of whole buckets, that have at most
// bucketCount buckets each.
func splitIntoSpans(times row.TimeRange, width, bucketCount int64, visit func(span row.TimeRange) error) error {
	for times.Min <= times.Max {
		span := times
		if uint64(times.Max-times.Min) >= uint64(width*bucketCount) {
			span.Max = segment.LocateBucket(times.Min+width*(bucketCount-1), width).Max
		}
		if err := visit(span); err != nil {
			return err
		}
		times = segment.Intersect(times, segment.After(span.Max))
	}
	return nil
}
