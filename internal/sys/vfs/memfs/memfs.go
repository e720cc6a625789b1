// Package memfs is a deterministic in-memory vfs.FS that models power loss, a
// full disk, failing operations and corruption. It starts no goroutines.
//
// Relative and absolute paths name the same files.
package memfs

import (
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// Operation names a file system call for a Hook.
type Operation string

// The operations that a Hook sees. Closing a file never fails.
const (
	OperationCreate        Operation = "create"
	OperationOpen          Operation = "open"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationTruncate      Operation = "truncate"
	OperationSync          Operation = "sync"
	OperationRemove        Operation = "remove"
	OperationRename        Operation = "rename"
	OperationMkdir         Operation = "mkdir"
	OperationList          Operation = "list"
	OperationSyncDirectory Operation = "sync directory"
)

// Hook runs before each operation, with no lock held, so it may block or call
// Crash. If it returns an error, the operation fails with it and has no effect,
// with two exceptions. A failed write stores the first half of its data. After a
// failed sync, the unsynced writes stay readable but no later sync covers them,
// as on Linux.
type Hook func(operation Operation, path string) error

// FS is an in-memory file system. It is safe for concurrent use.
type FS struct {
	mutex         sync.Mutex
	root          *inode
	hook          Hook
	capacityBytes int64
	usedBytes     int64 // The total length of the files that have a name.
	openFileCount int
}

var _ vfs.FS = (*FS)(nil)

// New returns an empty file system of unlimited capacity.
func New() *FS {
	return &FS{root: newDirectory(), capacityBytes: math.MaxInt64}
}

// SetHook replaces the hook. A nil hook removes it.
func (system *FS) SetHook(hook Hook) {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	system.hook = hook
}

// SetCapacity limits the total length of all files to capacityBytes. A write
// that would exceed it stores what fits and fails with ENOSPC. A negative value
// removes the limit.
func (system *FS) SetCapacity(capacityBytes int64) {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	if capacityBytes < 0 {
		capacityBytes = math.MaxInt64
	}
	system.capacityBytes = capacityBytes
}

// UsedBytes returns the total length of all files.
func (system *FS) UsedBytes() int64 {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	return system.usedBytes
}

// OpenFileCount returns the number of files that were opened and not closed.
func (system *FS) OpenFileCount() int {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	return system.openFileCount
}

// lockAfterHook runs the hook and returns its error with the mutex locked.
func (system *FS) lockAfterHook(operation Operation, name string) error {
	system.mutex.Lock()
	hook := system.hook
	if hook == nil {
		return nil
	}
	system.mutex.Unlock()
	err := hook(operation, name)
	system.mutex.Lock()
	return err
}

// runOperation runs the hook and then, if that succeeds, action under the mutex.
func (system *FS) runOperation(operation Operation, name string, action func() error) error {
	err := system.lockAfterHook(operation, name)
	defer system.mutex.Unlock()
	if err == nil {
		err = action()
	}
	return wrapError(operation, name, err)
}

func wrapError(operation Operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: string(operation), Path: name, Err: err}
}

// findInode returns the file or directory at name, or nil.
func (system *FS) findInode(name string) *inode {
	node := system.root
	for component := range strings.SplitSeq(path.Clean(name), "/") {
		if component != "" && component != "." && node != nil {
			node = node.entries[component]
		}
	}
	return node
}

func (system *FS) findDirectory(name string) (*inode, error) {
	node := system.findInode(name)
	if node == nil {
		return nil, syscall.ENOENT
	}
	if !node.isDirectory() {
		return nil, syscall.ENOTDIR
	}
	return node, nil
}

func (system *FS) findParent(name string) (parent *inode, base string, err error) {
	directory, base := path.Split(path.Clean(name))
	parent, err = system.findDirectory(directory)
	return parent, base, err
}

type openFlags struct{ create, truncate, writable bool }

func (system *FS) openFile(name string, flags openFlags) (vfs.File, error) {
	operation := OperationOpen
	if flags.create {
		operation = OperationCreate
	}
	var opened vfs.File
	err := system.runOperation(operation, name, func() error {
		parent, base, err := system.findParent(name)
		if err != nil {
			return err
		}
		node := parent.entries[base]
		switch {
		case node == nil && !flags.create:
			return syscall.ENOENT
		case node == nil:
			node = &inode{}
			parent.changeEntries(entryChange{addedName: base, node: node})
		case node.isDirectory():
			return syscall.EISDIR
		case flags.truncate:
			system.truncateFile(node, 0)
		}
		system.openFileCount++
		opened = &file{system: system, node: node, name: name, writable: flags.writable}
		return nil
	})
	return opened, err
}

