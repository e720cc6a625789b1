package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/s3"
)

const (
	// putStallTimeout ends a Put whose store accepts no bytes, or does not confirm the last ones.
	putStallTimeout = 30 * time.Second
	// maxLocationBytes bounds a location, which each listing repeats.
	maxLocationBytes = 256
	// maxProbeBytes bounds the memory of overlapping probes, and lets one end within maxReadStallTimeout on a slow link.
	maxProbeBytes = 256 << 10
)

// Config describes how a node reaches S3-compatible storage. The credentials come from its environment.
type Config struct {
	Endpoint string // Default: Amazon S3.
	Region   string // Default: the one that the server reports.
}

// Client is the Store of a node, for any URL.
type Client struct {
	*connections
	encryption atomic.Pointer[Encryption]
}

// connections is what a Client shares with those that WithEncryption derives from it.
type connections struct {
	config      Config
	budget      *memory.Budget
	uploadBytes *semaphore.Weighted

	requests, failures, transferredBytes *prometheus.CounterVec

	mutex      sync.Mutex
	buckets    map[string]*s3.FS
	readStates map[string]*readState // By bucket, or fileScheme.
}

// readState is what the reads of one store have shown.
type readState struct {
	breaker breaker
	timeout readTimeout
}

// NewClient makes no request, and reads no credentials.
func NewClient(config Config, budget *memory.Budget, registerer prometheus.Registerer) *Client {
	newCounters := func(name, help string, operations ...string) *prometheus.CounterVec {
		counters := prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"operation"})
		for _, operation := range operations {
			counters.WithLabelValues(operation)
		}
		registerer.MustRegister(counters)
		return counters
	}
	client := &Client{connections: &connections{
		config: config, budget: budget, uploadBytes: semaphore.NewWeighted(max(s3.UploadBytes, budget.LimitBytes(memory.Maintenance)/2)),
		requests:         newCounters("sensorlog_object_store_operations_total", "Operations on the object store, without their retries.", "put", "read", "remove", "list"),
		failures:         newCounters("sensorlog_object_store_failures_total", "Operations on the object store that failed.", "put", "read", "remove", "list"),
		transferredBytes: newCounters("sensorlog_object_store_bytes_total", "Bytes written to and read from the object store.", "put", "read"),
		buckets:          map[string]*s3.FS{}, readStates: map[string]*readState{},
	}}
	client.SetEncryption(Encryption{})
	return client
}

// SetEncryption applies to later calls of Put.
func (c *Client) SetEncryption(encryption Encryption) { c.encryption.Store(&encryption) }

// WithEncryption returns a Client that differs only in its encryption.
func (c *Client) WithEncryption(encryption Encryption) *Client {
	derived := &Client{connections: c.connections}
	derived.SetEncryption(encryption)
	return derived
}

// ParseLocation returns the canonical form of the URL of a prefix in a bucket, or of a directory.
func ParseLocation(location string, encryption Encryption) (string, error) {
	if _, err := encryption.parse(); err != nil {
		return "", err
	}
	bucketURL, key := splitBucketURL(location)
	switch {
	case len(location) > maxLocationBytes:
		return "", fmt.Errorf("the URL has %d bytes, expected at most %d", len(location), maxLocationBytes)
	case strings.ContainsAny(location, "?#\x00"):
	case strings.HasPrefix(location, s3Scheme) && bucketURL != s3Scheme && !strings.ContainsAny(bucketURL[len(s3Scheme):], "@:"):
		return strings.TrimSuffix(bucketURL+path.Clean(key), "/"), nil
	case strings.HasPrefix(location, fileScheme+"/") && encryption != Encryption{}:
		return "", errors.New("server-side encryption needs an s3:// URL")
	case strings.HasPrefix(location, fileScheme+"/") && path.Clean(locateFile(location)) != "/":
		return fileScheme + path.Clean(locateFile(location)), nil
	}
	return "", errors.New("the URL must be s3://BUCKET/PREFIX or file:///PATH, without credentials or parameters")
}

func (c *Client) openStore(url string) (Store, error) {
	if strings.HasPrefix(url, fileScheme) {
		return directoryStore{}, nil
	}
	bucketURL, _ := splitBucketURL(url)
	c.mutex.Lock()
	bucket := c.buckets[bucketURL]
	c.mutex.Unlock()
	if bucket == nil { // The first credentials may take a request, so no lock is held.
		var err error
		if bucket, err = s3.NewFromEnvironment(context.Background(), s3.Config{URL: bucketURL, Endpoint: c.config.Endpoint, Region: c.config.Region}); err != nil {
			return nil, err
		}
		c.mutex.Lock()
		c.buckets[bucketURL] = bucket
		c.mutex.Unlock()
	}
	encryption, err := c.encryption.Load().parse()
	return bucketStore{bucket.WithEncryption(encryption), c.findReadState(url).timeout.get()}, err
}

