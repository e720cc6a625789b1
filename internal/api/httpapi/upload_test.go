package httpapi

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"
)

func TestUploadTimesOutOnlyWithoutProgress(t *testing.T) {
	const stallTimeout, byteCount = time.Second, 15
	finished := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		defer close(finished)
		received, err := io.ReadAll(newUploadReader(response, request.Body, stallTimeout))
		if len(received) != byteCount || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("received %d bytes and error %v, expected %d and a timeout", len(received), err, byteCount)
		}
	}))
	defer server.Close()
	body, sender := io.Pipe()
	go func() {
		defer sender.Close()
		for range byteCount {
			_, _ = sender.Write([]byte{'m'}) // The handler reports a missing byte.
			time.Sleep(stallTimeout / 10)
		}
		<-finished
	}()
	if response, err := server.Client().Post(server.URL, "text/plain", body); err == nil {
		response.Body.Close()
	}
	<-finished
}

func TestUploadDeadlineOutlastsALargeBodyOnASlowLink(t *testing.T) {
	const sizeBytes, bytesPerSecond = 16 << 20, 256_000 / 8
	expected := time.Now().Add(sizeBytes / bytesPerSecond * time.Second)
	reader := newUploadReader(httptest.NewRecorder(), io.NopCloser(strings.NewReader(strings.Repeat("m", sizeBytes))), time.Minute)
	if _, err := io.Copy(io.Discard, reader); err != nil || reader.deadline.Before(expected) {
		t.Errorf("the deadline is %v with error %v, expected at least %v", reader.deadline, err, expected)
	}
}
