package s3

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/minio/minio-go/v7"
)

// The client retries a request that gets no response, but not one whose response body is truncated.

const (
	maxAttemptCount = 6
	retryDelay      = 100 * time.Millisecond
	// maxBufferedBytes exceeds a page of a listing.
	maxBufferedBytes = 8 << 20
)

// regionRetrier repeats the request for the bucket's region, which has no body, and which the client never retries.
type regionRetrier struct{ transport http.RoundTripper }

func (r regionRetrier) RoundTrip(request *http.Request) (*http.Response, error) {
	for attempt := 1; ; attempt++ {
		response, err := r.transport.RoundTrip(request)
		isAnswered := err == nil && response.StatusCode < http.StatusInternalServerError && response.StatusCode != http.StatusTooManyRequests
		if isAnswered || !request.URL.Query().Has("location") || attempt == maxAttemptCount || os.IsTimeout(err) || request.Context().Err() != nil {
			return response, err
		} else if err == nil {
			response.Body.Close()
		}
		time.Sleep(retryDelay)
	}
}

// responseBuffer reads each response body other than an object's, so that a truncation fails the request and the client retries it.
type responseBuffer struct{ transport http.RoundTripper }

func (b responseBuffer) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := b.transport.RoundTrip(request)
	if err != nil || request.Method == http.MethodGet && request.URL.RawQuery == "" && response.StatusCode < http.StatusMultipleChoices {
		return response, err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxBufferedBytes))
	if err != nil {
		response.Body.Close()
		return nil, fmt.Errorf("reading the response body: %w", err)
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(body), response.Body), response.Body}
	return response, nil
}

// readWithRetries fills buffer, which must end within the object. It requires mutex.
func (f *file) readWithRetries(buffer []byte, offset int64) (totalCount int, _ error) {
	for attempt := 1; ; attempt++ {
		count, err := f.readRange(buffer[totalCount:], offset+int64(totalCount))
		totalCount += count
		_, isRequestError := errors.AsType[*url.Error](err) // The client has retried it, like an error status.
		if err == nil || isRequestError || minio.ToErrorResponse(err).Code != "" || attempt == maxAttemptCount || f.ctx.Err() != nil {
			return totalCount, err
		}
		time.Sleep(retryDelay)
		if err := f.reopenObject(); err != nil {
			return totalCount, err
		}
	}
}

// reopenObject replaces object, which returns its first error forever.
func (f *file) reopenObject() error {
	object, info, err := f.bucket.openObject(f.ctx, f.path)
	if err != nil {
		return err
	}
	if info.ETag != f.etag {
		object.Close()
		return fmt.Errorf("%s was replaced during a read: its ETag is %q, expected %q", f.bucket.FormatURL(f.path), info.ETag, f.etag)
	}
	f.object.Close()
	f.object, f.offset = object, 0
	return nil
}
