package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
	"github.com/juniper-grid/sensorlog/internal/series"
)

var selectorParser = parser.NewParser(parser.Options{})

// EncodeDeletion returns the command that deletes the earlier writes within times to the series that match
// any of the Prometheus selectors.
func EncodeDeletion(selectors []string, times row.TimeRange) ([]byte, error) {
	if len(selectors) == 0 {
		return nil, errors.New("a deletion needs at least one selector")
	}
	command := segment.AppendTimeRange([]byte{commandDeletion, commandVersion}, times)
	command = binary.AppendUvarint(command, uint64(len(selectors)))
	for _, selector := range selectors {
		if _, err := selectorParser.ParseMetricSelector(selector); err != nil {
			return nil, fmt.Errorf("selector %q: %w", selector, err)
		}
		command = segment.AppendBytes(command, []byte(selector))
	}
	return command, nil
}

// IsDeletion reports whether command has the type that EncodeDeletion returns.
func IsDeletion(command []byte) bool { return len(command) > 0 && command[0] == commandDeletion }

// selectorCompiler keeps the last compiled selectors, because all shards of a node get the same deletion.
type selectorCompiler struct {
	mutex     sync.Mutex
	selectors []string
	matchers  [][]*labels.Matcher
}

func (c *selectorCompiler) compileSelectors(selectors []string) ([][]*labels.Matcher, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Equal(c.selectors, selectors) {
		matchers, err := selectorParser.ParseMetricSelectors(selectors)
		if err != nil {
			return nil, err
		}
		c.selectors = selectors
		c.matchers = matchers
	}
	return c.matchers, nil
}

// Deletion turns a command of EncodeDeletion into one that lists series IDs, so that Apply evaluates no selector.
//
// The leader calls Resolve while writes continue. It then appends no named row and no row of DroppedSeries, waits
// until its log is applied, calls Resolve again, and appends Command. The second call examines only what changed.
type Deletion struct {
	store    *Store
	proposed []byte
	times    row.TimeRange
	resolver catalog.Resolver
	dropped  series.Set
	command  []byte
}

// NewDeletion retains command, and does not decode it yet.
func (s *Store) NewDeletion(command []byte) *Deletion { return &Deletion{store: s, proposed: command} }

// Command returns the result of the last Resolve, or nil before the first.
func (d *Deletion) Command() []byte { return d.command }

// DroppedSeries returns the series that Command removes from the catalog, because they have no other data.
func (d *Deletion) DroppedSeries() series.Set { return d.dropped }

func (d *Deletion) decodeCommand() (err error) {
	if len(d.proposed) < 2 || d.proposed[1] != commandVersion {
		return errors.New("the deletion command has an unknown version")
	}
	arguments := segment.NewParser(d.proposed[2:])
	d.times = arguments.TimeRange()
	selectors := make([]string, arguments.Count())
	for i := range selectors {
		selectors[i] = string(arguments.Bytes())
	}
	if err := arguments.Finish("deletion command"); err != nil {
		return err
	}
	d.resolver.Selectors, err = d.store.shared.selectors.compileSelectors(selectors)
	return err
}

// Resolve matches the selectors against the applied entries. It does I/O, and may run concurrently with Apply.
func (d *Deletion) Resolve(ctx context.Context) error {
	isFirstCall := d.command == nil
	if isFirstCall {
		if err := d.decodeCommand(); err != nil {
			return err
		}
	}
	snapshot := d.store.Snapshot()
	defer snapshot.Release()
	names := snapshot.Catalog()
	if err := d.resolver.Update(ctx, names); err != nil {
		return err
	}
	// A series that appeared after the first call may get a reading outside the range at any moment.
	candidates := d.dropped
	if isFirstCall || d.times == row.AllTime {
		candidates = d.resolver.Matched
	}
	dropped, err := findSeriesWithin(ctx, snapshot, candidates, d.times)
	if err != nil {
		return err
	}
	d.dropped = dropped
	command := segment.AppendTimeRange([]byte{commandResolvedDeletion, commandVersion}, d.times)
	command = segment.AppendBytes(command, names.WidenToSources(d.resolver.Matched).Append(nil))
	command = segment.AppendBytes(command, names.WidenToSources(d.dropped).Append(nil))
	command = segment.AppendBytes(command, d.proposed)
	d.command = segment.AppendBytes(command, encodeDroppedTurbines(d.store.shared.options.Layout, names, d.dropped))
	return nil
}

