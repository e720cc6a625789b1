package importer

import (
	"bytes"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/row"
)

const (
	// maxProfiledPairs and maxProfiledValues bound the memory of one columnProfile.
	maxProfiledPairs  = 1 << 14
	maxProfiledValues = 1 << 20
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
	readsAllCells              bool
	hasNumbers, hasFractions   bool
	firstText                  string
	variation                  string // Two different cells, for a message. Empty if the column is constant.
	valueBySeries              map[uint64]uint64
	variesWithinSeries         bool
	values                     hashSet
	hasRepeatedValue, hasCells bool
}

func newColumnProfile(index int, readsAllCells bool) *columnProfile {
	return &columnProfile{
		index: index, readsAllCells: readsAllCells,
		pairs: hashSet{}, pairedValues: hashSet{}, values: hashSet{}, valueBySeries: map[uint64]uint64{},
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
				current.addCell(line, text, xxh3.Hash(seriesName))
			}
		}
		return true
	})
	return profile, err
}

func (c *columnProfile) addCell(line int64, text []byte, series uint64) {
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
	value := xxh3.Hash(text)
	if !c.variesWithinSeries {
		previous, found := c.valueBySeries[series]
		c.valueBySeries[series] = value
		c.variesWithinSeries = found && previous != value
	}
	if !c.hasRepeatedValue && len(c.values) < maxProfiledValues {
		c.hasRepeatedValue = !c.values.add(value)
	}
}
