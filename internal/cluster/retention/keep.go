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
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
)

const (
	// previewTimeout bounds each query before an unconfirmed change. A change must stay possible on an overloaded cluster.
	previewTimeout = 5 * time.Second
	// examinationInterval is the time between checks whether a led shard has a keep.Examination, for which old writes wait.
	examinationInterval = time.Second
	// keepEpochShift is the number of low bits of a declaration's version that hold Unix milliseconds.
	keepEpochShift = 44
)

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

// computeFirstKeepVersion returns the least version of a declaration in the metadata group's epoch.
func (s settings) computeFirstKeepVersion(epoch uint32) uint64 {
	return (s.KeepEpochOffset + uint64(epoch)) << keepEpochShift
}

// mayLackKeep reports whether a shard may have a declaration that a forced recovery has lost, and that none of the record supersedes.
func (s settings) mayLackKeep(epoch uint32) bool {
	return s.KeepVersion < s.computeFirstKeepVersion(epoch)
}

// boundLoggedKeepVersion returns an upper bound of the versions that the shards have logged. It asks them only if the record may lack one.
func (s *Service) boundLoggedKeepVersion(ctx context.Context) uint64 {
	if s.current.Load().mayLackKeep(s.config.Cluster.Map().Epoch()) {
		ctx, cancel := context.WithTimeout(ctx, previewTimeout)
		defer cancel()
		if version, err := s.config.ReadKeepVersion(ctx); err == nil { // Otherwise Update warns of shards without a leader.
			return version
		}
	}
	return math.MaxUint64
}

// replaceKeep returns the settings with a declaration that supersedes all earlier ones. Its version starts with epoch, because a forced
// recovery can restore a record whose version the shards have passed. The rest follows now, for a record that old disks have restored.
func (s settings) replaceKeep(selectors []string, epoch uint32, now time.Time) settings {
	s.Keep, s.KeepVersion = newSelectorList(selectors), max(s.KeepVersion+1, s.computeFirstKeepVersion(epoch)+uint64(max(now.UnixMilli(), 0)))
	return s
}

// adoptLoggedSettings gives the record the newest selectors and the greatest floors of the led shards, if a forced recovery of the metadata
// group has lost them. Shards log only committed declarations, so the one with the greatest version is the operator's last word.
func (s *Service) adoptLoggedSettings(ctx context.Context) error {
	if s.config.Cluster.Map().Epoch() == 0 {
		return nil
	}
	var newest keep.Declaration
	greatest := segment.NoFloors
	shards, _ := s.listLedShards()
	for _, result := range s.config.Engine.Read(ctx, shards, false) {
		if result.Err != nil {
			continue
		}
		if logged := result.Snapshot.KeepDeclaration(); logged.Version > newest.Version {
			newest = logged
		}
		if s.config.Format.Allows(topology.Format7) {
			greatest = greatest.Raise(segment.Floors(result.Snapshot.LoggedFloors()))
		}
		result.Snapshot.Release()
	}
	adopt := func(previous settings) (settings, error) {
		if newest.Version > previous.KeepVersion {
			previous.Keep, previous.KeepVersion = newSelectorList(newest.Selectors), newest.Version
		}
		return previous.addShardFloors(store.Floors(greatest)), nil
	}
	current := *s.current.Load()
	if next, _ := adopt(current); next == current {
		return nil
	}
	return s.config.Cluster.UpdateRecord(ctx, RecordKey, editRecord(adopt))
}

// listRemovedKeep returns the selectors of s that next lacks.
func (s settings) listRemovedKeep(next settings) []string {
	remaining := next.Keep.listSelectors()
	return slices.DeleteFunc(s.Keep.listSelectors(), func(selector string) bool { return slices.Contains(remaining, selector) })
}

// HasKeptSeries reports whether this node's cluster map has a selector of kept series. Only the shards know their floors.
func (s *Service) HasKeptSeries() bool { return s.current.Load().Keep != "" }

// examineKeptSeries finishes the due examinations of the shards that this node leads.
func (s *Service) examineKeptSeries(ctx context.Context) (err error) {
	shards, _ := s.listLedShards()
	for len(shards) > 0 && err == nil {
		var parts []replica.Part
		for _, shard := range shards {
			if result := s.config.Engine.Read(ctx, []topology.ShardID{shard}, false)[0]; result.Err == nil {
				if command := result.Snapshot.ExamineKeptSeries(ctx); command != nil {
					parts = append(parts, replica.Part{Shard: shard, Command: command})
				}
				result.Snapshot.Release()
			}
		}
		shards = shards[:0]
		for _, part := range parts {
			shards = append(shards, part.Shard)
		}
		err = describeFailures(s.writeParts(parts, writeTimeout), len(parts))
	}
	return err
}

// AddKindsWithoutRollups completes the description of an unconfirmed change.
func (s *Service) AddKindsWithoutRollups(ctx context.Context, preview Status) Status {
	if preview.Readings.Floor.Equal(preview.Rollups.Floor) { // Nothing is left of any series.
		return preview
	}
	var err error
	if preview.WithoutRollups, err = s.listKindsWithoutRollups(ctx, preview); err != nil {
		preview.addWarning("the list of series without rollups is incomplete: " + err.Error())
	}
	return preview
}

// listKindsWithoutRollups returns a selector for each bucket, measurement and field name that has a series of strings which
// preview does not keep. It examines each series' latest reading, and its last one below the readings floor.
func (s *Service) listKindsWithoutRollups(ctx context.Context, preview Status) (kinds []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, previewTimeout)
	defer cancel()
	var kept *scope.Scope
	if len(preview.Keep) > 0 {
		if kept, err = keep.ParseSelectors(preview.Keep); err != nil {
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
	for _, times := range []row.TimeRange{row.AllTime, segment.Before(preview.Readings.Floor.UnixNano())} {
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
