package system

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// The proxy reports the previous format version in the first status, as just before the end of an upgrade.
func TestBackupRestartsIfTheFormatVersionRises(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1})
	node := cluster.Nodes[0]
	writeUntilAcknowledged(cluster, node, "first", formatFleetLines(1))
	waitForStatusText(cluster, node, "Format version 5")
	target, err := url.Parse(node.URL)
	if err != nil {
		t.Fatal(err)
	}
	var hasSentStatus atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path != "/api/v1/cluster" || hasSentStatus.Swap(true) {
			return nil
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		outdated := bytes.Replace(body, []byte(`"format_version":5`), []byte(`"format_version":4`), 1)
		if bytes.Equal(body, outdated) {
			t.Errorf("the status lacks format version 5: %q", body)
		}
		response.Body = io.NopCloser(bytes.NewReader(outdated))
		return err
	}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		request.Header.Del("Accept-Encoding")
		proxy.ServeHTTP(response, request)
	}))
	defer server.Close()
	directory, directURL := t.TempDir(), node.URL
	node.URL = server.URL
	output, err := node.Run("backup", directory)
	node.URL = directURL
	if err != nil || !hasSentStatus.Load() || !strings.Contains(output, "000001-") {
		t.Fatalf("backup printed %q with error %v, expected one backup through the proxy", output, err)
	}
	requireCommand(t, node, "backup", "verify", directory)
}
