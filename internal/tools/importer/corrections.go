package importer

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A stored value that differs from a repeated row is a later correction only if an import of that row has completed, with the same layout.
// Otherwise the stored value may be the older one, or a misreading that the new flags are meant to replace.

// maxCorrections bounds the size of a checkpoint.
const maxCorrections = 1 << 20

// repetition holds the last line of a file that an earlier import may have written, and the last that it certainly has.
type repetition struct {
	lastImportedLine, lastCompletedLine int64
	importedBytes                       int64 // The size at that import if the file has grown since, or 0.
}

// locateCompletions returns the directory of the receipts for completed imports.
func (j *job) locateCompletions(current *file) string {
	return fmt.Sprintf("%s-%x", j.locateReceipts(current), xxh3.HashString(fmt.Sprintf("%+v%q", j.Options, current.layout)))
}

// retentionReason is client.RefusedRow.Reason for an expired row.
const retentionReason = "the timestamp is older than the retention period"

// saveCompletions omits j.incompletePaths: the cluster may hold older values for their refused rows, which are no corrections.
func (j *job) saveCompletions(state *checkpoint) error {
	var paths []string
	for fileIndex, current := range j.files {
		if path, found := state.Completions[fileIndex]; found && !j.incompletePaths[current.input.path] {
			paths = append(paths, path)
		}
	}
	return j.saveReceipts(paths)
}

// findLastCompletedLine omits the last line of a file that has grown if it had no line break, since a logger may have continued it.
func (j *job) findLastCompletedLine(current *file, names []string) (line int64, err error) {
	completedBytes, totalBytes, _, err := matchReceipts(current.input, names)
	switch {
	case err != nil || completedBytes == 0:
		return 0, err
	case completedBytes == totalBytes:
		return math.MaxInt64, nil
	}
	start := *current.input
	start.maxContentBytes = completedBytes
	for part, err := range start.readChunks(j.Options.Encoding, splitAtLine) {
		if err != nil {
			return 0, err
		}
		line = part.firstLine + countLines(part.text) - 1
	}
	return line, nil
}

// difference is a stored reading whose value is not that of its repeated row.
type difference struct {
	valueHash    uint64
	rowValueHash uint64
	description  string // Empty for a later correction.
}

// findCorrections returns the sorted hashReading of the readings for which the import would end with the value of a
// repeated row, where the cluster has a later one. It omits state.Corrections, and fails at a value that an interrupted import may have left.
func (j *job) findCorrections(ctx context.Context, state *checkpoint, repetitions map[*file]repetition) ([]uint64, error) {
	differences, err := j.findDifferences(ctx, repetitions)
	if err != nil {
		return nil, err
	}
	for _, hash := range state.Corrections {
		delete(differences, hash)
	}
	corrections, err := listCorrections(differences)
	if len(corrections) == 0 {
		return nil, err
	}
	for _, current := range j.files {
		if err := checkTruncatedRow(ctx, current, repetitions[current], differences); err != nil {
			return nil, err
		}
	}
	if err := j.checkRestoredValues(differences); err != nil {
		return nil, err
	}
	return corrections, j.checkOwnValues(ctx, state, differences)
}

// listCorrections returns the sorted keys of differences, and fails unless all are later corrections.
func listCorrections(differences map[uint64]difference) ([]uint64, error) {
	for _, found := range differences {
		if found.description != "" {
			return nil, fmt.Errorf("importing them again would undo a later write, unless that is the older one: %s", found.description)
		}
	}
	return slices.Sorted(maps.Keys(differences)), nil
}

