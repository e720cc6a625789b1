package ingest

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// resolvedRow is a named row and the committed IDs that its shard has given to its names.
type resolvedRow struct {
	hashIndex   int32
	hash        sourceHash
	source      row.SourceID
	destination sharding.Destination
	epoch       sharding.Epoch
	key, names  []byte
	indexes     []row.FieldIndex
	// described lists all fields of the source if a lookup has returned them, and describedNames has their names.
	described      []row.DescribedField
	describedNames *nameTable
}

// learnResolutions caches the IDs that the committed named rows of parts received.
func (r *requestState) learnResolutions(parts []replica.Part) {
	if len(r.namedHashes) == r.numberedRowCount {
		return
	}
	r.beginLearning()
	for index := range parts {
		part := &parts[index]
		if part.Outcome != replica.Committed || len(part.Resolution) == 0 {
			continue
		}
		start := len(r.resolvedRows)
		isConsistent := r.appendResolvedRows(part)
		if isConsistent {
			groupBySpelling(r.resolvedRows[start:], r.resolvedGroups)
		}
	}
	r.finishLearning()
}

// beginLearning prepares for calls of addResolvedRow. resolvedRows does not grow, so the groups that refer to it stay valid.
func (r *requestState) beginLearning() {
	count := len(r.namedHashes)
	r.resolvedRows = slices.Grow(r.resolvedRows[:0], count)
	r.resolvedGroups = slices.Grow(r.resolvedGroups[:0], count)[:count]
	r.resolvedIndexes = slices.Grow(r.resolvedIndexes[:0], r.readingCount)
}

func (r *requestState) addResolvedRow(record *rowRecord, state *destinationState, source row.SourceID, named row.Row, indexes []row.FieldIndex) *resolvedRow {
	key, names := named.Names()
	r.resolvedRows = append(r.resolvedRows, resolvedRow{
		hashIndex: record.hashIndex, hash: r.namedHashes[record.hashIndex], source: source, destination: state.Destination, epoch: state.epoch,
		key: key, names: names, indexes: indexes,
	})
	return &r.resolvedRows[len(r.resolvedRows)-1]
}

// finishLearning caches the IDs in resolvedGroups.
func (r *requestState) finishLearning() {
	r.cacheGroups(r.resolvedGroups)
	clear(r.resolvedRows)
	clear(r.resolvedGroups)
}

// cacheGroups caches the IDs of groups, each of which holds the rows of one spelling or none.
func (r *requestState) cacheGroups(groups [][]resolvedRow) {
	isExpired := r.cache.learnGroups(groups, time.Now())
	if isExpired {
		r.replaceCache()
	}
	r.writer.chargeSourceCache()
}

// appendResolvedRows pairs the named rows of part with its resolution, and reports whether they agree in shape.
func (r *requestState) appendResolvedRows(part *replica.Part) bool {
	rows := part.Command[row.BatchHeaderBytes:]
	resolution := part.Resolution
	state := r.findState(part)
	for next := state.firstRecord; len(rows) > 0; next = r.records[next].next {
		var current row.Row
		current, rows = row.NextRow(rows)
		if !current.Named() {
			continue
		}
		record := &r.records[next]
		start := len(r.resolvedIndexes)
		source, indexes, rest, err := row.NextResolution(resolution, r.resolvedIndexes)
		if err != nil || len(indexes)-start != int(record.readingCount) {
			return false
		}
		r.addResolvedRow(record, state, source, current, indexes[start:])
		r.resolvedIndexes = indexes
		resolution = rest
	}
	return len(resolution) == 0
}

// mergeAmortization bounds the cost of rebuilding a layout to this many names per
// learned value, on average. A source with thousands of fields that arrive one per
// request would otherwise cost quadratic time.
const mergeAmortization = 128

// learningPrefetchGroups is how far ahead learnGroups loads the slots of new spellings.
const learningPrefetchGroups = 8

