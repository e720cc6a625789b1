package ingest

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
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
		hash += xxh3.HashSeed(m.names[node.nameStart:node.nameEnd], hashSeed)
	}
	return hash
}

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
	if len(rows[0].indexes) == fieldCount || fieldCount <= maxUnorderedFields { // The order is known, or does not matter.
		return c.acquireLayout(c.merger.collectFields())
	}
	nameSet := c.merger.hashNameSet()
	shared := c.dictionaryByNameSet[nameSet]
	correctionCount := 0
	if shared != nil {
		c.merger.adoptOrder(shared, rows)
		correctionCount = shared.correctionCount + 1
	}
	acquired := c.acquireLayout(c.merger.collectFields())
	if acquired.dictionary != shared {
		acquired.dictionary.nameSet = nameSet
		acquired.dictionary.correctionCount = correctionCount
		c.dictionaryByNameSet[nameSet] = acquired.dictionary
	}
	return acquired
}

// maxUnorderedFields is the most names that a parser searches about as fast in any order.
const maxUnorderedFields = 4
