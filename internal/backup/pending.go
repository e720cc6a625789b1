package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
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
