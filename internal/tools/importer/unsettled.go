package importer

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
	"github.com/klauspost/compress/s2"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	batchFileSuffix = ".batch"
	lockFileName    = "lock"
)

// unsettledBatch is a batch that was sent, and whose outcome is unknown. One of its requests may still wait in a paused node.
// It has its own copy of the rows, because the files, the flags or the executable may differ in the run that cancels it.
type unsettledBatch struct {
	ID             string
	CompressedRows []byte
	CheckpointName string // In Config.StateDirectory. Empty for an import from a pipe.
	FileIndex      int
}

// batchDirectory has one file for each unsettledBatch of one run, and is locked while that run lasts. A nil one records nothing.
type batchDirectory struct {
	path       string
	lock       *flock.Flock
	batchCount int
}

func createBatchDirectory(config *Config) (*batchDirectory, error) {
	path := filepath.Join(config.StateDirectory, config.ClusterID+"-"+rand.Text())
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	d := &batchDirectory{path: path, lock: flock.New(filepath.Join(path, lockFileName))}
	if err := errors.Join(d.lock.Lock(), vfs.OS.SyncDirectory(config.StateDirectory)); err != nil {
		d.release()
		return nil, err
	}
	return d, nil
}

func (d *batchDirectory) hasBatches() bool { return d != nil && d.batchCount > 0 }

// addBatch must precede the first request of batch.
func (d *batchDirectory) addBatch(batch *unsettledBatch) error {
	if d == nil {
		return nil
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(batch); err != nil {
		return err
	}
	if err := vfs.WriteFileAtomically(vfs.OS, filepath.Join(d.path, batch.ID+batchFileSuffix), encoded.Bytes()); err != nil {
		return fmt.Errorf("--state-directory: %w", err)
	}
	d.batchCount++
	return nil
}

// removeBatch notes that no request of a batch can take effect any more.
func (d *batchDirectory) removeBatch(id string) {
	if d != nil {
		_ = os.Remove(filepath.Join(d.path, id+batchFileSuffix)) // Canceling a settled batch has no effect.
		d.batchCount--
	}
}

// release leaves the remaining batches to the next import.
func (d *batchDirectory) release() {
	if d == nil {
		return
	}
	_ = d.lock.Unlock() // The end of the process unlocks it too.
	if d.batchCount == 0 {
		_ = os.RemoveAll(d.path) // A directory without batches has no effect.
	}
}

// cancelUnsettledBatches cancels the batches of all ended imports into the cluster, which could otherwise take effect after this one, and undo a correction.
// Sending their rows again would not prevent that, since a batch without the readings that are stored by now has another ID.
func (c *Config) cancelUnsettledBatches(ctx context.Context) error {
	names, err := fs.Glob(os.DirFS(c.StateDirectory), c.ClusterID+"-*/*"+batchFileSuffix)
	if err != nil {
		return err
	}
	for index, name := range names {
		names[index] = filepath.Dir(name)
	}
	for _, name := range slices.Compact(names) {
		if err := c.cancelBatchDirectory(ctx, filepath.Join(c.StateDirectory, name)); err != nil {
			return fmt.Errorf("canceling a batch of an interrupted import: %w", err)
		}
	}
	return nil
}

// cancelBatchDirectory cancels the batches in directory, unless a running import has locked it.
func (c *Config) cancelBatchDirectory(ctx context.Context, directory string) error {
	d := &batchDirectory{path: directory, lock: flock.New(filepath.Join(directory, lockFileName))}
	if isLocked, err := d.lock.TryLock(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if !isLocked {
		return nil
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return errors.Join(err, d.lock.Unlock())
	}
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return filepath.Ext(entry.Name()) != batchFileSuffix })
	d.batchCount = len(entries)
	defer d.release()
	var refusal error
	for _, entry := range entries {
		batch, err := readUnsettledBatch(filepath.Join(directory, entry.Name()))
		if err != nil {
			return err
		}
		isApplied, err := c.cancelBatch(ctx, batch)
		if isForbidden(err) { // The batch may be that of another token, so it must not stop this import.
			refusal = err
			continue
		}
		if err == nil && isApplied && batch.CheckpointName != "" {
			err = markFileStored(filepath.Join(c.StateDirectory, batch.CheckpointName), batch.FileIndex)
		}
		if err != nil {
			return err
		}
		d.removeBatch(batch.ID)
	}
	if refusal != nil {
		fmt.Fprintf(c.Log, "%d unanswered batches in %s can still take effect; an import whose token may write their rows cancels them: %v\n", d.batchCount, directory, refusal)
	}
	return nil
}

func readUnsettledBatch(path string) (*unsettledBatch, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var batch unsettledBatch
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&batch); err != nil {
		return nil, fmt.Errorf("%s: %w; remove that file to import without canceling its batch", path, err)
	}
	return &batch, nil
}

// cancelBatch reports whether some shard had applied its part of sent.
func (c *Config) cancelBatch(ctx context.Context, sent *unsettledBatch) (isApplied bool, err error) {
	batch := client.Batch{ID: sent.ID}
	rows, err := s2.Decode(nil, sent.CompressedRows)
	if err == nil {
		err = batch.AddEncodedRows(rows)
	}
	if err != nil {
		return false, fmt.Errorf("the rows of %s: %w", sent.ID+batchFileSuffix, err)
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return c.Client.Cancel(ctx, &batch)
}
