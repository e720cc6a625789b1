package s3

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func startBucket(ctx context.Context, t *testing.T, handler http.HandlerFunc) *FS {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	bucket, err := New(ctx, Config{URL: "s3://backups/wind", Endpoint: server.URL, Region: "test", AccessKeyID: "key", SecretAccessKey: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	return bucket
}

func TestStalledListingFails(t *testing.T) {
	bucket := startBucket(t.Context(), t, func(response http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(response).Flush()
		<-request.Context().Done()
	})
	bucket.listTimeout = 50 * time.Millisecond
	if _, err := bucket.List(bucket.Root); err == nil || !strings.Contains(err.Error(), "received no object") {
		t.Fatalf("error = %v, expected a timeout", err)
	}
}

func TestRepeatedRemovalCountsAsUnknown(t *testing.T) {
	var requestCount atomic.Int64
	bucket := startBucket(t.Context(), t, func(response http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 2 {
			response.WriteHeader(http.StatusGatewayTimeout)
		} else {
			response.WriteHeader(http.StatusNoContent)
		}
	})
	for expected := range int64(2) {
		if err := bucket.Remove("/wind/file"); err != nil || bucket.CountUnknownRemovals() != expected {
			t.Fatalf("error = %v with %d unknown removals, expected success with %d", err, bucket.CountUnknownRemovals(), expected)
		}
	}
}

func TestNothingIsUploadedAfterTheLockIsLost(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	bucket := startBucket(ctx, t, func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("the server received %s %s", request.Method, request.URL.Path)
	})
	cancel(errLeaseExpired)
	for range 200 {
		err := bucket.Upload(t.Context(), "/wind/file", 1, func(destination io.Writer) error {
			_, err := destination.Write([]byte{0})
			return err
		})
		if !errors.Is(err, errLeaseExpired) {
			t.Fatalf("error = %v, expected %v", err, errLeaseExpired)
		}
	}
}

func TestRepeatedUploadCountsAsUnknown(t *testing.T) {
	var requestCount atomic.Int64
	bucket := startBucket(t.Context(), t, func(response http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 2 {
			response.WriteHeader(http.StatusGatewayTimeout)
		}
	})
	for expected := range int64(2) {
		err := bucket.Upload(t.Context(), "/wind/file", 0, func(destination io.Writer) error {
			_, err := destination.Write(nil)
			return err
		})
		if err != nil || bucket.CountUnknownUploads() != expected {
			t.Fatalf("error = %v with %d unknown uploads, expected success with %d", err, bucket.CountUnknownUploads(), expected)
		}
	}
}

func TestPagedListingIsCompleteOrFails(t *testing.T) {
	const firstPage = `<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken>` +
		`<Contents><Key>wind/a</Key></Contents></ListBucketResult>`
	const pageStart, pageEnd = `<ListBucketResult><Contents><Key>wind/b</Key></Contents>`, `</ListBucketResult>`
	for secondPage, isComplete := range map[string]bool{
		pageStart + pageEnd: true, pageStart: false, "": false, pageStart + `<IsTruncated>true</IsTruncated>` + pageEnd: false,
		`<Error><Code>InternalError</Code></Error>`: false, `<html><body>Maintenance</body></html>`: false,
	} {
		bucket := startBucket(t.Context(), t, func(response http.ResponseWriter, request *http.Request) {
			page := firstPage
			if request.URL.Query().Has("continuation-token") {
				page = secondPage
			}
			_, _ = io.WriteString(response, page)
		})
		if names, err := bucket.List(bucket.Root); (err == nil) != isComplete || isComplete && len(names) != 2 {
			t.Errorf("List returned %v and %v for the second page %q", names, err, secondPage)
		}
	}
}

// Presigning shows the URL of a request, and sends none if the region is known.
func TestEndpointIsUsedAsGiven(t *testing.T) {
	for _, test := range []struct{ endpoint, region, bucket, expectedHost string }{
		{"https://s3.eu-west-1.amazonaws.com", "", "backups", "backups.s3.eu-west-1.amazonaws.com"},
		{"https://s3.eu-west-1.amazonaws.com", "", "wind.backups", "s3.eu-west-1.amazonaws.com"},
		{"https://s3.dualstack.eu-west-1.amazonaws.com", "", "wind.backups", "s3.dualstack.eu-west-1.amazonaws.com"},
		{"https://s3-eu-west-1.amazonaws.com", "", "backups", "backups.s3-eu-west-1.amazonaws.com"},
		{"https://s3.xx-future-1.amazonaws.com", "", "backups", "backups.s3.xx-future-1.amazonaws.com"},
		{"https://s3.example.com:9000", "test", "backups", "s3.example.com:9000"},
		{"", "eu-west-1", "backups", "backups.s3.eu-west-1.amazonaws.com"},
	} {
		bucket, err := New(t.Context(), Config{
			URL: "s3://" + test.bucket, Endpoint: test.endpoint, Region: test.region, AccessKeyID: "key", SecretAccessKey: "secret",
		})
		if err != nil {
			t.Fatal(err)
		}
		bucket.unknown.transport = &throttlingServer{} // No request may leave the process.
		target, err := bucket.client.PresignedGetObject(t.Context(), test.bucket, "file", time.Minute, nil)
		if err != nil || target.Host != test.expectedHost {
			t.Errorf("endpoint %q: URL %v and error %v, expected the host %s", test.endpoint, target, err, test.expectedHost)
		}
	}
}
