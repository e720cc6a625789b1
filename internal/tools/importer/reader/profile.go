package reader

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// maxProfiledRows and maxRowsPerKey bound the memory of a keyProfile.
	maxProfiledRows = 1 << 12
	maxRowsPerKey   = 64
)

// keyProfile shows how the rows that share a key differ. A row's key is its tags, field name and timestamp.
// It holds the keys with the lowest hashes, which are a uniform sample of the whole file, and all keys of a small one.
type keyProfile struct {
	groups       map[uint64]*keyGroup // By the hash of the key.
	maxHash      uint64
	keptRowCount int
}

// keyGroup holds the rows of one key.
type keyGroup struct {
	rowCount int
	rows     [][]uint64 // The hash of each cell of the first maxRowsPerKey rows.
}

func newKeyProfile() *keyProfile {
	return &keyProfile{groups: map[uint64]*keyGroup{}, maxHash: math.MaxUint64}
}

func (k *keyProfile) addRow(keyHash uint64, hashCells func() []uint64) {
	if keyHash > k.maxHash {
		return
	}
	group := k.groups[keyHash]
	if group == nil {
		group = &keyGroup{}
		k.groups[keyHash] = group
	}
	group.rowCount++
	if len(group.rows) == maxRowsPerKey {
		return
	}
	group.rows = append(group.rows, hashCells())
	k.keptRowCount++
	for k.keptRowCount > maxProfiledRows {
		k.maxHash /= 2
		maps.DeleteFunc(k.groups, func(hash uint64, group *keyGroup) bool {
			if hash > k.maxHash {
				k.keptRowCount -= len(group.rows)
			}
			return hash > k.maxHash
		})
	}
}

// splitByColumn returns the profile that results if the column at index becomes a tag.
func (k *keyProfile) splitByColumn(index int) *keyProfile {
	split := newKeyProfile()
	for keyHash, group := range k.groups {
		for _, cells := range group.rows {
			split.addRow(combineHashes(keyHash, cells[index]), func() []uint64 { return cells })
		}
	}
	return split
}

func combineHashes(first, second uint64) uint64 { return first*0x9e3779b97f4a7c15 + second }

// separation compares the keys of a profile with and without one column.
type separation struct {
	keyCount   int
	pairCount  int // The distinct combinations of a key and a cell.
	valueCount int // The distinct cells.
}

func (k *keyProfile) measureSeparation(index int) separation {
	pairs, values := map[uint64]bool{}, map[uint64]bool{}
	for keyHash, group := range k.groups {
		for _, cells := range group.rows {
			pairs[combineHashes(keyHash, cells[index])] = true
			values[cells[index]] = true
		}
	}
	return separation{keyCount: len(k.groups), pairCount: len(pairs), valueCount: len(values)}
}

// isSystematic reports whether the column differs within so many keys that the rows are no occasional corrections.
func (s separation) isSystematic() bool { return s.pairCount > 0 && 2*s.pairCount >= 3*s.keyCount }

// isGrid reports whether a column with valueCount distinct cells has about one row for each of them at each key.
func (k *keyProfile) isGrid(index, valueCount int) bool {
	rowCount := 0
	for _, group := range k.groups {
		rowCount += group.rowCount
	}
	measured := k.measureSeparation(index)
	return measured.isSystematic() && 10*measured.pairCount >= 9*k.keptRowCount && valueCount < maxTrackedValues && 2*valueCount*len(k.groups) <= 3*rowCount
}

// checkQuotedCells fails if a line within a quoted cell has a valid time where a row has it, as two stray quotes cause.
func (p *planner) checkQuotedCells(line int64, cells []row.Value, quotedColumns []int) error {
	for _, index := range quotedColumns {
		if p.isExport || index >= len(p.columns) || p.columns[index].isDeclaredString || !bytes.ContainsAny(cells[index].Text, "\r\n") {
			continue
		}
		parser := p.newConverter(nil)
		inner := slices.Repeat([]row.Value{{}}, index) // The first line continues the record.
		for text := range bytes.FieldsFuncSeq(cells[index].Text, func(character rune) bool { return character == '\r' || character == '\n' }) {
			for cell := range bytes.SplitSeq(text, []byte{p.sample.separator}) {
				inner = append(inner, row.StringValue(cell))
			}
			if len(inner) > max(1, p.timeColumn, p.clockColumn) && inner[p.timeColumn].Kind == row.KindString {
				if _, err := parser.parseTime(inner); err == nil {
					return fmt.Errorf("the quote in column %q of line %d encloses other rows; remove it, or give --strings %[1]q if they are its text", p.columns[index].header, line)
				}
			}
			inner = inner[:0]
		}
	}
	return nil
}

