package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/s3"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

type archiveState int

const (
	archived archiveState = iota + 1
	temporarilyRetrieved
)

// mockBucket is an S3 server for objects of one part. Its listings show no storage class, as for the archive tiers of Intelligent-Tiering.
type mockBucket struct {
	mutex   sync.Mutex
	objects map[string][]byte
	states  map[string]archiveState
	// uploadState is the state of each new segment.
	uploadState     archiveState
	downloadedBytes int
}

func startMockBucket(t *testing.T) (*mockBucket, Directory) {
	mock := &mockBucket{objects: map[string][]byte{}, states: map[string]archiveState{}}
	server := httptest.NewServer(mock)
	t.Cleanup(server.Close)
	bucket, err := s3.New(t.Context(), s3.Config{URL: "s3://backups/wind", Endpoint: server.URL, Region: "test", AccessKeyID: "key", SecretAccessKey: "secret"})
	requireNoError(t, err)
	return mock, Directory{FS: bucket, Path: bucket.Root, Concurrency: 1}
}

func (b *mockBucket) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body) // A truncated body fails the verification of its object.
	recorder := httptest.NewRecorder()
	b.writeResponse(recorder, request, body)
	maps.Copy(response.Header(), recorder.Header())
	response.WriteHeader(recorder.Code)
	_, _ = recorder.Body.WriteTo(response)
}

func (b *mockBucket) writeResponse(response *httptest.ResponseRecorder, request *http.Request, body []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	key := strings.TrimPrefix(request.URL.Path, "/backups/")
	content, isFound := b.objects[key]
	switch {
	case key == "":
		b.writeListing(response, request.URL.Query().Get("prefix"))
	case request.Method == http.MethodPut:
		b.objects[key] = decodeSignedChunks(body)
		if strings.HasSuffix(key, segmentSuffix) {
			b.states[key] = b.uploadState
		}
	case request.Method == http.MethodDelete:
		delete(b.objects, key)
		response.WriteHeader(http.StatusNoContent)
	case !isFound:
		http.Error(response, `<Error><Code>NoSuchKey</Code></Error>`, http.StatusNotFound)
	case request.Method == http.MethodGet && b.states[key] == archived:
		http.Error(response, `<Error><Code>InvalidObjectState</Code></Error>`, http.StatusForbidden)
	default:
		if b.states[key] == temporarilyRetrieved {
			response.Header().Set("X-Amz-Restore", `ongoing-request="false", expiry-date="Fri, 21 Dec 2040 00:00:00 GMT"`)
		}
		response.Header().Set("ETag", `"0"`)
		http.ServeContent(response, request, "", time.Unix(1700000000, 0), bytes.NewReader(content))
		b.downloadedBytes += response.Body.Len()
	}
}

func (b *mockBucket) writeListing(response io.Writer, prefix string) {
	entries := map[string]bool{}
	for key := range b.objects {
		if name, found := strings.CutPrefix(key, prefix); found {
			entry := "<Contents><Key>" + key + "</Key></Contents>"
			if directory, _, isNested := strings.Cut(name, "/"); isNested {
				entry = "<CommonPrefixes><Prefix>" + prefix + directory + "/</Prefix></CommonPrefixes>"
			}
			entries[entry] = true
		}
	}
	fmt.Fprintf(response, "<ListBucketResult>%s</ListBucketResult>", strings.Join(slices.Sorted(maps.Keys(entries)), ""))
}

// decodeSignedChunks removes the framing of an upload over plain HTTP.
func decodeSignedChunks(body []byte) (content []byte) {
	for len(body) > 0 {
		header, remainder, _ := bytes.Cut(body, []byte("\r\n"))
		digits, _, _ := bytes.Cut(header, []byte(";"))
		size, _ := strconv.ParseInt(string(digits), 16, 0)
		content, body = append(content, remainder[:size]...), remainder[size+2:]
	}
	return content
}

func (b *mockBucket) setSegmentStates(state archiveState) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for key := range b.states {
		b.states[key] = state
	}
}

