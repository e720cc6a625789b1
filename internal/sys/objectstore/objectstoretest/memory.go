// Package objectstoretest has an object store in memory, with injectable faults.
package objectstoretest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Operation names a method of objectstore.Store.
type Operation string

// The operations. A Put calls the hook with OperationPut before it takes effect, and with OperationPutReply afterward.
const (
	OperationPut      Operation = "put"
	OperationPutReply Operation = "put reply"
	OperationRead     Operation = "read"
	OperationRemove   Operation = "remove"
	OperationList     Operation = "list"
)

// Bucket holds the objects. Its zero value is empty. It is safe for concurrent use.
type Bucket struct {
	mutex   sync.Mutex
	objects map[string][]byte
}

// Get returns the contents of an object, which must not be modified, or nil.
func (b *Bucket) Get(url string) []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.objects[url]
}

// Set replaces an object, or removes it if contents is nil.
func (b *Bucket) Set(url string, contents []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.objects == nil {
		b.objects = map[string][]byte{}
	}
	b.objects[url] = contents
	if contents == nil {
		delete(b.objects, url)
	}
}

// ListURLs returns the sorted URLs of all objects.
func (b *Bucket) ListURLs() []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Sorted(maps.Keys(b.objects))
}

// Client implements objectstore.Store on a Bucket.
type Client struct {
	Bucket *Bucket
	// Hook, unless nil, fails an operation by returning an error. It may modify data, the bytes that are stored or returned.
	Hook func(ctx context.Context, operation Operation, url string, data []byte) error
}

func (c *Client) runHook(ctx context.Context, operation Operation, url string, data []byte) error {
	if c.Hook == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return c.Hook(ctx, operation, url, data)
}

// Put implements objectstore.Store.
func (c *Client) Put(ctx context.Context, url string, sizeBytes int64, write func(io.Writer) error) error {
	contents := bytes.NewBuffer([]byte{})
	if err := write(contents); err != nil {
		return err
	}
	if int64(contents.Len()) != sizeBytes {
		panic(fmt.Sprintf("%s has %d bytes, expected %d", url, contents.Len(), sizeBytes))
	}
	if err := c.runHook(ctx, OperationPut, url, contents.Bytes()); err != nil {
		return err
	}
	c.Bucket.Set(url, contents.Bytes())
	return c.runHook(ctx, OperationPutReply, url, nil)
}

// ReadAt implements objectstore.Store.
func (c *Client) ReadAt(ctx context.Context, url string, dst []byte, offset int64) error {
	contents := c.Bucket.Get(url)
	count := copy(dst, contents[min(offset, int64(len(contents))):])
	switch err := c.runHook(ctx, OperationRead, url, dst[:count]); {
	case err != nil:
		return err
	case contents == nil:
		return fs.ErrNotExist
	case count < len(dst):
		return io.EOF
	}
	return nil
}

// Remove implements objectstore.Store.
func (c *Client) Remove(ctx context.Context, url string) error {
	err := c.runHook(ctx, OperationRemove, url, nil)
	if err == nil {
		c.Bucket.Set(url, nil)
	}
	return err
}

// List implements objectstore.Store.
func (c *Client) List(ctx context.Context, url string) (names []string, err error) {
	for _, other := range c.Bucket.ListURLs() {
		if name, isUnder := strings.CutPrefix(other, url+"/"); isUnder && !strings.Contains(name, "/") {
			names = append(names, name)
		}
	}
	return names, c.runHook(ctx, OperationList, url, nil)
}
