package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// A bucket may store a manifest long after its upload has failed. So a pending copy precedes each upload, and Prune keeps
// the files of such copies. A copy is named like a pin, and stays for pinLifetime unless every upload was answered.

const pendingDirectory = "pending"

// addPendingManifest returns the function to call once no further upload of the manifest can begin.
func (d Directory) addPendingManifest(ctx context.Context, name string, encoded []byte) (release func(), err error) {
	remote, isRemote := d.FS.(remoteFS)
	if !isRemote {
		return func() {}, nil
	}
	path := filepath.Join(d.Path, pendingDirectory, formatPinName(name, rand.Text()+manifestSuffix))
	err = d.writeManifest(ctx, path, encoded)
	unknownCount := remote.CountUnknownUploads()
	return func() {
		if remote.CountUnknownUploads() == unknownCount {
			_ = d.FS.Remove(path) // Otherwise it expires.
		}
	}, err
}

// confirmUnusedName fails if another command has chosen the name of the caller's pending copy, which a lost lock allows. Each command writes its
// copy first, and keeps it until its manifest is stored. So at least one sees the other, and none overwrites or withdraws the other's manifest.
func (d Directory) confirmUnusedName(name string) error {
	copies, err := d.listPinObjects(pendingDirectory)
	if err != nil || !d.isRemote() {
		return err
	}
	copies = slices.DeleteFunc(copies, func(pending bucketPin) bool { return pending.backupName != name })
	names, err := d.ListNames()
	if err == nil && (len(copies) > 1 || slices.Contains(names, name)) {
		return fmt.Errorf("another command has written to %s at the same time, and has also chosen the name %s", d, name)
	}
	return err
}

// readPendingManifests removes the expired copies, and returns the others.
func (d Directory) readPendingManifests() (manifests []*Manifest, err error) {
	copies, err := d.listPinObjects(pendingDirectory)
	if err != nil {
		return nil, err
	}
	for _, pending := range copies {
		if time.Since(pending.creationTime) >= pinLifetime {
			if err := d.FS.Remove(pending.path); err != nil {
				return nil, err
			}
			continue
		}
		encoded, err := vfs.ReadFile(d.FS, pending.path)
		var manifest *Manifest
		if err == nil {
			manifest, err = decodeManifest(encoded)
		}
		if err == nil {
			manifests = append(manifests, manifest)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("reading %s: %w", pending.path, err)
		}
	}
	return manifests, nil
}

// findNextSequence returns a number above those of all backups, including any whose manifest may still appear.
func (d Directory) findNextSequence() (int, error) {
	copies, err := d.listPinObjects(pendingDirectory)
	if err != nil {
		return 0, err
	}
	names, err := d.ListNames()
	for _, pending := range copies {
		names = append(names, pending.backupName)
	}
	lastSequence := 0
	for _, name := range names {
		lastSequence = max(lastSequence, parseSequence(name))
	}
	return lastSequence + 1, err
}