// groupBySpelling reorders one shard's rows, and stores those of each spelling in groups, at the hashIndex of the first.
func groupBySpelling(rows []resolvedRow, groups [][]resolvedRow) {
	isAscending := true // As new sources are.
	for index := 1; index < len(rows) && isAscending; index++ {
		isAscending = rows[index-1].source < rows[index].source
	}
	if !isAscending {
		slices.SortStableFunc(rows, func(a, b resolvedRow) int {
			return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(a.hash.Hi, b.hash.Hi))
		})
	}
	for len(rows) > 0 {
		count := 1
		for count < len(rows) && rows[count].hash == rows[0].hash {
			count++
		}
		groups[rows[0].hashIndex] = rows[:count]
		rows = rows[count:]
	}
}

// learnGroups caches the IDs of the non-empty groups, in order. It reports whether the cache
// has been full for fullCacheLifetime, or holds the ID of a dropped source.
func (c *sourceCache) learnGroups(groups [][]resolvedRow, now time.Time) (expired bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, rows := range groups {
		if ahead := index + learningPrefetchGroups; ahead < len(groups) && len(groups[ahead]) > 0 {
			c.prefetchSlot(groups[ahead][0].hash)
		}
		if len(rows) == 0 {
			continue
		}
		if c.usedBytes.Load() >= c.limitBytes {
			if c.fullSince.IsZero() {
				c.fullSince = now
			}
			return now.Sub(c.fullSince) >= fullCacheLifetime
		}
		isCurrent := c.learnSource(rows)
		if !isCurrent {
			return true
		}
	}
	return false
}

// learnSource merges rows, which have one spelling, into the cached layout. It returns false if a deletion has
// given the source another ID. The entry then stays as it is, because requests in flight may need it for nameRows.
func (c *sourceCache) learnSource(rows []resolvedRow) bool {
	first := &rows[0]
	number := c.findNumber(first.hash)
	var known *layout
	if cached := c.readSource(number); cached.layout != nil && cached.epoch == first.epoch {
		if cached.id != first.source {
			return false
		}
		known = cached.layout
	}
	var learned *layout
	if known == nil && first.described != nil {
		learned = c.acquireDescribedLayout(rows)
	}
	if learned == nil {
		learned = c.mergeLayout(known, rows)
	}
	if learned != nil {
		c.storeSource(number, first.hash, cachedSource{layout: learned, id: first.source, keyHash: row.HashName(first.key), destination: first.destination, epoch: first.epoch})
		if number == 0 {
			c.appendKey(first.key)
		}
	}
	return true
}

// mergeLayout returns a reference to a layout with the fields of rows and of known, which may be nil. It returns nil to keep known.
func (c *sourceCache) mergeLayout(known *layout, rows []resolvedRow) *layout {
	c.merger.reset()
	defer c.merger.trim()
	if known != nil {
		valueCount := 0
		for index := range rows {
			valueCount += len(rows[index].indexes)
		}
		if rand.IntN(len(known.indexes)) >= valueCount*mergeAmortization {
			return nil
		}
		c.merger.addLayout(known)
	}
	knownCount := len(c.merger.nodes)
	for index := range rows {
		if index == 0 || !slices.Equal(rows[index].indexes, rows[index-1].indexes) {
			c.merger.addRow(&rows[index])
		}
	}
	c.merger.addDescribedFields(&rows[0])
	if len(c.merger.nodes) == knownCount {
		return nil
	}
	return c.acquireOrderedLayout(rows)
}

// layoutMerger keeps the fields of one source in a linked list, in line order.
type layoutMerger struct {
	nodes       []fieldNode // nodes[0] is the head and holds no field.
	last        int
	nodeByField row.FieldTable
	names       []byte
	merged      mergedFields
	// The scratch memory of adoptOrder.
	ordered   []orderedNode
	positions []int
}

type fieldNode struct {
	field              row.FieldIndex
	nameStart, nameEnd int // In layoutMerger.names.
	next               int // 0 ends the list.
}

