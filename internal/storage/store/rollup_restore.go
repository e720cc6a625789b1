package store

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// restoreChunkBytes is the size of the reads with which a quarantined file is copied.
const restoreChunkBytes = 1 << 20

// formatDropMarker names the empty file that DropRollupsAfter puts beside the files which it quarantines while the log is in the epoch of term.
func formatDropMarker(term topology.Term) string {
	return fmt.Sprintf("DROPPED-IN-EPOCH-%d", consensus.EpochOf(term))
}

// RestoreRollups fills missing days from the files that DropRollupsAfter has quarantined, once a forced recovery has left no peer to replace them.
// It takes a file only if that is still ahead of applied, and the log has stayed in its epoch. No entry has then reused the file's
// indexes and series IDs, so the store is as if it had kept the file. The caller must run TruncateRollups before it applies another entry.
func (s *Store) RestoreRollups(applied Position) error {
	files, _, err := s.directory.ListQuarantine()
	if err != nil { // Queries of the missing days fail, but the shard accepts writes.
		s.shared.options.Logger.Error("cannot search the quarantine for final rollups", "directory", s.directory.Path, "error", err)
	}
	for isRestored := true; isRestored; {
		isRestored = false
		for index, file := range files {
			timestamp, isMissing := s.FindMissingRollups()
			if !isMissing {
				return nil
			}
			header, isEligible := s.identifyDroppedRollup(file, applied)
			if !isEligible || !header.Days.Contains(timestamp) {
				continue
			}
			if err := s.installQuarantinedRollup(file, header); errors.Is(err, ErrCorruption) {
				s.shared.options.Logger.Error("cannot restore quarantined final rollups", "path", file.Path, "error", err)
			} else if err != nil {
				return fmt.Errorf("restore %s: %w", file.Path, err)
			}
			files[index], isRestored = manifest.QuarantinedFile{}, true
		}
	}
	return nil
}

func (s *Store) identifyDroppedRollup(file manifest.QuarantinedFile, applied Position) (header segment.RollupHeader, isEligible bool) {
	if filepath.Ext(file.Path) != manifest.RollupSuffix {
		return header, false
	}
	if _, err := vfs.ReadFile(s.directory.FileSystem, filepath.Join(filepath.Dir(file.Path), formatDropMarker(applied.Term))); err != nil {
		return header, false
	}
	header, err := segment.IdentifyRollup(s.versions.Cache, s.directory.FileSystem, file.Path, file.SizeBytes)
	return header, err == nil && header.Level == segment.LevelFinal && header.Index > applied.Index
}

// installQuarantinedRollup installs a copy of file like a peer's. The truncation reads its pages, and so verifies their checksums.
func (s *Store) installQuarantinedRollup(file manifest.QuarantinedFile, header segment.RollupHeader) error {
	descriptor := Descriptor{Last: Position{Index: header.Index}, Days: header.Days, Files: []FileInfo{{Size: file.SizeBytes}}}
	// BeginDownload would make room by deleting file, which it takes for a copy of what a peer has.
	download, err := (&Download{store: s, descriptor: descriptor, hasher: xxh3.New()}).createFile(0)
	if err != nil {
		return err
	}
	defer download.Close()
	if err := s.readQuarantinedFile(file, download.Write); err != nil {
		return err
	}
	download.AdoptReceivedHash()
	if err := download.Finish(); err != nil {
		return err
	}
	return s.installRollups(download.rollup)
}

// fillFromQuarantine writes a quarantined file that equals the peer's to a new download, which then has nothing to transfer.
// The replica is thus without rollups of an unknown term only for as long as a local copy takes, if they were current.
func (d *Download) fillFromQuarantine() error {
	s, expected := d.store, d.descriptor.Files[0]
	files, _, _ := s.directory.ListQuarantine() // After an error, the peer sends the file.
	for _, file := range files {
		if file.SizeBytes != expected.Size {
			continue
		}
		hasher := xxh3.New()
		err := s.readQuarantinedFile(file, func(chunk []byte) error {
			_, err := hasher.Write(chunk)
			return err
		})
		if err == nil && hasher.Sum128().Bytes() == expected.Hash {
			return s.readQuarantinedFile(file, d.Write)
		}
	}
	return nil
}

// readQuarantinedFile passes the content of file to consume, in chunks. A failure to read is an ErrCorruption.
func (s *Store) readQuarantinedFile(file manifest.QuarantinedFile, consume func([]byte) error) error {
	source, err := s.directory.FileSystem.Open(file.Path)
	if err != nil {
		return errors.Join(ErrCorruption, err)
	}
	defer source.Close()
	reader, buffer := io.NewSectionReader(source, 0, file.SizeBytes), make([]byte, min(file.SizeBytes, restoreChunkBytes))
	for remaining := file.SizeBytes; remaining > 0; remaining -= restoreChunkBytes {
		chunk := buffer[:min(remaining, restoreChunkBytes)]
		if _, err := io.ReadFull(reader, chunk); err != nil {
			return errors.Join(ErrCorruption, err)
		}
		if err := consume(chunk); err != nil {
			return err
		}
	}
	return nil
}
