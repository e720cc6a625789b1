package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/vfs"
)

// receiptDirectory is the subdirectory of Config.StateDirectory with one empty file for each imported file.
const receiptDirectory = "imported"

// locateReceipt returns the path that shows whether the content of a file was imported with these labels into this cluster.
func (j *job) locateReceipt(current *file) (string, error) {
	hash := xxh3.New()
	if _, err := io.Copy(hash, io.NewSectionReader(current.input.file, 0, current.input.sizeBytes)); err != nil {
		return "", err
	}
	measurement := j.Options.Measurement
	if current.table != nil {
		measurement = cmp.Or(measurement, current.table.assumedMeasurement)
	}
	fmt.Fprintf(hash, "%q%q", j.ClusterID, j.Options.listDefaultLabels(measurement))
	return filepath.Join(j.StateDirectory, receiptDirectory, fmt.Sprintf("%x", hash.Sum128().Bytes())), nil
}

// checkRepetition fails if a file was imported before, and importing it again would undo a later write. It then saves the receipts.
func (j *job) checkRepetition(ctx context.Context) error {
	var newPaths []string
	var repeated []*file
	for _, current := range j.files {
		path, err := j.locateReceipt(current)
		if err != nil {
			return err
		}
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			newPaths = append(newPaths, path)
		} else if err != nil {
			return fmt.Errorf("--state-directory: %w", err)
		} else if !j.Restart {
			repeated = append(repeated, current)
		}
	}
	if len(repeated) > 0 {
		if err := j.findLaterWrite(ctx, repeated); err != nil {
			return fmt.Errorf("%s was imported before, and %w; give --restart to overwrite the stored readings", repeated[0].input.path, err)
		}
	}
	if err := saveReceipts(newPaths); err != nil {
		return fmt.Errorf("--state-directory: %w", err)
	}
	return nil
}

func saveReceipts(paths []string) error {
	for _, path := range paths {
		if err := errors.Join(vfs.OS.MkdirAll(filepath.Dir(path)), vfs.WriteFileAtomically(vfs.OS, path, nil)); err != nil {
			return err
		}
	}
	return nil
}

// findLaterWrite fails if the import would end with the value of a repeated file where the cluster has another.
func (j *job) findLaterWrite(ctx context.Context, repeated []*file) error {
	readings := newReadingSet()
	for _, current := range j.files[slices.Index(j.files, repeated[0]):] {
		isRepeated := slices.Contains(repeated, current)
		if err := readings.applyFile(ctx, current, isRepeated); errors.Is(err, errTooManyReadings) {
			return errors.New("is too large to check whether that would undo a later correction")
		} else if err != nil {
			return err
		}
	}
	var example string
	err := j.compareStored(ctx, readings, func(reading client.Reading, _ uint64, isEqual bool) {
		if !isEqual && example == "" {
			example = fmt.Sprintf("%.200q at %s is now %.64v", reading.Labels, reading.Time.UTC().Format(time.RFC3339Nano), reading.Value)
		}
	})
	if err != nil {
		return fmt.Errorf("the check for later corrections failed: %w", err)
	}
	if example != "" {
		return fmt.Errorf("importing it again would undo a later write: %s", example)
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

// applyFile adds the readings of a file to the set or, unless isAdded, removes them.
func (s *readingSet) applyFile(ctx context.Context, current *file, isAdded bool) error {
	return current.visitRows(ctx, func(parsed row.Row) error {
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
			if isAdded {
				s.valueHashes[hash] = hashValue(cursor.Value)
			} else {
				delete(s.valueHashes, hash)
			}
		}
		if len(s.valueHashes) > maxComparedReadings {
			return errTooManyReadings
		}
		return nil
	})
}

// compareStored calls visit for each reading of the set that the cluster has.
func (j *job) compareStored(ctx context.Context, set *readingSet, visit func(reading client.Reading, hash uint64, isEqual bool)) error {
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