// Create implements vfs.FS.
func (system *FS) Create(name string) (vfs.File, error) {
	return system.openFile(name, openFlags{create: true, truncate: true, writable: true})
}

// Open implements vfs.FS.
func (system *FS) Open(name string) (vfs.File, error) {
	return system.openFile(name, openFlags{})
}

// OpenReadWrite implements vfs.FS.
func (system *FS) OpenReadWrite(name string) (vfs.File, error) {
	return system.openFile(name, openFlags{writable: true})
}

// OpenDirect implements vfs.FS. It accepts any alignment.
func (system *FS) OpenDirect(name string) (vfs.File, error) {
	return system.openFile(name, openFlags{create: true, writable: true})
}

// releaseSpace stops counting node and its descendants as used.
func (system *FS) releaseSpace(node *inode) {
	system.usedBytes -= int64(len(node.data))
	node.unlinked = true
	for _, child := range node.entries {
		system.releaseSpace(child)
	}
}

// Remove implements vfs.FS.
func (system *FS) Remove(name string) error {
	return system.runOperation(OperationRemove, name, func() error {
		parent, base, err := system.findParent(name)
		if err != nil {
			return err
		}
		node := parent.entries[base]
		if node == nil {
			return syscall.ENOENT
		}
		if len(node.entries) > 0 {
			return syscall.ENOTEMPTY
		}
		system.removeEntry(parent, base)
		return nil
	})
}

// RemoveAll implements vfs.FS. A crash can bring back any part of the tree.
func (system *FS) RemoveAll(name string) error {
	return system.runOperation(OperationRemove, name, func() error {
		if parent, base, err := system.findParent(name); err == nil && parent.entries[base] != nil {
			system.removeEntry(parent, base)
		}
		return nil
	})
}

func (system *FS) removeEntry(parent *inode, name string) {
	node := parent.entries[name]
	for _, childName := range sortNames(node.entries) {
		system.removeEntry(node, childName)
	}
	system.releaseSpace(node)
	parent.changeEntries(entryChange{removedName: name, node: node})
}

// Rename implements vfs.FS. A rename between directories is durable once either
// of them is synced.
func (system *FS) Rename(oldName, newName string) error {
	return system.runOperation(OperationRename, oldName, func() error {
		oldParent, oldBase, err := system.findParent(oldName)
		if err != nil {
			return err
		}
		newParent, newBase, err := system.findParent(newName)
		if err != nil {
			return err
		}
		node := oldParent.entries[oldBase]
		replaced := newParent.entries[newBase]
		switch {
		case node == nil:
			return syscall.ENOENT
		case replaced == node:
			return nil
		case replaced != nil && (replaced.isDirectory() || node.isDirectory()):
			return syscall.EEXIST
		case replaced != nil:
			system.releaseSpace(replaced)
		}
		if oldParent == newParent {
			oldParent.changeEntries(entryChange{removedName: oldBase, addedName: newBase, node: node})
			return nil
		}
		shared := &move{}
		oldParent.changeEntries(entryChange{removedName: oldBase, node: node, move: shared})
		newParent.changeEntries(entryChange{addedName: newBase, node: node, move: shared})
		return nil
	})
}

// MkdirAll implements vfs.FS.
func (system *FS) MkdirAll(directory string) error {
	return system.runOperation(OperationMkdir, directory, func() error {
		parent := system.root
		for component := range strings.SplitSeq(path.Clean(directory), "/") {
			if component == "" || component == "." {
				continue
			}
			if parent.entries[component] == nil {
				parent.changeEntries(entryChange{addedName: component, node: newDirectory()})
				parent.syncEntries()
			}
			parent = parent.entries[component]
			if !parent.isDirectory() {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// List implements vfs.FS.
func (system *FS) List(directory string) (names []string, err error) {
	err = system.runOperation(OperationList, directory, func() error {
		node, err := system.findDirectory(directory)
		if err == nil {
			names = sortNames(node.entries)
		}
		return err
	})
	return names, err
}

// SyncDirectory implements vfs.FS.
func (system *FS) SyncDirectory(directory string) error {
	return system.runOperation(OperationSyncDirectory, directory, func() error {
		node, err := system.findDirectory(directory)
		if err == nil {
			node.syncEntries()
		}
		return err
	})
}

// FreeBytes implements vfs.FS.
func (system *FS) FreeBytes(string) (int64, error) {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	return system.countFreeBytes(), nil
}

func (system *FS) countFreeBytes() int64 {
	return max(0, system.capacityBytes-system.usedBytes)
}

func sortNames(entries map[string]*inode) []string {
	names := slices.AppendSeq(make([]string, 0, len(entries)), maps.Keys(entries))
	slices.Sort(names)
	return names
}
