package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/row"
)

const (
	// maxCandidates bounds the memory of the search, at about 150 MB.
	maxCandidates = 2 << 20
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

	candidates map[readingKey]occurrence
	// candidateRows has hashRow of each candidate, so the second pass parses few values.
	candidateRows  map[uint64]struct{}
	candidateLimit int
	uncheckedCount int64
	// The position of the last candidate, where the second pass ends.
	lastFile *file
	lastLine int64
}

type readingKey struct {
	timestamp int64
	series    uint32
}

// occurrence is the latest value of a candidate in the second pass. Its line is 0 before the first.
type occurrence struct {
	valueHash uint64
	line      int64
}

func newDuplicateFinder() *duplicateFinder {
	return &duplicateFinder{
		indexBySeries: map[xxh3.Uint128]uint32{}, layouts: map[xxh3.Uint128][]uint32{},
		candidates: map[readingKey]occurrence{}, candidateRows: map[uint64]struct{}{}, candidateLimit: maxCandidates,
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
	if d.cachedIndexCount += len(indexes) + entryOverhead; d.cachedIndexCount > maxCachedIndexes {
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
		timestamp, isCandidate := current.Timestamp(), false
		for _, series := range d.resolveSeries(current) {
			times := &d.ranges[series]
			if !times.Contains(timestamp) {
				times.Min, times.Max = min(times.Min, timestamp), max(times.Max, timestamp)
			} else if len(d.candidates) < d.candidateLimit {
				d.candidates[readingKey{timestamp, series}], isCandidate = occurrence{}, true
			} else {
				d.uncheckedCount++
			}
		}
		if isCandidate {
			key, _ := current.Names()
			d.candidateRows[hashRow(key, timestamp)], d.lastFile, d.lastLine = struct{}{}, origin, line
		}
	}
}

var errSearchComplete = errors.New("no candidate follows")

// compareCandidates is the second pass. It fills in the summary's duplicates.
func (d *duplicateFinder) compareCandidates(ctx context.Context, files []*file, summary *Summary) error {
	summary.SeriesCount, summary.UncheckedCount = len(d.ranges), d.uncheckedCount
	isCandidate := func(key []byte, timestamp int64) bool {
		_, found := d.candidateRows[hashRow(key, timestamp)]
		return found
	}
	for _, current := range files[:slices.Index(files, d.lastFile)+1] {
		err := current.visitBlocks(ctx, isCandidate, func(b *block) error {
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
		indexes, isChanged := d.resolveSeries(current), false
		_, names := current.Names()
		for cursor := current.Values(); cursor.Next(); {
			var name []byte
			name, names = row.NextName(names)
			key := readingKey{current.Timestamp(), indexes[cursor.Field]}
			previous, found := d.candidates[key]
			if !found {
				continue
			}
			latest := occurrence{hashValue(cursor.Value), line}
			if d.candidates[key] = latest; previous.line == 0 {
				continue
			}
			if previous.valueHash == latest.valueHash {
				summary.RepeatedCount++
				continue
			}
			if summary.ChangedCount++; isChanged {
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