// mergedFields describes a layout.
type mergedFields struct {
	identity []byte // The escaped names, then ends, then their count.
	ends     []uint32
	indexes  []row.FieldIndex
}

func (m *mergedFields) text() []byte { return m.identity[:m.ends[len(m.ends)-1]] }

func (m *layoutMerger) reset() {
	for index := 1; index < len(m.nodes); index++ { // clear would cost the greatest field index ever seen.
		m.nodeByField.Set(m.nodes[index].field, 0)
	}
	m.nodes = append(m.nodes[:0], fieldNode{})
	m.names = m.names[:0]
	m.last = 0
}

// maxIdleMergedFields bounds the scratch memory of an idle layoutMerger, about 100 bytes per field, which no class is charged for.
const maxIdleMergedFields = 16 << 10

// trim frees the memory of a large merge.
func (m *layoutMerger) trim() {
	if len(m.nodes) > maxIdleMergedFields {
		*m = layoutMerger{}
	}
}

// findNode returns the node of field, or 0.
func (m *layoutMerger) findNode(field row.FieldIndex) int {
	return int(m.nodeByField.Get(field))
}

// insertAfter links field, whose name is names[nameStart:], and returns its node.
func (m *layoutMerger) insertAfter(previous int, field row.FieldIndex, nameStart int) int {
	inserted := len(m.nodes)
	m.nodes = append(m.nodes, fieldNode{field: field, nameStart: nameStart, nameEnd: len(m.names), next: m.nodes[previous].next})
	m.nodes[previous].next = inserted
	m.nodeByField.Set(field, int32(inserted))
	if previous == m.last {
		m.last = inserted
	}
	return inserted
}

func (m *layoutMerger) addLayout(known *layout) {
	for slot, field := range known.indexes {
		nameStart := len(m.names)
		m.names = append(m.names, known.dictionary.name(slot)...)
		m.insertAfter(m.last, field, nameStart)
	}
}

// addRow inserts each new field after the one that precedes it in the row. Leading
// new fields go to the front if a known field follows them, and otherwise to the end.
func (m *layoutMerger) addRow(resolved *resolvedRow) {
	previous := m.last
	if slices.ContainsFunc(resolved.indexes, func(field row.FieldIndex) bool { return m.findNode(field) != 0 }) {
		previous = 0
	}
	names := resolved.names
	for _, field := range resolved.indexes {
		var name []byte
		name, names = row.NextName(names)
		if known := m.findNode(field); known != 0 {
			previous = known
			continue
		}
		nameStart := len(m.names)
		m.names = appendEscapedName(m.names, name)
		previous = m.insertAfter(previous, field, nameStart)
	}
}

// addDescribedFields appends the fields of the source that no row has had. Their order is unknown.
func (m *layoutMerger) addDescribedFields(resolved *resolvedRow) {
	for _, field := range resolved.described {
		if m.findNode(field.Index) == 0 {
			nameStart := len(m.names)
			m.names = append(m.names, resolved.describedNames.entries[field.NameOrdinal].escaped...)
			m.insertAfter(m.last, field.Index, nameStart)
		}
	}
}

// collectFields returns the list in a form that is valid until the next call.
func (m *layoutMerger) collectFields() *mergedFields {
	merged := &m.merged
	merged.identity = merged.identity[:0]
	merged.ends = merged.ends[:0]
	merged.indexes = merged.indexes[:0]
	for index := m.nodes[0].next; index != 0; index = m.nodes[index].next {
		node := &m.nodes[index]
		merged.identity = append(merged.identity, m.names[node.nameStart:node.nameEnd]...)
		merged.ends = append(merged.ends, uint32(len(merged.identity)))
		merged.indexes = append(merged.indexes, node.field)
	}
	for _, end := range merged.ends {
		merged.identity = binary.LittleEndian.AppendUint32(merged.identity, end)
	}
	merged.identity = binary.LittleEndian.AppendUint32(merged.identity, uint32(len(merged.ends)))
	return merged
}
