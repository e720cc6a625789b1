package s3

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const objectPath = "/wind/file"

// truncatingServer serves one object, and truncates the first responses to one operation.
type truncatingServer struct {
	content         []byte
	operation       string
	truncationCount int64
	sentFraction    float64
	replacesObject  bool // The ETag changes with each response to operation.
	requestCount    atomic.Int64
}

func (s *truncatingServer) writeResponse(response http.ResponseWriter, request *http.Request) (operation string) {
	switch query := request.URL.Query(); {
	case query.Has("location"):
		fmt.Fprint(response, `<LocationConstraint>test</LocationConstraint>`)
		return "location"
	case query.Has("list-type"):
		fmt.Fprint(response, `<ListBucketResult><Contents><Key>wind/file</Key></Contents></ListBucketResult>`)
		return "list"
	case request.Method == http.MethodDelete && s.requestCount.Load() == 0:
		http.Error(response, `<Error><Code>SlowDown</Code></Error>`, http.StatusServiceUnavailable)
	case request.Method == http.MethodDelete:
		response.WriteHeader(http.StatusNoContent)
	default:
		response.Header().Set("ETag", `"0"`)
		if s.replacesObject {
			response.Header().Set("ETag", fmt.Sprintf(`"%d"`, s.requestCount.Load()))
		}
		http.ServeContent(response, request, "", time.Unix(1700000000, 0), bytes.NewReader(s.content))
	}
	return request.Method
}

func (s *truncatingServer) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	recorder := httptest.NewRecorder()
	operation := s.writeResponse(recorder, request)
	body := recorder.Body.Bytes()
	maps.Copy(response.Header(), recorder.Header())
	response.Header().Set("Content-Length", cmp.Or(recorder.Header().Get("Content-Length"), fmt.Sprint(len(body))))
	response.WriteHeader(recorder.Code)
	if operation == s.operation && s.requestCount.Add(1) <= s.truncationCount {
		body = body[:int(s.sentFraction*float64(len(body)))]
	}
	_, _ = response.Write(body)
}

func (s *truncatingServer) startBucket(t *testing.T) *FS {
	s.content = make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(s.content)
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	bucket, err := New(t.Context(), Config{URL: "s3://backups/wind", Endpoint: server.URL, AccessKeyID: "key", SecretAccessKey: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	return bucket
}

func TestTruncatedResponseIsRetried(t *testing.T) {
	for _, operation := range []string{"location", "list", http.MethodGet, http.MethodDelete} {
		for _, sentFraction := range []float64{0, 0.5} {
			t.Run(fmt.Sprint(operation, " ", sentFraction), func(t *testing.T) {
				t.Parallel()
				server := &truncatingServer{operation: operation, truncationCount: 2, sentFraction: sentFraction}
				bucket := server.startBucket(t)
				if names, err := bucket.List(bucket.Root); err != nil || len(names) != 1 {
					t.Fatalf("List returned %v and %v, expected one name", names, err)
				}
				file, err := bucket.Open(objectPath)
				if err != nil {
					t.Fatal(err)
				}
				defer file.Close()
				for _, offset := range []int64{1000, 0} {
					content, err := io.ReadAll(io.NewSectionReader(file, offset, int64(len(server.content))))
					if err != nil || !bytes.Equal(content, server.content[offset:]) {
						t.Fatalf("read %d bytes from offset %d with error %v, expected the rest of the object", len(content), offset, err)
					}
				}
				if err := bucket.Remove(objectPath); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

func TestTruncatedReadFailsIfItCannotResume(t *testing.T) {
	for name, server := range map[string]*truncatingServer{
		"every response is truncated": {operation: http.MethodGet, truncationCount: 1000},
		"the object is replaced":      {operation: http.MethodGet, truncationCount: 1, sentFraction: 0.5, replacesObject: true},
	} {
		if _, err := vfs.ReadFile(server.startBucket(t), objectPath); err == nil || server.requestCount.Load() > 20 {
			t.Errorf("%s: error = %v after %d requests, expected a failure within 20", name, err, server.requestCount.Load())
		}
	}
}

func TestRegionLookupIsRetriedAfterAServerError(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("location") && requestCount.Add(1) == 1 {
			http.Error(response, "no server is available", http.StatusServiceUnavailable)
		} else {
			new(truncatingServer).writeResponse(response, request)
		}
	}))
	defer server.Close()
	bucket, err := New(t.Context(), Config{URL: "s3://backups/wind", Endpoint: server.URL, AccessKeyID: "key", SecretAccessKey: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	if names, err := bucket.List(bucket.Root); err != nil || len(names) != 1 {
		t.Fatalf("List returned %v and %v, expected one name", names, err)
	}
}
