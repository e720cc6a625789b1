package lifecycle_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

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
