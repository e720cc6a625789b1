package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/blockcache"
	"github.com/juniper-grid/sensorlog/internal/storage/store/columnar"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

const (
	// chunkReadings and chunkTextBytes end the chunks that Read passes to its visitor.
	chunkReadings  = 4096
	chunkTextBytes = 1 << 20
)

// Reader reads a snapshot on one goroutine. The arguments of a visitor are valid only during the call, and
// a visitor must not use the same reader. An error from a visitor ends the read and is returned.
type Reader struct {
	snapshot *Snapshot
	// hasReadLayers is false while all reads of snapshot came from caches, and so have left most other fields untouched.
	hasReadLayers    bool
	decoder          segment.Decoder
	segmentReaders   []*segment.Reader // By rank; nil until first used.
	archiveReader    *Reader
	archiveDecoder   *rollup.ArchiveDecoder  // Nil until first used.
	overlappingRanks map[row.TimeRange][]int // See listOverlappingRanks.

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
	mergedOutput sink
	mergedTimes  row.TimeRange
	mergeEnd     int64

	rollups          rollupCursors
	walkers          [segment.LevelCount]levelWalker
	stale            [segment.LevelCount]segment.TimeSet // The whole buckets whose derived records are outdated.
	timestampColumns segment.ColumnSet                   // Of readTimestamps.
	timestamps       []int64
	hidden           hiddenSink
	expiredRecords   []rollup.Record

	active, idle []*cursor
	collector    collector
	summarizer   summarizer
	latest       latestSearch
	latestRow    latest.Row

	prefixSummarizer summarizer
	windowRows       []newWindowRow
	windowResult     WindowResult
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
	// Of a memtable.
	blocks     []segment.Block
	blockBytes int // The capacity of blocks.
	pending    pendingRows
}

// detach drops the references that would keep a released snapshot's memory alive.
func (r *Reader) detach() {
	r.latest.dropRows()
	r.rollups.detach()
	r.snapshot = nil
	r.archiveReader = nil
	r.collector.visit = nil
	r.summarizer.visit = nil
	if !r.hasReadLayers {
		return
	}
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
	r.headers.Trim()
	clear(r.overlappingRanks)
	r.mergedOutput = nil
	r.hidden.scanner = nil
	for level := range r.walkers {
		r.walkers[level].scanner = nil
	}
}

func (r *Reader) openSegment(rank int) *segment.Reader {
	r.hasReadLayers = true
	if missing := rank + 1 - len(r.segmentReaders); missing > 0 {
		r.segmentReaders = append(r.segmentReaders, make([]*segment.Reader, missing)...)
	}
	if r.segmentReaders[rank] == nil {
		r.segmentReaders[rank] = new(segment.Reader)
	}
	reader := r.segmentReaders[rank]
	if reader.File() == nil {
		reader.Reset(r.snapshot.version.Segments[rank].File, &r.decoder, segment.RandomAccess)
	}
	return reader
}

func (r *Reader) beginSource(selection catalog.Selection) {
	r.hasReadLayers = true
	r.source = selection.Source
	r.fragments = r.fragments[:0]
	r.tombstones = r.tombstones[:0]
	r.headers.Reset(selection.Fields)
	r.lazyRankCount = 0
	r.lazyTimes = r.lazyTimes[:0]
	clear(r.lazyRanks)
	r.mergedOutput = nil
	r.mergeEnd = math.MaxInt64
	for _, tombstone := range r.snapshot.tombstones {
		if tombstone.HasSource(selection.Source) {
			r.tombstones = append(r.tombstones, tombstone)
		}
	}
}

// appendDeleted appends the ranges of field that tombstones after cleanedIndex hide.
func (r *Reader) appendDeleted(dst []row.TimeRange, field row.FieldIndex, cleanedIndex topology.LogIndex) []row.TimeRange {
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
	added.reader = nil
	added.blocks = added.blocks[:0]
	return added
}

// addSegmentFragment returns the current source's fragment in a segment, or nil if it has nothing within times.
func (r *Reader) addSegmentFragment(rank int, times row.TimeRange) (*fragment, error) {
	if r.snapshot.version.LacksTombstones {
		return nil, manifest.ErrLacksTombstones
	}
	stored := r.snapshot.version.Segments[rank]
	if mayHold, err := stored.MayHold(r.source, times); !mayHold {
		return nil, err
	}
	reader := r.openSegment(rank)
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
	return added, reader.ReadIndex(&added.index, entry)
}

