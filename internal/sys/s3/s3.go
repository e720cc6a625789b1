// Package s3 presents a prefix in S3-compatible storage as the file system of a backup, and reads ranges of objects for tiering.
package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/minio/minio-go/v7/pkg/encrypt"
)

const (
	// PartBytes is the size of one request of an upload. An object has at most 10,000 parts.
	PartBytes = 8 << 20
	// UploadBytes is the memory of one upload: a part, and its copy in throttlingRetrier.
	UploadBytes = 2 * PartBytes
	// globalHost stands for the regional endpoint of a bucket in Amazon S3.
	globalHost = "s3.amazonaws.com"
	// readTimeout bounds one call of ReadAt, and the wait for the next object of a listing.
	readTimeout = 90 * time.Second
	dialTimeout = 30 * time.Second
)

// Config locates a prefix.
type Config struct {
	URL             string `json:"url"`      // s3://BUCKET/PREFIX
	Endpoint        string `json:"endpoint"` // Such as https://s3.example.com; default: Amazon S3.
	Region          string `json:"region"`   // Default: the one that the server reports.
	AccessKeyID     string `json:"access_key_id"`
	SecretAccessKey string `json:"secret_access_key"`
	SessionToken    string `json:"session_token"`
}

// FS reads, lists and removes objects. Its paths start with Root. Objects are written whole, with Upload.
type FS struct {
	vfs.FS // Nil: an object store has no equivalent of the remaining methods.

	ctx    context.Context // Ends all operations.
	client *minio.Client
	bucket string
	Root   string // /PREFIX

	config      Config
	credentials *credentials.Credentials
	throttling  *throttlingRetrier
	unknown     *unknownCounter
	listTimeout time.Duration
	encryption  encrypt.ServerSide
}

// New makes no request. The end of ctx releases the connections.
// The credentials come only from config, so that a client cannot make a node use those of its machine.
func New(ctx context.Context, config Config) (*FS, error) {
	if config.AccessKeyID == "" || config.SecretAccessKey == "" {
		return nil, errors.New("access_key_id or secret_access_key is empty")
	}
	return newFS(ctx, config, credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, config.SessionToken))
}

func newFS(ctx context.Context, config Config, keys *credentials.Credentials) (*FS, error) {
	location, hasScheme := strings.CutPrefix(config.URL, "s3://")
	bucket, prefix, _ := strings.Cut(location, "/")
	if !hasScheme || bucket == "" {
		return nil, fmt.Errorf("the URL is %.100q, expected s3://BUCKET/PREFIX", config.URL)
	}
	endpoint, err := url.Parse(cmp.Or(config.Endpoint, "https://"+globalHost))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the S3 endpoint is %.100q, expected http://HOST:PORT or https://HOST", config.Endpoint)
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.DialContext = (&net.Dialer{Timeout: dialTimeout, Control: limitUnsentBytes}).DialContext
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns // A query makes many requests at once.
	unknown := &unknownCounter{transport: responseBuffer{transport}}
	throttling := &throttlingRetrier{transport: unknown}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: isSecure, Region: config.Region, Transport: listingValidator{regionRetrier{throttling}},
	})
	if err != nil {
		return nil, err
	}
	// The client replaces a host of Amazon with a dual-stack name from its own table of regions, which a firewall or a VPC endpoint may not
	// admit. Only the setting for acceleration makes it keep a host, and it refuses that for a bucket with a dot.
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	if endpoint.Hostname() != globalHost && !strings.Contains(bucket, ".") {
		client.SetS3TransferAccelerate(endpoint.Host)
	}
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	return &FS{
		ctx: ctx, client: client, bucket: bucket, Root: path.Join("/", prefix),
		config: config, credentials: keys, throttling: throttling, unknown: unknown, listTimeout: readTimeout,
	}, nil
}

// unknownCounter sees each request, also those that the client repeats.
type unknownCounter struct {
	transport                 http.RoundTripper
	removalCount, uploadCount atomic.Int64
}

func (c *unknownCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.transport.RoundTrip(request)
	if err != nil || response.StatusCode >= http.StatusInternalServerError {
		switch request.Method {
		case http.MethodDelete:
			c.removalCount.Add(1)
		case http.MethodPut, http.MethodPost:
			c.uploadCount.Add(1)
		}
	}
	return response, err
}

// CountUnknownRemovals returns how many requests to remove an object have had no final answer. They may still take effect.
func (f *FS) CountUnknownRemovals() int64 { return f.unknown.removalCount.Load() }

// CountUnknownUploads is CountUnknownRemovals for requests to store an object.
func (f *FS) CountUnknownUploads() int64 { return f.unknown.uploadCount.Load() }

