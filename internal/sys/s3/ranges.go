package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
)

// maxRangeAttempts bounds the consecutive attempts of ReadRange that receive nothing.
const maxRangeAttempts = 3

// maxRangeStalls bounds those of them that end with errStalled.
const maxRangeStalls = 2

var errStalled = errors.New("received nothing")

// WithContext returns f with operations that end with ctx, in place of the context of New.
func (f *FS) WithContext(ctx context.Context) *FS {
	bound := *f
	bound.ctx = ctx
	return &bound
}

// WithEncryption returns f with uploads that the server encrypts. A nil argument leaves that to the bucket's default.
func (f *FS) WithEncryption(encryption encrypt.ServerSide) *FS {
	bound := *f
	bound.encryption = encryption
	return &bound
}

// Copy makes the server copy the object at sourceURL, of at most 5 GiB, from any of its buckets.
func (f *FS) Copy(filePath, sourceURL string) error {
	location, hasScheme := strings.CutPrefix(sourceURL, "s3://")
	if !hasScheme {
		return fmt.Errorf("copying from %s: %w", sourceURL, errors.ErrUnsupported)
	}
	bucket, key, _ := strings.Cut(location, "/")
	destination := minio.CopyDestOptions{Bucket: f.bucket, Object: formatKey(filePath), Encryption: f.encryption}
	_, err := f.client.CopyObject(f.ctx, destination, minio.CopySrcOptions{Bucket: bucket, Object: key})
	return f.wrapError("copy "+sourceURL+" to", filePath, err)
}

// ReadRange fills dst from an offset of an immutable object, with one request unless that is truncated or receives nothing for
// stallTimeout. After such a stall, one more request gets twice that time.
// The error matches io.EOF if the object is too short.
func (f *FS) ReadRange(filePath string, dst []byte, offset int64, stallTimeout time.Duration) error {
	for attemptCount, stallCount := 1, 0; ; attemptCount++ {
		count, err := f.requestRange(filePath, dst, offset, stallTimeout<<stallCount)
		if dst, offset = dst[count:], offset+int64(count); count > 0 {
			attemptCount, stallCount = 0, 0
		} else if errors.Is(err, errStalled) {
			stallCount++
		}
		response := minio.ToErrorResponse(err)
		switch {
		case len(dst) == 0:
			return nil
		case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
			return &fs.PathError{Op: "read", Path: f.FormatURL(filePath), Err: io.EOF}
		case response.Code != "" || attemptCount == maxRangeAttempts || stallCount == maxRangeStalls || f.ctx.Err() != nil: // The client has retried an error status.
			return f.wrapError("read", filePath, err)
		}
	}
}

// errTruncated replaces io.EOF, which is reserved for the server's statement that the object is too short.
var errTruncated = errors.New("the response was truncated")

func (f *FS) requestRange(filePath string, dst []byte, offset int64, stallTimeout time.Duration) (count int, err error) {
	ctx, cancel := context.WithCancelCause(f.ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("%w for %v", errStalled, stallTimeout)) })
	defer watchdog.Stop()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(dst))-1); err != nil {
		return 0, err
	}
	body, _, header, err := minio.Core{Client: f.client}.GetObject(ctx, f.bucket, formatKey(filePath), options)
	if err == nil {
		defer body.Close()
		if header.Get("Content-Range") == "" {
			return 0, errors.New("the server has ignored the header Range")
		}
	}
	for err == nil && count < len(dst) {
		var readCount int
		readCount, err = body.Read(dst[count:])
		count += readCount
		watchdog.Reset(stallTimeout)
	}
	switch {
	case count == len(dst):
		_, _ = body.Read(make([]byte, 1)) // The connection is reused only after the end of the body.
		return count, nil
	case ctx.Err() != nil:
		return count, context.Cause(ctx)
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return count, errTruncated
	}
	return count, err
}

// IsRefusal reports whether the server has answered that it does not perform the request, as for a missing permission or an archived object.
func IsRefusal(err error) bool {
	response, isResponse := errors.AsType[minio.ErrorResponse](err)
	return isResponse && (response.StatusCode/100 == 4 && response.StatusCode != http.StatusTooManyRequests || response.StatusCode == http.StatusNotImplemented)
}
