package client

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/gofrs/flock"
	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/vfs"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

const (
	spoolMagic   = "SLS"
	spoolVersion = 1
	batchSuffix  = ".batch"
	failedSuffix = ".failed"
)

// ErrDamagedSpoolFile is the result of a spooled batch that cannot be decoded.
var ErrDamagedSpoolFile = errors.New("damaged spool file")

// spool keeps one file per unacknowledged batch, named by its sequence number.
type spool struct {
	directory    string
	lock         *flock.Flock
	lastSequence uint64 // Guarded by Client.enqueueMutex.
}

type spoolFile struct {
	name      string
	sizeBytes int64
}

// openSpool locks directory, and returns its batches, oldest first.
func openSpool(directory string) (*spool, []spoolFile, error) {
	if err := vfs.OS.MkdirAll(directory); err != nil {
		return nil, nil, err
	}
	s := &spool{directory: directory, lock: flock.New(filepath.Join(directory, "lock"))}
	if locked, err := s.lock.TryLock(); err != nil {
		return nil, nil, err
	} else if !locked {
		return nil, nil, fmt.Errorf("spool directory %s is in use by another client", directory)
	}
	files, err := s.listBatches()
	if err != nil {
		return nil, nil, errors.Join(err, s.lock.Unlock())
	}
	return s, files, nil
}

func (s *spool) listBatches() (files []spoolFile, err error) {
	entries, err := os.ReadDir(s.directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		digits, suffix, isBatch := strings.Cut(entry.Name(), batchSuffix)
		sequence, parseErr := strconv.ParseUint(digits, 10, 64)
		if !isBatch || parseErr != nil {
			continue
		}
		s.lastSequence = max(s.lastSequence, sequence)
		switch suffix {
		case vfs.TemporarySuffix: // Its Send never returned.
			err = os.Remove(filepath.Join(s.directory, entry.Name()))
		case "":
			var info os.FileInfo
			info, err = entry.Info()
			if err == nil {
				files = append(files, spoolFile{entry.Name(), info.Size()})
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}

// appendBatch makes a batch durable, and returns the name of its file.
func (s *spool) appendBatch(id string, rows []byte) (name string, err error) {
	s.lastSequence++
	name = fmt.Sprintf("%020d%s", s.lastSequence, batchSuffix)
	path := filepath.Join(s.directory, name)
	if err := vfs.WriteFileAtomically(vfs.OS, path, encodeSpoolFile(id, rows)); err != nil {
		_ = os.Remove(path) // It exists only if the directory sync failed.
		return "", fmt.Errorf("spooling a batch: %w", err)
	}
	return name, nil
}

func (s *spool) readBatch(name string) (id string, rows []byte, err error) {
	path := filepath.Join(s.directory, name)
	content, err := os.ReadFile(path)
	if err != nil {
		return "", nil, err
	}
	id, rows, err = decodeSpoolFile(content)
	if err != nil {
		return "", nil, fmt.Errorf("%w %s: %w", ErrDamagedSpoolFile, path, err)
	}
	return id, rows, nil
}

// retireBatch deletes the file of an acknowledged batch, and renames that of a failed one.
func (s *spool) retireBatch(name string, hasFailed bool) error {
	path := filepath.Join(s.directory, name)
	if hasFailed {
		return os.Rename(path, path+failedSuffix)
	}
	return os.Remove(path)
}

func encodeSpoolFile(id string, rows []byte) []byte {
	content := append(append(make([]byte, 0, 32+len(id)+len(rows)), spoolMagic...), spoolVersion)
	content = wire.AppendBytes(wire.AppendBytes(content, []byte(id)), rows)
	return binary.LittleEndian.AppendUint64(content, xxh3.Hash(content))
}

func decodeSpoolFile(content []byte) (id string, rows []byte, err error) {
	decoder := wire.NewDecoder(bytes.TrimPrefix(content, []byte(spoolMagic)))
	if version := decoder.Byte(); version != spoolVersion {
		return "", nil, fmt.Errorf("the format version is %d, expected %d", version, spoolVersion)
	}
	id, rows = string(decoder.Bytes()), decoder.Bytes()
	if checksum := decoder.Uint64(); decoder.Err() != nil || checksum != xxh3.Hash(content[:len(content)-8]) {
		return "", nil, errors.New("the checksum does not match")
	}
	summary, err := row.Validate(rows)
	if err == nil && summary.NamedRowCount != summary.RowCount {
		err = errors.New("a row has no names")
	}
	return id, rows, err
}
