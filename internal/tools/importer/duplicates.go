package importer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

const (
	// filterBitCount is the size of the filter of candidate rows. A false positive costs only time and temporary space.
	filterBitCount = 1 << 27
	// maxPartitionReadings bounds the memory of the search, at about 80 bytes per reading.
	maxPartitionReadings = 1 << 20
	// candidateSampleInterval is the mean number of readings per element of candidateTimes.
	candidateSampleInterval = 2048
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

// duplicateFinder finds the readings that a later one of the import overwrites, in bounded memory. The first pass notes the time range
// of each series; only a reading inside that range can repeat an earlier one. If there are such candidates, a second pass
// partitions the rows with their keys and timestamps by hash, and each partition is searched in memory.
type duplicateFinder struct {
	index *seriesIndex
	// filter has a bit for the hashRow of each candidate row. It is nil without candidates.
	filter        []uint64
	lastCandidate position // Where the second pass ends.
	// candidateTimes has the timestamps of about one in candidateSampleInterval readings of the candidate rows.
	candidateTimes []int64
	blockStarts    []position // Of the first row of each block that has one.
	// occurrences is partitioned by hashRow, and overwritten, which holds values of readingAddress, by the index in blockStarts.
	occurrences, overwritten *spillFile
	partitionLimit           int64
	// firstChanges holds the first changed reading of the first maxExamples rows that have one, in order.
	firstChanges []valueChange
}

// readingAddress is the position of a row, and the index of a field in it.
type readingAddress struct {
	position   position
	fieldIndex uint16
}

const readingAddressBytes = 10

func appendAddress(dst []byte, address readingAddress) []byte {
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(dst, uint64(address.position)), address.fieldIndex)
}

func decodeAddress(encoded []byte) readingAddress {
	return readingAddress{position(binary.LittleEndian.Uint64(encoded)), binary.LittleEndian.Uint16(encoded[8:])}
}

type readingKey struct {
	timestamp int64
	series    uint32
}

// occurrence is a reading of a candidate row. Its value serves only messages, so a string is truncated.
type occurrence struct {
	readingAddress
	readingKey
	valueHash uint64
	value     row.Value
}

// appendOccurrence appends, in little-endian order:
//
//	| address | timestamp i64 | value_hash u64 | bits u64 | series u32 | kind u8 | text_length u8 | text |
func appendOccurrence(dst []byte, o *occurrence) []byte {
	dst = appendAddress(dst, o.readingAddress)
	for _, number := range [...]uint64{uint64(o.timestamp), o.valueHash, o.value.Bits} {
		dst = binary.LittleEndian.AppendUint64(dst, number)
	}
	text := o.value.Text[:min(len(o.value.Text), math.MaxUint8)]
	return append(append(binary.LittleEndian.AppendUint32(dst, o.series), byte(o.value.Kind), byte(len(text))), text...)
}

// cutOccurrence decodes the first result of appendOccurrence in records. The value's text aliases records.
func cutOccurrence(records []byte) (o occurrence, rest []byte) {
	o.readingAddress, rest = decodeAddress(records), records[readingAddressBytes:]
	o.timestamp, o.valueHash = int64(binary.LittleEndian.Uint64(rest)), binary.LittleEndian.Uint64(rest[8:])
	o.series = binary.LittleEndian.Uint32(rest[24:])
	end := 30 + int(rest[29])
	o.value = row.Value{Kind: row.Kind(rest[28]), Bits: binary.LittleEndian.Uint64(rest[16:]), Text: rest[30:end]}
	return o, rest[end:]
}

// valueChange is a reading that overwrites another value, which is at earlier.
type valueChange struct {
	occurrence
	earlier position
}

func newDuplicateFinder(index *seriesIndex) *duplicateFinder {
	return &duplicateFinder{index: index, occurrences: newSpillFile(), overwritten: newSpillFile(), partitionLimit: maxPartitionReadings}
}

func hashRow(key []byte, timestamp int64) uint64 { return xxh3.HashSeed(key, uint64(timestamp)) }

// noteBlock is the first pass.
func (d *duplicateFinder) noteBlock(fileIndex int, b *reader.Block) {
	if len(b.Lines) > 0 {
		d.blockStarts = append(d.blockStarts, newPosition(fileIndex, b.Lines[0]))
	}
	for line, current := range b.AllRows() {
		timestamp, isCandidate, indexes := current.Timestamp(), false, d.index.resolveRow(current)
		for _, series := range indexes {
			times := &d.index.series[series].times
			isCandidate = isCandidate || times.Contains(timestamp)
			times.Min, times.Max = min(times.Min, timestamp), max(times.Max, timestamp)
		}
		if !isCandidate {
			continue
		}
		if d.filter == nil {
			d.filter = make([]uint64, filterBitCount/64)
		}
		key, _ := current.Names()
		hash := hashRow(key, timestamp)
		bit := hash % filterBitCount
		d.filter[bit/64] |= 1 << (bit % 64)
		for range (len(indexes) + int(hash>>32%candidateSampleInterval)) / candidateSampleInterval {
			d.candidateTimes = append(d.candidateTimes, timestamp)
		}
		d.lastCandidate = newPosition(fileIndex, line)
	}
}

// mayBeCandidate is the reader.RowFilter of the second pass.
func (d *duplicateFinder) mayBeCandidate(key []byte, timestamp int64) bool {
	bit := hashRow(key, timestamp) % filterBitCount
	return d.filter[bit/64]&(1<<(bit%64)) != 0
}

