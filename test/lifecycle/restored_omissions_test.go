package lifecycle_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestRetryAfterARestoreListsOnlyTheRefusedLines(t *testing.T) {
	options := harness.Options{Nodes: 1, Shards: 1, Flags: []string{"--series-limit", "1"}}
	source := harness.Start(t, options)
	requireRefusal := func(cluster *harness.Cluster) {
		t.Helper()
		result := sendWrite(cluster, cluster.Nodes[0], apiclient.WriteRequest{Body: []byte("m stored=1 1\nm refused=1 1"), BatchID: "trimmed"})
		if result.Status != http.StatusBadRequest || !slices.Equal(result.InvalidLines, []int{2}) {
			t.Fatalf("result = %+v, expected status 400 for line 2", result)
		}
	}
	requireRefusal(source)
	requireOutput(t, source.Nodes[0], "", "delete", "--confirm", "stored")
	requireWrite(t, source, source.Nodes[0], apiclient.WriteRequest{Body: []byte("m later=1 1"), BatchID: "later"})
	options.Backup = t.TempDir()
	requireOutput(t, source.Nodes[0], "000001-", "backup", options.Backup)
	requireRefusal(harness.Start(t, options))
}