// profileRows reads the whole file with the planned time format. It fails if a later part of the file has another layout.
func (p *planner) profileRows() (*keyProfile, error) {
	profile := newKeyProfile()
	p.fieldNames = map[string]bool{}
	seriesColumns := p.listColumns(roleTag, roleFieldName)
	parser := p.newConverter(nil)
	var seriesName []byte
	var times timeCheck
	var fatal error
	var cutTimes cutTimeDetector
	cutCells := map[string]*cutCellDetector{} // By the field name of a long table.
	lastColumn := len(p.columns) - 1
	lastTimeColumn := max(p.timeColumn, p.clockColumn)
	mayEndInTime := !p.isTyped && !slices.ContainsFunc(p.columns[lastTimeColumn+1:], func(later column) bool { return later.role != roleEmpty })
	mayEndInCell := !p.isTyped && lastColumn > lastTimeColumn && p.columns[lastColumn].role != roleIgnored
	texts := textLineCheck{planner: p, parser: parser, seriesColumns: seriesColumns}
	needsProfile := (p.options.Tags == nil || p.mayLackClockColumn()) && !p.isExport
	visitRecords := p.sample.visitRecords
	if p.isTyped && !needsProfile && !p.hasEmptyColumns {
		visitRecords = func(visit recordVisitor) error {
			return p.sample.visitColumns([]int{p.timeColumn, p.clockColumn, p.fieldColumn}, visit)
		}
	}
	err := visitRecords(func(line int64, cells []row.Value, quotedColumns []int) bool {
		if fatal = p.checkQuotedCells(line, cells, quotedColumns); fatal != nil {
			return false
		}
		var timestamp instant
		err := parser.checkCellCount(cells)
		if err == nil {
			timestamp, err = parser.parseTime(cells)
			if mayEndInTime && (err == nil || errors.Is(err, errNoZone)) {
				cutTimes.addTime(line, trimCell(cells[lastTimeColumn].Text))
			}
			isUndelimited := len(cells) == lastTimeColumn+1 && !slices.Contains(quotedColumns, lastTimeColumn)
			if isUndelimited && cutTimes.findCutLine(p.input.unterminatedLine.Load()) == line {
				p.cutLine, p.cutErr = line, errCutTime
				return true // A time that has lost its offset must not ask for a zone.
			}
			times.addResult(line, err)
		}
		if err != nil {
			if !p.isTyped {
				fatal = texts.addInvalidRecord(line, cells)
			}
			return fatal == nil
		}
		if fatal = texts.addDataRow(timestamp); fatal != nil {
			return false
		}
		if mayEndInCell && len(cells) == len(p.columns) {
			var fieldName []byte
			if p.fieldColumn >= 0 && p.fieldColumn != lastColumn {
				fieldName = cells[p.fieldColumn].Text
			}
			detector := cutCells[string(fieldName)]
			if detector == nil {
				detector = &cutCellDetector{}
				cutCells[string(fieldName)] = detector
			}
			if text := trimCell(cells[lastColumn].Text); line != p.input.unterminatedLine.Load() {
				detector.addCell(text)
			} else if !slices.Contains(quotedColumns, lastColumn) && detector.isCut(text) {
				p.cutLine, p.cutErr = line, errCutCell
				return true
			}
		}
		seriesName = seriesName[:0]
		for _, index := range seriesColumns {
			label := parser.readLabel(&cells[index])
			seriesName = row.AppendName(seriesName, label)
			if index == p.fieldColumn && !p.fieldNames[string(label)] {
				p.fieldNames[string(label)] = true
			}
		}
		// A local time that occurs twice is no evidence of two sources.
		if timestamp.earlier == timestamp.later && needsProfile {
			profile.addRow(xxh3.HashSeed(seriesName, uint64(timestamp.earlier)), func() []uint64 {
				hashes := make([]uint64, len(p.columns))
				for index := range min(len(cells), len(hashes)) {
					hashes[index] = xxh3.Hash(parser.readLabel(&cells[index]))
				}
				return hashes
			})
		}
		return true
	})
	return profile, cmp.Or(err, fatal, times.getError())
}
