package s3

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
)

// errLeaseExpired ends the operations of a file system whose lock another command may have taken.
var errLeaseExpired = errors.New("the lock in the bucket could not be renewed")

// maxLockCount bounds the attempts of RunLocked.
const maxLockCount = 10

// RunLocked calls run with the result of Lock. If run fails because the lease has expired, as during throttling, it locks again and repeats run.
func (f *FS) RunLocked(lease time.Duration, run func(locked *FS) error) error {
	for attempt := 1; ; attempt++ {
		locked, unlock, err := f.Lock(lease)
		if err == nil {
			err = run(locked)
			unlock()
		}
		if !errors.Is(err, errLeaseExpired) || attempt == maxLockCount {
			return err
		}
		select {
		case <-time.After(lease): // The object of the lost lock may remain until then.
		case <-f.ctx.Done():
			return err
		}
	}
}

// Lock takes exclusive access to Root, and returns a file system whose operations fail once that is lost.
// Each contender stores an object and then lists the others, so of two at least one sees the other.
// The lock of a crashed holder expires after lease, by the server's clock.
func (f *FS) Lock(lease time.Duration) (_ *FS, unlock func(), err error) {
	lockPath := path.Join(f.Root, "locks", rand.Text())
	ctx, cancel := context.WithCancelCause(f.ctx)
	locked := *f
	locked.ctx = ctx
	expiry := time.AfterFunc(lease*2/3, func() { cancel(errLeaseExpired) })
	renew := func() error {
		start := time.Now()
		err := locked.Upload(ctx, lockPath, 1, func(destination io.Writer) error {
			_, err := destination.Write([]byte{'\n'})
			return err
		})
		if err == nil {
			expiry.Reset(lease*2/3 - time.Since(start))
		}
		return err
	}
	if err := renew(); err != nil {
		cancel(nil)
		return nil, nil, err
	}
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(lease / 12):
				_ = renew() // expiry handles repeated failures.
			}
		}
	}()
	unlock = func() {
		cancel(nil)
		<-stopped
		removalCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lease/6)
		defer cancel()
		_ = f.client.RemoveObject(removalCtx, f.bucket, formatKey(lockPath), minio.RemoveObjectOptions{}) // Otherwise it expires.
	}
	if err := locked.removeExpiredLocks(lockPath, lease); err != nil {
		unlock()
		return nil, nil, err
	}
	return &locked, unlock, nil
}

// removeExpiredLocks fails if a lock other than ownPath has not expired.
func (f *FS) removeExpiredLocks(ownPath string, lease time.Duration) error {
	locks, err := f.listObjects(path.Dir(ownPath))
	if err != nil {
		return err
	}
	ownIndex := slices.IndexFunc(locks, func(lock minio.ObjectInfo) bool { return lock.Key == formatKey(ownPath) })
	if ownIndex < 0 {
		return fmt.Errorf("the server does not list the new object %s, expected consistent listings", f.FormatURL(ownPath))
	}
	for index, lock := range locks {
		if index == ownIndex {
			continue
		}
		if locks[ownIndex].LastModified.Sub(lock.LastModified) <= lease {
			return fmt.Errorf("%s is in use by another command; if that has crashed, its lock expires within %v", f.FormatURL(f.Root), lease)
		}
		if err := f.Remove("/" + lock.Key); err != nil {
			return err
		}
	}
	return nil
}
