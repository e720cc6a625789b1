package lifecycle_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// describeCluster requires that the header of the response names the described cluster.
func describeCluster(t *testing.T, node *harness.Node) (described binarywrite.Cluster) {
	t.Helper()
	response, err := http.Get(node.URL + binarywrite.Path)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&described); err != nil {
		t.Fatal(err)
	}
	if actual, expected := response.Header.Get(binarywrite.ClusterHeader), binarywrite.FormatClusterHash(described.Hash()); actual != expected {
		t.Fatalf("%s = %q, expected %q", binarywrite.ClusterHeader, actual, expected)
	}
	return described
}

func TestRestoredClusterNamesItsOrigin(t *testing.T) {
	source := harness.Start(t, harness.Options{Nodes: 1, Shards: shardCount})
	directory := t.TempDir()
	requireOutput(t, source.Nodes[0], "000001-", "backup", directory)
	original := describeCluster(t, source.Nodes[0])
	restored := describeCluster(t, harness.Start(t, harness.Options{Nodes: 1, Shards: shardCount, Backup: directory}).Nodes[0])
	if original.RestoredFrom != "" || restored.RestoredFrom != original.ID || restored.ID == original.ID {
		t.Fatalf("the clusters are %+v and %+v, expected a new ID that is restored from the first", original, restored)
	}
}
