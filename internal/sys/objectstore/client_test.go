package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

func newTestClient(endpoint string) *Client {
	return NewClient(Config{Endpoint: endpoint, Region: "test"}, memory.NewBudget(1<<30), prometheus.NewRegistry())
}

// startBucket returns a client of a server whose requests go to handle.
func startBucket(t *testing.T, handle http.HandlerFunc) *Client {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return newTestClient(server.URL)
}

func putText(ctx context.Context, store Store, url, text string, finalErr error) error {
	return store.Put(ctx, url, int64(len(text)), func(dst io.Writer) error {
		_, err := io.WriteString(dst, text)
		return errors.Join(err, finalErr)
	})
}

func TestParseLocation(t *testing.T) {
	for location, expected := range map[string]string{
		"s3://bucket": "s3://bucket", "s3://bucket/": "s3://bucket", "s3://bucket//a/b/": "s3://bucket/a/b", "file:///mnt/a/../b/": "file:///mnt/b",
		"": "", "s3://": "", "s3:///a": "", "/mnt": "", "file://host/mnt": "", "file:///": "", "https://host/bucket": "",
		"s3://key:secret@bucket/a": "", "s3://bucket/a?region=x": "", "s3://bucket/" + strings.Repeat("a", maxLocationBytes): "",
	} {
		if actual, err := ParseLocation(location, Encryption{}); actual != expected || (err == nil) != (expected != "") {
			t.Errorf("ParseLocation(%q) = %q, %v; expected %q", location, actual, err, expected)
		}
	}
	for location, encryption := range map[string]Encryption{"s3://a": {Method: "rot13"}, "s3://b": {KMSKeyID: "key"}, "file:///mnt": {Method: "AES256"}} {
		if _, err := ParseLocation(location, encryption); err == nil {
			t.Errorf("ParseLocation(%q, %+v) has succeeded", location, encryption)
		}
	}
}

func TestDirectoryKeepsOnlyWholeObjects(t *testing.T) {
	client, directory := newTestClient(""), fileScheme+t.TempDir()+"/shard"
	if err := putText(t.Context(), client, directory+"/failed", "text", io.ErrClosedPipe); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatalf("a failed write has the error %v", err)
	}
	if err := putText(t.Context(), client, directory+"/whole", "text", nil); err != nil {
		t.Fatal(err)
	}
	if names, err := client.List(t.Context(), directory); !slices.Equal(names, []string{"whole"}) {
		t.Errorf("the directory has %v, error %v", names, err)
	}
	actual := make([]byte, 3)
	if err := client.ReadAt(t.Context(), directory+"/whole", actual, 1); err != nil || string(actual) != "ext" {
		t.Errorf("read %q, error %v", actual, err)
	}
	if err := client.ReadAt(t.Context(), directory+"/whole", actual, 2); !errors.Is(err, io.EOF) {
		t.Errorf("a read past the end has the error %v", err)
	}
	err := errors.Join(client.Remove(t.Context(), directory+"/whole"), client.Remove(t.Context(), directory+"/whole"))
	if readErr := client.ReadAt(t.Context(), directory+"/whole", actual, 0); err != nil || !errors.Is(readErr, fs.ErrNotExist) {
		t.Errorf("two removals have the error %v, and a later read %v", err, readErr)
	}
}

// Every response ends after three bytes. Only the server's own statement makes an object too short or missing.
func TestBucketReadResumesTruncatedResponses(t *testing.T) {
	const contents = "0123456789abcdefghij"
	client := startBucket(t, func(response http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/object") {
			response.WriteHeader(http.StatusNotFound)
			return
		}
		recorded := httptest.NewRecorder()
		http.ServeContent(recorded, request, "", time.Now(), strings.NewReader(contents))
		for name, values := range recorded.Header() {
			response.Header()[name] = values
		}
		response.WriteHeader(recorded.Code)
		if body := recorded.Body.Bytes(); recorded.Code == http.StatusPartialContent {
			_, _ = response.Write(body[:min(3, len(body))])
		} else {
			_, _ = response.Write(body)
		}
	})
	actual := make([]byte, 16)
	if err := client.ReadAt(t.Context(), "s3://bucket/object", actual, 2); err != nil || !bytes.Equal(actual, []byte(contents[2:18])) {
		t.Errorf("read %q, error %v", actual, err)
	}
	if err := client.ReadAt(t.Context(), "s3://bucket/object", actual, 10); !errors.Is(err, io.EOF) {
		t.Errorf("a read past the end has the error %v", err)
	}
	if err := client.ReadAt(t.Context(), "s3://bucket/absent", actual, 0); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a read of a missing object has the error %v", err)
	}
}

func TestBucketUploadStatesItsEncryption(t *testing.T) {
	var headers atomic.Value
	client := startBucket(t, func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		headers.Store(fmt.Sprint(request.Header["X-Amz-Server-Side-Encryption"], request.Header["X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id"]))
	})
	for encryption, expected := range map[Encryption]string{{}: "[] []", {Method: "AES256"}: "[AES256] []", {"aws:kms", "key"}: "[aws:kms] [key]"} {
		client.SetEncryption(encryption)
		if err := putText(t.Context(), client, "s3://bucket/object", "text", nil); err != nil || headers.Load() != expected {
			t.Errorf("%+v: the request has the headers %v, error %v; expected %s", encryption, headers.Load(), err, expected)
		}
	}
}

// A store that needs longer than minReadStallTimeout for every request is readable.
func TestBucketReadOutlastsASlowStore(t *testing.T) {
	client := startBucket(t, func(response http.ResponseWriter, request *http.Request) {
		select {
		case <-time.After(minReadStallTimeout + 100*time.Millisecond):
			http.ServeContent(response, request, "", time.Now(), strings.NewReader("text"))
		case <-request.Context().Done():
		}
	})
	actual := make([]byte, 4)
	if err := client.ReadAt(t.Context(), "s3://bucket/object", actual, 0); err != nil || string(actual) != "text" {
		t.Errorf("read %q, error %v", actual, err)
	}
}

func TestReadTimeoutFollowsTheLatencyOfProbes(t *testing.T) {
	var timeout readTimeout
	for _, step := range []struct {
		latency  time.Duration
		isProbe  bool
		expected time.Duration
	}{
		{8 * time.Second, false, minReadStallTimeout}, {8 * time.Second, true, 12 * time.Second}, {8 * time.Second, false, 12 * time.Second},
		{0, false, 6 * time.Second}, {0, false, 3 * time.Second}, {0, false, minReadStallTimeout}, {time.Hour, true, maxReadStallTimeout},
	} {
		if timeout.recordLatency(step.latency, step.isProbe); timeout.get() != step.expected {
			t.Fatalf("after %+v the timeout is %v", step, timeout.get())
		}
	}
}
