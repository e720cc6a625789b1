package segment

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

const listsGoldenPath = "testdata/version4.segment"

// samplePattern describes fields that are sampled together. Times are in milliseconds.
type samplePattern struct {
	fieldCount             int
	period, offset, jitter int64
	missingPercent         int
	laterPeriod            int64 // If not 0, the period in the second half of the block.
	hasOutages             bool  // Every third field lacks a third of the block.
}

// makeSampledBlock returns a block of the given duration whose field indexes are shuffled. Equal instants have equal jitter.
func makeSampledBlock(seed uint64, duration int64, patterns ...samplePattern) *Block {
	random := rand.New(rand.NewPCG(seed, 0))
	var fields [][]int64
	for _, pattern := range patterns {
		var instants []int64
		for instant := pattern.offset; instant < duration; instant += pattern.period {
			if pattern.laterPeriod != 0 && instant >= duration/2 {
				pattern.period = pattern.laterPeriod
			}
			instants = append(instants, (1_800_000_000_000+instant+rand.New(rand.NewPCG(seed, uint64(instant))).Int64N(pattern.jitter+1))*1e6)
		}
		for field := range pattern.fieldCount {
			timestamps := slices.Clone(instants)
			if pattern.hasOutages && field%3 == 0 && len(timestamps) > 0 {
				start := random.IntN(len(timestamps) - len(timestamps)/3)
				timestamps = slices.Delete(timestamps, start, start+len(timestamps)/3)
			}
			fields = append(fields, slices.DeleteFunc(timestamps, func(int64) bool { return random.IntN(100) < pattern.missingPercent }))
		}
	}
	random.Shuffle(len(fields), func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
	return makeBlockOfFields(fields)
}

// makeBlockOfFields returns a block in which each field has the given timestamps, and values that differ from those of the others.
func makeBlockOfFields(fields [][]int64) *Block {
	block := &Block{Timestamps: slices.Compact(slices.Sorted(slices.Values(slices.Concat(fields...))))}
	for field, timestamps := range fields {
		if len(timestamps) == 0 {
			continue
		}
		column := block.AddColumn(row.FieldIndex(field))
		for ordinal, timestamp := range timestamps {
			position, _ := slices.BinarySearch(block.Timestamps, timestamp)
			column.Sparse = append(column.Sparse, uint16(position))
			column.Values.Append(row.IntValue(int64(field + ordinal*ordinal%7)))
		}
	}
	return block
}

func makeGoldenListsBlock() *Block {
	return makeSampledBlock(1, 10_000, samplePattern{fieldCount: 4, period: 250, jitter: 7, missingPercent: 3},
		samplePattern{fieldCount: 5, period: 1000, offset: 110, jitter: 7}, samplePattern{fieldCount: 1, period: 3000, offset: 50})
}

// writeBlocks returns a segment in which each block is a source.
func writeBlocks(t testing.TB, groupsFields bool, effort codec.Effort, blocks ...*Block) []byte {
	fileSystem := memfs.New()
	file, err := fileSystem.Create(testPath)
	requireNoError(t, err)
	writer := Writer{SharesTimestamps: true, GroupsFields: groupsFields}
	writer.Reset(file, testHeader, effort)
	for source, block := range blocks {
		writer.BeginSource(row.SourceID(source))
		writer.WriteBlock(block)
		writer.EndSource()
	}
	_, err = writer.Finish(nil, nil)
	requireNoError(t, err)
	encoded, err := vfs.ReadFile(fileSystem, testPath)
	requireNoError(t, err)
	return encoded
}

// requireBlocks checks that a result of writeBlocks holds blocks, and returns its version and the header of its first block.
func requireBlocks(t *testing.T, encoded []byte, blocks ...*Block) (version uint32, first ColumnSet) {
	t.Helper()
	file, err := openTestSegment(t, encoded)
	requireNoError(t, err)
	var reader Reader
	reader.Reset(file, new(Decoder), RandomAccess)
	for source, expected := range blocks {
		entry, _, err := reader.FindSource(row.SourceID(source))
		requireNoError(t, err)
		var actual Block
		requireNoError(t, reader.ReadBlock(&actual, entry.data))
		if !slices.Equal(actual.Timestamps, expected.Timestamps) || !slices.EqualFunc(actual.Columns, expected.Columns, func(left, right Column) bool {
			return left.Field == right.Field && slices.Equal(left.Positions(), right.Positions()) && slices.Equal(left.Values.Bits, right.Values.Bits)
		}) {
			t.Fatalf("block %d = %v, expected %v", source, actual, expected)
		}
		requireNoError(t, compareFieldReads(&reader, entry.data, expected))
		if source == 0 {
			requireNoError(t, reader.ReadColumnSet(&first, entry.data, math.MaxUint32))
		}
	}
	_, version, err = file.readFooter()
	requireNoError(t, err)
	return version, first
}

// compareFieldReads checks that both ways to read one field give the readings of block, which is at extent.
func compareFieldReads(reader *Reader, extent Extent, block *Block) error {
	var set ColumnSet
	if err := reader.ReadColumnSet(&set, extent, math.MaxUint32); err != nil {
		return err
	}
	for index := 0; index < len(block.Columns); index += 1 + len(block.Columns)/100 {
		expected := &block.Columns[index]
		var columns [2]Column
		listed, listError := reader.ReadTimestamps(nil, &set, set.FindList(index))
		extracted, seriesError := reader.ReadSeries(nil, &columns[1], extent, expected.Field)
		if err := errors.Join(listError, seriesError, reader.ReadColumn(&columns[0], &set, index)); err != nil {
			return err
		}
		for i, timestamps := range [][]int64{listed, extracted} {
			actual := columns[i].SelectTimestamps(timestamps, new([]int64))
			if !slices.Equal(actual, expected.SelectTimestamps(block.Timestamps, new([]int64))) || !slices.Equal(columns[i].Values.Bits, expected.Values.Bits) {
				return fmt.Errorf("field %d has the timestamps %v and the values %v, expected %v", expected.Field, actual, columns[i].Values, expected)
			}
		}
	}
	return nil
}

func TestListsAreInferredFromTheRows(t *testing.T) {
	fast, slow := samplePattern{fieldCount: 20, period: 250, jitter: 7}, samplePattern{fieldCount: 20, period: 1000, offset: 110, jitter: 7}
	modify := func(pattern samplePattern, change func(*samplePattern)) samplePattern {
		change(&pattern)
		return pattern
	}
	withGaps := func(p *samplePattern) { p.missingPercent, p.hasOutages = 3, true }
	cases := map[string]struct {
		patterns  []samplePattern
		listCount int
	}{
		"one period":             {[]samplePattern{fast}, 1},
		"one period with gaps":   {[]samplePattern{modify(fast, withGaps)}, 1},
		"two periods":            {[]samplePattern{fast, slow}, 2},
		"two periods with gaps":  {[]samplePattern{modify(fast, withGaps), modify(slow, withGaps)}, 2},
		"a changing period":      {[]samplePattern{fast, modify(slow, func(p *samplePattern) { p.laterPeriod = 400 })}, 2},
		"exact nested periods":   {[]samplePattern{{fieldCount: 9, period: 200}, {fieldCount: 9, period: 500}, {fieldCount: 9, period: 1000}}, 3},
		"periods and events":     {[]samplePattern{fast, slow, {fieldCount: 30, period: 130, offset: 17, missingPercent: 98}}, 3},
		"one slow field":         {[]samplePattern{fast, {fieldCount: 1, period: 1000, jitter: 7}}, 1},
		"costly nested jitter":   {[]samplePattern{{fieldCount: 2, period: 250, jitter: 200}, {fieldCount: 2, period: 500, jitter: 200}}, 1},
		"reports of change only": {[]samplePattern{modify(fast, func(p *samplePattern) { p.missingPercent = 70 })}, 1},
	}
	for _, name := range slices.Sorted(maps.Keys(cases)) {
		for _, duration := range []int64{100_000, 500_000} {
			block := makeSampledBlock(1, duration, cases[name].patterns...)
			encoded, plain := writeBlocks(t, true, codec.Fast, block), writeBlocks(t, false, codec.Fast, block)
			version, header := requireBlocks(t, encoded, block)
			if expected := cases[name].listCount; header.ListCount() != expected || (version == listsFormatVersion) != (expected > 1) || len(encoded) > len(plain) {
				t.Errorf("%s, %d ms: %d lists, version %d and %d bytes, expected %d lists and at most %d bytes",
					name, duration, header.ListCount(), version, len(encoded), expected, len(plain))
			}
			if version, _ := requireBlocks(t, plain, block); version != formatVersion {
				t.Errorf("%s, %d ms: version %d without GroupsFields, expected %d", name, duration, version, formatVersion)
			}
		}
	}
}

func TestAnyPatternsRoundTripAndAreNotNotablyLarger(t *testing.T) {
	groupedCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		pick := func(choices ...int64) int64 { return choices[random.IntN(len(choices))] }
		patterns := []samplePattern{{fieldCount: 1, period: 1000}}
		for range pick(1, 2, 3, 5, 20) {
			patterns = append(patterns, samplePattern{
				fieldCount: int(pick(1, 2, 3, 12)), period: pick(200, 250, 500, 1000, 10_000), offset: pick(0, 0, random.Int64N(200)), jitter: pick(0, 7, 150),
				missingPercent: int(pick(0, 0, 1, 5, 20, 90)), laterPeriod: pick(0, 0, 0, 300), hasOutages: random.IntN(4) == 0,
			})
		}
		// Equal blocks can share their timestamps.
		blocks := slices.Repeat([]*Block{makeSampledBlock(seed, pick(1000, 16_000, 70_000), patterns...)}, int(pick(1, 1, 8)))
		effort := codec.Effort(random.IntN(2))
		encoded, plain := writeBlocks(t, true, effort, blocks...), writeBlocks(t, false, effort, blocks...)
		version, first := requireBlocks(t, encoded, blocks...)
		if version == listsFormatVersion {
			groupedCount++
		}
		maxBytes := len(plain) + len(plain)/50
		if len(blocks) > 1 { // The writer cannot know at the first block that the others will share its timestamps.
			maxBytes += int(first.columnsOffset - first.lists[0].Offset)
		}
		if len(encoded) > maxBytes {
			t.Errorf("seed %d: %d bytes, expected at most %d; one list takes %d", seed, len(encoded), maxBytes, len(plain))
		}
	}
	if groupedCount < 100 {
		t.Errorf("%d files have several lists, expected at least 100", groupedCount)
	}
}

