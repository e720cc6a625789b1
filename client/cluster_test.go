//go:build linux

package client_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAgainstCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("starts server processes")
	}
	cluster := harness.Start(t, harness.Options{})
	connection, err := client.New(client.Config{URLs: cluster.URLs()})
	requireNoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	t.Run("values read back exactly", func(t *testing.T) { checkRoundTrip(ctx, t, connection) })
	checkFailover(ctx, t, connection, cluster)
	checkSpool(ctx, t, cluster)
}

// checkSpool spools a reading while every node is down, and has a later client deliver it.
func checkSpool(ctx context.Context, t *testing.T, cluster *harness.Cluster) {
	cluster.KillAll()
	config := client.Config{URLs: cluster.URLs(), SpoolDirectory: t.TempDir()}
	offline, err := client.New(config)
	requireNoError(t, err)
	source, err := client.NewSource("", "m", nil)
	requireNoError(t, err)
	var batch client.Batch
	requireNoError(t, batch.Add(source, time.Unix(1, 0), client.Int("spooled", 7)))
	_, err = offline.Send(ctx, &batch)
	requireNoError(t, err)
	requireNoError(t, offline.Close())

	restarted, err := client.New(config)
	requireNoError(t, err)
	defer restarted.Close()
	cluster.StartStoppedNodes()
	requireNoError(t, restarted.Flush(ctx))
	var values []any
	for reading, err := range restarted.Readings(ctx, client.Query{Selectors: []string{"spooled"}}) {
		requireNoError(t, err)
		values = append(values, reading.Value)
	}
	if !slices.Equal(values, []any{int64(7)}) {
		t.Fatalf("values = %v, expected [7]", values)
	}
}

func checkRoundTrip(ctx context.Context, t *testing.T, connection *client.Client) {
	source, err := client.NewSource("site", "a b", map[string]string{"timestamp": "=1,\"2\"", "turbine": "'t"})
	requireNoError(t, err)
	expected := []any{1.0, math.Copysign(0, -1), 7.119999900000001, math.Inf(-1), int64(math.MinInt64), uint64(math.MaxUint64), true, "", "=x\r\n'y\""}
	var batch client.Batch
	for index, value := range expected {
		var field client.Field
		switch typed := value.(type) {
		case float64:
			field = client.Float("mixed", typed)
		case int64:
			field = client.Int("mixed", typed)
		case uint64:
			field = client.Uint("mixed", typed)
		case bool:
			field = client.Bool("mixed", typed)
		case string:
			field = client.String("mixed", typed)
		}
		requireNoError(t, batch.Add(source, time.Unix(int64(index), 1), field))
	}
	requireNoError(t, connection.Write(ctx, &batch))
	query := client.Query{Selectors: []string{`mixed{_bucket="site"}`}}
	var actual []any
	for reading, err := range connection.Readings(ctx, query) {
		requireNoError(t, err)
		if labels := fmt.Sprint(reading.Labels); labels != `map[__name__:mixed _bucket:site _measurement:a b timestamp:=1,"2" turbine:'t]` || !reading.Time.Equal(time.Unix(int64(len(actual)), 1)) {
			t.Fatalf("reading %d has the labels %s and the time %v", len(actual), labels, reading.Time)
		}
		actual = append(actual, reading.Value)
	}
	query.End = time.Unix(2, 1)
	for reading, err := range connection.Latest(ctx, query) {
		requireNoError(t, err)
		actual = append(actual, reading.Value)
	}
	for bucket, err := range connection.Aggregate(ctx, query, client.Aggregation{Step: time.Minute, Functions: []string{"count", "max"}}) {
		requireNoError(t, err)
		actual = append(actual, bucket.Values)
	}
	expected = append(expected, expected[1], []float64{2, 1})
	if !slices.EqualFunc(actual, expected, func(a, b any) bool { return fmt.Sprintf("%T %[1]v", a) == fmt.Sprintf("%T %[1]v", b) }) {
		t.Fatalf("values = %#v, expected %#v", actual, expected)
	}
}

// checkFailover writes each timestamp several times, while one leader is killed and then another is paused.
func checkFailover(ctx context.Context, t *testing.T, connection *client.Client, cluster *harness.Cluster) {
	const turbineCount, batchCount, overwriteCount = 40, 600, 3
	var faulty *harness.Node
	for sequence := range int64(batchCount) {
		var batch client.Batch
		for turbine := range turbineCount {
			source, err := client.NewSource("", "m", map[string]string{"turbine": fmt.Sprint("t", turbine)})
			requireNoError(t, err)
			requireNoError(t, batch.Add(source, time.Unix(sequence/overwriteCount, 0), client.Int("sequence", sequence)))
		}
		receipt, err := connection.Send(ctx, &batch)
		requireNoError(t, err)
		if sequence%50 == 25 { // Keeps the faults among the batches in flight.
			requireNoError(t, receipt.Wait(ctx))
		}
		switch sequence {
		case 120:
			faulty = cluster.FindLeader(0)
			faulty.Kill()
		case 300:
			faulty.Start()
			cluster.WaitUntilReady()
			faulty = cluster.FindLeader(1)
		case 420:
			faulty.Pause()
		}
	}
	requireNoError(t, connection.Flush(ctx))
	faulty.Resume()
	readingCount := 0
	for reading, err := range connection.Readings(ctx, client.Query{Selectors: []string{"sequence"}}) {
		requireNoError(t, err)
		if expected := (reading.Time.Unix()+1)*overwriteCount - 1; reading.Value != expected {
			t.Fatalf("%v at %d = %v, expected %d", reading.Labels, reading.Time.Unix(), reading.Value, expected)
		}
		readingCount++
	}
	if expected := turbineCount * batchCount / overwriteCount; readingCount != expected {
		t.Fatalf("read %d readings, expected %d", readingCount, expected)
	}
}
