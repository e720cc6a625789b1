package store

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/merge"
)

// maxRemedySources limits the length of one command. Once that has run, the next error names the following sources.
const maxRemedySources = 20

// FindDamageDeletion returns the deletion after which a damaged segment is rewritten without its unreadable blocks, or no selectors.
// Dropping those blocks without a deletion would change answers silently, and bring back the values that they overwrote.
// It reads the whole segment.
func (s *Store) FindDamageDeletion() (selectors []string, times row.TimeRange) {
	snapshot := s.pinDurable()
	defer snapshot.Release()
	current := snapshot.state.Version
	for _, stored := range current.Segments {
		if !stored.Damaged() {
			continue
		}
		sources, times, err := merge.FindUnreadableBlocks(current, stored, maxRemedySources)
		if err != nil || len(sources) == 0 {
			continue
		}
		for _, source := range sources {
			var matchers []string
			_ = row.VisitLabels(snapshot.Catalog().SourceKey(source), func(name, value []byte) { // The catalog has validated the key.
				matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, string(name), string(value)).String())
			})
			selectors = append(selectors, "{"+strings.Join(matchers, ",")+"}")
		}
		if times.Min < s.ReadingsFloor() { // Only whole days can be deleted there.
			times = segment.Widen(times, segment.Day)
		}
		return selectors, times
	}
	return nil, segment.NoTime
}

// addDamageRemedy appends the command of FindDamageDeletion to an ErrCorruption.
func (s *Store) addDamageRemedy(err error) error {
	if !errors.Is(err, ErrCorruption) {
		return err
	}
	selectors, times := s.FindDamageDeletion()
	if len(selectors) == 0 {
		return err
	}
	command := "sensorlog delete"
	for _, selector := range selectors {
		command += " '" + strings.ReplaceAll(selector, "'", `'\''`) + "'"
	}
	if times.Min > math.MinInt64 {
		command += " --start " + time.Unix(0, times.Min).UTC().Format(time.RFC3339Nano)
	}
	if times.Max < math.MaxInt64 {
		command += " --end " + time.Unix(0, times.Max+1).UTC().Format(time.RFC3339Nano)
	}
	return fmt.Errorf("%w. If no replica or backup is intact, this previews the deletion that gives up the unreadable readings: %s", err, command)
}