// findBlock returns the index in blockStarts of the block that has the row at a position.
func (d *duplicateFinder) findBlock(at position) int {
	index, _ := slices.BinarySearch(d.blockStarts, at+1)
	return index - 1
}

// compareCandidates is the second pass. It needs summary.ReadingCount, and fills in the summary's duplicates.
func (d *duplicateFinder) compareCandidates(ctx context.Context, files []*reader.File, summary *Summary) error {
	if d.lastCandidate == 0 {
		return nil
	}
	defer d.occurrences.discardRecords()
	partitionCount := int(summary.ReadingCount/d.partitionLimit) + 1
	if err := d.partitionCandidates(ctx, files, partitionCount); err != nil {
		return err
	}
	for partitionIndex := range partitionCount {
		if err := cmp.Or(ctx.Err(), d.searchPartition(partitionIndex, summary)); err != nil {
			return err
		}
	}
	for _, change := range d.firstChanges {
		earlier := "an earlier value"
		if len(files) == 1 {
			earlier = fmt.Sprint("the value of line ", change.earlier.line())
		}
		summary.Overwriting.Examples = append(summary.Overwriting.Examples, reader.Finding{
			Path: files[change.position.fileIndex()].Path(), Line: change.position.line(),
			Message: fmt.Sprintf("%.64q is %.64s, which overwrites %s", d.index.series[change.series].field.Value(), change.value, earlier),
		})
	}
	return nil
}

var errSearchComplete = errors.New("the search is complete")

func (d *duplicateFinder) partitionCandidates(ctx context.Context, files []*reader.File, partitionCount int) error {
	var records []byte
	for fileIndex, file := range files[:d.lastCandidate.fileIndex()+1] {
		err := file.VisitBlocks(ctx, d.mayBeCandidate, func(b *reader.Block) error {
			for line, current := range b.AllRows() {
				at, indexes := newPosition(fileIndex, line), d.index.resolveRow(current)
				records = records[:0]
				for cursor := current.Values(); cursor.Next(); {
					records = appendOccurrence(records, &occurrence{
						readingAddress{at, uint16(cursor.Field)}, readingKey{current.Timestamp(), indexes[cursor.Field]}, hashValue(cursor.Value), cursor.Value,
					})
				}
				key, _ := current.Names()
				if err := d.occurrences.appendRecord(int(hashRow(key, current.Timestamp())%uint64(partitionCount)), records); err != nil {
					return err
				}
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

// searchPartition relies on the order of a partition, which is that of the files.
func (d *duplicateFinder) searchPartition(partitionIndex int, summary *Summary) error {
	type latestValue struct {
		address   readingAddress
		valueHash uint64
	}
	latestByKey := map[readingKey]latestValue{}
	var lastChangedRow position
	return d.occurrences.visitPartition(partitionIndex, func(records []byte) error {
		for len(records) > 0 {
			var current occurrence
			current, records = cutOccurrence(records)
			previous, found := latestByKey[current.readingKey]
			latestByKey[current.readingKey] = latestValue{current.readingAddress, current.valueHash}
			if !found {
				continue
			}
			var encoded [readingAddressBytes]byte
			if err := d.overwritten.appendRecord(d.findBlock(previous.address.position), appendAddress(encoded[:0], previous.address)); err != nil {
				return err
			}
			if previous.valueHash == current.valueHash {
				summary.RepeatedCount++
				continue
			}
			summary.ChangedCount++
			if current.position != lastChangedRow {
				lastChangedRow = current.position
				summary.Overwriting.Count++
				d.addExample(valueChange{current, previous.address.position})
			}
		}
		return nil
	})
}

func (d *duplicateFinder) addExample(change valueChange) {
	index, _ := slices.BinarySearchFunc(d.firstChanges, change.position, func(other valueChange, at position) int { return cmp.Compare(other.position, at) })
	if index < maxExamples {
		change.value.Text = slices.Clone(change.value.Text)
		d.firstChanges = slices.Insert(d.firstChanges[:min(len(d.firstChanges), maxExamples-1)], index, change)
	}
}

// markOverwritten adds to mask the readings of b that a later one overwrites. If they were written, an interruption
// could leave them in the cluster, and the next run would report a conflict or keep them.
func (d *duplicateFinder) markOverwritten(fileIndex int, b *reader.Block, mask readingMask) error {
	if d.lastCandidate == 0 || len(b.Lines) == 0 {
		return nil
	}
	firstReadings := make([]int, len(b.Lines)+1) // The index of each row's first reading.
	for rowIndex, fieldCount := range b.FieldCounts {
		firstReadings[rowIndex+1] = firstReadings[rowIndex] + int(fieldCount)
	}
	return d.overwritten.visitPartition(d.findBlock(newPosition(fileIndex, b.Lines[0])), func(records []byte) error {
		for encoded := range slices.Chunk(records, readingAddressBytes) {
			address := decodeAddress(encoded)
			rowIndex, found := slices.BinarySearch(b.Lines, address.position.line())
			if !found || int32(address.fieldIndex) >= b.FieldCounts[rowIndex] {
				return fmt.Errorf("line %d has changed since the search for duplicates", address.position.line())
			}
			mask.add(firstReadings[rowIndex] + int(address.fieldIndex))
		}
		return nil
	})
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
