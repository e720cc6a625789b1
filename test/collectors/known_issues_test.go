//go:build linux

package collectors

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// nginx chooses the timeout from Content-Length. TestNginxTimeoutsOfWrites sends the same body with that header.
func TestKnownIssueLargeChunkedWriteTimesOutBehindNginx(t *testing.T) {
	requireCommand(t, "nginx")
	t.Parallel()
	backend := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if bodyBytes, _ := io.Copy(io.Discard, request.Body); bodyBytes > 0 {
			select {
			case <-time.After(10 * time.Second):
			case <-request.Context().Done():
			}
		}
		response.WriteHeader(http.StatusNoContent)
	}))
	t.Cleanup(backend.Close)
	client := http.Client{Timeout: time.Minute}
	body := io.MultiReader(strings.NewReader(strings.Repeat("x", 10_000_000))) // Its length is unknown, so it is sent in chunks.
	response, err := client.Post("http://"+startProxyWithBackend(t, "nginx", backend.URL)+"/write", "text/plain", body)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	var result error
	if response.StatusCode != http.StatusNoContent {
		result = fmt.Errorf("the write has status %d, expected %d", response.StatusCode, http.StatusNoContent)
	}
	knownissue.AllowFailure(t, result) // A stalled nginx finds the answer before its timer.
}
