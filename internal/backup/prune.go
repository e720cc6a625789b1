package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// Prune keeps created and the newest keepCount - 1 earlier backups of its cluster, and removes the older ones, except those that
// a restore has pinned. It then removes the segments that no backup lists. It removes nothing unless it can read every manifest.
// created must come from a Create with Options.PrecedesPrune.
func (d Directory) Prune(created *Manifest, keepCount int) (removedNames []string, err error) {
	expiredNames, err := d.listExpiredNames(created, keepCount)
	if err != nil {
		return nil, fmt.Errorf("no backup was removed: %w", err)
	}
	for _, name := range expiredNames {
		isRemoved, err := d.removeManifest(name)
		if err != nil {
			return removedNames, err
		}
		if isRemoved {
			removedNames = append(removedNames, name)
		}
	}
	// No crash may bring back a manifest whose segments are gone.
	if err := d.FS.SyncDirectory(d.Path); err != nil {
		return removedNames, err
	}
	return removedNames, d.removeUnusedSegments()
}

// listExpiredNames returns the backups that Prune may remove, oldest first. It fails unless created is still stored with all of its
// files, because the lock may have expired since.
func (d Directory) listExpiredNames(created *Manifest, keepCount int) (expiredNames []string, err error) {
	names, err := d.ListNames()
	if err != nil {
		return nil, err
	}
	isCreatedFound := false
	for _, name := range names {
		manifest, err := d.readNamedManifest(name)
		switch {
		case err != nil:
			return nil, fmt.Errorf("%w; if that repeats, replace %s with an intact copy, or delete it to give up that backup", err, name+manifestSuffix)
		case name == created.Name:
			isCreatedFound = manifest.Checksum == created.Checksum
		case !isCreatedFound && manifest.ClusterID == created.ClusterID:
			expiredNames = append(expiredNames, name)
		}
	}
	if !isCreatedFound {
		return nil, fmt.Errorf("%s lacks the new backup %s", d, created.Name)
	}
	return expiredNames[:max(0, len(expiredNames)-(keepCount-1))], d.confirmFiles(created)
}

// removeManifest removes a backup unless it is pinned.
func (d Directory) removeManifest(name string) (isRemoved bool, err error) {
	path := d.locateManifest(name)
	if !d.isRemote() {
		unlock, isLocked, err := d.lockManifest(name)
		if !isLocked {
			return false, err
		}
		defer unlock()
		return true, d.FS.Remove(path)
	}
	if isPinned, err := d.isPinned(name); isPinned || err != nil {
		return false, err
	}
	encoded, err := vfs.ReadFile(d.FS, path)
	if err == nil {
		_, err = decodeManifest(encoded)
	}
	if err != nil {
		return false, fmt.Errorf("%s: %w", path, err)
	}
	release, err := d.addPendingManifest(context.Background(), name, encoded)
	if err != nil {
		return false, err
	}
	defer release()
	if err := d.FS.Remove(path); err != nil {
		return false, err
	}
	// A restore writes its pin and then finds the manifest, so one that has begun meanwhile shows now.
	if isPinned, err := d.isPinned(name); isPinned || err != nil {
		return false, errors.Join(err, d.writeManifest(context.Background(), path, encoded))
	}
	return true, nil
}

func (d Directory) removeUnusedSegments() error {
	files, err := d.listAllFiles()
	if err == nil {
		files, err = d.selectUnusedFiles(files)
	}
	if err != nil || len(files) == 0 {
		return err
	}
	endRemoval := func() error { return nil }
	if remote, isRemote := d.FS.(remoteFS); isRemote {
		endRemoval, err = d.announceRemoval(remote, files)
		if err == nil { // The lock may have expired, and another command may have added a backup.
			files, err = d.selectUnusedFiles(files)
		}
		if err != nil {
			return err
		}
	}
	for _, unused := range files {
		if err := d.FS.Remove(d.locateFile(unused)); err != nil {
			return err
		}
	}
	return endRemoval()
}

func (d Directory) listAllFiles() (files []segmentFile, err error) {
	shardNames, err := d.FS.List(filepath.Join(d.Path, segmentsDirectory))
	if err != nil {
		return nil, err
	}
	for _, shardName := range shardNames {
		id, err := strconv.Atoi(shardName)
		if err != nil {
			continue
		}
		shardFiles, err := d.listFiles(topology.ShardID(id))
		if err != nil {
			return nil, err
		}
		files = append(files, shardFiles...)
	}
	return files, nil
}

// selectUnusedFiles returns the files that no manifest lists.
func (d Directory) selectUnusedFiles(files []segmentFile) ([]segmentFile, error) {
	manifests, err := d.readPendingManifests() // They come first, because a copy is removed after its manifest has appeared.
	if err != nil {
		return nil, err
	}
	names, err := d.listManifestNames()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		manifest, err := d.readNamedManifest(name)
		if errors.Is(err, store.ErrCorruption) && parseSequence(name) <= 0 {
			continue // Neither its name nor its contents are those of a manifest.
		}
		if err != nil {
			return nil, fmt.Errorf("no segment was removed: %w", err)
		}
		manifests = append(manifests, manifest)
	}
	isUsed := map[segmentFile]bool{}
	for _, manifest := range manifests {
		for _, used := range manifest.listFiles() {
			isUsed[used] = true
		}
	}
	return slices.DeleteFunc(files, func(file segmentFile) bool { return isUsed[file] }), nil
}
