//go:build linux

package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestAnalysisThroughACluster(t *testing.T) {
	if testing.Short() {
		t.Skip("starts server processes")
	}
	t.Parallel()
	connection, err := client.New(client.Config{URLs: harness.Start(t, harness.Options{Nodes: 3}).URLs()})
	requireNoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	var batch client.Batch
	for turbine := range int64(10) {
		source, err := client.NewSource("", "m", map[string]string{"turbine": fmt.Sprint("t", turbine)})
		requireNoError(t, err)
		for second := range int64(10) {
			requireNoError(t, batch.Add(source, time.Unix(second, 0), client.Int("power", 10*turbine+second), client.Int("wind", second/5), client.Bool("running", second > 0)))
		}
	}
	requireNoError(t, connection.Write(ctx, &batch))
	var results []any
	for _, aggregation := range []client.Aggregation{
		{Functions: []string{"p50"}, GroupBy: []string{}},
		{Functions: []string{"max"}, OrderBy: "-mean", Limit: 2},
		{Functions: []string{"count", "mean"}, GroupBy: []string{}, Step: 5 * time.Second, BinBy: "wind", BinWidth: 0.5},
	} {
		for bucket, err := range connection.Aggregate(ctx, client.Query{Selectors: []string{"power"}, Where: []string{"running == true"}}, aggregation) {
			requireNoError(t, err)
			results = append(results, bucket.Bin, bucket.Values)
		}
	}
	options := client.StateOptions{Bucketing: client.Bucketing{Calendar: "month", GroupBy: []string{}}}
	for bucket, err := range connection.States(ctx, client.Query{Selectors: []string{"running"}, MaxGap: time.Second}, options) {
		requireNoError(t, err)
		results = append(results, bucket.Labels["_state"], bucket.Seconds, bucket.Count)
	}
	if actual, expected := fmt.Sprint(results), "[0 [49] 0 [99] 0 [89] 0 [10 47.5] 1 [10 52] false 10 10 true 90 10]"; actual != expected {
		t.Fatalf("results = %s, expected %s", actual, expected)
	}
}
