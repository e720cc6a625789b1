package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/gofrs/flock"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	pinsDirectory = "restores"
	// pinLifetime is how long the pin of an abandoned restore stays in effect in a bucket.
	pinLifetime = 7 * 24 * time.Hour
)

// ErrBackupRemoved means that Prune has removed a backup before it was pinned.
var ErrBackupRemoved = errors.New("the backup has just been removed")

// Pin keeps Prune from removing a backup until release. holder identifies the restoring node. In a directory, which
// may be read-only, the pin is a shared lock and ends with the process. In a bucket it is an object.
func (d Directory) Pin(name, holder string) (release func() error, err error) {
	if d.isRemote() {
		release = func() error { return d.removePins(name, holder) }
		err = d.writeManifest(context.Background(), filepath.Join(d.Path, pinsDirectory, formatPinName(name, holder)), []byte{'\n'})
	} else {
		lock := flock.New(d.locateManifest(name), flock.SetFlag(os.O_RDONLY))
		release = lock.Unlock
		err = lock.RLock()
	}
	names, listErr := d.ListNames()
	if listErr == nil && !slices.Contains(names, name) {
		listErr = fmt.Errorf("%s in %s: %w", name, d, ErrBackupRemoved)
	}
	return release, errors.Join(err, listErr)
}

// lockManifest excludes pins of a backup in a directory, unless it has one.
func (d Directory) lockManifest(name string) (unlock func(), isLocked bool, err error) {
	if d.FS != vfs.OS { // No other process can read it.
		return func() {}, true, nil
	}
	lock := flock.New(d.locateManifest(name), flock.SetFlag(os.O_RDWR))
	isLocked, err = lock.TryLock()
	return func() { _ = lock.Unlock() }, isLocked, err
}

// pinNamePattern allows for dots in the holder, and in a backup's name that an operator has changed.
var pinNamePattern = regexp.MustCompile(`^(.+?)\.(\d{10})\.(.*)$`)

// bucketPin is an object named BACKUP.SECONDS.HOLDER.
type bucketPin struct {
	path, backupName, holder string
	creationTime             time.Time
}

func formatPinName(name, holder string) string {
	return fmt.Sprintf("%s.%d.%s", name, time.Now().Unix(), holder)
}

// listPinObjects returns nothing unless d is a bucket.
func (d Directory) listPinObjects(subdirectory string) (pins []bucketPin, err error) {
	if !d.isRemote() {
		return nil, nil
	}
	fileNames, err := d.FS.List(filepath.Join(d.Path, subdirectory))
	for _, fileName := range fileNames {
		if parts := pinNamePattern.FindStringSubmatch(fileName); parts != nil {
			seconds, _ := strconv.ParseInt(parts[2], 10, 64) // The pattern admits only valid numbers.
			pins = append(pins, bucketPin{filepath.Join(d.Path, subdirectory, fileName), parts[1], parts[3], time.Unix(seconds, 0)})
		}
	}
	return pins, err
}

func (d Directory) listPins(name string) ([]bucketPin, error) {
	pins, err := d.listPinObjects(pinsDirectory)
	return slices.DeleteFunc(pins, func(pin bucketPin) bool { return pin.backupName != name }), err
}

// isPinned also removes the expired pins of the backup.
func (d Directory) isPinned(name string) (isPinned bool, err error) {
	pins, err := d.listPins(name)
	for _, pin := range pins {
		if time.Since(pin.creationTime) < pinLifetime {
			isPinned = true
		} else {
			err = errors.Join(err, d.FS.Remove(pin.path))
		}
	}
	return isPinned, err
}

// removePins includes the pins of the holder's interrupted attempts.
func (d Directory) removePins(name, holder string) error {
	pins, err := d.listPins(name)
	for _, pin := range pins {
		if pin.holder == holder {
			err = errors.Join(err, d.FS.Remove(pin.path))
		}
	}
	return err
}
