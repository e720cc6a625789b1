package importer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// A repetition restores deleted readings, possibly to values that another file had corrected. It records them,
// so that the repetition of that file does not take them for corrections. Each record is a sequence of
// little-endian hashes: the sum of hashReading and hashValue for a restored value, and hashOverwrite for each value that it overwrote.

func (j *job) locateRestoredValues() string {
	return filepath.Join(j.StateDirectory, "restored", fmt.Sprintf("%x", xxh3.HashString(j.ClusterID)))
}

// readingValue is a hashReading and a hashValue.
type readingValue struct{ hash, valueHash uint64 }

func hashOverwrite(earlier readingValue, laterValueHash uint64) uint64 {
	return xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, earlier.valueHash), earlier.hash+laterValueHash)
}

// saveRestoredValues takes the hashValue of each reading by hashReading, and the values of earlier rows of the import.
func (j *job) saveRestoredValues(valueHashes map[uint64]uint64, overwritten map[readingValue]bool) error {
	record := map[uint64]bool{}
	for hash, valueHash := range valueHashes {
		record[hash+valueHash] = true
	}
	for earlier := range overwritten {
		if valueHash, found := valueHashes[earlier.hash]; found {
			record[hashOverwrite(earlier, valueHash)] = true
		}
	}
	return j.saveRestoredRecord(record)
}

func (j *job) saveRestoredRecord(record map[uint64]bool) error {
	if len(record) == 0 {
		return nil
	}
	encoded := make([]byte, 0, 8*len(record))
	for _, hash := range slices.Sorted(maps.Keys(record)) { // Equal records get the same name.
		encoded = binary.LittleEndian.AppendUint64(encoded, hash)
	}
	path := filepath.Join(j.locateRestoredValues(), fmt.Sprintf("%x.hashes", xxh3.Hash(encoded)))
	if err := errors.Join(vfs.OS.MkdirAll(filepath.Dir(path)), vfs.WriteFileAtomically(vfs.OS, path, encoded)); err != nil {
		return fmt.Errorf("--state-directory: %w", err)
	}
	return nil
}

func (j *job) visitRestoredRecords(visit func(path string, record map[uint64]bool) error) error {
	names, err := vfs.OS.List(j.locateRestoredValues())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--state-directory: %w", err)
	}
	for _, name := range names {
		if filepath.Ext(name) != ".hashes" { // A temporary file.
			continue
		}
		path := filepath.Join(j.locateRestoredValues(), name)
		encoded, err := os.ReadFile(path)
		if err != nil {
			return fmt.Errorf("--state-directory: %w", err)
		}
		record := make(map[uint64]bool, len(encoded)/8)
		for ; len(encoded) >= 8; encoded = encoded[8:] {
			record[binary.LittleEndian.Uint64(encoded)] = true
		}
		if err := visit(path, record); err != nil {
			return err
		}
	}
	return nil
}

// checkRestoredValues fails if a repetition has restored the stored value of a difference, unless it overwrote the row's value with that.
func (j *job) checkRestoredValues(differences map[uint64]difference) error {
	return j.visitRestoredRecords(func(_ string, record map[uint64]bool) error {
		for hash, found := range differences {
			if record[hash+found.valueHash] && !record[hashOverwrite(readingValue{hash, found.rowValueHash}, found.valueHash)] {
				return errors.New("the repetition of another file has restored one of their readings after a deletion, with another value that may be the older one; if it is the later one, import that file with --restart")
			}
		}
		return nil
	})
}

// removeRestoredValues removes the files' values from the records, since --restart has made them the later ones.
func (j *job) removeRestoredValues(ctx context.Context) error {
	return j.visitRestoredRecords(func(path string, record map[uint64]bool) error {
		initialCount := len(record)
		readings := newReadingSet()
		for _, current := range j.files {
			err := current.visitRows(ctx, func(_ int64, parsed row.Row) error {
				clear(readings.valueHashes)
				readings.applyRow(parsed, true, func(uint64) {})
				for hash, valueHash := range readings.valueHashes {
					delete(record, hash+valueHash)
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
		if len(record) == initialCount {
			return nil
		}
		if err := j.saveRestoredRecord(record); err != nil {
			return err
		}
		return vfs.OS.Remove(path)
	})
}
