package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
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

// IsEmptyDeletion reports whether a result of EncodeDeletion covers no time, so that it only drops superseded markers.
func IsEmptyDeletion(command []byte) bool {
	return bytes.HasPrefix(command, segment.AppendTimeRange([]byte{commandDeletion, commandVersion}, segment.NoTime))
}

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
// until its log is applied, calls Resolve again, and appends Command once IsFinal. Later calls examine only what changed.
type Deletion struct {
	store    *Store
	proposed []byte
	times    row.TimeRange
	resolver catalog.Resolver
	examined series.Set
	dropped  series.Set
	command  []byte
	isFinal  bool
}

// NewDeletion retains command, and does not decode it yet.
func (s *Store) NewDeletion(command []byte) *Deletion { return &Deletion{store: s, proposed: command} }

// Command returns the result of the last Resolve, or nil before the first.
func (d *Deletion) Command() []byte { return d.command }

// DroppedSeries returns the series that Command removes from the catalog, because they have no other data.
func (d *Deletion) DroppedSeries() series.Set { return d.dropped }

// IsFinal reports whether the last Resolve has dropped only series whose rows were held before it. Otherwise one of
// them may have a later reading outside the range. The third call is final, because no series appears after the second.
func (d *Deletion) IsFinal() bool { return d.isFinal }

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
	later, err := snapshot.FindLaterSeries()
	if err != nil {
		return err
	}
	visible := d.resolver.Matched.Subtract(later)
	candidates := d.dropped.Union(visible.Subtract(d.examined))
	d.examined = visible
	dropped, err := findEmptiedSeries(ctx, snapshot, candidates, d.times)
	if err != nil {
		return err
	}
	d.isFinal = !isFirstCall && (d.times == row.AllTime || len(dropped.Subtract(d.dropped)) == 0)
	d.dropped = dropped
	command := segment.AppendTimeRange([]byte{commandResolvedDeletion, commandVersion}, d.times)
	command = segment.AppendBytes(command, names.WidenToSources(d.resolver.Matched).Append(nil))
	widened := names.WidenToSources(d.dropped)
	droppedTurbines := encodeDroppedTurbines(d.store.shared.options.Layout, names, widened)
	command = segment.AppendBytes(command, widened.Union(findSupersededMarkers(names, droppedTurbines)).Append(nil))
	command = segment.AppendBytes(command, d.proposed)
	d.command = segment.AppendBytes(command, droppedTurbines)
	return nil
}

// findEmptiedSeries returns those of candidates that have no data outside times. It keeps a series without any data if
// retention may have removed that outside times, because such a sensor must still be listed as silent.
func findEmptiedSeries(ctx context.Context, snapshot *Snapshot, candidates series.Set, times row.TimeRange) (emptied series.Set, err error) {
	if times == row.AllTime {
		return candidates, nil
	}
	expired := segment.Before(snapshot.floors.Readings)
	mayHaveExpiredOutside := expired.Min <= expired.Max && segment.Union(expired, times) != times
	reader := snapshot.NewReader()
	reader.SetObjectAccess(ObjectAccess{Context: ctx})
	findEmptied := func(selection catalog.Selection) (_ []row.FieldIndex, err error) {
		for _, outside := range []row.TimeRange{segment.After(times.Max), segment.Before(times.Min)} {
			selection.Fields, err = reader.findEmptyFields(selection, outside)
			if err != nil {
				return nil, err
			}
		}
		if !mayHaveExpiredOutside {
			return selection.Fields, nil
		}
		emptyInside, err := reader.findEmptyFields(selection, times)
		return removeFields(selection.Fields, emptyInside), err
	}
	snapshot.Catalog().VisitSet(candidates, func(selection catalog.Selection) bool {
		// A source that cannot be read is kept: damage must not prevent a deletion.
		if fields, err := findEmptied(selection); err == nil {
			emptied = emptied.AddFields(selection.Source, fields)
		}
		return ctx.Err() == nil
	})
	return emptied, ctx.Err()
}

// findEmptyFields returns the selection's fields that have neither a reading nor a rollup within times.
func (r *Reader) findEmptyFields(selection catalog.Selection, times row.TimeRange) ([]row.FieldIndex, error) {
	if len(selection.Fields) == 0 || times.Min > times.Max {
		return selection.Fields, nil
	}
	var present []row.FieldIndex
	err := r.Latest(selection, times, func(field row.FieldIndex, _ int64, _ row.Value) error {
		present = append(present, field)
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(present)
	selection.Fields = removeFields(selection.Fields, present)
	archived := r.snapshot.floors.ClipArchived(times)
	if len(selection.Fields) == 0 || archived.Min > archived.Max {
		return selection.Fields, nil
	}
	var summarized []row.FieldIndex
	err = r.Summarize(selection, archived, 0, func(field row.FieldIndex, _ int64, _ *rollup.Summary) error {
		summarized = append(summarized, field)
		return nil
	})
	return removeFields(selection.Fields, summarized), err
}

// removeFields returns a copy of fields without the ascending removed.
func removeFields(fields, removed []row.FieldIndex) []row.FieldIndex {
	return slices.DeleteFunc(slices.Clone(fields), func(field row.FieldIndex) bool {
		_, isRemoved := slices.BinarySearch(removed, field)
		return isRemoved
	})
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

// CheckDeletion returns an ErrSplitsRollup if command is a deletion, resolved or not, that Apply would
// shrink, now or once the readings floor has risen to pendingFloor.
func (s *Store) CheckDeletion(command []byte, pendingFloor int64) error {
	if len(command) < 2 || command[0] != commandDeletion && command[0] != commandResolvedDeletion {
		return nil
	}
	arguments := segment.NewParser(command[2:])
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Floors{Readings: max(s.floors.Readings, pendingFloor), Rollups: s.floors.Rollups}.CheckDeletion(arguments.TimeRange())
}

// applySelectors applies a deletion that a leader of format version 1 has logged unresolved.
func (s *Store) applySelectors(index topology.LogIndex, command []byte) {
	deletion := s.NewDeletion(command)
	if deletion.decodeCommand() != nil || deletion.resolver.Update(context.Background(), s.catalog.Load()) != nil {
		return
	}
	s.addTombstone(index, &segment.Tombstone{Times: deletion.times, Series: deletion.resolver.Matched})
}

func (s *Store) addTombstone(index topology.LogIndex, tombstone *segment.Tombstone) {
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
		s.active.AddTombstone(tombstone, previous)
	}
}
