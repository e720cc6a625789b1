package importexport

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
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
