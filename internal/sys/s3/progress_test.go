package s3

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

// The whole part has left the producer when the server sees the request, so only the connection can show further progress.
func TestUploadReportsProgressWithinAPart(t *testing.T) {
	var reportCount, laterReportCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		earlierCount := reportCount.Load()
		_, _ = io.Copy(io.Discard, request.Body)
		laterReportCount.Add(reportCount.Load() - earlierCount)
	}))
	defer server.Close()
	bucket, err := New(t.Context(), Config{URL: "s3://bucket", Endpoint: server.URL, Region: "test", AccessKeyID: "key", SecretAccessKey: "secret"})
	if err != nil {
		t.Fatal(err)
	}
	err = bucket.Upload(WithProgress(t.Context(), func() { reportCount.Add(1) }), "/object", PartBytes-1, func(dst io.Writer) error {
		_, err := dst.Write(make([]byte, PartBytes-1))
		return err
	})
	if err != nil || laterReportCount.Load() == 0 {
		t.Errorf("%d reports while the server read the body, error %v; expected some", laterReportCount.Load(), err)
	}
}
