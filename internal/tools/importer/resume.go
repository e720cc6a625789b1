package importer

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

const checkpointVersion = 1

// checkpoint is the state of an unfinished import. Batch IDs derive from ImportID, so
// a resumed import cannot apply a batch twice, and the next import, with a new ID, takes effect.
type checkpoint struct {
	Version  int    `json:"version"`
	ImportID string `json:"import_id"`
	// AcknowledgedCount is the number of leading blocks that are stored, and LaterIndexes lists the other stored ones in ascending order.
	// A resumed import writes only their absent readings, so a correction of the others is no conflict.
	AcknowledgedCount int   `json:"acknowledged_count"`
	LaterIndexes      []int `json:"later_indexes,omitempty"`
	// Skipped counts the readings of those blocks that were not written.
	Skipped SkippedCounts `json:"skipped"`
	// StoredFiles has the indexes of the files of which the import is known to have stored a reading.
	StoredFiles map[int]bool `json:"stored_files,omitempty"`

	path string // Empty if the import cannot resume.
}

func (c *checkpoint) isAcknowledged(blockIndex int) bool {
	_, found := slices.BinarySearch(c.LaterIndexes, blockIndex)
	return found || blockIndex < c.AcknowledgedCount
}

func (c *checkpoint) addAcknowledged(b *pendingBlock) {
	c.Skipped.add(b.skipped)
	offset, _ := slices.BinarySearch(c.LaterIndexes, b.index)
	c.LaterIndexes = slices.Insert(c.LaterIndexes, offset, b.index)
	for len(c.LaterIndexes) > 0 && c.LaterIndexes[0] == c.AcknowledgedCount {
		c.LaterIndexes = c.LaterIndexes[1:]
		c.AcknowledgedCount++
	}
}

func hashExecutable() (uint64, error) {
	path, err := os.Executable()
	if err != nil {
		return 0, err
	}
	content, err := os.ReadFile(path)
	return xxh3.Hash(content), err
}

// identifyImport hashes everything that determines the blocks and their destination.
// It returns "" if an input is a pipe.
func identifyImport(ctx context.Context, config *Config, files []*reader.File) (string, error) {
	// Another build may cut other blocks. Its content identifies it, since `go build` touches an unchanged executable.
	executableHash, err := hashExecutable()
	// An import that overwrites cannot resume one that has kept stored values.
	identity := []any{config.ClusterID, config.Options, config.OnConflict == OverwriteStored, executableHash}
	for _, current := range files {
		if current.IsPipe() {
			return "", nil
		}
		absolute, pathErr := filepath.Abs(current.Path())
		contentHash, readErr := current.HashContent(ctx) // Some tools give every file the same time.
		if err = errors.Join(err, pathErr, readErr); err != nil {
			return "", err
		}
		identity = append(identity, absolute, current.SizeBytes(), current.ModifiedAt().UnixNano(), contentHash)
	}
	encoded, err := json.Marshal(identity)
	return fmt.Sprintf("%x", xxh3.Hash128(encoded).Bytes()), err
}

// newCheckpoint returns a checkpoint with a new ImportID and without a path.
func newCheckpoint() *checkpoint {
	return &checkpoint{Version: checkpointVersion, ImportID: rand.Text(), StoredFiles: map[int]bool{}}
}

// openCheckpoint returns the checkpoint of an interrupted import of the same files, or an unsaved new one.
func openCheckpoint(ctx context.Context, config *Config, files []*reader.File) (state *checkpoint, isResumed bool, err error) {
	state = newCheckpoint()
	identity, err := identifyImport(ctx, config, files)
	if err != nil || identity == "" {
		return state, false, err
	}
	state.path = filepath.Join(config.StateDirectory, identity+".json")
	earlier, err := readCheckpoint(state.path)
	if errors.Is(err, fs.ErrNotExist) {
		return state, false, nil
	}
	if config.Restart {
		if err == nil {
			state.StoredFiles = earlier.StoredFiles
		}
		return state, false, nil
	}
	if err != nil {
		return nil, false, fmt.Errorf("%s: %w; give --restart to import from the start", state.path, err)
	}
	return earlier, true, nil
}

func readCheckpoint(path string) (*checkpoint, error) {
	state := newCheckpoint()
	state.path = path
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, state)
	}
	if err == nil && state.Version != checkpointVersion {
		err = fmt.Errorf("the version is %d, expected %d", state.Version, checkpointVersion)
	}
	return state, err
}

// markFileStored adds fileIndex to the StoredFiles of the checkpoint at path, if an import can resume from it.
func markFileStored(path string, fileIndex int) error {
	if state, err := readCheckpoint(path); err == nil {
		state.StoredFiles[fileIndex] = true
		return state.save()
	}
	return nil
}

// create saves the checkpoint before the first write.
func (c *checkpoint) create() error {
	if c.path == "" {
		return nil
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(c.path), 0o700), c.save()); err != nil {
		return fmt.Errorf("--state-directory: %w", err)
	}
	return nil
}

func (c *checkpoint) save() error {
	if c.path == "" {
		return nil
	}
	encoded, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS, c.path, encoded)
}

// remove is durable, because a checkpoint that reappeared would turn the next import into a no-op.
func (c *checkpoint) remove() error {
	if c.path == "" {
		return nil
	}
	if err := os.Remove(c.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return vfs.OS.SyncDirectory(filepath.Dir(c.path))
}