func (b *mockBucket) takeDownloadedBytes() (count int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count, b.downloadedBytes = int64(b.downloadedBytes), 0
	return count
}

func TestBackupReplacesArchivedFiles(t *testing.T) {
	for _, state := range []archiveState{archived, temporarilyRetrieved} {
		for _, trustsPresentFiles := range []bool{false, true} {
			mock, directory := startMockBucket(t)
			engine := newTestEngine(t)
			engine.writeSegments(500, 300)
			options := engine.buildOptions(nil)
			options.TrustsPresentFiles = trustsPresentFiles
			first, err := directory.Create(t.Context(), options)
			requireNoError(t, err)
			mock.setSegmentStates(state)
			second, err := directory.Create(t.Context(), options)
			if err != nil || second.CopiedBytes != first.CopiedBytes {
				t.Fatalf("state %d, TrustsPresentFiles %t: copied %d bytes with error %v, expected %d",
					state, trustsPresentFiles, second.CopiedBytes, err, first.CopiedBytes)
			}
			requireRestore(t, directory, "", memfs.New(), computeDigest(t, engine.store))
		}
	}
}

func TestBackupFailsIfNewFilesAreArchived(t *testing.T) {
	mock, directory := startMockBucket(t)
	mock.uploadState = archived
	engine := newTestEngine(t)
	engine.writeSegments(500)
	if _, err := directory.Create(t.Context(), engine.buildOptions(nil)); !errors.Is(err, s3.ErrArchived) {
		t.Fatalf("error = %v, expected %v", err, s3.ErrArchived)
	}
}

// A leader that runs 0.5.0 reports success without probing its files.
func TestBackupFailsIfALeaderReportsArchivedFiles(t *testing.T) {
	for state, expected := range map[archiveState]error{0: nil, archived: s3.ErrArchived, temporarilyRetrieved: s3.ErrArchived} {
		mock, directory := startMockBucket(t)
		engine := newTestEngine(t)
		engine.writeSegments(500, 300)
		options := Options{ShardCount: 1, IsUploadedByNodes: true, OnShardDone: func() {}}
		options.OpenStream = func(ctx context.Context, _ topology.ShardID, _ []Hash, _ int) (io.ReadCloser, error) {
			leader := &shardReceiver{Directory: directory, options: engine.buildOptions(nil)}
			listing, err := leader.receiveShard(ctx)
			mock.setSegmentStates(state)
			encoded, encodeErr := json.Marshal(uploadResult{Listing: listing, CopiedBytes: leader.copiedBytes})
			return io.NopCloser(bytes.NewReader(encoded)), errors.Join(err, encodeErr)
		}
		_, err := directory.Create(t.Context(), options)
		if names, _ := directory.ListNames(); !errors.Is(err, expected) || (len(names) == 1) != (expected == nil) {
			t.Errorf("state %d: error %v and backups %v, expected error %v, and a backup only without one", state, err, names, expected)
		}
	}
}

func TestEachFileIsDownloadedAtMostOnce(t *testing.T) {
	mock, directory := startMockBucket(t)
	engine := newTestEngine(t)
	engine.writeSegments(100_000, 50_000)
	options := engine.buildOptions(nil)
	options.TrustsPresentFiles = true
	var result Result
	var manifestBytes int64 // Of the previous backup, which tells the files that need no verification.
	for range 2 {
		var err error
		result, err = directory.Create(t.Context(), options)
		if count := mock.takeDownloadedBytes() - manifestBytes; err != nil || count > 100 {
			t.Fatalf("a backup without a recheck downloaded %d bytes with error %v, expected one byte per file", count, err)
		}
		encoded, err := result.Manifest.encode()
		requireNoError(t, err)
		manifestBytes = int64(len(encoded))
	}
	requireRestore(t, directory, "", memfs.New(), computeDigest(t, engine.store))
	if count, sizeBytes := mock.takeDownloadedBytes(), result.Manifest.SizeBytes(); count > sizeBytes*11/10 {
		t.Fatalf("the restore downloaded %d bytes, expected about the %d of the backup", count, sizeBytes)
	}
}
