package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/merge"
)

// maxRemedyRanges limits the length of one error. Once its commands have run, the next error names the following ranges.
const maxRemedyRanges = 20

// DamageDeletion holds the arguments of EncodeDeletion.
type DamageDeletion struct {
	Selectors []string
	Times     row.TimeRange
}

// FindDamageDeletions returns the deletions after which a damaged segment is rewritten without its unreadable blocks.
// Dropping those blocks without a deletion would change answers silently, and bring back the values that they overwrote.
// It reads the whole segment.
func (s *Store) FindDamageDeletions() (deletions []DamageDeletion) {
	snapshot := s.pinDurable()
	defer snapshot.Release()
	current := snapshot.state.Version
	for _, stored := range current.Segments {
		if !stored.Damaged() || len(deletions) > 0 {
			continue
		}
		ranges, err := merge.FindUnreadableBlocks(current, stored, maxRemedyRanges)
		if err != nil {
			continue
		}
		for _, unreadable := range ranges {
			times := unreadable.Times
			if floor := s.ReadingsFloor(); times.Min < floor { // Only whole days can be deleted there.
				times = segment.Union(times, segment.Widen(segment.Intersect(times, segment.Before(floor)), segment.Day))
			}
			// Sources share only an equal range, because the union of two would include readable blocks.
			index := slices.IndexFunc(deletions, func(other DamageDeletion) bool { return other.Times == times })
			if index < 0 {
				index, deletions = len(deletions), append(deletions, DamageDeletion{Times: times})
			}
			deletions[index].Selectors = append(deletions[index].Selectors, formatExactSelector(snapshot.Catalog(), unreadable.Source))
		}
	}
	return deletions
}

// formatExactSelector returns a selector that matches no other source of names. It always excludes other buckets,
// whose sources may be on other shards.
func formatExactSelector(names *catalog.Catalog, source row.SourceID) string {
	values := map[string]string{row.BucketLabel: ""}
	names.VisitLabelNames(func(name string) { values[name] = "" })
	delete(values, row.FieldLabel)
	_ = row.VisitLabels(names.SourceKey(source), func(name, value []byte) { values[string(name)] = string(value) }) // The catalog has validated the key.
	var matchers []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, name, values[name]).String())
	}
	return "{" + strings.Join(matchers, ",") + "}"
}

func (d DamageDeletion) formatCommand() string {
	command := "sensorlog delete"
	for _, selector := range d.Selectors {
		command += " '" + strings.ReplaceAll(selector, "'", `'\''`) + "'"
	}
	if d.Times.Min > math.MinInt64 {
		command += " --start " + time.Unix(0, d.Times.Min).UTC().Format(time.RFC3339Nano)
	}
	if d.Times.Max < math.MaxInt64 {
		command += " --end " + time.Unix(0, d.Times.Max+1).UTC().Format(time.RFC3339Nano)
	}
	return command
}

// describeDamage returns the ErrCorruption of a file that is marked as damaged.
func (s *Store) describeDamage(stored *manifest.StoredFile) error {
	return s.addDamageRemedy(fmt.Errorf("file %s: %w: it awaits a repair from another replica; see sensorlog status", stored.Path(), ErrCorruption))
}

// addDamageRemedy appends the commands of FindDamageDeletions to an ErrCorruption.
func (s *Store) addDamageRemedy(err error) error {
	if !errors.Is(err, ErrCorruption) {
		return err
	}
	var commands []string
	for _, deletion := range s.FindDamageDeletions() {
		commands = append(commands, deletion.formatCommand())
	}
	if len(commands) == 0 {
		return err
	}
	return fmt.Errorf("%w. If no replica or backup is intact, this previews the deletion that gives up the unreadable readings: %s", err, strings.Join(commands, "; "))
}
