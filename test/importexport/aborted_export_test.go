package importexport

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

func TestExportToAFileStartsAgain(t *testing.T) {
	f := startFixture(t)
	const line = "m v=1 1700000000000000000\n"
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(response, line)
		_ = http.NewResponseController(response).Flush()
		if request.URL.Path == "/api/v1/readings" && requestCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
	}))
	defer server.Close()
	f.runCommand("export", "v", "--url", server.URL, "-o", "v.lp")
	if actual, err := os.ReadFile(filepath.Join(f.directory, "v.lp")); string(actual) != line {
		t.Errorf("the file has %q with the error %v, expected %q", actual, err, line)
	}
}

func TestExportStartsAgainAtAnotherNodeAfterAReset(t *testing.T) {
	f := startFixture(t)
	const line = "m v=1 1700000000000000000\n"
	failing := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		_, _ = io.WriteString(response, strings.Repeat(line, 1<<20)) // It exceeds the socket buffers, so the client has read the header.
		if connection, _, err := http.NewResponseController(response).Hijack(); err == nil {
			_ = connection.(*net.TCPConn).SetLinger(0)
			connection.Close()
		}
	}))
	defer failing.Close()
	healthy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, line) }))
	defer healthy.Close()
	f.runCommand("export", "v", "--url", failing.URL+","+healthy.URL, "-o", "v.lp")
	if actual, err := os.ReadFile(filepath.Join(f.directory, "v.lp")); string(actual) != line {
		t.Errorf("the file has %.100q with the error %v, expected %q", actual, err, line)
	}
}
