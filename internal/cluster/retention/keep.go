package retention

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
)

// previewTimeout bounds the search for series without rollups. A change must stay possible on an overloaded cluster.
const previewTimeout = 5 * time.Second

// selectorList is a JSON list of selectors, or empty. Unlike a slice, it is comparable.
type selectorList string

func newSelectorList(selectors []string) selectorList {
	if len(selectors) == 0 {
		return ""
	}
	encoded, _ := json.Marshal(selectors) // Strings cannot fail to encode.
	return selectorList(encoded)
}

func (l selectorList) listSelectors() (selectors []string) {
	_ = json.Unmarshal([]byte(l), &selectors) // An empty list has none.
	return selectors
}

func (s settings) buildKeepDeclaration() keep.Declaration {
	return keep.Declaration{Version: s.KeepVersion, Selectors: s.Keep.listSelectors()}
}

// replaceKeep returns the settings with a declaration that supersedes all earlier ones. Its version follows the clock,
// because a forced recovery can restore a record whose version the shards have passed.
func (s settings) replaceKeep(selectors []string, now time.Time) settings {
	s.Keep, s.KeepVersion = newSelectorList(selectors), max(s.KeepVersion+1, uint64(max(now.UnixMilli(), 0)))
	return s
}

// listRemovedKeep returns the selectors of s that next lacks.
func (s settings) listRemovedKeep(next settings) []string {
	remaining := next.Keep.listSelectors()
	return slices.DeleteFunc(s.Keep.listSelectors(), func(selector string) bool { return slices.Contains(remaining, selector) })
}

// HasKeptSeries reports whether this node's cluster map has a selector of kept series. Only the shards know their floors.
func (s *Service) HasKeptSeries() bool { return s.current.Load().Keep != "" }

// WriteFloor returns the timestamp below which no series may be written.
func (s *Service) WriteFloor() int64 {
	current := s.current.Load()
	if current.Keep != "" {
		return current.Floors.Rollups
	}
	return current.Floors.Readings
}

// listKindsWithoutRollups returns a selector for each bucket, measurement and field name that has a series of strings which
// next does not keep. It examines each series' latest reading, and its last one below the readings floor.
func (s *Service) listKindsWithoutRollups(ctx context.Context, next settings) (kinds []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, previewTimeout)
	defer cancel()
	var kept *scope.Scope
	if next.Keep != "" {
		if kept, err = keep.ParseSelectors(next.Keep.listSelectors()); err != nil {
			return nil, err
		}
	}
	found := map[string]bool{}
	addKind := func(series *query.Series, _ []int64, values *codec.Column) error {
		if values.Kinds[0] == row.KindString && (kept == nil || !kept.ContainsSeries(series.Key, string(series.Name))) {
			found[formatKind(series.Labels())] = true
		}
		return nil
	}
	for _, times := range []row.TimeRange{row.AllTime, segment.Before(next.Floors.Readings)} {
		if err == nil {
			request := query.Request{Selectors: plan.AllSeries, Range: times, MaxSeries: math.MaxInt32}
			err = s.config.Queries.Latest(ctx, request, func(readings *query.LatestReadings) error { return readings.VisitSeries(addKind) })
		}
	}
	return slices.Sorted(maps.Keys(found)), err
}

func formatKind(series labels.Labels) string {
	return labels.NewBuilder(series).Keep(row.FieldLabel, row.BucketLabel, row.MeasurementLabel).Labels().String()
}
