//go:build linux

package collectors

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// TestMergingBuckets runs the steps of docs/influxdb.md, and then imports an overlapping dump.
func TestMergingBuckets(t *testing.T) {
	if testing.Short() {
		t.Skip("starts server processes")
	}
	node := harness.Start(t, harness.Options{Nodes: 1}).Nodes[0]
	requireOutput := func(output string, err error) string {
		t.Helper()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return output
	}
	postBatch := func(id, path string, body []byte) {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, node.URL+path, bytes.NewReader(body))
		request.Header.Set("Idempotency-Key", id)
		response, err := http.DefaultClient.Do(request)
		if err != nil || response.Body.Close() != nil || response.StatusCode > http.StatusNoContent {
			t.Fatalf("%s = %v (%v), expected a success", path, response, err)
		}
	}
	requireState := func(expectedBuckets, expectedSum string) {
		t.Helper()
		buckets := requireOutput(node.Get("/api/v1/label/_bucket/values"))
		sum := requireOutput(node.Get("/api/v1/aggregate?match[]=energy&group_by=&functions=sum"))
		if !strings.Contains(buckets, expectedBuckets) || !strings.Contains(sum, `"sum":[`+expectedSum+`]`) {
			t.Fatalf("buckets = %s and sum = %s, expected %s and %s", buckets, sum, expectedBuckets, expectedSum)
		}
	}
	var cluster binarywrite.Cluster
	requireOutput("", json.Unmarshal([]byte(requireOutput(node.Get(binarywrite.Path))), &cluster))

	// An earlier client's row keeps its bucket if the normalized name belongs to another shard.
	const timestamp = 1_700_000_000e9
	buildKey := func(bucket string) []byte {
		return row.AppendSourceKey(nil, []row.Label{{Name: row.BucketLabel, Value: bucket}, {Name: row.MeasurementLabel, Value: "meter"}})
	}
	for _, format := range []string{"parquet", "csv", "lp"} {
		for index, bucket := range []string{"wind/autogen", "wind/"} {
			var rows []byte
			for _, offset := range []int64{0, int64(index) + 1} {
				rows = row.AppendNamedRow(rows, buildKey(bucket), timestamp+offset, row.NamedField{Name: "energy", Value: row.FloatValue(10)})
			}
			postBatch(format+bucket, binarywrite.Path, binarywrite.AppendRequest(nil, &binarywrite.Request{
				ClusterHash: cluster.Hash(), MaxTimestamp: timestamp + 2,
				Parts: []binarywrite.Part{{Destination: cluster.HashSource(buildKey(bucket)), Rows: rows}},
			}))
		}
		postBatch(format, "/api/v2/write?bucket=wind/autogen", fmt.Appendf(nil, "meter energy=250 %d", int64(timestamp)))
		requireState(`["wind","wind/","wind/autogen"]`, "290")

		const selector = `{_bucket=~".*/(autogen)?"}`
		path := filepath.Join(t.TempDir(), "buckets."+format)
		requireOutput(node.Run("export", selector, "-o", path))
		requireOutput(node.Run("import", path, "--on-conflict", "keep"))
		requireOutput(node.Run("delete", selector, "--confirm"))
		requireState(`["wind"]`, "270")

		dump := filepath.Join(t.TempDir(), "dump.lp")
		requireOutput("", os.WriteFile(dump, fmt.Appendf(nil, "meter energy=250 %d\n", int64(timestamp)), 0o600))
		requireOutput(node.Run("import", dump, "--bucket", "wind/autogen"))
		requireState(`["wind"]`, "270")
		requireOutput(node.Run("delete", "energy", "--confirm"))
	}
}
