package segment

import (
	"math/bits"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
)

const (
	// maxTimestampLists is the greatest number of timestamp lists in a block.
	maxTimestampLists = 16
	// A column joins a group if that adds at most one run of absent rows per minValuesPerRun of its values.
	minValuesPerRun = 4
	// minPresenceBytes is the least size of a presence set that lacks a row, and listHeaderBytes the usual size of a list's header entry.
	minPresenceBytes = 2
	listHeaderBytes  = 3

	unassigned = maxTimestampLists
)

// fieldGroup is a set of columns that have nearly the same rows, as the fields of one sample period do.
type fieldGroup struct {
	rows        codec.Bitmap // The rows of the block in which any of the columns has a value.
	rowCount    int
	columnCount int
	timestamps  []byte // The encoded timestamps of rows.
	// presenceBytes is the size of rows as a presence set of the block, or -1 until it is measured.
	presenceBytes int
}

// grouper divides the columns of a block among timestamp lists. Its result depends only on the block, so a wrong
// inference from the few rows of a flush does not outlive the next merge. See journal/timestamp-lists.md.
type grouper struct {
	// lists holds the result: the groups that get a list of their own, and then one for the other columns, if there are any.
	lists []*fieldGroup

	groups              [maxTimestampLists]fieldGroup // The last is for the other columns.
	covered, duplicated codec.Bitmap                  // The rows of at least one group, and of at least two.
	timestamps          []int64
	positions           []uint16
	scratch             []byte
}

// assignLists sets g.lists and the list of each column, and reports whether that is smaller than one list for the block.
// If isShared, that one list would be a reference to an earlier block's.
func (g *grouper) assignLists(encoder *codec.Encoder, block *columnSetBuilder, timestamps []int64, isShared bool) bool {
	groups := g.findGroups(block)
	if groups[0].columnCount == len(block.columns) {
		return false
	}
	g.findDuplicatedRows(block, groups)
	g.lists = g.lists[:0]
	var listByGroup [maxTimestampLists + 1]uint8
	for index := range listByGroup {
		listByGroup[index] = unassigned
		if index < len(groups) && g.deservesList(encoder, &groups[index], timestamps) {
			listByGroup[index], g.lists = uint8(len(g.lists)), append(g.lists, &groups[index])
		}
	}
	separate := g.lists
	if len(separate) == 0 {
		return false
	}
	others := &g.groups[maxTimestampLists-1]
	others.reset(block.wordCount)
	for i := range block.columns {
		column := &block.columns[i]
		if column.list = listByGroup[column.list]; column.list == unassigned {
			column.list = uint8(len(separate))
			others.addColumn(block.locateRows(column))
		}
	}
	if others.columnCount > 0 {
		g.encodeTimestamps(encoder, others, timestamps)
		g.lists = append(g.lists, others)
	}

	// The first presence set usually repays all lists, which spares the encoding of the other sets and of all timestamps.
	excessBytes := len(block.columns) / 2 // The list number lengthens some entries.
	for _, list := range g.lists {
		excessBytes += listHeaderBytes + len(list.timestamps)
	}
	for i := 0; i < len(separate) && excessBytes >= 0; i++ {
		excessBytes -= g.estimateSavedBytes(encoder, separate[i], len(timestamps))
	}
	if excessBytes >= 0 && !isShared {
		g.scratch = encoder.AppendTimestamps(g.scratch[:0], timestamps)
		excessBytes -= len(g.scratch)
	}
	return excessBytes < 0
}

// findGroups sets the list of each column to the index of its group, or to unassigned. The column with the most values
// starts a group, because it has the fewest missing ones.
func (g *grouper) findGroups(block *columnSetBuilder) []fieldGroup {
	columns := block.columns
	leader := &columns[0]
	for i := range columns {
		columns[i].list = unassigned
		if columns[i].valueCount > leader.valueCount {
			leader = &columns[i]
		}
	}
	groups := g.groups[:0]
	for leader != nil && len(groups) < maxTimestampLists-1 {
		index := uint8(len(groups))
		groups = groups[:index+1]
		group := &groups[index]
		group.reset(block.wordCount)
		group.addColumn(block.locateRows(leader))
		leader.list = index
		leader = nil
		for i := range columns {
			switch column := &columns[i]; {
			case column.list != unassigned:
			case group.tryColumn(block.locateRows(column), int(column.valueCount)):
				column.list = index
			case leader == nil || column.valueCount > leader.valueCount:
				leader = column
			}
		}
	}
	return groups
}

func (g *grouper) findDuplicatedRows(block *columnSetBuilder, groups []fieldGroup) {
	g.covered, g.duplicated = clearBitmap(g.covered, block.wordCount), clearBitmap(g.duplicated, block.wordCount)
	addRows := func(rows codec.Bitmap) {
		for index, word := range rows {
			g.duplicated[index] |= g.covered[index] & word
			g.covered[index] |= word
		}
	}
	for i := range groups {
		addRows(groups[i].rows)
	}
	for i := range block.columns {
		if block.columns[i].list == unassigned {
			addRows(block.locateRows(&block.columns[i]))
		}
	}
}

