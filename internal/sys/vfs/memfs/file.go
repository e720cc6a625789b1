package memfs

import (
	"io"
	"io/fs"
	"syscall"
)

// file is an open handle of an inode.
type file struct {
	system   *FS
	node     *inode
	name     string
	writable bool
	closed   bool
}

func (handle *file) checkAccess(write bool, offset int64) error {
	switch {
	case handle.closed:
		return fs.ErrClosed
	case write && !handle.writable:
		return syscall.EBADF
	case offset < 0:
		return syscall.EINVAL
	}
	return nil
}

func (system *FS) resizeFile(node *inode, size int) {
	if !node.unlinked {
		system.usedBytes += int64(size - len(node.data))
	}
	node.resizeData(size)
}

func (system *FS) truncateFile(node *inode, size int) {
	node.recordUndo(min(size, len(node.data)), max(size, len(node.data)), true)
	system.resizeFile(node, size)
}

func (handle *file) ReadAt(dst []byte, offset int64) (count int, err error) {
	err = handle.system.runOperation(OperationRead, handle.name, func() error {
		if err := handle.checkAccess(false, offset); err != nil {
			return err
		}
		count = copy(dst, handle.node.data[min(offset, int64(len(handle.node.data))):])
		return nil
	})
	if err == nil && count < len(dst) {
		err = io.EOF
	}
	return count, err
}

func (handle *file) WriteAt(data []byte, offset int64) (int, error) {
	system := handle.system
	node := handle.node
	err := system.lockAfterHook(OperationWrite, handle.name)
	defer system.mutex.Unlock()
	if err := handle.checkAccess(true, offset); err != nil {
		return 0, wrapError(OperationWrite, handle.name, err)
	}
	if err != nil {
		data = data[:len(data)/2]
	}
	growth := offset + int64(len(data)-len(node.data))
	if free := system.countFreeBytes(); growth > free {
		data = data[:max(0, int64(len(data))-(growth-free))]
		err = syscall.ENOSPC
	}
	if len(data) > 0 {
		end := int(offset) + len(data)
		node.recordUndo(int(offset), end, false)
		system.resizeFile(node, max(end, len(node.data)))
		copy(node.data[offset:], data)
	}
	return len(data), wrapError(OperationWrite, handle.name, err)
}

func (handle *file) Truncate(size int64) error {
	return handle.system.runOperation(OperationTruncate, handle.name, func() error {
		if err := handle.checkAccess(true, size); err != nil {
			return err
		}
		if size-int64(len(handle.node.data)) > handle.system.countFreeBytes() {
			return syscall.ENOSPC
		}
		handle.system.truncateFile(handle.node, int(size))
		return nil
	})
}

func (handle *file) Sync() error {
	err := handle.system.lockAfterHook(OperationSync, handle.name)
	defer handle.system.mutex.Unlock()
	switch {
	case handle.closed:
		err = fs.ErrClosed
	case err == nil:
		handle.node.syncData()
	default:
		for index := range handle.node.undoLog {
			record := &handle.node.undoLog[index]
			record.syncFailed = !record.truncation
		}
	}
	return wrapError(OperationSync, handle.name, err)
}

func (handle *file) Size() (int64, error) {
	handle.system.mutex.Lock()
	defer handle.system.mutex.Unlock()
	if handle.closed {
		return 0, wrapError("stat", handle.name, fs.ErrClosed)
	}
	return int64(len(handle.node.data)), nil
}

func (handle *file) Close() error {
	handle.system.mutex.Lock()
	defer handle.system.mutex.Unlock()
	if handle.closed {
		return wrapError("close", handle.name, fs.ErrClosed)
	}
	handle.closed = true
	handle.system.openFileCount--
	return nil
}
