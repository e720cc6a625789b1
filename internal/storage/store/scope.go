package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// ErrOtherFarm refuses a batch of a scoped writer that would attach a turbine to another farm.
var ErrOtherFarm = errors.New("a token with a scope cannot attach it to a further one")

// FarmClaims holds the farm that a batch gives to each turbine that has none yet.
type FarmClaims map[string]string

// Contradicts reports whether c and other give one turbine different farms.
func (c FarmClaims) Contradicts(other FarmClaims) bool {
	if len(other) < len(c) {
		c, other = other, c
	}
	for turbine, farm := range c {
		if otherFarm, isClaimed := other[turbine]; isClaimed && otherFarm != farm {
			return true
		}
	}
	return false
}

// CheckScope examines what only the shard knows about a batch that CheckIDs has accepted. It returns ErrOtherFarm, or ErrStaleIDs
// if a client's IDs name a series outside the scope that scopeKey encodes, so that the client cannot tell those from undefined IDs.
func (s *Store) CheckScope(header row.BatchHeader, rows []byte, scopeKey string) (FarmClaims, error) {
	permitted, err := scope.Decode(scopeKey)
	if permitted == nil {
		return nil, err
	}
	names, layout := s.catalog.Load(), s.shared.options.Layout
	farms := farmCheck{names: names, permitted: permitted, shardKey: layout.ShardKey, farmKey: scope.FindFarmKey(layout)}
	for len(rows) > 0 && err == nil {
		var encoded row.Row
		encoded, rows = row.NextRow(rows)
		if encoded.Named() {
			key, _ := encoded.Names()
			err = farms.checkSource(key)
		} else if header.Untrusted && !containsRow(permitted, names, encoded) {
			err = ErrStaleIDs
		}
	}
	return farms.claims, err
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

// farmCheck examines the named rows of one batch. It searches the catalog once per turbine.
type farmCheck struct {
	names             *catalog.Catalog
	permitted         *scope.Scope
	shardKey, farmKey string
	// farmsByTurbine holds the farms that a turbine may have. An empty set permits any.
	farmsByTurbine map[string]map[string]bool
	claims         FarmClaims
}

// checkSource accepts a source key if its turbine has no farm yet or has that of the key, or if the writer may move the turbine.
func (c *farmCheck) checkSource(key []byte) error {
	turbine, farm := row.FindLabel(key, c.shardKey), row.FindLabel(key, c.farmKey)
	if len(turbine) == 0 || len(farm) == 0 {
		return nil
	}
	farms, isKnown := c.farmsByTurbine[string(turbine)]
	if !isKnown {
		if c.farmsByTurbine == nil {
			c.farmsByTurbine, c.claims = map[string]map[string]bool{}, FarmClaims{}
		}
		farms = map[string]bool{}
		c.visitSources(string(turbine), func(knownFarm string, _ catalog.Selection) { farms[knownFarm] = true })
		if len(farms) == 0 {
			c.claims[string(turbine)] = string(farm)
		}
		c.farmsByTurbine[string(turbine)] = farms
	}
	if len(farms) == 0 || farms[string(farm)] {
		return nil
	} else if !c.coversFarm(string(turbine)) {
		return fmt.Errorf("%s %.64q belongs to another %s than %.64q: %w", c.shardKey, turbine, c.farmKey, farm, ErrOtherFarm)
	}
	clear(farms)
	return nil
}

// coversFarm reports whether the scope has all series that turbine has in one of its farms. One series would not suffice,
// because a writer may add a series within its scope to another farm's turbine.
func (c *farmCheck) coversFarm(turbine string) bool {
	hasOtherSeries := map[string]bool{} // By farm.
	c.visitSources(turbine, func(farm string, selection catalog.Selection) {
		hasOtherSeries[farm] = hasOtherSeries[farm] || slices.ContainsFunc(selection.Fields, func(field row.FieldIndex) bool {
			return !c.permitted.ContainsSeriesByTag(c.names.SourceKey(selection.Source), c.names.FieldName(selection.Source, field))
		})
	})
	return slices.Contains(slices.Collect(maps.Values(hasOtherSeries)), false)
}

// visitSources visits the sources of turbine that have a farm.
func (c *farmCheck) visitSources(turbine string, visit func(farm string, selection catalog.Selection)) {
	selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, c.shardKey, turbine)}
	c.names.Select([][]*labels.Matcher{selector}, func(selection catalog.Selection) bool {
		if farm := row.FindLabel(c.names.SourceKey(selection.Source), c.farmKey); len(farm) > 0 {
			visit(string(farm), selection)
		}
		return true
	})
}
