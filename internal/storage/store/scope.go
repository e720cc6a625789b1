package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// ErrOtherFarm refuses a batch of a scoped writer that would attach a turbine to another farm.
var ErrOtherFarm = errors.New("a token with a scope cannot attach it to a further one")

// CheckScope examines what only the shard knows about a batch that CheckIDs has accepted. It returns ErrOtherFarm, or ErrStaleIDs
// if a client's IDs name a series outside the scope that scopeKey encodes, so that the client cannot tell those from undefined IDs.
func (s *Store) CheckScope(header row.BatchHeader, rows []byte, scopeKey string) error {
	permitted, err := scope.Decode(scopeKey)
	if permitted == nil {
		return err
	}
	names := s.catalog.Load()
	for len(rows) > 0 && err == nil {
		var encoded row.Row
		encoded, rows = row.NextRow(rows)
		if encoded.Named() {
			key, _ := encoded.Names()
			err = s.checkFarm(names, key, permitted)
		} else if header.Untrusted && !containsRow(permitted, names, encoded) {
			err = ErrStaleIDs
		}
	}
	return err
}

// containsRow reports whether permitted has every series of a numbered row.
func containsRow(permitted *scope.Scope, names *catalog.Catalog, numbered row.Row) bool {
	key := names.SourceKey(numbered.Source())
	if !permitted.HasFieldMatchers() {
		return permitted.OverlapsSource(key)
	}
	for cursor := numbered.Values(); cursor.Next(); {
		if !permitted.ContainsSeries(key, names.FieldName(numbered.Source(), cursor.Field)) {
			return false
		}
	}
	return true
}

// checkFarm accepts a source key if its turbine has no farm yet, has that of the key, or has one that the writer may write.
func (s *Store) checkFarm(names *catalog.Catalog, key []byte, permitted *scope.Scope) error {
	layout := s.shared.options.Layout
	farmKey := scope.FindFarmKey(layout)
	turbine, farm := row.FindLabel(key, layout.ShardKey), row.FindLabel(key, farmKey)
	if _, isDefined := names.LookupSource(key); isDefined && len(names.Dropped()) == 0 || len(turbine) == 0 || len(farm) == 0 {
		return nil
	}
	isRefused := false
	selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, layout.ShardKey, string(turbine))}
	names.Select([][]*labels.Matcher{selector}, func(selection catalog.Selection) bool {
		otherKey := names.SourceKey(selection.Source)
		otherFarm := row.FindLabel(otherKey, farmKey)
		if len(otherFarm) == 0 {
			return true
		}
		isRefused = !bytes.Equal(otherFarm, farm) && !permitted.OverlapsSource(otherKey)
		return isRefused
	})
	if isRefused {
		return fmt.Errorf("%s %.64q belongs to another %s than %.64q: %w", layout.ShardKey, turbine, farmKey, farm, ErrOtherFarm)
	}
	return nil
}
