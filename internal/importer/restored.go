package importer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/vfs"
)

// A repetition restores deleted readings, possibly to values that another file had corrected. It records them,
// so that the repetition of that file does not take them for corrections. Each record is a sequence of
// little-endian sums of hashReading and hashValue.

func (j *job) locateRestoredValues() string {
	return filepath.Join(j.StateDirectory, "restored", fmt.Sprintf("%x", xxh3.HashString(j.ClusterID)))
}

// saveRestoredValues takes the hashValue of each reading, by hashReading.
func (j *job) saveRestoredValues(valueHashes map[uint64]uint64) error {
	if len(valueHashes) == 0 {
		return nil
	}
	sums := make([]uint64, 0, len(valueHashes))
	for hash, valueHash := range valueHashes {
		sums = append(sums, hash+valueHash)
	}
	slices.Sort(sums) // Equal records get the same name.
	encoded := make([]byte, 0, 8*len(sums))
	for _, sum := range sums {
		encoded = binary.LittleEndian.AppendUint64(encoded, sum)
	}
	path := filepath.Join(j.locateRestoredValues(), fmt.Sprintf("%x.hashes", xxh3.Hash(encoded)))
	if err := errors.Join(vfs.OS.MkdirAll(filepath.Dir(path)), vfs.WriteFileAtomically(vfs.OS, path, encoded)); err != nil {
		return fmt.Errorf("--state-directory: %w", err)
	}
	return nil
}

// checkRestoredValues fails if saveRestoredValues has recorded the stored value of a difference.
func (j *job) checkRestoredValues(differences map[uint64]difference) error {
	names, err := vfs.OS.List(j.locateRestoredValues())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--state-directory: %w", err)
	}
	storedSums := map[uint64]bool{}
	for hash, found := range differences {
		storedSums[hash+found.valueHash] = true
	}
	for _, name := range names {
		if filepath.Ext(name) != ".hashes" { // A temporary file.
			continue
		}
		encoded, err := os.ReadFile(filepath.Join(j.locateRestoredValues(), name))
		if err != nil {
			return fmt.Errorf("--state-directory: %w", err)
		}
		for ; len(encoded) >= 8; encoded = encoded[8:] {
			if storedSums[binary.LittleEndian.Uint64(encoded)] {
				return errors.New("the repetition of another file has restored one of their readings after a deletion, with another value that may be the older one")
			}
		}
	}
	return nil
}