func TestListsHoldExtremeTimestamps(t *testing.T) {
	low, high := []int64{math.MinInt64}, []int64{}
	for timestamp := range int64(100) {
		low, high = append(low, timestamp*timestamp*2), append(high, timestamp*151)
	}
	block := makeBlockOfFields(slices.Repeat([][]int64{low, append(high, math.MaxInt64)}, 10))
	if _, header := requireBlocks(t, writeBlocks(t, true, codec.Fast, block), block); header.ListCount() != 2 {
		t.Fatalf("%d lists, expected 2", header.ListCount())
	}
}

func TestBlockWithTooManyBitmapsHasOneList(t *testing.T) {
	fields := make([][]int64, 2*maxDeferredWords*64/MaxBlockRows)
	for timestamp := range MaxBlockRows {
		fields[timestamp%2] = append(fields[timestamp%2], int64(timestamp))
		fields[2+timestamp%(len(fields)-2)] = append(fields[2+timestamp%(len(fields)-2)], int64(timestamp))
	}
	block := makeBlockOfFields(slices.Concat(fields, fields[:2], fields[:2]))
	if _, header := requireBlocks(t, writeBlocks(t, true, codec.Fast, block), block); header.ListCount() != 1 {
		t.Fatalf("%d lists, expected 1", header.ListCount())
	}
}

func TestVersion4StaysReadable(t *testing.T) {
	golden, err := os.ReadFile(listsGoldenPath)
	requireNoError(t, err)
	if version, header := requireBlocks(t, golden, makeGoldenListsBlock()); version != listsFormatVersion || header.ListCount() != 3 {
		t.Fatalf("version %d and %d lists, expected %d and 3", version, header.ListCount(), listsFormatVersion)
	}
}