// BindContext returns a context that also ends when f does, as after the loss of its lock.
func (f *FS) BindContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(f.ctx) // A child ends with f.ctx at once, and AfterFunc only later.
	stop := context.AfterFunc(parent, func() { cancel(context.Cause(parent)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

func formatKey(filePath string) string { return strings.TrimPrefix(filePath, "/") }

// FormatURL returns the URL of a path.
func (f *FS) FormatURL(filePath string) string { return "s3://" + f.bucket + filePath }

func (f *FS) wrapError(operation, filePath string, err error) error {
	switch {
	case err == nil:
		return nil
	case f.ctx.Err() != nil:
		err = context.Cause(f.ctx)
	case minio.ToErrorResponse(err).Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	}
	return &fs.PathError{Op: operation, Path: f.FormatURL(filePath), Err: err}
}

// MkdirAll does nothing, since a prefix needs no creation.
func (*FS) MkdirAll(string) error { return nil }

// SyncDirectory does nothing, since each operation is durable on return.
func (*FS) SyncDirectory(string) error { return nil }

// Remove implements vfs.FS.
func (f *FS) Remove(filePath string) error {
	return f.wrapError("remove", filePath, f.client.RemoveObject(f.ctx, f.bucket, formatKey(filePath), minio.RemoveObjectOptions{}))
}

func (f *FS) listObjects(directory string) (objects []minio.ObjectInfo, err error) {
	prefix := formatKey(strings.TrimSuffix(directory, "/") + "/")
	ctx, cancel := context.WithCancelCause(f.ctx)
	defer cancel(nil)
	onStall := func() { cancel(fmt.Errorf("received no object for %v", f.listTimeout)) }
	stopWatchdog := f.throttling.watchStall(f.listTimeout, onStall)
	defer func() { stopWatchdog() }()
	for object := range f.client.ListObjectsIter(ctx, f.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, f.wrapError("list", directory, cmp.Or(context.Cause(ctx), object.Err))
		}
		stopWatchdog()
		stopWatchdog = f.throttling.watchStall(f.listTimeout, onStall)
		if object.Key != prefix {
			objects = append(objects, object)
		}
	}
	return objects, f.wrapError("list", directory, context.Cause(ctx)) // The iteration ends silently with its context.
}

// List implements vfs.FS. A prefix without objects is an empty directory.
func (f *FS) List(directory string) ([]string, error) {
	objects, err := f.listObjects(directory)
	var names []string
	for _, object := range objects {
		names = append(names, path.Base(object.Key))
	}
	slices.Sort(names)
	return names, err
}

// Upload stores the sizeBytes that write produces. The object appears only if write returns nil.
func (f *FS) Upload(ctx context.Context, filePath string, sizeBytes int64, write func(io.Writer) error) error {
	onProgress := ctx.Value(progressKey{})
	ctx, cancel := f.BindContext(ctx)
	defer cancel()
	ctx = context.WithValue(ctx, progressKey{}, onProgress) // BindContext keeps no values.
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		delayed := &delayingWriter{destination: writer, remainingBytes: max(0, sizeBytes-1)}
		err := write(delayed)
		if err == nil {
			_, err = writer.Write(delayed.tail)
		}
		writer.CloseWithError(err)
	}()
	_, err := f.client.PutObject(ctx, f.bucket, formatKey(filePath), reader, sizeBytes, minio.PutObjectOptions{
		PartSize: PartBytes, SendContentMd5: true, ServerSideEncryption: f.encryption,
	})
	return f.wrapError("upload", filePath, err)
}

// delayingWriter keeps what follows remainingBytes, because an upload completes with its last byte.
type delayingWriter struct {
	destination    io.Writer
	remainingBytes int64
	tail           []byte
}

func (w *delayingWriter) Write(data []byte) (int, error) {
	passedBytes := min(int64(len(data)), w.remainingBytes)
	w.remainingBytes -= passedBytes
	w.tail = append(w.tail, data[passedBytes:]...)
	_, err := w.destination.Write(data[:passedBytes])
	return len(data), err
}

// Open implements vfs.FS.
func (f *FS) Open(filePath string) (vfs.File, error) {
	ctx, cancel := context.WithCancel(f.ctx)
	object, info, err := f.openObject(ctx, filePath)
	if err != nil {
		cancel()
		return nil, err
	}
	return &file{
		bucket: f, path: filePath, etag: info.ETag, isTemporaryCopy: info.Restore != nil, object: object, sizeBytes: info.Size, ctx: ctx, cancel: cancel,
	}, nil
}

func (f *FS) openObject(ctx context.Context, filePath string) (object *minio.Object, info minio.ObjectInfo, err error) {
	object, err = f.client.GetObject(ctx, f.bucket, formatKey(filePath), minio.GetObjectOptions{})
	if err == nil {
		info, err = object.Stat()
	}
	return object, info, f.wrapError("open", filePath, err)
}

// file is an object that is open for reading. Consecutive reads share one request.
type file struct {
	vfs.File // Nil: the file is read-only.

	bucket     *FS
	path, etag string
	// isTemporaryCopy says that the object is archived, and its retrieval has been requested.
	isTemporaryCopy bool

	mutex     sync.Mutex
	object    *minio.Object
	offset    int64 // Of object.
	sizeBytes int64
	ctx       context.Context
	cancel    context.CancelFunc
}

func (f *file) Size() (int64, error) { return f.sizeBytes, nil }

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if offset >= f.sizeBytes {
		return 0, io.EOF
	}
	defer f.bucket.throttling.watchStall(readTimeout, f.cancel)()
	count, err := f.readWithRetries(buffer[:min(int64(len(buffer)), f.sizeBytes-offset)], offset)
	if err == nil && count < len(buffer) {
		err = io.EOF
	} else if minio.ToErrorResponse(err).Code == archivedCode {
		err = fmt.Errorf("%w; request its retrieval from the provider: %w", ErrArchived, err)
	}
	return count, err
}

func (f *file) readRange(buffer []byte, offset int64) (int, error) {
	if offset != f.offset {
		if _, err := f.object.Seek(offset, io.SeekStart); err != nil {
			return 0, err
		}
	}
	count, err := io.ReadFull(f.object, buffer)
	f.offset = offset + int64(count)
	return count, err
}

func (f *file) Close() error {
	defer f.cancel()
	return f.object.Close()
}
