package importer

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

const (
	// maxCandidateWeight bounds the memory of the search. A reading weighs 1, about 50 bytes.
	maxCandidateWeight = 4 << 20
	candidateRowWeight = 4
	// lineBits is the part of a position that holds the line.
	lineBits = 40
)

// position orders the rows of all files of an import. It is never 0.
type position int64

func newPosition(fileIndex int, line int64) position {
	return position(fileIndex)<<lineBits + position(line)
}

func (p position) fileIndex() int { return int(p >> lineBits) }
func (p position) line() int64    { return int64(p & (1<<lineBits - 1)) }

// duplicateFinder finds the final value of each reading that occurs more than once in an import, without
// keeping the readings. The first pass notes the time range of each series; only a reading inside
// that range can be a duplicate. If there are such candidates, a second pass compares their values.
type duplicateFinder struct {
	index *seriesIndex
	// candidates is keyed by hashRow and then by series index, so a row costs one cache miss.
	candidates      map[uint64]map[uint32]occurrence
	candidateWeight int
	candidateLimit  int
	uncheckedCount  int64
	lastCandidate   position // Where the second pass ends.
}

// occurrence is the latest value of a candidate in the second pass. Its position is 0 before the first.
type occurrence struct {
	valueHash uint64
	position  position
}

func newDuplicateFinder(index *seriesIndex) *duplicateFinder {
	return &duplicateFinder{index: index, candidates: map[uint64]map[uint32]occurrence{}, candidateLimit: maxCandidateWeight}
}

func hashRow(key []byte, timestamp int64) uint64 { return xxh3.HashSeed(key, uint64(timestamp)) }

// noteBlock is the first pass.
func (d *duplicateFinder) noteBlock(fileIndex int, b *reader.Block) {
	for line, current := range b.AllRows() {
		timestamp := current.Timestamp()
		indexes := d.index.resolveRow(current)
		var candidates map[uint32]occurrence
		for _, series := range indexes {
			times := &d.index.series[series].times
			switch {
			case !times.Contains(timestamp):
				times.Min = min(times.Min, timestamp)
				times.Max = max(times.Max, timestamp)
			case d.candidateWeight >= d.candidateLimit:
				d.uncheckedCount++
			default:
				if candidates == nil {
					candidates = d.defineCandidateRow(current, len(indexes))
					d.lastCandidate = newPosition(fileIndex, line)
				}
				d.candidateWeight -= len(candidates)
				candidates[series] = occurrence{}
				d.candidateWeight += len(candidates)
			}
		}
	}
}

func (d *duplicateFinder) defineCandidateRow(current row.Row, fieldCount int) map[uint32]occurrence {
	key, _ := current.Names()
	hash := hashRow(key, current.Timestamp())
	if d.candidates[hash] == nil {
		d.candidates[hash], d.candidateWeight = make(map[uint32]occurrence, min(fieldCount, 128)), d.candidateWeight+candidateRowWeight
	}
	return d.candidates[hash]
}

// findOccurrences returns the last known occurrence of each candidate of a row by its series index, or nil.
func (d *duplicateFinder) findOccurrences(current row.Row) map[uint32]occurrence {
	key, _ := current.Names()
	return d.candidates[hashRow(key, current.Timestamp())]
}

// isCandidate is the reader.RowFilter of the second pass.
func (d *duplicateFinder) isCandidate(key []byte, timestamp int64) bool {
	return d.candidates[hashRow(key, timestamp)] != nil
}

var errSearchComplete = errors.New("the search is complete")

// compareCandidates is the second pass. It fills in the summary's duplicates.
func (d *duplicateFinder) compareCandidates(ctx context.Context, files []*reader.File, summary *Summary) error {
	summary.UncheckedCount = d.uncheckedCount
	if d.lastCandidate == 0 {
		return nil
	}
	for fileIndex, current := range files[:d.lastCandidate.fileIndex()+1] {
		err := current.VisitBlocks(ctx, d.isCandidate, func(b *reader.Block) error {
			for line, parsed := range b.AllRows() {
				at := newPosition(fileIndex, line)
				d.compareRow(parsed, at, files, summary)
				if at == d.lastCandidate {
					return errSearchComplete
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, errSearchComplete) {
			return err
		}
	}
	return nil
}

func (d *duplicateFinder) compareRow(current row.Row, at position, files []*reader.File, summary *Summary) {
	indexes, candidates := d.index.resolveRow(current), d.findOccurrences(current)
	isChanged := false
	for cursor := current.Values(); cursor.Next(); {
		series := indexes[cursor.Field]
		previous, found := candidates[series]
		if !found {
			continue
		}
		latest := occurrence{hashValue(cursor.Value), at}
		candidates[series] = latest
		if previous.position == 0 {
			continue
		}
		if previous.valueHash == latest.valueHash {
			summary.RepeatedCount++
			continue
		}
		summary.ChangedCount++
		if isChanged {
			continue
		}
		isChanged = true
		earlier := "an earlier value"
		if len(files) == 1 {
			earlier = fmt.Sprint("the value of line ", previous.position.line())
		}
		message := fmt.Sprintf("%.64q is %.64s, which overwrites %s", d.index.series[series].field.Value(), cursor.Value, earlier)
		addFindings(&summary.Overwriting, files[at.fileIndex()].Path(), reader.Findings{Count: 1, Examples: []reader.Finding{{Line: at.line(), Message: message}}})
	}
}

// markOverwritten adds to omitted the readings of b that a later row overwrites. If they were written, an interruption
// could leave them in the cluster, and the next run would report a conflict.
func (d *duplicateFinder) markOverwritten(fileIndex int, b *reader.Block, omitted readingMask) {
	if d.lastCandidate == 0 {
		return
	}
	readingIndex := 0
	for line, current := range b.AllRows() {
		indexes, occurrences := d.index.resolveRow(current), d.findOccurrences(current)
		for offset, series := range indexes {
			if occurrences[series].position > newPosition(fileIndex, line) {
				omitted.add(readingIndex + offset)
			}
		}
		readingIndex += len(indexes)
	}
}

// hashValue gives equal numbers one hash whatever their types, because a CSV file cannot spell the integer 4 apart from the float.
func hashValue(value row.Value) uint64 {
	bits, valueType := value.Bits, value.Type()
	switch valueType {
	case row.TypeString:
		bits = xxh3.Hash(value.Text)
	case row.TypeFloat:
		number := value.Float64()
		switch bits = math.Float64bits(number); {
		case number != math.Trunc(number) || number < math.MinInt64 || number >= math.MaxUint64:
		case number < 0:
			bits, valueType = uint64(int64(number)), row.TypeInt
		default:
			bits, valueType = uint64(number), row.TypeUint
		}
	case row.TypeInt:
		if int64(bits) >= 0 {
			valueType = row.TypeUint
		}
	}
	return bits + uint64(valueType)*0x9e3779b97f4a7c15
}
