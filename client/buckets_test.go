package client

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestRebuiltBatchWithABucketAliasIsStoredOnce(t *testing.T) {
	const sourceCount = 20
	for _, tag := range []string{"turbine", "mast"} { // A mast has no shard key.
		for _, releasedCount := range []int{0, sourceCount} {
			engine := &ingesttest.Engine{}
			client, ctx := startClient(t, Config{URLs: []string{startServer(t, newFakeCluster(engine).ServeHTTP)}})
			build := func(id string, value int64) *Batch {
				batch := &Batch{ID: id}
				for index := range sourceCount {
					source, err := NewSource("wind/autogen", "m", map[string]string{tag: fmt.Sprint(index)})
					requireNoError(t, err)
					requireNoError(t, batch.Add(source, time.Unix(0, 1), Int("v", value)))
				}
				return batch
			}
			if rows := build("id", 1).rows; releasedCount > 0 { // The client of 0.5.0 sends the names as given.
				_, err := deliverRows(&deliveryPlan{client: client, id: "id", rows: rows, fingerprint: xxh3.Hash(rows), deliveries: new([]*delivery)})
				requireNoError(t, err)
				engine.ClearReadings()
			}
			requireNoError(t, client.Write(ctx, build("id", 1)))
			if count := len(engine.Readings()); count != sourceCount-releasedCount {
				t.Errorf("%s: the batch stored %d readings after %d of release 0.5.0, expected %d in all", tag, count, releasedCount, sourceCount)
			}
			requireNoError(t, client.Write(ctx, build("", 2)))
			requireNoError(t, client.Write(ctx, build("id", 1)))
			expected := readings{}
			for index := range sourceCount {
				expected[ingesttest.Reading{Series: fmt.Sprintf("v{%s=wind,_measurement=m,%s=%d}", row.BucketLabel, tag, index), Timestamp: 1}] = "2i"
			}
			requireReadings(t, engine, expected)
		}
	}
}

func TestRebuiltBatchWithABucketAliasThatWasDividedIsStoredOnce(t *testing.T) {
	const rowCount = 1600
	batch := &Batch{ID: "id"}
	for index := range rowCount {
		source, err := NewSource("wind/autogen", "m", map[string]string{"mast": fmt.Sprint(index % 20)})
		requireNoError(t, err)
		requireNoError(t, batch.Add(source, time.Unix(0, int64(index)), Int("v", 1)))
	}
	for _, releasedCount := range []int{0, rowCount / 3, rowCount} {
		proxy, engine, config := startFaultyProxy(t)
		config.SplitLargeBatches = true
		released, _ := startClient(t, config)
		proxy.setPolicy(func(bodyBytes int) proxyAction {
			switch {
			case bodyBytes > 2*minSplitBytes:
				return http.StatusRequestEntityTooLarge
			case releasedCount < rowCount && len(engine.Readings()) >= releasedCount && bodyBytes > minSplitBytes/4:
				return http.StatusUnauthorized // The program ends between two pieces.
			}
			return forwardRequest
		})
		// The client of 0.5.0 sends the names as given.
		_, err := deliverRows(&deliveryPlan{client: released, id: batch.ID, rows: batch.rows, fingerprint: xxh3.Hash(batch.rows), deliveries: new([]*delivery)})
		earlier := engine.Readings()
		if (err == nil) != (releasedCount == rowCount) || len(earlier) < releasedCount {
			t.Fatalf("release 0.5.0 stored %d readings and returned %v, expected at least %d", len(earlier), err, releasedCount)
		}
		proxy.setPolicy(func(int) proxyAction { return forwardRequest })
		client, ctx := startClient(t, config)
		storedTimes := map[int64]bool{}
		for reading := range earlier {
			storedTimes[reading.Timestamp] = true
		}
		for range 4 {
			engine.ClearReadings() // Whatever is applied again reappears.
			requireNoError(t, client.Write(ctx, batch))
			for reading := range engine.Readings() {
				if storedTimes[reading.Timestamp] || strings.Contains(reading.Series, "autogen") {
					t.Fatalf("after %d readings of release 0.5.0, the client stored %v, expected only new readings in the bucket wind", len(earlier), reading)
				}
				storedTimes[reading.Timestamp] = true
			}
			if len(storedTimes) != rowCount {
				t.Fatalf("%d readings are stored after %d of release 0.5.0, expected %d", len(storedTimes), len(earlier), rowCount)
			}
		}
	}
}
