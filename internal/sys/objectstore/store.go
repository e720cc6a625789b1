// Package objectstore stores immutable objects in S3-compatible storage or in a directory that all nodes share.
package objectstore

import (
	"context"
	"io"
)

// Store addresses objects by URL: s3://BUCKET/KEY or file:///PATH. It is safe for concurrent use.
type Store interface {
	// Put durably stores the sizeBytes that write produces. The object appears whole or not at all. After an error it may still appear.
	Put(ctx context.Context, url string, sizeBytes int64, write func(io.Writer) error) error
	// ReadAt fills dst from offset. The error matches fs.ErrNotExist for a missing object, and io.EOF for one that is too short.
	ReadAt(ctx context.Context, url string, dst []byte, offset int64) error
	// Remove deletes an object. It is no error if the object does not exist.
	Remove(ctx context.Context, url string) error
	// List returns the sorted names of the objects directly under url.
	List(ctx context.Context, url string) ([]string, error)
}
