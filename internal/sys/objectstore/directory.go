package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	fileScheme = "file://"
	// directoryTimeout bounds a read, a removal or a listing. A call on a network file system whose server is down never returns.
	directoryTimeout = 10 * time.Second
)

// directoryStore keeps each object in a file.
type directoryStore struct{}

func locateFile(url string) string { return strings.TrimPrefix(url, fileScheme) }

// runDetached returns the result of call, unless ctx ends first. The call then continues on its own goroutine.
func runDetached[Result any](ctx context.Context, call func() (Result, error)) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	done := make(chan outcome, 1)
	go func() {
		result, err := call()
		done <- outcome{result, err}
	}()
	select {
	case finished := <-done:
		return finished.result, finished.err
	case <-ctx.Done():
		return *new(Result), context.Cause(ctx)
	}
}

func runWithTimeout[Result any](ctx context.Context, call func() (Result, error)) (Result, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, directoryTimeout, fmt.Errorf("the file system has not answered within %v", directoryTimeout))
	defer cancel()
	return runDetached(ctx, call)
}

func (directoryStore) Put(ctx context.Context, url string, _ int64, write func(io.Writer) error) error {
	_, err := runDetached(ctx, func() (any, error) { return nil, writeFile(locateFile(url), write) })
	return err
}

func writeFile(path string, write func(io.Writer) error) error {
	directory := filepath.Dir(path)
	if err := vfs.OS.MkdirAll(directory); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, filepath.Base(path)+".*"+vfs.TemporarySuffix)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = errors.Join(file.Chmod(0o644), file.Sync()) // Other nodes may run as other users.
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return vfs.OS.SyncDirectory(directory)
}

func (directoryStore) ReadAt(ctx context.Context, url string, dst []byte, offset int64) error {
	data, err := runWithTimeout(ctx, func() ([]byte, error) {
		file, err := os.Open(locateFile(url))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		data := make([]byte, len(dst)) // The caller reuses dst after a timeout.
		_, err = file.ReadAt(data, offset)
		return data, err
	})
	copy(dst, data)
	return err
}

func (directoryStore) Remove(ctx context.Context, url string) error {
	_, err := runWithTimeout(ctx, func() (any, error) { return nil, os.Remove(locateFile(url)) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (directoryStore) List(ctx context.Context, url string) ([]string, error) {
	names, err := runWithTimeout(ctx, func() ([]string, error) { return vfs.OS.List(locateFile(url)) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}
