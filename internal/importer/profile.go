package importer

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/row"
)

const (
	// maxProfiledPairs and maxProfiledValues bound the memory of one columnProfile.
	maxProfiledPairs  = 1 << 14
	maxProfiledValues = 1 << 16
)

// hashSet is a set of hashes.
type hashSet map[uint64]struct{}

// add reports whether hash is new.
func (s hashSet) add(hash uint64) bool {
	previousCount := len(s)
	s[hash] = struct{}{}
	return len(s) > previousCount
}

// tableProfile is the evidence that a whole file gives about the roles of its columns.
// A row's series is its tags and field name, and its key is its series and timestamp.
type tableProfile struct {
	sampledKeys hashSet // Of the first rows.
	fieldNames  map[string]bool
	columns     []*columnProfile
}

// columnProfile describes the cells of one column.
type columnProfile struct {
	index int
	// pairs holds the distinct combinations of a sampled key and a cell, and pairedValues their cells.
	pairs, pairedValues hashSet

	// The remaining fields are set only if readsAllCells.
	readsAllCells            bool
	hasNumbers, hasFractions bool
	firstText                string
	variation                string // Two different cells, for a message. Empty if the column is constant.
	hasCells                 bool
	hasMeasuredValue         bool     // A negative number, or one that is not whole.
	valueBySeries            []uint64 // The hash of the last cell, by the index of the series.
	values                   hashSet  // The first maxProfiledValues distinct cells.
	continuity               continuity
	distinctNumberCount      int // Of values.
	repeatedValueCount       int // Of the cells that were already in values.
	// The counts of the rows that have the cell of their series' previous row, and of those that have another.
	unchangedCount, changeCount int
	// The counts of the changes to an earlier cell, and of those at which the series' time order reverses.
	returnCount, reversalCount int
}

// seriesProgress is the state of a series after its last row.
type seriesProgress struct {
	index      int
	timestamp  int64
	step       int64 // The last one in time, or 0.
	isRegular  bool  // The last step equals the one before, and is not 0.
	isReversed bool  // The last step has the opposite sign of the one before.
}

func (s *seriesProgress) advance(timestamp int64) {
	step := timestamp - s.timestamp
	s.isReversed = cmp.Compare(step, 0)*cmp.Compare(s.step, 0) < 0
	s.isRegular = step == s.step && step != 0
	s.step = step
	s.timestamp = timestamp
}

func (c *columnProfile) variesWithinSeries() bool { return c.changeCount > 0 }

// hasRecurringValues reports whether at least a quarter of the cells repeat an earlier one, as identifiers do.
func (c *columnProfile) hasRecurringValues() bool { return 3*c.repeatedValueCount >= len(c.values) }

// hasMostlyDistinctNumbers reports whether at least 80% of the distinct cells are numbers, as in a measured column with a few error texts.
func (c *columnProfile) hasMostlyDistinctNumbers() bool {
	return 5*c.distinctNumberCount >= 4*len(c.values)
}

// resemblesState reports whether the cells mostly equal the previous one and return to earlier ones along one time axis.
// Sources that report during the same period instead alternate, or each starts the time axis again.
func (c *columnProfile) resemblesState() bool {
	return c.unchangedCount > c.changeCount && c.returnCount > 0 && 4*c.reversalCount < c.changeCount
}

func newColumnProfile(index int, readsAllCells bool) *columnProfile {
	return &columnProfile{
		index: index, readsAllCells: readsAllCells,
		pairs: hashSet{}, pairedValues: hashSet{}, values: hashSet{}, continuity: continuity{lastBySeries: map[int]float64{}},
	}
}

// separatesRows reports whether the column systematically differs between rows with one key.
func (t *tableProfile) separatesRows(c *columnProfile) bool {
	return len(c.pairs) > 0 && 2*len(c.pairs) >= 3*len(t.sampledKeys)
}

// profileColumns reads the whole file. It skips the rows without a valid time, which the import skips or rejects.
func (p *planner) profileColumns(columns []*columnProfile) (*tableProfile, error) {
	profile := &tableProfile{sampledKeys: hashSet{}, fieldNames: map[string]bool{}, columns: columns}
	seriesColumns := p.listColumns(roleTag, roleFieldName)
	parser := p.newConverter(nil)
	var seriesName []byte
	progressBySeries := map[string]*seriesProgress{}
	rowCount := 0
	err := p.sample.visitRecords(func(line int64, cells []row.Value) bool {
		if parser.checkCellCount(cells) != nil {
			return true
		}
		timestamp, err := parser.parseTime(cells)
		if err != nil {
			return true
		}
		seriesName = seriesName[:0]
		for _, index := range seriesColumns {
			label := parser.readLabel(&cells[index])
			seriesName = row.AppendName(seriesName, label)
			if index == p.fieldColumn && !profile.fieldNames[string(label)] {
				profile.fieldNames[string(label)] = true
			}
		}
		key := hashRow(seriesName, timestamp.earlier)
		// A local time that occurs twice is no evidence of two sources.
		if rowCount < maxSampleRecords && timestamp.earlier == timestamp.later {
			profile.sampledKeys.add(key)
		}
		rowCount++
		progress := progressBySeries[string(seriesName)]
		if progress == nil {
			progress = &seriesProgress{index: len(progressBySeries), timestamp: timestamp.earlier}
			progressBySeries[string(seriesName)] = progress
		}
		progress.advance(timestamp.earlier)
		_, isSampled := profile.sampledKeys[key]
		for _, current := range columns {
			if !isSampled && !current.readsAllCells {
				continue
			}
			text := parser.readLabel(&cells[current.index])
			if isSampled && len(current.pairs) < maxProfiledPairs {
				current.pairs.add(xxh3.HashSeed(text, key))
				current.pairedValues.add(xxh3.Hash(text))
			}
			if current.readsAllCells {
				current.addCell(line, text, progress)
			}
		}
		return true
	})
	return profile, err
}

func (c *columnProfile) addCell(line int64, text []byte, series *seriesProgress) {
	if !c.hasCells {
		c.hasCells = true
		c.firstText = string(text)
	}
	if c.variation == "" && string(text) != c.firstText {
		c.variation = fmt.Sprintf("%.64q, then %.64q on line %d", c.firstText, text, line)
	}
	if !c.hasFractions && isNumberLike(text) {
		c.hasNumbers = true
		c.hasFractions = bytes.ContainsAny(text, ".,")
	}
	if !c.hasMeasuredValue && bytes.ContainsAny(text, ".,-") && isNumberLike(text) {
		c.hasMeasuredValue = !bytes.HasSuffix(text, []byte(".0")) || text[0] == '-'
	}
	c.continuity.addCell(text, series)
	value := xxh3.Hash(text)
	_, isRepeated := c.values[value]
	if isRepeated {
		c.repeatedValueCount++
	} else if len(c.values) < maxProfiledValues {
		c.values.add(value)
		if isNumberLike(text) {
			c.distinctNumberCount++
		}
	}
	if series.index == len(c.valueBySeries) {
		c.valueBySeries = append(c.valueBySeries, value)
		return
	}
	if c.valueBySeries[series.index] == value {
		c.unchangedCount++
		return
	}
	c.valueBySeries[series.index] = value
	c.changeCount++
	if isRepeated {
		c.returnCount++
	}
	if series.isReversed {
		c.reversalCount++
	}
}
