package client

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/gofrs/flock"
	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const (
	spoolMagic   = "SLS"
	spoolVersion = 1
	batchSuffix  = ".batch"
	failedSuffix = ".failed"
	// unreportedSuffix names the file that holds the error of a failed batch until the program has received it.
	unreportedSuffix = ".unreported"
	// unexplainedSuffix replaces failedSuffix until the program has received an error that could not be stored.
	unexplainedSuffix = ".unexplained"
	// untrimmedSuffix names an empty file beside a failed batch whose stored rows could not be removed, as on a full disk.
	untrimmedSuffix = ".untrimmed"
	// clusterFileName holds the clusterSelection.
	clusterFileName = "cluster"
)

// ErrDamagedSpoolFile is the result of a spooled batch that cannot be decoded.
var ErrDamagedSpoolFile = errors.New("damaged spool file")

var errUnexplainedFailure = errors.New("its error could not be written to the spool")

// spool keeps one file per unacknowledged batch, named by its sequence number.
type spool struct {
	directory    string
	lock         *flock.Flock
	lastSequence uint64           // Guarded by Client.enqueueMutex.
	selection    clusterSelection // As found by openSpool; empty if no Client has reached a cluster.
}

type spoolFile struct {
	name      string
	sizeBytes int64
	// failure is set for a batch that has failed, and whose error no program has received.
	failure error
}

// storedFailure is the JSON content of a file with unreportedSuffix.
type storedFailure struct {
	Message     string       `json:"message"`
	RefusedRows []RefusedRow `json:"refused_rows,omitempty"`
}

// openSpool locks directory, and returns its batches, oldest first.
func openSpool(directory string) (*spool, []spoolFile, error) {
	if err := vfs.OS.MkdirAll(directory); err != nil {
		return nil, nil, err
	}
	s := &spool{directory: directory, lock: flock.New(filepath.Join(directory, "lock"))}
	isLocked, err := s.lock.TryLock()
	if err != nil {
		return nil, nil, err
	}
	if !isLocked {
		return nil, nil, fmt.Errorf("spool directory %s is in use by another client", directory)
	}
	files, err := s.listBatches()
	if err == nil {
		err = s.readSelection()
	}
	if err != nil {
		return nil, nil, errors.Join(err, s.lock.Unlock())
	}
	return s, files, nil
}

func (s *spool) readSelection() error {
	path := filepath.Join(s.directory, clusterFileName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &s.selection)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w; without that file, the URLs select the cluster anew", path, err)
	}
	return nil
}

