package s3

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// throttlingServer answers with status until endTime. It needs no socket, so it runs on the clock of synctest.
type throttlingServer struct {
	status       int
	endTime      time.Time
	uploaded     string
	uploadedKey  string
	mutex        sync.Mutex
	requestCount int
}

func (s *throttlingServer) RoundTrip(request *http.Request) (*http.Response, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestCount++
	var body []byte
	if request.Body != nil {
		body, _ = io.ReadAll(request.Body)
	}
	response := httptest.NewRecorder()
	switch {
	case time.Now().Before(s.endTime):
		http.Error(response, `<Error><Code>SlowDown</Code></Error>`, s.status)
	case request.Method == http.MethodPut:
		s.uploaded, s.uploadedKey = string(body), strings.TrimPrefix(request.URL.Path, "/backups/")
	case request.URL.Query().Get("prefix") == "wind/locks/":
		fmt.Fprintf(response, "<ListBucketResult><Contents><Key>%s</Key></Contents></ListBucketResult>", s.uploadedKey)
	case request.Method == http.MethodDelete:
		response.WriteHeader(http.StatusNoContent)
	default:
		(&truncatingServer{content: []byte("content")}).writeResponse(response, request)
	}
	return response.Result(), nil
}

func (s *throttlingServer) openBucket(t *testing.T) *FS {
	bucket, err := New(t.Context(), Config{URL: "s3://backups/wind", Endpoint: "http://127.0.0.1:1", AccessKeyID: "key", SecretAccessKey: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	bucket.unknown.transport = responseBuffer{s}
	return bucket
}

func TestLockIsTakenAgainAfterThrottling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &throttlingServer{status: http.StatusServiceUnavailable}
		runCount := 0
		err := server.openBucket(t).RunLocked(time.Minute, func(locked *FS) error {
			if runCount++; runCount == 1 {
				server.endTime = time.Now().Add(5 * time.Minute)
			}
			return locked.Remove(objectPath)
		})
		if err != nil || runCount != 2 {
			t.Fatalf("error = %v after %d runs, expected success after 2", err, runCount)
		}
	})
}

func TestOperationsWaitThroughThrottling(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusTooManyRequests} {
		synctest.Test(t, func(t *testing.T) {
			server := &throttlingServer{status: status}
			bucket := server.openBucket(t)
			requireSuccess := func(name string, operation func() error) {
				server.endTime, server.requestCount = time.Now().Add(5*time.Minute), 0
				if err := operation(); err != nil || server.requestCount > 200 {
					t.Fatalf("%s with status %d: error %v after %d requests, expected success within 200", name, status, err, server.requestCount)
				}
			}
			for _, name := range []string{"region and listing", "listing"} {
				requireSuccess(name, func() error {
					_, err := bucket.List(bucket.Root)
					return err
				})
			}
			requireSuccess("removal", func() error { return bucket.Remove(objectPath) })
			requireSuccess("upload", func() error {
				return bucket.Upload(t.Context(), objectPath, 7, func(destination io.Writer) error {
					_, err := io.WriteString(destination, "content")
					return err
				})
			})
			file, err := bucket.Open(objectPath)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			buffer := make([]byte, 7)
			requireSuccess("read", func() error {
				_, err := file.ReadAt(buffer, 0)
				return err
			})
			if string(buffer) != "content" || !strings.Contains(server.uploaded, "content") {
				t.Fatalf("read %q and uploaded %q, expected the content", buffer, server.uploaded)
			}
			startTime := time.Now()
			server.endTime = startTime.Add(time.Hour)
			if err := bucket.Remove(objectPath); err == nil || time.Since(startTime) > 12*time.Minute {
				t.Fatalf("error = %v after %v of throttling, expected a failure within 12 minutes", err, time.Since(startTime))
			}
		})
	}
}
