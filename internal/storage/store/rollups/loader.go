package rollups

import (
	"slices"
	"sort"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

const (
	// maxRollupCursors bounds the rollup files whose buffers a reader keeps, and maxIdleRollupCursors those of a recycled one.
	maxRollupCursors     = 128
	maxIdleRollupCursors = 24
	// spanBuckets bounds the buckets of one series that are in memory at a time.
	spanBuckets = 4096
)

// fileCursor is a reader's position in one rollup file.
type fileCursor struct {
	stored *manifest.Rollup
	reader segment.Reader

	source    row.SourceID
	hasSource bool
	chunks    []segment.Chunk // The chunks of source.

	// The chunk that was last needed in part, since its other parts often follow.
	decoded segment.Extent
	omitted rollup.Fields
	records []rollup.Record
}

// fileCursors holds a reader's cursors, and reuses them in turn.
type fileCursors struct {
	byFile  map[*manifest.Rollup]*fileCursor
	storage []*fileCursor
	count   int // The number of cursors that were opened.

	scratch []rollup.Record
	deleted []row.TimeRange
}

func (c *fileCursors) open(stored *manifest.Rollup) *fileCursor {
	if cursor := c.byFile[stored]; cursor != nil {
		return cursor
	}
	if c.byFile == nil {
		c.byFile = map[*manifest.Rollup]*fileCursor{}
	}
	index := c.count % maxRollupCursors
	if index == len(c.storage) {
		c.storage = append(c.storage, new(fileCursor))
	}
	cursor := c.storage[index]
	delete(c.byFile, cursor.stored)
	cursor.stored = stored
	cursor.hasSource = false
	cursor.decoded = segment.Extent{}
	cursor.reader.Reset(stored.File, nil, segment.RollupAccess)
	c.byFile[stored] = cursor
	c.count++
	return cursor
}

// detach drops the references to files, and bounds the memory that is kept.
func (c *fileCursors) detach() {
	if c.count == 0 {
		return
	}
	c.storage = slices.Delete(c.storage, min(len(c.storage), maxIdleRollupCursors), len(c.storage))
	for _, cursor := range c.storage {
		cursor.stored = nil
		cursor.reader.Reset(nil, nil, segment.RollupAccess)
	}
	clear(c.byFile)
	c.count = 0
}

// findChunks returns the chunks that the current source's field has within times in a rollup file.
func (r *Reader) findChunks(stored *manifest.Rollup, field row.FieldIndex, times row.TimeRange) (*fileCursor, []segment.Chunk, error) {
	if !stored.Info.Times.Overlaps(times) {
		return nil, nil, nil
	}
	cursor := r.cursors.open(stored)
	if !cursor.hasSource || cursor.source != r.layers.Source() {
		cursor.hasSource = false
		cursor.chunks = cursor.chunks[:0]
		entry, found, err := cursor.reader.FindSource(r.layers.Source())
		if found {
			cursor.chunks, err = cursor.reader.ReadChunks(cursor.chunks, entry, stored.Info.Level)
		}
		if err != nil {
			return nil, nil, err
		}
		cursor.source = r.layers.Source()
		cursor.hasSource = true
		stored.PrefetchChunks(cursor.chunks, r.layers.Fields(), times)
	}
	chunks := cursor.chunks
	start := sort.Search(len(chunks), func(i int) bool {
		return chunks[i].Field > field || chunks[i].Field == field && chunks[i].Times.Max >= times.Min
	})
	end := start
	for end < len(chunks) && chunks[end].Field == field && chunks[end].Times.Min <= times.Max {
		end++
	}
	return cursor, chunks[start:end], nil
}

// addChunkTimes adds the buckets that the chunks of the current source's field span within times.
func (r *Reader) addChunkTimes(set segment.TimeSet, files []*manifest.Rollup, field row.FieldIndex, times row.TimeRange) (segment.TimeSet, error) {
	for _, stored := range files {
		_, chunks, err := r.findChunks(stored, field, times)
		if err != nil {
			return set, err
		}
		for _, chunk := range chunks {
			set = set.Add(segment.Intersect(chunk.Times, times))
		}
	}
	return set, nil
}

// appendChunk appends the chunk's records within times, which consists of whole buckets. Those that a later
// tombstone overlaps become markers.
func (r *Reader) appendChunk(dst []rollup.Record, cursor *fileCursor, chunk segment.Chunk, times row.TimeRange, omitted rollup.Fields,
) (_ []rollup.Record, err error) {
	start := len(dst)
	if segment.Intersect(chunk.Times, times) == chunk.Times {
		dst, err = cursor.reader.ReadRecords(dst, chunk.Extent, omitted)
	} else {
		dst, err = cursor.appendPart(dst, chunk, times, omitted)
	}
	r.cursors.deleted = r.layers.AppendDeleted(r.cursors.deleted[:0], chunk.Field, cursor.stored.CleanedIndex.Load())
	for _, deleted := range r.cursors.deleted {
		applyDeletion(selectRecords(dst[start:], segment.Widen(deleted, cursor.stored.Info.Level.Width())), deleted)
	}
	return dst, err
}

func (c *fileCursor) appendPart(dst []rollup.Record, chunk segment.Chunk, times row.TimeRange, omitted rollup.Fields) (_ []rollup.Record, err error) {
	if c.decoded != chunk.Extent || c.omitted&^omitted != 0 || (c.omitted^omitted)&rollup.FieldDirections != 0 {
		c.decoded = segment.Extent{}
		c.records, err = c.reader.ReadRecords(c.records[:0], chunk.Extent, omitted)
		if err != nil {
			return dst, err
		}
		c.decoded = chunk.Extent
		c.omitted = omitted
	}
	return append(dst, selectRecords(c.records, times)...), nil
}

// selectRecords returns those of the ascending records that start within times.
func selectRecords(records []rollup.Record, times row.TimeRange) []rollup.Record {
	records = records[sort.Search(len(records), func(i int) bool { return records[i].FirstTimestamp >= times.Min }):]
	return records[:sort.Search(len(records), func(i int) bool { return records[i].FirstTimestamp > times.Max })]
}

// applyDeletion empties the records within deleted, and marks those that it cuts as stale.
func applyDeletion(records []rollup.Record, deleted row.TimeRange) {
	for i := range records {
		record := &records[i]
		times := record.Times()
		if !deleted.Overlaps(times) {
			continue
		}
		isNumericDay := record.IsNumericDay
		*record = rollup.MakeMarker(times.Min, record.Depth)
		record.IsNumericDay = isNumericDay
		if segment.Intersect(times, deleted) != times {
			record.IsStale = true
			record.LastTimestamp = times.Max
		}
	}
}

// loadRecords stores in dst's memory the records that files, which have one derived level and ascend by age, hold
// of the current source's field within times. times consists of whole buckets.
func (r *Reader) loadRecords(dst []rollup.Record, files []*manifest.Rollup, field row.FieldIndex, times row.TimeRange, omitted rollup.Fields,
) ([]rollup.Record, error) {
	dst = dst[:0]
	for _, stored := range files {
		cursor, chunks, err := r.findChunks(stored, field, times)
		olderCount := len(dst)
		for i := 0; i < len(chunks) && err == nil; i++ {
			dst, err = r.appendChunk(dst, cursor, chunks[i], times, omitted)
		}
		if err != nil {
			return dst[:0], err
		}
		dst = overlayRecords(dst, olderCount, stored.Info.Level.Width(), &r.cursors.scratch)
	}
	return dst, nil
}

// overlayRecords merges two ascending lists, records[:olderCount] and the rest. In a bucket that both have, only the
// records of the second remain.
func overlayRecords(records []rollup.Record, olderCount int, width int64, scratch *[]rollup.Record) []rollup.Record {
	if olderCount == 0 || olderCount == len(records) {
		return records
	}
	keptCount := olderCount - len(selectRecords(records[:olderCount], segment.From(rollup.BucketStart(records[olderCount].FirstTimestamp, width))))
	if keptCount == olderCount {
		return records
	}
	*scratch = append((*scratch)[:0], records[keptCount:]...)
	older, newer := (*scratch)[:olderCount-keptCount], (*scratch)[olderCount-keptCount:]
	records = records[:keptCount]
	for ; len(older) > 0 && len(newer) > 0; newer = newer[1:] {
		bucket := segment.LocateBucket(newer[0].FirstTimestamp, width)
		for ; len(older) > 0 && older[0].FirstTimestamp <= bucket.Max; older = older[1:] {
			if older[0].FirstTimestamp < bucket.Min {
				records = append(records, older[0])
			}
		}
		records = append(records, newer[0])
	}
	return append(append(records, older...), newer...)
}
