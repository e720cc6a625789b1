package lifecycle_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// Its manifest would not record that the cluster requires tokens.
func TestBackupCommandOfAnEarlierReleaseIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1})
	result := apiclient.New(harness.Timeout).PostForm(cluster.Nodes[0].URL+"/api/v1/shards/0/backup", url.Values{"present": {""}})
	if result.Status != http.StatusBadRequest || !strings.Contains(result.Message, "the cluster's release") {
		t.Fatalf("status %d and message %.100q, expected 400 and the remedy", result.Status, result.Message)
	}
}

// startFormatProxy returns the URL of a proxy to node whose status shows version instead of topology.NewestFormat.
func startFormatProxy(t *testing.T, node *harness.Node, version topology.FormatVersion) string {
	target, err := url.Parse(node.URL)
	if err != nil {
		t.Fatal(err)
	}
	encodeField := func(version topology.FormatVersion) []byte { return fmt.Appendf(nil, `"format_version":%d`, version) }
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(target)
			request.Out.Header.Del("Accept-Encoding")
		},
		ModifyResponse: func(response *http.Response) error {
			if response.Request.URL.Path != "/api/v1/cluster" {
				return nil
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			if !bytes.Contains(body, encodeField(topology.NewestFormat)) {
				t.Errorf("the status lacks format version %d: %q", topology.NewestFormat, body)
			}
			response.Body = io.NopCloser(bytes.NewReader(bytes.Replace(body, encodeField(topology.NewestFormat), encodeField(version), 1)))
			return err
		},
	})
	t.Cleanup(server.Close)
	return server.URL
}

// The command reads the status just before the end of a rolling upgrade.
func TestBackupSucceedsIfTheFormatVersionRises(t *testing.T) {
	t.Parallel()
	node := harness.Start(t, harness.Options{Nodes: 1, Shards: 1}).Nodes[0]
	directory := t.TempDir()
	output, err := node.Run("backup", directory, "--url", startFormatProxy(t, node, topology.MinimumFormat))
	if err != nil || !strings.Contains(output, "000001-") {
		t.Fatalf("backup printed %q with error %v, expected one backup", output, err)
	}
	if _, err := node.Run("backup", "verify", directory); err != nil {
		t.Fatal(err)
	}
}

// Release 0.2.0 ignores unknown parameters. It could not restore the backup, and its status does not show that tokens are required.
func TestBackupOfAClusterBelowTheMinimumFormatIsRefused(t *testing.T) {
	t.Parallel()
	node := harness.Start(t, harness.Options{Nodes: 1, Shards: 1}).Nodes[0]
	output, err := node.Run("backup", t.TempDir(), "--url", startFormatProxy(t, node, topology.MinimumFormat-1))
	if err == nil || !strings.Contains(err.Error(), "the cluster's release") {
		t.Fatalf("backup printed %q with error %v, expected a refusal and its remedy", output, err)
	}
}
