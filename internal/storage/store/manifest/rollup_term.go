package manifest

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// docs/formats/rollup.md has the layout of the rollup term file.
const (
	RollupTermName    = "ROLLUPS-TERM"
	rollupTermMagic   = "SLOGROLT"
	rollupTermVersion = 1
)

// TermFile records the term to whose history all final rollup files belong.
type TermFile struct {
	directory *Directory
	term      atomic.Uint64
	// isUncertain means that the file may hold another term, after a failed read or write.
	isUncertain bool
}

// Term returns the term of the last SetTerm, also after a restart, or 0 if it is unknown.
func (f *TermFile) Term() topology.Term { return topology.Term(f.term.Load()) }

// SetTerm durably records that all final rollup files reflect only entries of the history of term. Term 0
// revokes that record. An unchanged term causes no I/O. Calls must not overlap.
func (f *TermFile) SetTerm(term topology.Term) error {
	if term == f.Term() && !f.isUncertain {
		return nil
	}
	encoded := binary.LittleEndian.AppendUint32([]byte(rollupTermMagic), rollupTermVersion)
	encoded = AppendChecksum(binary.AppendUvarint(encoded, uint64(term)))
	err := vfs.WriteFileAtomically(f.directory.FileSystem, f.directory.LocateRollupTerm(), encoded)
	f.isUncertain = err != nil
	if err != nil {
		return fmt.Errorf("write %s: %w", f.directory.LocateRollupTerm(), err)
	}
	f.term.Store(uint64(term))
	return nil
}

// load reads the file if names, the directory's entries, contains it.
func (f *TermFile) load(names []string) {
	if !slices.Contains(names, RollupTermName) {
		return
	}
	term, err := f.read()
	if err != nil {
		f.isUncertain = true
		f.directory.Logger.Warn("the term of the final rollup files is unknown", "directory", f.directory.Path, "error", err)
		return
	}
	f.term.Store(term)
}

func (f *TermFile) read() (uint64, error) {
	path := f.directory.LocateRollupTerm()
	encoded, err := vfs.ReadFile(f.directory.FileSystem, path)
	if err != nil {
		return 0, err
	}
	parser, version, err := openManifest(path, encoded, rollupTermMagic)
	if err != nil {
		return 0, err
	}
	if version != rollupTermVersion {
		return 0, fmt.Errorf("%s: %w %d, expected %d", path, segment.ErrUnsupportedVersion, version, rollupTermVersion)
	}
	term := parser.Uvarint()
	return term, parser.Finish(path)
}
