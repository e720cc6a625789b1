// Package layers reads the readings of a store: it merges a source's data from all segments and memtables, so that the later
// layer wins at an equal timestamp, and skips what tombstones hide. Queries and rollup jobs read segment blocks only through it.
package layers

import (
	"cmp"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/blockcache"
	"github.com/juniper-grid/sensorlog/internal/storage/store/columnar"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// Reader reads the layers on one goroutine, one source at a time. Its zero value is ready for Attach.
type Reader struct {
	state             State
	hasReadLayers     bool
	decoder           segment.Decoder
	segmentReaders    []*segment.Reader // By rank; nil until first used.
	substituteReaders map[*segment.File]*segment.Reader
	overlappingRanks  map[row.TimeRange][]int // The results of listOverlappingRanks.

	// The current source.
	source     row.SourceID
	tombstones []*segment.Tombstone // Those that name the source.
	fragments  []*fragment          // Ascending by times.Min. Those past the length are kept for reuse.
	headers    blockcache.Cache
	transposer columnar.Transposer
	// The segments below lazyRankCount become fragments only once readings of their times are needed. That has
	// happened for lazyTimes, and has given the fragments with lazyRanks.
	lazyRankCount int
	lazyTimes     segment.TimeSet
	lazyRanks     map[int]bool
	// The merge of fragments continues, with the cursors in active, if the next one has this field and output, and
	// starts after mergedTimes. No merge of the source goes beyond mergeEnd.
	mergedField  row.FieldIndex
	mergedOutput Sink
	mergedTimes  row.TimeRange
	mergeEnd     int64
	// announced is the argument of AnnounceFields. If hasAnnouncedFragments, the fragments are those of its fields within announcedTimes.
	announced             catalog.Selection
	announcedTimes        row.TimeRange
	hasAnnouncedFragments bool

	active, idle []*cursor
	collector    collector

	timestampColumns   segment.ColumnSet // The buffers of visitLists.
	timestamps         []int64
	lastCursor         cursor                // The cursor of FindLastReading.
	lastReadings       []segment.LastReading // Those of the current source, if the selected segment is a stub.
	selectedBlockCount int                   // The number of leading blocks that FindLastReading searches.
}

// Attach makes a new or detached reader read state.
func (r *Reader) Attach(state State) { r.state = state }

// State returns the layers. They must not be modified.
func (r *Reader) State() *State { return &r.state }

// HasReadLayers reports whether the reader was used since Attach. Otherwise its buffers have not grown.
func (r *Reader) HasReadLayers() bool { return r.hasReadLayers }

// Detach drops all references to the layers, and keeps the buffers.
func (r *Reader) Detach() {
	r.state = State{}
	r.announced = catalog.Selection{}
	r.decoder.ReleaseObjects()
	if !r.hasReadLayers {
		return
	}
	r.hasReadLayers = false
	r.collector.visit = nil
	for _, reader := range r.segmentReaders {
		if reader != nil && reader.File() != nil {
			reader.Reset(nil, nil, segment.RandomAccess)
		}
	}
	for _, current := range r.fragments[:cap(r.fragments)] {
		if current != nil {
			current.pending.view = nil
		}
	}
	r.substituteReaders = nil
	r.headers.Trim()
	clear(r.overlappingRanks)
	r.mergedOutput = nil
}

// Source returns the source of the last BeginSource.
func (r *Reader) Source() row.SourceID { return r.source }

// Fields returns the selected fields of the current source.
func (r *Reader) Fields() []row.FieldIndex { return r.headers.Fields() }

// SourceTombstones returns the pending tombstones that name the current source, in log order.
func (r *Reader) SourceTombstones() []*segment.Tombstone { return r.tombstones }

// DeferSegments makes the first count segments part of the current source's reads, each only once readings of its times are needed.
func (r *Reader) DeferSegments(count int) { r.lazyRankCount = count }

// AddSegment adds the current source's data in a segment to its fragments, if it has any within times.
func (r *Reader) AddSegment(rank int, times row.TimeRange) error {
	_, err := r.addSegmentFragment(rank, times)
	return err
}

// fragment is the data of the current source in one layer.
type fragment struct {
	rank     int
	times    row.TimeRange // It contains the readings.
	isMerged bool          // The current merge has opened a cursor on it.
	// cleanedIndex is the log index after which tombstones apply to the fragment.
	cleanedIndex topology.LogIndex

	reader *segment.Reader // Nil for a memtable.
	index  segment.SourceIndex
	// isSubstitute means that reader has the substitute of a lost object, whose readings outside times do not count.
	isSubstitute bool
	// These fields are used only for a memtable.
	blocks     []columnar.TransposedBlock
	blockBytes int // The capacity of blocks.
	pending    pendingRows
}

// OpenSegment returns the reader of the segment with the given rank. It is valid until Detach.
func (r *Reader) OpenSegment(rank int) *segment.Reader {
	r.hasReadLayers = true
	if missing := rank + 1 - len(r.segmentReaders); missing > 0 {
		r.segmentReaders = append(r.segmentReaders, make([]*segment.Reader, missing)...)
	}
	if r.segmentReaders[rank] == nil {
		r.segmentReaders[rank] = new(segment.Reader)
	}
	reader := r.segmentReaders[rank]
	if reader.File() == nil {
		reader.Reset(r.state.Version.Segments[rank].File, &r.decoder, segment.RandomAccess)
	}
	return reader
}

// BeginSource makes the selection's source the current one, without any fragments.
func (r *Reader) BeginSource(selection catalog.Selection) {
	r.hasReadLayers = true
	r.source = selection.Source
	r.announced = catalog.Selection{}
	r.fragments = r.fragments[:0]
	r.tombstones = r.tombstones[:0]
	r.headers.Reset(selection.Fields)
	r.lazyRankCount = 0
	r.lazyTimes = r.lazyTimes[:0]
	clear(r.lazyRanks)
	r.mergedOutput = nil
	r.mergeEnd = math.MaxInt64
	for _, tombstone := range r.state.Tombstones {
		if tombstone.HasSource(selection.Source) {
			r.tombstones = append(r.tombstones, tombstone)
		}
	}
}

// AppendDeleted appends the ranges of field that tombstones after cleanedIndex hide.
func (r *Reader) AppendDeleted(dst []row.TimeRange, field row.FieldIndex, cleanedIndex topology.LogIndex) []row.TimeRange {
	for _, tombstone := range manifest.SelectLaterTombstones(r.tombstones, cleanedIndex) {
		if tombstone.HasSeries(r.source, field) {
			dst = append(dst, tombstone.TimesOf(r.source))
		}
	}
	return dst
}

func (r *Reader) addFragment(rank int, times row.TimeRange, cleanedIndex topology.LogIndex) *fragment {
	count := len(r.fragments)
	r.fragments = slices.Grow(r.fragments, 1)[:count+1]
	if r.fragments[count] == nil {
		r.fragments[count] = new(fragment)
	}
	added := r.fragments[count]
	added.rank = rank
	added.times = times
	added.cleanedIndex = cleanedIndex
	added.isMerged = false
	added.reader, added.isSubstitute = nil, false
	added.blocks = added.blocks[:0]
	return added
}

// addSegmentFragment returns the current source's fragment in a segment, or nil if it has nothing within times.
func (r *Reader) addSegmentFragment(rank int, times row.TimeRange) (*fragment, error) {
	if r.state.Version.LacksTombstones {
		return nil, manifest.ErrLacksTombstones
	}
	stored := r.state.Version.Segments[rank]
	if mayHold, err := stored.MayHold(r.source, times); !mayHold {
		return nil, err
	}
	reader := r.OpenSegment(rank)
	entry, found, err := reader.FindSource(r.source)
	if !found || !entry.Times.Overlaps(times) {
		return nil, err
	}
	added := r.addFragment(rank, entry.Times, stored.CleanedIndex.Load())
	added.reader = reader
	if rank < r.lazyRankCount {
		if r.lazyRanks == nil {
			r.lazyRanks = map[int]bool{}
		}
		r.lazyRanks[rank] = true
	}
	if substitute := stored.Substitute(); substitute != nil {
		if rank < r.lazyRankCount { // The fragment also serves later reads of other times.
			times = row.AllTime
		}
		if bounds := segment.Intersect(entry.Times, stored.BoundsOf(r.source)); substitute.CanServe(r.source, r.Fields(), segment.Intersect(times, bounds)) {
			return r.redirectFragment(added, substitute, bounds)
		}
	}
	return added, reader.ReadIndex(&added.index, entry)
}

// LoadFragments finds the selection's data within times in the layers that reach the log index firstIndex.
func (r *Reader) LoadFragments(selection catalog.Selection, times row.TimeRange, firstIndex topology.LogIndex) error {
	r.BeginSource(selection)
	segmentCount := len(r.state.Version.Segments)
	r.mergeEnd = times.Max
	for rank := max(r.state.Version.FindFirstRank(times.Min), r.state.Version.FindRankAfter(max(firstIndex, 1)-1)); rank < segmentCount; rank++ {
		if _, err := r.addSegmentFragment(rank, times); err != nil {
			return err
		}
	}
	for i := range r.state.Memtables {
		view := &r.state.Memtables[i]
		if view.LastIndex < firstIndex || !view.Times.Overlaps(times) || view.FindNewestRow(r.source) == 0 {
			continue
		}
		r.addMemtableFragment(segmentCount+i, view, selection.Fields, times)
	}
	r.sortFragments()
	return nil
}

func (r *Reader) sortFragments() {
	slices.SortFunc(r.fragments, func(left, right *fragment) int { return cmp.Compare(left.times.Min, right.times.Min) })
}

// AddMissingFragments adds the fragments within times of the segments below lazyRankCount.
func (r *Reader) AddMissingFragments(times row.TimeRange) error {
	if r.lazyRankCount == 0 || times.Min > times.Max || r.lazyTimes.Covers(times) {
		return nil
	}
	for _, rank := range r.listOverlappingRanks(times) {
		if rank >= r.lazyRankCount || r.lazyRanks[rank] {
			continue
		}
		if _, err := r.addSegmentFragment(rank, times); err != nil {
			return err
		}
	}
	r.lazyTimes = r.lazyTimes.Add(times)
	r.sortFragments()
	return nil
}

// listOverlappingRanks returns the segments whose readings span some of the days of times. It remembers them, because
// a year has thousands of segments, and the sources of a query tend to need the same days.
func (r *Reader) listOverlappingRanks(times row.TimeRange) []int {
	const maxRememberedRanges = 1024
	days := segment.Widen(times, segment.Day)
	current := r.state.Version
	ranks, isKnown := r.overlappingRanks[days]
	if isKnown {
		return ranks
	}
	for rank := current.FindFirstRank(days.Min); rank < len(current.Segments); rank++ {
		if current.Segments[rank].Times.Overlaps(days) {
			ranks = append(ranks, rank)
		}
	}
	if r.overlappingRanks == nil || len(r.overlappingRanks) == maxRememberedRanges {
		r.overlappingRanks = map[row.TimeRange][]int{}
	}
	r.overlappingRanks[days] = ranks
	return ranks
}

// cursorBytes estimates a cursor's buffers beside its decoded readings.
const cursorBytes = 4 << 10

// EstimateBytes returns the memory of the reader's buffers. They grow with the rows of the sources that it has read.
func (r *Reader) EstimateBytes() int {
	total := r.transposer.SumCapacity() + r.headers.SumCapacity() + r.decoder.HeldBytes()
	for _, current := range r.fragments[:cap(r.fragments)] {
		if current != nil {
			total += 16*cap(current.pending.entries) + current.blockBytes
		}
	}
	for _, cursors := range [][]*cursor{r.active, r.idle} {
		for _, current := range cursors {
			total += cursorBytes + current.SumCapacity() + 9*cap(current.memtableColumn.Values.Bits) + cap(current.memtableColumn.Values.Text)
		}
	}
	return total
}
