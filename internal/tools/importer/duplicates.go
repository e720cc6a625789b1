package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// maxCandidateWeight bounds the memory of the search. A reading weighs 1, about 50 bytes.
	maxCandidateWeight = 4 << 20
	candidateRowWeight = 4
	// maxCachedIndexes bounds the cache of row layouts.
	maxCachedIndexes = 8 << 20
)

// duplicateFinder counts the readings of an import that overwrite an earlier one, without
// keeping the readings. The first pass notes the time range of each series; only a reading inside
// that range can be a duplicate. If there are such candidates, a second pass compares their values.
type duplicateFinder struct {
	indexBySeries map[xxh3.Uint128]uint32
	ranges        []row.TimeRange // By series index.
	// layouts maps a row's key and names to its series indexes, so most rows take one lookup.
	layouts          map[xxh3.Uint128][]uint32
	cachedIndexCount int
	seriesName       []byte

	// candidates is keyed by hashRow and then by series index, so a row costs one cache miss.
	candidates      map[uint64]map[uint32]occurrence
	candidateWeight int
	candidateLimit  int
	uncheckedCount  int64
	// The position of the last candidate, where the second pass ends.
	lastFile *file
	lastLine int64
}

// occurrence is the latest value of a candidate in the second pass. Its line is 0 before the first.
type occurrence struct {
	valueHash uint64
	line      int64
}

func newDuplicateFinder() *duplicateFinder {
	return &duplicateFinder{
		indexBySeries: map[xxh3.Uint128]uint32{}, layouts: map[xxh3.Uint128][]uint32{},
		candidates: map[uint64]map[uint32]occurrence{}, candidateLimit: maxCandidateWeight,
	}
}

// resolveSeries returns the series index of each field of a row.
func (d *duplicateFinder) resolveSeries(current row.Row) []uint32 {
	key, names := current.Names()
	layoutHash := xxh3.Hash128Seed(names, xxh3.Hash(key))
	indexes, found := d.layouts[layoutHash]
	if found {
		return indexes
	}
	for len(names) > 0 {
		var name []byte
		name, names = row.NextName(names)
		d.seriesName = append(row.AppendName(d.seriesName[:0], name), key...)
		seriesHash := xxh3.Hash128(d.seriesName)
		index, found := d.indexBySeries[seriesHash]
		if !found {
			index = uint32(len(d.ranges))
			d.indexBySeries[seriesHash], d.ranges = index, append(d.ranges, row.TimeRange{Min: math.MaxInt64, Max: math.MinInt64})
		}
		indexes = append(indexes, index)
	}
	const entryOverhead = 16 // In indexes.
	d.cachedIndexCount += len(indexes) + entryOverhead
	if d.cachedIndexCount > maxCachedIndexes {
		clear(d.layouts)
		d.cachedIndexCount = 0
	}
	d.layouts[layoutHash] = indexes
	return indexes
}

func hashRow(key []byte, timestamp int64) uint64 { return xxh3.HashSeed(key, uint64(timestamp)) }

// noteBlock is the first pass.
func (d *duplicateFinder) noteBlock(origin *file, b *block) {
	rows := b.rows
	for _, line := range b.lines {
		var current row.Row
		current, rows = row.NextRow(rows)
		timestamp := current.Timestamp()
		indexes := d.resolveSeries(current)
		var candidates map[uint32]occurrence
		for _, series := range indexes {
			times := &d.ranges[series]
			switch {
			case !times.Contains(timestamp):
				times.Min = min(times.Min, timestamp)
				times.Max = max(times.Max, timestamp)
			case d.candidateWeight >= d.candidateLimit:
				d.uncheckedCount++
			default:
				if candidates == nil {
					candidates = d.defineCandidateRow(current, len(indexes))
					d.lastFile = origin
					d.lastLine = line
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

// isCandidate is the rowFilter of the second pass.
func (d *duplicateFinder) isCandidate(key []byte, timestamp int64) bool {
	return d.candidates[hashRow(key, timestamp)] != nil
}

var errSearchComplete = errors.New("the search is complete")

// compareCandidates is the second pass. It fills in the summary's duplicates.
func (d *duplicateFinder) compareCandidates(ctx context.Context, files []*file, summary *Summary) error {
	summary.SeriesCount = len(d.ranges)
	summary.UncheckedCount = d.uncheckedCount
	for _, current := range files[:slices.Index(files, d.lastFile)+1] {
		err := current.visitBlocks(ctx, d.isCandidate, func(b *block) error {
			lines := b.lines
			if current == d.lastFile {
				count, _ := slices.BinarySearch(lines, d.lastLine+1)
				lines = lines[:count]
			}
			d.compareRows(b.rows, lines, current.input.path, len(files) == 1, summary)
			if current == d.lastFile && slices.Contains(lines, d.lastLine) {
				return errSearchComplete
			}
			return nil
		})
		if err != nil && !errors.Is(err, errSearchComplete) {
			return err
		}
	}
	return nil
}

func (d *duplicateFinder) compareRows(rows []byte, lines []int64, path string, isOnlyFile bool, summary *Summary) {
	for _, line := range lines {
		var current row.Row
		current, rows = row.NextRow(rows)
		indexes := d.resolveSeries(current)
		isChanged := false
		key, names := current.Names()
		candidates := d.candidates[hashRow(key, current.Timestamp())]
		for cursor := current.Values(); cursor.Next(); {
			var name []byte
			name, names = row.NextName(names)
			previous, found := candidates[indexes[cursor.Field]]
			if !found {
				continue
			}
			latest := occurrence{hashValue(cursor.Value), line}
			candidates[indexes[cursor.Field]] = latest
			if previous.line == 0 {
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
			if isOnlyFile {
				earlier = fmt.Sprint("the value of line ", previous.line)
			}
			summary.Overwriting.addFrom(path, Findings{1, []Finding{{Line: line, Message: fmt.Sprintf("%.64q is %.64s, which overwrites %s", name, cursor.Value, earlier)}}})
		}
	}
}

func hashValue(value row.Value) uint64 {
	bits := value.Bits
	switch value.Type() {
	case row.TypeString:
		bits = xxh3.Hash(value.Text)
	case row.TypeFloat:
		bits = math.Float64bits(value.Float64())
	}
	return bits + uint64(value.Type())*0x9e3779b97f4a7c15
}
