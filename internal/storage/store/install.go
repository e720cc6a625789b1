package store

import (
	"errors"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/failpoint"
)

// Install adds a finished download to the store, whose last applied entry is applied. The segment must not
// start after applied.Index+1, and the caller makes no call of Apply or Seal meanwhile.
//
// If the segment ends after applied, the store moves to the segment's last index. Otherwise the state does not
// change, and the segment replaces those that it makes redundant, such as damaged ones. After an error the
// state is unchanged, although the segment may be present after a restart.
//
// A download of final rollups ignores applied, and may run beside Apply and Seal.
func (s *Store) Install(download *Download, applied Position) error {
	defer s.quarantine.shrink()
	if download.rollup != nil && download.store == s && !download.descriptor.IsDerived {
		return s.installRollups(download.rollup)
	}
	stored := download.stored
	if stored == nil || download.store != s {
		return errors.New("install needs a finished, open download of this store")
	}
	if stored.First > applied.Index+1 {
		return fmt.Errorf("segment [%d, %d] leaves a gap after the applied index %d", stored.First, stored.Last.Index, applied.Index)
	}
	if timestamp, isNeeded := download.FindNeededRollups(); isNeeded {
		return fmt.Errorf("segment [%d, %d] needs the final rollups of %s", stored.First, stored.Last.Index, segment.FormatTimestamp(timestamp))
	}
	if len(download.definitions) > 0 {
		if from, _, err := catalog.DefinitionsRange(download.definitions); err != nil {
			return stored.ReportCorruption(err)
		} else if mark := s.Catalog().Mark(); !mark.Covers(from) {
			return fmt.Errorf("the definitions of segment [%d, %d] start at %+v, after the catalog's end %+v",
				stored.First, stored.Last.Index, from, mark)
		}
	}
	rules, err := keep.Decode(stored.Keep)
	if err != nil {
		return stored.ReportCorruption(err)
	}

	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	defer s.compactCatalog()
	// A failure to delete is reported by Merge, which NeedsMerge then requests.
	defer func() { _ = s.versions.RemoveObsolete() }()
	for s.Durable().Index+1 < stored.First {
		if s.FrozenCount() == 0 {
			s.Seal(applied)
		}
		if err := s.flushOldest(); err != nil {
			return err
		}
	}
	failpoint.Reach(failpoint.BeforeManifestSwitch)
	defer failpoint.Reach(failpoint.AfterManifestSwitch)
	if stored.Last.Index < applied.Index {
		return s.commitSegment(stored, nil)
	}
	return s.commitSegment(stored, func() (publish func()) {
		// The drops come first, because the segment may define a dropped name again.
		names := s.dropSeries(stored.Last.Index, download.dropped)
		if len(download.definitions) > 0 {
			// The log assigns the same IDs on every replica, and the file's hash was verified.
			if err := names.LoadDefinitions(download.definitions); err != nil {
				panic(fmt.Sprintf("%s: segment [%d, %d] contradicts the catalog: %v", s.directory.Path, stored.First, stored.Last.Index, err))
			}
			s.addDefinitionStep(&definitionStep{isInstall: true})
		}
		return func() {
			s.catalog.Store(names)
			s.chargeCatalog()
			s.active = memtable.New(s.versions.Current().Durable.Index+1, names.Mark())
			s.cache = nil
			s.definitionStep = s.catalogState.lastStep
			s.directions = Directions(s.versions.Current().Directions)
			s.keep = rules
		}
	})
}

// installRollups adds a peer's final file. The days that become final by it may hold writes that this replica has
// not seen, so their derived rollups are rebuilt. So are those of the days that gain staleness markers.
func (s *Store) installRollups(added *manifest.Rollup) error {
	// A failure to delete is reported by Merge, which NeedsMerge then requests.
	defer func() { _ = s.versions.RemoveObsolete() }()
	var repairedDays segment.TimeSet
	err := s.versions.CommitRollups(func(next *manifest.RollupSet, current *manifest.Version) {
		if added.Info.KnowsMarkers() {
			repairedDays = current.ListDaysWithoutMarkers().Clip(added.Info.Days)
			next.Invalid = next.Invalid.AddWidened(repairedDays, segment.Day)
		}
		next.Invalid = next.Invalid.Add(segment.Intersect(segment.From(current.FinalFloor), segment.Before(added.Info.Days.Max+1)))
		next.InsertFinal(added)
	})
	if err == nil {
		s.shared.rollupInstalls.Add(1)
	}
	if len(repairedDays) > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.cache = nil
	}
	return err
}