func (s *spool) saveSelection(selection clusterSelection) error {
	content, err := json.Marshal(selection)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomically(vfs.OS, filepath.Join(s.directory, clusterFileName), content)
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
		name := digits + batchSuffix
		// With its batch file, which sorts before it, the batch is sent again and fails anew.
		isSentAgain := len(files) > 0 && files[len(files)-1].name == name
		switch suffix {
		case vfs.TemporarySuffix, unreportedSuffix + vfs.TemporarySuffix, failedSuffix + vfs.TemporarySuffix: // Its write never returned.
			err = os.Remove(filepath.Join(s.directory, entry.Name()))
		case unreportedSuffix:
			if isSentAgain {
				err = s.markReported(name)
			} else {
				files = append(files, spoolFile{name: name, failure: s.readFailure(name)})
			}
		case unexplainedSuffix:
			files = append(files, spoolFile{name: name, failure: s.describeFailure(name, errUnexplainedFailure)})
		case "":
			var info os.FileInfo
			info, err = entry.Info()
			if err == nil {
				files = append(files, spoolFile{name: name, sizeBytes: info.Size()})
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

// retireBatch deletes the file of an acknowledged batch. It renames that of a failed one, and stores failure until markReported.
func (s *spool) retireBatch(receipt *Receipt, failure error) error {
	path := filepath.Join(s.directory, receipt.spoolName)
	if receipt.isInherited {
		_ = os.Remove(path + untrimmedSuffix) // It rarely exists.
	}
	if failure == nil {
		return os.Remove(path)
	}
	refused, needsTrim := describeTrim(receipt, failure)
	keepWholeFile := func(suffix string) error {
		err := os.Rename(path, path+suffix)
		if err == nil && needsTrim {
			err = os.WriteFile(path+untrimmedSuffix, nil, 0o600)
		}
		return err
	}
	content, err := json.Marshal(storedFailure{Message: failure.Error(), RefusedRows: refused})
	if err == nil {
		err = vfs.WriteFileAtomically(vfs.OS, path+unreportedSuffix, content)
	}
	if err != nil { // A rename needs no space. Sending the batch again would put it after later ones.
		_ = os.Remove(path + unreportedSuffix) // It exists only if the directory sync failed.
		return errors.Join(err, keepWholeFile(unexplainedSuffix))
	}
	if needsTrim {
		err = vfs.WriteFileAtomically(vfs.OS, path+failedSuffix, encodeRefusedRows(receipt, refused))
		if err == nil {
			return os.Remove(path)
		}
	}
	return errors.Join(err, keepWholeFile(failedSuffix))
}

// describeTrim returns the refused rows of failure, and whether the batch's file must be replaced by encodeRefusedRows.
func describeTrim(receipt *Receipt, failure error) (refused []RefusedRow, needsTrim bool) {
	if refusal, isRefusal := errors.AsType[*RefusedRowsError](failure); isRefusal {
		return refusal.Rows, true
	}
	return nil, failure != nil && len(receipt.storedRows) > 0
}

// completeTrim does what retireBatch had no space for, once the renamed batch has repeated its failure under its first ID.
// It reports whether receipt and its file now hold the rows that were not stored, as a new batch.
func (s *spool) completeTrim(receipt *Receipt, failure error) (isTrimmed bool, err error) {
	path := filepath.Join(s.directory, receipt.spoolName)
	refused, needsTrim := describeTrim(receipt, failure)
	if _, err := os.Stat(path + untrimmedSuffix); !needsTrim || err != nil {
		return false, nil //nolint:nilerr // Without that file, this is the batch's first failure.
	}
	content := encodeRefusedRows(receipt, refused)
	if err := vfs.WriteFileAtomically(vfs.OS, path, content); err != nil {
		return false, err
	}
	receipt.storedRows = nil
	receipt.id, receipt.rows, err = decodeSpoolFile(content)
	return err == nil, err
}

// encodeRefusedRows returns a spool file of the refused rows alone or, if refused is empty, of all rows that were not stored.
// They need a new ID, since a refusal is final for the old one.
func encodeRefusedRows(receipt *Receipt, refused []RefusedRow) []byte {
	var selected []byte
	for index, rows := 0, receipt.rows; len(rows) > 0; index++ {
		var current row.Row
		current, rows = row.NextRow(rows)
		_, isRefused := slices.BinarySearchFunc(refused, index, func(other RefusedRow, index int) int { return other.Index - index })
		_, isStored := slices.BinarySearch(receipt.storedRows, index)
		if isRefused || len(refused) == 0 && !isStored {
			selected = append(selected, current...)
		}
	}
	return encodeSpoolFile(deriveBatchID(receipt.id, "refused"), selected)
}

// deriveBatchID returns the ID of a batch that takes over rows from the batch parentID.
func deriveBatchID(parentID, label string) string {
	return fmt.Sprintf("%x", xxh3.HashString128(parentID+" "+label).Bytes())
}

// readFailure returns the error that retireBatch has stored, or why that is unreadable.
func (s *spool) readFailure(name string) error {
	path := filepath.Join(s.directory, name)
	var stored storedFailure
	content, err := os.ReadFile(path + unreportedSuffix)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	switch {
	case err != nil:
	case len(stored.RefusedRows) > 0:
		err = &RefusedRowsError{Rows: stored.RefusedRows}
	default:
		err = errors.New(stored.Message)
	}
	return s.describeFailure(name, err)
}

func (s *spool) describeFailure(name string, cause error) error {
	return fmt.Errorf("an earlier client's batch %s failed: %w", filepath.Join(s.directory, name+failedSuffix), cause)
}

func (s *spool) markReported(name string) error {
	path := filepath.Join(s.directory, name)
	if err := os.Remove(path + unreportedSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Rename(path+unexplainedSuffix, path+failedSuffix)
}

func encodeSpoolFile(id string, rows []byte) []byte {
	content := append(append(make([]byte, 0, 32+len(id)+len(rows)), spoolMagic...), spoolVersion)
	content = wire.AppendBytes(wire.AppendBytes(content, []byte(id)), rows)
	return binary.LittleEndian.AppendUint64(content, xxh3.Hash(content))
}

func decodeSpoolFile(content []byte) (id string, rows []byte, err error) {
	decoder := wire.NewDecoder(bytes.TrimPrefix(content, []byte(spoolMagic)))
	version := decoder.Byte()
	if version != spoolVersion {
		return "", nil, fmt.Errorf("the format version is %d, expected %d", version, spoolVersion)
	}
	id = string(decoder.Bytes())
	rows = decoder.Bytes()
	checksum := decoder.Uint64()
	if decoder.Err() != nil || checksum != xxh3.Hash(content[:len(content)-8]) {
		return "", nil, errors.New("the checksum does not match")
	}
	summary, err := row.Validate(rows)
	if err == nil && summary.NamedRowCount != summary.RowCount {
		err = errors.New("a row has no names")
	}
	return id, rows, err
}
