//go:build linux

package client_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestReadsOfBooleansAndFutureReadings(t *testing.T) {
	if testing.Short() {
		t.Skip("starts server processes")
	}
	t.Parallel()
	connection, err := client.New(client.Config{URLs: harness.Start(t, harness.Options{Nodes: 1}).URLs()})
	requireNoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	source, err := client.NewSource("", "m", nil)
	requireNoError(t, err)
	var batch client.Batch
	requireNoError(t, batch.Add(source, time.Unix(1, 0), client.Bool("brake", false), client.Int("hour", 1), client.Int("limit", 1)))
	requireNoError(t, batch.Add(source, time.Unix(2, 0), client.Bool("brake", true)))
	requireNoError(t, batch.Add(source, time.Now().Add(time.Hour), client.Int("hour", 2)))
	requireNoError(t, batch.Add(source, time.Unix(0, math.MaxInt64), client.Int("limit", 3)))
	requireNoError(t, connection.Write(ctx, &batch))
	var results []any
	for bucket, err := range connection.Aggregate(ctx, client.Query{Selectors: []string{"brake"}}, client.Aggregation{Functions: []string{"min", "max", "first", "last", "mean"}}) {
		requireNoError(t, err)
		results = append(results, bucket.Values)
	}
	for _, selector := range []string{"hour", "limit"} {
		for reading, err := range connection.Latest(ctx, client.Query{Selectors: []string{selector}}) {
			requireNoError(t, err)
			results = append(results, reading.Value)
		}
	}
	if actual, expected := fmt.Sprint(results), "[[0 1 0 1 0.5] 2 3]"; actual != expected {
		t.Fatalf("results = %s, expected %s", actual, expected)
	}
}