var errHasReading = errors.New("the selection has a reading")

// findSeriesWithin returns those of candidates that certainly have no data outside times. It decides per source.
func findSeriesWithin(ctx context.Context, snapshot *Snapshot, candidates series.Set, times row.TimeRange) (within series.Set, err error) {
	if times == row.AllTime {
		return candidates, nil
	}
	if archived := snapshot.floors.clipArchived(row.AllTime); archived.Min <= archived.Max && segment.Union(archived, times) != times {
		return nil, nil
	}
	var outside []row.TimeRange
	if times.Max < math.MaxInt64 {
		outside = append(outside, row.TimeRange{Min: times.Max + 1, Max: math.MaxInt64})
	}
	if times.Min > math.MinInt64 {
		outside = append(outside, row.TimeRange{Min: math.MinInt64, Max: times.Min - 1})
	}
	reader := snapshot.NewReader()
	snapshot.Catalog().VisitSet(candidates, func(selection catalog.Selection) bool {
		for _, other := range outside {
			// A source that cannot be read is kept, too: damage must not prevent a deletion.
			if reader.Read(selection, other, func(row.FieldIndex, []int64, *codec.Column) error { return errHasReading }) != nil {
				return ctx.Err() == nil
			}
		}
		within = within.AddFields(selection.Source, selection.Fields)
		return ctx.Err() == nil
	})
	return within, ctx.Err()
}

// decodeResolvedDeletion returns a nil tombstone if command is malformed.
func decodeResolvedDeletion(command []byte) (tombstone *segment.Tombstone, proposed, droppedTurbines []byte) {
	if len(command) < 2 || command[0] != commandResolvedDeletion || command[1] != commandVersion {
		return nil, nil, nil
	}
	arguments := segment.NewParser(command[2:])
	tombstone = &segment.Tombstone{Times: arguments.TimeRange(), Series: arguments.SeriesSet(), Dropped: arguments.SeriesSet(), HasRanges: true}
	proposed = arguments.Bytes()
	droppedTurbines = arguments.Bytes()
	if arguments.Finish("resolved deletion") != nil {
		return nil, nil, nil
	}
	return tombstone, proposed, droppedTurbines
}

// FindProposedCommand returns the command from which a Deletion made command, or else command itself.
func FindProposedCommand(command []byte) []byte {
	if tombstone, proposed, _ := decodeResolvedDeletion(command); tombstone != nil {
		return proposed
	}
	return command
}

// applySelectors applies a deletion that a leader of format version 1 has logged unresolved.
func (s *Store) applySelectors(index uint64, command []byte) {
	deletion := s.NewDeletion(command)
	if deletion.decodeCommand() != nil || deletion.resolver.Update(context.Background(), s.catalog.Load()) != nil {
		return
	}
	s.addTombstone(index, &segment.Tombstone{Times: deletion.times, Series: deletion.resolver.Matched})
}

func (s *Store) addTombstone(index uint64, tombstone *segment.Tombstone) {
	s.catalogState.mutex.Lock()
	defer s.catalogState.mutex.Unlock()
	names := s.dropSeries(index, tombstone.Dropped)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.catalog.Swap(names)
	s.cache = nil
	tombstone.Index = index
	tombstone.Floor = s.floors.Readings
	tombstone.Times = alignDeletion(tombstone.Times, tombstone.Floor)
	if len(tombstone.Dropped) > 0 || len(tombstone.Series) > 0 && tombstone.Times.Min <= tombstone.Times.Max {
		s.active.tombstones = append(slices.Clip(s.active.tombstones), memtableTombstone{tombstone, s.active.rowCount, previous})
		s.active.sizeBytes += tombstone.SizeBytes()
	}
}