// deservesList reports whether the presence sets that a list saves the group's columns exceed its cost, which is
// the timestamps that another list holds too. If so, it has encoded the list.
func (g *grouper) deservesList(encoder *codec.Encoder, group *fieldGroup, timestamps []int64) bool {
	const firstTimestampBytes = 10
	if group.columnCount == 1 || group.rowCount == len(timestamps) {
		return false
	}
	g.encodeTimestamps(encoder, group, timestamps)
	duplicatedCount := 0
	for index, word := range group.rows {
		duplicatedCount += bits.OnesCount64(word & g.duplicated[index])
	}
	costBytes := listHeaderBytes + firstTimestampBytes + max(0, len(group.timestamps)-firstTimestampBytes)*duplicatedCount/group.rowCount
	return costBytes < group.columnCount*minPresenceBytes || costBytes < g.estimateSavedBytes(encoder, group, len(timestamps))
}

func (g *grouper) encodeTimestamps(encoder *codec.Encoder, group *fieldGroup, timestamps []int64) {
	g.positions = group.rows.AppendPositions(g.positions[:0], group.rowCount)
	g.timestamps = gatherTimestamps(g.timestamps, timestamps, g.positions)
	group.timestamps = encoder.AppendTimestamps(group.timestamps[:0], g.timestamps)
}

// estimateSavedBytes returns the bytes of presence sets that a list saves the group's columns. It counts half of the
// group's own set for each, because a column with missing values still needs a set.
func (g *grouper) estimateSavedBytes(encoder *codec.Encoder, group *fieldGroup, blockRowCount int) int {
	if group.presenceBytes < 0 {
		g.scratch = encoder.AppendPresence(g.scratch[:0], group.rows, group.rowCount, blockRowCount)
		group.presenceBytes = len(g.scratch)
	}
	return group.columnCount * group.presenceBytes / 2
}

func (f *fieldGroup) reset(wordCount int) {
	*f = fieldGroup{rows: clearBitmap(f.rows, wordCount), timestamps: f.timestamps[:0], presenceBytes: -1}
}

func (f *fieldGroup) addColumn(rows codec.Bitmap) {
	f.rowCount = 0
	for index, word := range rows {
		f.rows[index] |= word
		f.rowCount += bits.OnesCount64(f.rows[index])
	}
	f.columnCount++
}

// tryColumn adds a column with valueCount rows if it belongs to the group, and reports whether it does.
func (f *fieldGroup) tryColumn(rows codec.Bitmap, valueCount int) bool {
	maxRuns := 1 + valueCount/minValuesPerRun
	if f.rowCount-valueCount <= maxRuns && isSubset(rows, f.rows) { // The usual case needs no count of runs.
		f.columnCount++
		return true
	}
	isAdmitted := f.admitsColumn(rows, maxRuns)
	if isAdmitted {
		f.addColumn(rows)
	}
	return isAdmitted
}

// admitsColumn reports whether a column with the given rows adds at most maxRuns runs of absent rows to the presence sets of
// the group, its own included. So an outage counts like one missing value, whereas another period counts once per value.
func (f *fieldGroup) admitsColumn(rows codec.Bitmap, maxRuns int) bool {
	columnCarry, groupCarry := uint64(1), uint64(1)
	groupRows := f.rows[:len(rows)]
	for index, word := range rows {
		// In each sum, the bit after a present row carries across the rows that neither has, to the next row of either.
		neither := ^(word | groupRows[index])
		afterColumn, columnOverflow := bits.Add64(word<<1|columnCarry, neither, 0)
		afterGroup, groupOverflow := bits.Add64(groupRows[index]<<1|groupCarry, neither, 0)
		columnCarry, groupCarry = word>>63|columnOverflow, groupRows[index]>>63|groupOverflow
		maxRuns -= bits.OnesCount64(afterColumn&groupRows[index]&^word) + f.columnCount*bits.OnesCount64(afterGroup&word&^groupRows[index])
		if maxRuns < 0 {
			return false
		}
	}
	return true
}

func isSubset(rows, superset codec.Bitmap) bool {
	var excess uint64
	for index, word := range superset[:len(rows)] {
		excess |= rows[index] &^ word
	}
	return excess == 0
}

// clearBitmap returns the empty set of wordCount words, in the memory of dst.
func clearBitmap(dst codec.Bitmap, wordCount int) codec.Bitmap {
	dst = slices.Grow(dst[:0], wordCount)[:wordCount]
	clear(dst)
	return dst
}

// fillBitmap returns the set of all of rowCount rows, in the memory of dst.
func fillBitmap(dst codec.Bitmap, rowCount int) codec.Bitmap {
	for dst = dst[:0]; rowCount > 0; rowCount -= 64 {
		dst = append(dst, 1<<min(rowCount, 64)-1)
	}
	return dst
}