// loadFragments finds the selection's data within times in the layers that reach the log index firstIndex.
func (r *Reader) loadFragments(selection catalog.Selection, times row.TimeRange, firstIndex topology.LogIndex) error {
	r.beginSource(selection)
	segmentCount := len(r.snapshot.version.Segments)
	r.mergeEnd = times.Max
	for rank := max(r.snapshot.version.FindFirstRank(times.Min), r.snapshot.version.FindRankAfter(max(firstIndex, 1)-1)); rank < segmentCount; rank++ {
		if _, err := r.addSegmentFragment(rank, times); err != nil {
			return err
		}
	}
	for i := range r.snapshot.memtables {
		view := &r.snapshot.memtables[i]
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

// addMissingFragments adds the fragments within times of the segments below lazyRankCount.
func (r *Reader) addMissingFragments(times row.TimeRange) error {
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
	current := r.snapshot.version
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

// sink receives the data of one series in ascending order.
type sink interface {
	addReadings(timestamps []int64, values *codec.Column, start, end int) error
	// findNext is Scanner.FindNext.
	findNext(from int64) int64
}

// beginMerge moves the cursors of the last merge to times if it can be continued, which keeps their decoded blocks.
// Otherwise it closes them.
func (r *Reader) beginMerge(field row.FieldIndex, times row.TimeRange, output sink) error {
	isContinued := output == r.mergedOutput && field == r.mergedField && times.Min > r.mergedTimes.Max
	r.mergedField = field
	r.mergedOutput = output
	r.mergedTimes = times
	if !isContinued {
		r.idle = append(r.idle, r.active...)
		r.active = r.active[:0]
		for _, source := range r.fragments {
			source.isMerged = false
		}
	}
	for len(r.active) > 0 && r.active[len(r.active)-1].head < times.Min {
		behind := r.active[len(r.active)-1]
		r.active = r.active[:len(r.active)-1]
		err := behind.seek(times.Min)
		r.requeue(behind)
		if err != nil {
			return err
		}
	}
	return r.addMissingFragments(times)
}

// mergeField sends the field's readings within times from all fragments to output. A fragment sends everything before
// the next reading of any other fragment.
func (r *Reader) mergeField(field row.FieldIndex, times row.TimeRange, output sink) (err error) {
	if times.Min > times.Max {
		return nil
	}
	err = r.beginMerge(field, times, output)
	for pending := r.fragments; err == nil; {
		// active descends by head. Of equal heads, the greatest rank is last.
		limit := times.Max
		if count := len(r.active); count > 1 {
			limit = min(limit, r.active[count-2].head)
		}
		var next *cursor
		switch count := len(r.active); {
		case len(pending) > 0 && (pending[0].isMerged || pending[0].times.Max < times.Min):
			pending = pending[1:]
			continue
		case len(pending) > 0 && pending[0].times.Min <= limit:
			pending[0].isMerged = true
			next = r.openCursor(pending[0], field, row.TimeRange{Min: times.Min, Max: r.mergeEnd}, output)
			err = next.seek(times.Min)
		case count == 0 || r.active[count-1].head > times.Max:
			return nil
		case count == 1 || r.active[count-2].head > times.Max:
			next = r.active[count-1]
			r.active = r.active[:count-1]
			err = next.send(limit)
		case r.active[count-1].head < limit:
			next = r.active[count-1]
			r.active = r.active[:count-1]
			err = next.send(limit - 1)
		default: // The reading is overwritten.
			next, r.active[count-2] = r.active[count-2], r.active[count-1]
			r.active = r.active[:count-1]
			err = next.skipOverwritten(r.active[count-2])
		}
		r.requeue(next)
	}
	r.mergedOutput = nil
	return err
}

func (r *Reader) openCursor(source *fragment, field row.FieldIndex, times row.TimeRange, output sink) *cursor {
	var opened *cursor
	if last := len(r.idle) - 1; last >= 0 {
		opened = r.idle[last]
		r.idle = r.idle[:last]
	} else {
		opened = new(cursor)
	}
	opened.reset(r, source, field, times, output)
	return opened
}

func (r *Reader) requeue(moved *cursor) {
	if moved.done {
		r.idle = append(r.idle, moved)
		return
	}
	index := len(r.active)
	for r.active = append(r.active, moved); index > 0; index-- {
		other := r.active[index-1]
		if other.head > moved.head || other.head == moved.head && other.fragment.rank < moved.fragment.rank {
			break
		}
		r.active[index] = other
	}
	r.active[index] = moved
}

// Read visits the selection's readings within times, field by field, in ascending chunks.
func (r *Reader) Read(selection catalog.Selection, times row.TimeRange,
	visit func(field row.FieldIndex, timestamps []int64, values *codec.Column) error,
) error {
	times.Min = max(times.Min, r.snapshot.floors.Readings)
	return r.readLayers(selection, times, 0, visit)
}

// readLayers is Read without the retention floor, on the layers that reach the log index firstIndex.
func (r *Reader) readLayers(selection catalog.Selection, times row.TimeRange, firstIndex topology.LogIndex,
	visit func(field row.FieldIndex, timestamps []int64, values *codec.Column) error,
) error {
	if err := r.loadFragments(selection, times, firstIndex); err != nil || len(r.fragments) == 0 {
		return err
	}
	output := &r.collector
	output.visit = visit
	output.clear()
	for _, output.field = range selection.Fields {
		if err := r.mergeField(output.field, times, output); err != nil {
			return err
		}
		if err := output.flush(); err != nil {
			return err
		}
	}
	return nil
}

// collector is the sink that gathers readings into chunks.
type collector struct {
	field      row.FieldIndex
	visit      func(field row.FieldIndex, timestamps []int64, values *codec.Column) error
	timestamps []int64
	values     codec.Column
}

func (*collector) findNext(from int64) int64 { return from }

func (c *collector) addReadings(timestamps []int64, values *codec.Column, start, end int) error {
	c.timestamps = append(c.timestamps, timestamps[start:end]...)
	c.values.AppendRange(values, start, end)
	if len(c.timestamps) < chunkReadings && len(c.values.Text) < chunkTextBytes {
		return nil
	}
	return c.flush()
}

func (c *collector) flush() error {
	if len(c.timestamps) == 0 {
		return nil
	}
	defer c.clear()
	return c.visit(c.field, c.timestamps, &c.values)
}

func (c *collector) clear() {
	c.timestamps = c.timestamps[:0]
	c.values.Reset()
}