// findDifferences returns them by hashReading. It compares up to maxComparedReadings readings at a time.
// It passes the repeated readings that the cluster lacks, and that have not expired, to saveRestoredValues.
func (j *job) findDifferences(ctx context.Context, repetitions map[*file]repetition) (map[uint64]difference, error) {
	floor, _ := j.FetchReadingsFloor(ctx) // After an error, expired readings are recorded needlessly.
	readings := newReadingSet()
	uncompleted := map[uint64]bool{}       // Among readings.
	overwritten := map[readingValue]bool{} // Among readings.
	differences := map[uint64]difference{}
	compareBatch := func() error {
		err := j.compareStored(ctx, readings, func(reading client.Reading, hash uint64, isEqual bool) {
			rowValueHash := readings.valueHashes[hash]
			delete(readings.valueHashes, hash)
			if isEqual || len(differences) > maxCorrections {
				return
			}
			found := difference{valueHash: hashValue(convertStoredValue(reading.Value)), rowValueHash: rowValueHash}
			if uncompleted[hash] {
				found.description = fmt.Sprintf("%.200q at %s is now %.64v", reading.Labels, reading.Time.UTC().Format(time.RFC3339Nano), reading.Value)
			}
			differences[hash] = found
		})
		if err != nil {
			return fmt.Errorf("the check for later corrections failed: %w", err)
		}
		if len(differences) > maxCorrections {
			return fmt.Errorf("more than %d of their readings now have other values", maxCorrections)
		}
		err = j.saveRestoredValues(readings.valueHashes, overwritten)
		clear(overwritten)
		readings = newReadingSet()
		clear(uncompleted)
		return err
	}
	for _, current := range j.files {
		lines := repetitions[current]
		err := current.visitRows(ctx, func(line int64, parsed row.Row) error {
			if time.Unix(0, parsed.Timestamp()).Before(floor) {
				return nil
			}
			readings.applyRow(parsed, line <= lines.lastImportedLine, func(hash uint64) {
				delete(differences, hash)
				delete(uncompleted, hash)
				if previous, found := readings.valueHashes[hash]; found && len(overwritten) < maxCorrections {
					overwritten[readingValue{hash, previous}] = true
				}
				if line > lines.lastCompletedLine && line <= lines.lastImportedLine {
					uncompleted[hash] = true
				}
			})
			if len(readings.valueHashes) < maxComparedReadings {
				return nil
			}
			return compareBatch()
		})
		if err != nil {
			return nil, err
		}
	}
	return differences, compareBatch()
}

// removeCorrected removes the readings whose hashReading is among the sorted corrections, and returns their number.
func (b *block) removeCorrected(corrections []uint64) (removedCount int64) {
	if len(corrections) == 0 {
		return 0
	}
	sources := newSeriesSet()
	b.filterFields(func(_ int64, parsed row.Row, fields []row.NamedField) []row.NamedField {
		key, _ := parsed.Names()
		source := sources.defineSource(key)
		kept := slices.DeleteFunc(fields, func(field row.NamedField) bool {
			_, isCorrected := slices.BinarySearch(corrections, hashReading(source.hash, source.labels[row.MeasurementLabel], field.Name, parsed.Timestamp()))
			return isCorrected
		})
		removedCount += int64(len(fields) - len(kept))
		return kept
	})
	return removedCount
}

// filterFields keeps the fields of each row that filter returns, and the rows that have any left.
func (b *block) filterFields(filter func(line int64, parsed row.Row, fields []row.NamedField) []row.NamedField) {
	rest, lines := b.rows, b.lines
	b.rows, b.lines, b.fieldCounts = nil, nil, nil
	var fields []row.NamedField
	for _, line := range lines {
		var parsed row.Row
		parsed, rest = row.NextRow(rest)
		key, names := parsed.Names()
		fields = fields[:0]
		for cursor := parsed.Values(); cursor.Next(); {
			var name []byte
			name, names = row.NextName(names)
			fields = append(fields, row.NamedField{Name: string(name), Value: cursor.Value})
		}
		if fields = filter(line, parsed, fields); len(fields) > 0 {
			b.rows = row.AppendNamedRow(b.rows, key, parsed.Timestamp(), fields...)
			b.lines, b.fieldCounts = append(b.lines, line), append(b.fieldCounts, int32(len(fields)))
		}
	}
}
