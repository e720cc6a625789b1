package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// receiptDirectory is the subdirectory of Config.StateDirectory with one empty file for each imported file.
// Its path is LABELS/SIZE-CONTENT: a hash of the cluster and the added labels, and the size and hash of the decompressed content.
// A completed import adds LABELS-LAYOUT/SIZE-CONTENT.
const receiptDirectory = "imported"

func (j *job) locateReceipts(current *file) string {
	return j.locateClusterReceipts(j.ClusterID, current)
}

func (j *job) locateClusterReceipts(clusterID string, current *file) string {
	measurement := j.Options.Measurement
	if current.table != nil {
		measurement = cmp.Or(measurement, current.table.assumedMeasurement)
	}
	labels := slices.DeleteFunc(j.Options.listDefaultLabels(measurement), func(label row.Label) bool {
		return label.Name == row.BucketLabel && label.Value == row.DefaultBucket // No series has it.
	})
	hash := xxh3.HashString128(fmt.Sprintf("%q%q", clusterID, labels))
	return filepath.Join(j.StateDirectory, receiptDirectory, fmt.Sprintf("%x", hash.Bytes()))
}

// matchReceipts returns the size of the longest start of a file's decompressed content that one of
// the sorted names stands for, the size of all of it, and the name for all of it.
func matchReceipts(in *input, names []string) (importedBytes, totalBytes int64, name string, err error) {
	content, err := in.openStream()
	if err != nil {
		return 0, 0, "", err
	}
	defer content.close()
	hash := xxh3.New()
	formatName := func(sizeBytes int64) string {
		if err == nil && sizeBytes > totalBytes {
			var count int64
			count, err = io.Copy(hash, io.LimitReader(content, sizeBytes-totalBytes))
			totalBytes += count
		}
		return fmt.Sprintf("%020d-%x", totalBytes, hash.Sum128().Bytes())
	}
	for _, candidate := range names {
		digits, _, _ := strings.Cut(candidate, "-")
		if sizeBytes, parseErr := strconv.ParseInt(digits, 10, 64); parseErr == nil && formatName(sizeBytes) == candidate {
			importedBytes = sizeBytes
		}
	}
	name = formatName(math.MaxInt64)
	return importedBytes, totalBytes, name, err
}

// findLastImportedLine returns the last line that starts within the first importedBytes of a file, which a logger has extended since.
func (j *job) findLastImportedLine(current *file, importedBytes int64) (line int64, err error) {
	start := *current.input
	start.maxContentBytes = importedBytes
	for part, err := range start.readChunks(j.Options.Encoding, splitAtLine) {
		if err != nil {
			return 0, err
		}
		line = part.firstLine + countLines(bytes.TrimRight(part.text, "\r\n"))
	}
	return line, nil
}

// checkRepetition records in state the later corrections of rows that were imported before. It fails if a stored value
// may or may not be one. It then saves the receipts.
func (j *job) checkRepetition(ctx context.Context, state *checkpoint) error {
	var newPaths []string
	var firstRepeated *file
	repetitions := map[*file]repetition{}
	namesByDirectory := map[string][]string{}
	state.Completions = map[int]string{}
	for fileIndex, current := range j.files {
		directory, completionDirectory := j.locateReceipts(current), j.locateCompletions(current)
		// A backup may precede an import, so the completions of the origins do not count.
		receiptDirectories := []string{directory}
		for _, originID := range j.OriginClusterIDs {
			receiptDirectories = append(receiptDirectories, j.locateClusterReceipts(originID, current))
		}
		for _, listed := range append([]string{completionDirectory}, receiptDirectories...) {
			if _, found := namesByDirectory[listed]; found {
				continue
			}
			names, err := vfs.OS.List(listed)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("--state-directory: %w", err)
			}
			namesByDirectory[listed] = names
		}
		var receiptNames []string
		for _, listed := range receiptDirectories {
			receiptNames = append(receiptNames, namesByDirectory[listed]...)
		}
		slices.Sort(receiptNames)
		importedBytes, totalBytes, name, err := matchReceipts(current.input, receiptNames)
		if err == nil && importedBytes > 0 && !j.Restart {
			firstRepeated = cmp.Or(firstRepeated, current)
			lines := repetition{lastImportedLine: math.MaxInt64}
			lines.lastCompletedLine, err = j.findLastCompletedLine(current, namesByDirectory[completionDirectory])
			if err == nil && importedBytes < totalBytes {
				lines.importedBytes = importedBytes
				lines.lastImportedLine, err = j.findLastImportedLine(current, importedBytes)
			}
			repetitions[current] = lines
		}
		state.LastCompletedLines = append(state.LastCompletedLines, repetitions[current].lastCompletedLine)
		if !slices.Contains(namesByDirectory[completionDirectory], name) {
			state.Completions[fileIndex] = filepath.Join(filepath.Base(completionDirectory), name)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", current.input.path, err)
		}
		if !slices.Contains(namesByDirectory[directory], name) {
			newPaths = append(newPaths, filepath.Join(filepath.Base(directory), name))
		}
	}
	if firstRepeated != nil {
		var err error
		if j.overwrites, err = newOverwriteFilter(ctx, j.files, state.LastCompletedLines); err != nil {
			return err
		}
		if state.Corrections, err = j.findCorrections(ctx, state, repetitions); err != nil {
			return newRepetitionError(firstRepeated, err)
		}
	}
	for _, current := range j.files {
		if err := j.removeOtherCompletions(current); err != nil {
			return fmt.Errorf("--state-directory: %w", err)
		}
	}
	return j.saveReceipts(newPaths)
}

