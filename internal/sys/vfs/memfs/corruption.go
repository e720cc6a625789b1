package memfs

import (
	"path"
	"syscall"
)

// FileInfo describes one file.
type FileInfo struct {
	Path string // Absolute.
	Size int64
}

// ListFiles returns every file below directory, in a deterministic order. Like
// the other methods in this file, it does not run the hook.
func (system *FS) ListFiles(directory string) []FileInfo {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	node := system.findInode(directory)
	if node == nil {
		return nil
	}
	return appendFiles(nil, path.Join("/", directory), node)
}

func appendFiles(files []FileInfo, name string, node *inode) []FileInfo {
	if !node.isDirectory() {
		return append(files, FileInfo{Path: name, Size: int64(len(node.data))})
	}
	for _, childName := range sortNames(node.entries) {
		files = appendFiles(files, path.Join(name, childName), node.entries[childName])
	}
	return files
}

// FlipBits durably inverts the bits in mask of the byte at offset.
func (system *FS) FlipBits(name string, offset int64, mask byte) error {
	return system.corruptFile(name, func(node *inode) error {
		if offset < 0 || offset >= int64(len(node.data)) {
			return syscall.EINVAL
		}
		node.resizeData(len(node.data))
		node.data[offset] ^= mask
		return nil
	})
}

// TruncateFile durably sets the length of a file.
func (system *FS) TruncateFile(name string, size int64) error {
	return system.corruptFile(name, func(node *inode) error {
		system.resizeFile(node, int(size))
		return nil
	})
}

// DeleteFile durably removes a file.
func (system *FS) DeleteFile(name string) error {
	return system.corruptFile(name, func(*inode) error {
		parent, base, err := system.findParent(name)
		if err == nil {
			system.removeEntry(parent, base)
			parent.syncEntries()
		}
		return err
	})
}

// corruptFile makes the contents of a file durable and then runs corrupt.
func (system *FS) corruptFile(name string, corrupt func(*inode) error) error {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	node := system.findInode(name)
	if node == nil || node.isDirectory() {
		return wrapError("corrupt", name, syscall.ENOENT)
	}
	node.undoLog = nil
	return wrapError("corrupt", name, corrupt(node))
}
