package client

import (
	"fmt"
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
