package ingest

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A source whose lines each have only some of its fields reveals their order in fragments, so its merged order is partly
// wrong and its dictionary would be its own. Instead, sources with one set of names share a dictionary,
// whose order their rows correct (journal/line-parser.md).

// maxOrderCorrections ends the corrections for fields that have no fixed order.
const maxOrderCorrections = 256

// orderedNode is a node of a layoutMerger and its position in the shared order.
type orderedNode struct{ node, position int }

// hashNameSet identifies the merged names, whatever their order.
func (m *layoutMerger) hashNameSet() (hash uint64) {
	for _, node := range m.nodes[1:] {
		hash += hashSetMember(m.names[node.nameStart:node.nameEnd])
	}
	return hash
}

func hashSetMember(escapedName []byte) uint64 { return xxh3.HashSeed(escapedName, hashSeed) }

// adoptOrder gives the list the order of shared, corrected by the order of rows. It changes nothing unless shared has all of its names.
func (m *layoutMerger) adoptOrder(shared *dictionary, rows []resolvedRow) {
	m.names = slices.Grow(m.names, paddingBytes)
	m.ordered = append(m.ordered[:0], orderedNode{position: -1})
	for index, node := range m.nodes[1:] {
		slot := shared.findSlot(padText(m.names), node.nameStart)
		if slot < 0 {
			return
		}
		m.ordered = append(m.ordered, orderedNode{node: index + 1, position: slot})
	}
	if shared.correctionCount < maxOrderCorrections {
		for index := range rows {
			m.correctOrder(&rows[index])
		}
	}
	slices.SortFunc(m.ordered, func(first, second orderedNode) int { return cmp.Compare(first.position, second.position) })
	m.last = 0
	for _, next := range m.ordered[1:] {
		m.nodes[m.last].next = next.node
		m.last = next.node
	}
	m.nodes[m.last].next = 0
}

// correctOrder redistributes the positions of a row's fields among them, so that they ascend. m.ordered is by node.
func (m *layoutMerger) correctOrder(resolved *resolvedRow) {
	m.positions = m.positions[:0]
	for _, field := range resolved.indexes {
		m.positions = append(m.positions, m.ordered[m.findNode(field)].position)
	}
	slices.Sort(m.positions)
	if len(slices.Compact(m.positions)) < len(resolved.indexes) { // A field repeats.
		return
	}
	for index, field := range resolved.indexes {
		m.ordered[m.findNode(field)].position = m.positions[index]
	}
}

// acquireOrderedLayout returns a reference to the layout of c.merger, to which rows were added. The caller holds mutex.
func (c *sourceCache) acquireOrderedLayout(rows []resolvedRow) *layout {
	fieldCount := len(c.merger.nodes) - 1
	// The order may be known, or not matter. A described source still shares it, for acquireDescribedLayout.
	if rows[0].described == nil && (len(rows[0].indexes) == fieldCount || fieldCount <= maxUnorderedFields) {
		return c.acquireMergedLayout()
	}
	nameSet := c.merger.hashNameSet()
	shared := c.dictionaryByNameSet[nameSet]
	correctionCount := 0
	if shared != nil {
		c.merger.adoptOrder(shared, rows)
		correctionCount = shared.correctionCount + 1
	}
	acquired := c.acquireMergedLayout()
	if acquired.dictionary != shared {
		acquired.dictionary.nameSet = nameSet
		acquired.dictionary.correctionCount = correctionCount
		c.dictionaryByNameSet[nameSet] = acquired.dictionary
	}
	return acquired
}

// acquireDescribedLayout returns a reference to the layout of a described source without merging its names. It returns nil
// unless a shared dictionary has exactly those names, in an order that rows do not correct. The caller holds mutex.
func (c *sourceCache) acquireDescribedLayout(rows []resolvedRow) *layout {
	fields, table := rows[0].described, rows[0].describedNames
	var nameSet uint64
	for _, field := range fields {
		nameSet += table.entries[field.NameOrdinal].setHash
	}
	shared := c.dictionaryByNameSet[nameSet]
	if shared == nil || len(shared.slots) != len(fields) {
		return nil
	}
	indexes := slices.Grow(c.describedIndexes[:0], len(fields))[:len(fields)]
	c.describedIndexes = indexes
	for _, field := range fields {
		slot := table.findSlot(field.NameOrdinal, shared)
		if slot < 0 {
			return nil
		}
		indexes[slot] = field.Index
	}
	for index := 0; index < len(rows) && shared.correctionCount < maxOrderCorrections; index++ {
		if !isSubsequence(rows[index].indexes, indexes) {
			return nil
		}
	}
	return c.acquireLayout(shared, indexes)
}

func isSubsequence(part, whole []row.FieldIndex) bool {
	for _, field := range whole {
		if len(part) > 0 && part[0] == field {
			part = part[1:]
		}
	}
	return len(part) == 0
}

// maxUnorderedFields is the most names that a parser searches about as fast in any order.
const maxUnorderedFields = 4