func (c *connections) findReadState(url string) *readState {
	key := fileScheme
	if !strings.HasPrefix(url, fileScheme) {
		key, _ = splitBucketURL(url)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.readStates[key] == nil {
		// Each probe of a file system that hangs keeps a thread.
		c.readStates[key] = &readState{breaker: breaker{allowsOverlap: key != fileScheme}}
	}
	return c.readStates[key]
}

// perform runs and counts one operation that transfers sizeBytes.
func (c *Client) perform(ctx context.Context, operation, url string, sizeBytes int64, run func(Store) error) error {
	store, err := c.openStore(url)
	if err == nil {
		err = run(store)
	}
	c.requests.WithLabelValues(operation).Inc()
	if err != nil && ctx.Err() == nil {
		c.failures.WithLabelValues(operation).Inc()
	} else if err == nil && sizeBytes > 0 {
		c.transferredBytes.WithLabelValues(operation).Add(float64(sizeBytes))
	}
	return err
}

// Put implements Store. After an error, write may still be running, until its next write fails.
func (c *Client) Put(ctx context.Context, url string, sizeBytes int64, write func(io.Writer) error) error {
	bufferBytes := min(2*sizeBytes, s3.UploadBytes)
	if err := c.uploadBytes.Acquire(ctx, bufferBytes); err != nil {
		return err
	}
	defer c.uploadBytes.Release(bufferBytes)
	c.budget.ForceCharge(memory.Maintenance, bufferBytes)
	defer c.budget.Release(memory.Maintenance, bufferBytes)
	putCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(putStallTimeout, func() { cancel(fmt.Errorf("the object store has accepted nothing for %v", putStallTimeout)) })
	defer watchdog.Stop()
	putCtx = s3.WithProgress(putCtx, func() { watchdog.Reset(putStallTimeout) }) // The client buffers a whole part before it sends it.
	return c.perform(ctx, "put", url, sizeBytes, func(store Store) error {
		return store.Put(putCtx, url, sizeBytes, func(dst io.Writer) error { return write(watchedWriter{putCtx, dst, watchdog}) })
	})
}

// Copy makes the server of a bucket copy one of its objects, without a transfer through this node. Its error matches
// errors.ErrUnsupported unless both URLs are in buckets.
func (c *Client) Copy(ctx context.Context, url, sourceURL string) error {
	if !strings.HasPrefix(url, s3Scheme) || !strings.HasPrefix(sourceURL, s3Scheme) {
		return errors.ErrUnsupported
	}
	return c.perform(ctx, "copy", url, 0, func(store Store) error {
		_, path := splitBucketURL(url)
		return store.(bucketStore).bucket.WithContext(ctx).Copy(path, sourceURL)
	})
}

type watchedWriter struct {
	ctx      context.Context
	dst      io.Writer
	watchdog *time.Timer
}

func (w watchedWriter) Write(data []byte) (int, error) {
	if w.ctx.Err() != nil {
		return 0, context.Cause(w.ctx)
	}
	defer w.watchdog.Reset(putStallTimeout)
	return w.dst.Write(data)
}

// ReadAt implements Store.
func (c *Client) ReadAt(ctx context.Context, url string, dst []byte, offset int64) error {
	state := c.findReadState(url)
	successCount, err := state.breaker.admit(ctx, url, func() error { return c.probeObject(url, offset, len(dst)) })
	if err != nil {
		c.failures.WithLabelValues("read").Inc()
		return err
	}
	startTime := time.Now()
	err = c.perform(ctx, "read", url, int64(len(dst)), func(store Store) error { return store.ReadAt(ctx, url, dst, offset) })
	if isAnswer(err) {
		state.timeout.recordLatency(time.Since(startTime), false)
		state.breaker.finish(url, successCount, nil)
	} else if ctx.Err() == nil {
		state.breaker.finish(url, successCount, err)
	}
	return err
}

// isAnswer reports whether the result of a read shows that the store is up.
func isAnswer(err error) bool {
	return err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrPermission) || s3.IsRefusal(err)
}

// probeObject repeats a refused read of sizeBytes, and returns nil if the store answers. One byte would not do, since a network
// with a wrong MTU delivers small responses and stalls on the others.
func (c *Client) probeObject(url string, offset int64, sizeBytes int) error {
	store, err := c.openStore(url)
	if err != nil {
		return err
	}
	if bucket, isBucket := store.(bucketStore); isBucket {
		store = bucketStore{bucket.bucket, maxReadStallTimeout}
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxReadStallTimeout)
	defer cancel()
	startTime := time.Now()
	if err := store.ReadAt(ctx, url, make([]byte, min(sizeBytes, maxProbeBytes)), offset); !isAnswer(err) {
		return err
	}
	c.findReadState(url).timeout.recordLatency(time.Since(startTime), true)
	return nil
}

// Remove implements Store.
func (c *Client) Remove(ctx context.Context, url string) error {
	return c.perform(ctx, "remove", url, 0, func(store Store) error { return store.Remove(ctx, url) })
}

// List implements Store.
func (c *Client) List(ctx context.Context, url string) (names []string, err error) {
	err = c.perform(ctx, "list", url, 0, func(store Store) (err error) {
		names, err = store.List(ctx, url)
		return err
	})
	return names, err
}
