package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// A bucket may execute a removal long after its sender has lost the lock. So Prune announces the files before it
// removes them, and no backup uses an announced name. An announcement stays for good unless every removal was answered.
// Prune announces and then reads the manifests; Create writes its manifest and then reads the announcements.
// So at least one sees the other, whatever has happened to their locks.

const removalsDirectory = "removals"

// remoteFS is a file system whose removals and uploads can outlast their call; see s3.FS.
type remoteFS interface {
	// CountUnknownRemovals returns how many requests to remove a file have had no final answer.
	CountUnknownRemovals() int64
	// CountUnknownUploads is the same for requests to store a file.
	CountUnknownUploads() int64
}

func (d Directory) isRemote() bool {
	_, isRemote := d.FS.(remoteFS)
	return isRemote
}

// announceRemoval returns the function to call after the files have been removed.
func (d Directory) announceRemoval(remote remoteFS, files []segmentFile) (endRemoval func() error, err error) {
	path := filepath.Join(d.Path, removalsDirectory, rand.Text())
	encoded, err := json.Marshal(files)
	if err == nil {
		err = d.writeManifest(context.Background(), path, encoded)
	}
	unknownCount := remote.CountUnknownRemovals()
	return func() error {
		if remote.CountUnknownRemovals() > unknownCount {
			return nil
		}
		return d.FS.Remove(path)
	}, err
}

// announcedFiles is the set of files that a removal may still reach.
type announcedFiles map[segmentFile]bool

func (d Directory) readAnnouncedFiles() (announcedFiles, error) {
	if !d.isRemote() {
		return nil, nil
	}
	names, err := d.FS.List(filepath.Join(d.Path, removalsDirectory))
	if err != nil {
		return nil, err
	}
	announced := announcedFiles{}
	for _, name := range names {
		path := filepath.Join(d.Path, removalsDirectory, name)
		encoded, err := vfs.ReadFile(d.FS, path)
		var files []segmentFile
		if err == nil {
			err = json.Unmarshal(encoded, &files)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("reading %s: %w", path, err)
		}
		for _, file := range files {
			announced[file] = true
		}
	}
	return announced, nil
}

// findCopy returns the lowest copy number of file that is not announced.
func (a announcedFiles) findCopy(file segmentFile) int {
	for file.Copy = 0; a[file]; {
		file.Copy++
	}
	return file.Copy
}

// confirmFiles returns an error if a file of a manifest, which is already written or pending, is announced or missing.
func (d Directory) confirmFiles(manifest *Manifest) error {
	if !d.isRemote() {
		return nil
	}
	announced, err := d.readAnnouncedFiles()
	if err != nil {
		return err
	}
	files, err := d.listAllFiles()
	if err != nil {
		return err
	}
	isSafe := map[segmentFile]bool{}
	for _, file := range files {
		isSafe[file] = !announced[file]
	}
	for _, file := range manifest.listFiles() {
		if !isSafe[file] {
			return fmt.Errorf("the --keep of another command has removed %s, or may still do so; nodes from 0.5.0 on avoid that name in the next backup", d.locateFile(file))
		}
	}
	return nil
}