func newRepetitionError(repeated *file, cause error) error {
	return fmt.Errorf("rows of %s were imported before, and %w; import a file with only the new rows, or give --restart to overwrite the stored readings", repeated.input.path, cause)
}

// removeOtherCompletions forgets that a file was completed with another layout, whose values this import may overwrite.
// It also removes that layout's receipts for smaller files, since those can be earlier states of the same one.
func (j *job) removeOtherCompletions(current *file) error {
	root, prefix := filepath.Split(j.locateReceipts(current) + "-")
	directories, err := vfs.OS.List(root)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	namesByDirectory := map[string][]string{}
	var allNames []string
	for _, name := range directories {
		if directory := filepath.Join(root, name); strings.HasPrefix(name, prefix) && directory != j.locateCompletions(current) {
			if namesByDirectory[directory], err = vfs.OS.List(directory); err != nil {
				return err
			}
			allNames = append(allNames, namesByDirectory[directory]...)
		}
	}
	if len(allNames) == 0 {
		return nil
	}
	slices.Sort(allNames)
	completedBytes, _, _, err := matchReceipts(current.input, allNames)
	if err != nil || completedBytes == 0 {
		return err
	}
	for directory, names := range namesByDirectory {
		for len(names) > 0 && !strings.HasPrefix(names[len(names)-1], fmt.Sprintf("%020d-", completedBytes)) {
			names = names[:len(names)-1]
		}
		for _, name := range names {
			err = errors.Join(err, vfs.OS.Remove(filepath.Join(directory, name)))
		}
		err = errors.Join(err, vfs.OS.SyncDirectory(directory))
	}
	return err
}

// saveReceipts takes paths within receiptDirectory.
func (j *job) saveReceipts(paths []string) error {
	for _, path := range paths {
		path = filepath.Join(j.StateDirectory, receiptDirectory, path)
		if err := errors.Join(vfs.OS.MkdirAll(filepath.Dir(path)), vfs.WriteFileAtomically(vfs.OS, path, nil)); err != nil {
			return fmt.Errorf("--state-directory: %w", err)
		}
	}
	return nil
}

// maxComparedReadings bounds the memory of a readingSet, at about 40 bytes per reading.
const maxComparedReadings = 4 << 20

var errTooManyReadings = errors.New("the files have more than maxComparedReadings readings")

// readingSet holds the final value of each reading of some files.
type readingSet struct {
	*seriesSet
	valueHashes map[uint64]uint64 // By hashReading.
	times       row.TimeRange
}

func newReadingSet() *readingSet {
	return &readingSet{seriesSet: newSeriesSet(), valueHashes: map[uint64]uint64{}, times: row.TimeRange{Min: math.MaxInt64, Max: math.MinInt64}}
}

func hashReading(sourceHash uint64, measurement, field string, timestamp int64) uint64 {
	return xxh3.HashStringSeed(measurement, hashSeries(sourceHash, field).Lo+uint64(timestamp))
}

// applyFile adds the readings of a file to the set up to lastAddedLine, and removes those that follow.
func (s *readingSet) applyFile(ctx context.Context, current *file, lastAddedLine int64) error {
	return current.visitRows(ctx, func(line int64, parsed row.Row) error {
		s.applyRow(parsed, line <= lastAddedLine, func(uint64) {})
		if len(s.valueHashes) > maxComparedReadings {
			return errTooManyReadings
		}
		return nil
	})
}

// applyRow adds or removes the readings of a row, and passes the hashReading of each to visit.
func (s *readingSet) applyRow(parsed row.Row, isAdded bool, visit func(hash uint64)) {
	key, names := parsed.Names()
	source := s.defineSource(key)
	if isAdded {
		s.addSeries(source, names)
		s.times.Min = min(s.times.Min, parsed.Timestamp())
		s.times.Max = max(s.times.Max, parsed.Timestamp())
	}
	for cursor := parsed.Values(); cursor.Next(); {
		var name []byte
		name, names = row.NextName(names)
		hash := hashReading(source.hash, source.labels[row.MeasurementLabel], string(name), parsed.Timestamp())
		visit(hash)
		if isAdded {
			s.valueHashes[hash] = hashValue(cursor.Value)
		} else {
			delete(s.valueHashes, hash)
		}
	}
}

// compareStored calls visit for each reading of the set that the cluster has.
func (j *job) compareStored(ctx context.Context, set *readingSet, visit func(reading client.Reading, hash uint64, isEqual bool)) error {
	if len(set.valueHashes) == 0 {
		return nil
	}
	measurements := map[string]bool{}
	for _, source := range set.sourceByKey {
		measurements[source.labels[row.MeasurementLabel]] = true
	}
	for _, pattern := range joinPatterns(slices.Sorted(maps.Keys(measurements))) {
		for _, selector := range set.listSelectors(fmt.Sprintf("=~%q", pattern)) {
			query := client.Query{Selectors: []string{selector}, Start: time.Unix(0, set.times.Min), End: time.Unix(0, min(set.times.Max, math.MaxInt64-1)+1)}
			err := j.visitStored(ctx, j.Client.Readings, query, func(reading client.Reading) {
				hash := hashReading(hashSource(reading.Labels), reading.Labels[row.MeasurementLabel], reading.Labels[row.FieldLabel], reading.Time.UnixNano())
				if expected, found := set.valueHashes[hash]; found {
					visit(reading, hash, expected == hashValue(convertStoredValue(reading.Value)))
				}
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
