package query_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// TestSlowQueryPinsOnlyTheMemtablesThatItReads stalls a query while the memtables of 64 shards, 19 MB in all, are flushed.
func TestSlowQueryPinsOnlyTheMemtablesThatItReads(t *testing.T) {
	const turbineCount, readingCount = 640, 30
	for memoryBytes, expectedError := range map[int64]error{8 << 20: nil, 16 << 10: query.ErrOverloaded} {
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 64, MemoryBytes: memoryBytes})
		text := row.NamedField{Name: "log", Value: row.StringValue([]byte(strings.Repeat("x", 1000)))}
		for index := range turbineCount * readingCount {
			cluster.Write(querytest.MakeKey("turbine", fmt.Sprint("t", index%turbineCount)), int64(index), text)
		}
		service, actualCount := cluster.Services[0], 0
		selectors, _ := query.ParseSelectors([]string{"log"})
		err := service.Readings(t.Context(), query.Request{Selectors: selectors, Range: row.AllTime}, func(_ *query.Series, timestamps []int64, _ *codec.Column) error {
			if actualCount == 0 {
				cluster.Compact()
				for deadline := time.Now().Add(30 * time.Second); service.CountResources()[3] == 0; time.Sleep(10 * time.Millisecond) {
					if time.Now().After(deadline) {
						return errors.New("no flushed memtable was charged to the budget")
					}
				}
				time.Sleep(2 * query.PinCheckInterval)
			}
			actualCount += len(timestamps)
			return nil
		})
		if !errors.Is(err, expectedError) || err == nil && actualCount != turbineCount*readingCount {
			t.Errorf("limit of %d bytes: %d readings, error %v; expected error %v", memoryBytes, actualCount, err, expectedError)
		}
		if resources := service.CountResources(); resources != [4]int64{} {
			t.Errorf("limit of %d bytes: resources after the query = %v, expected none", memoryBytes, resources)
		}
	}
}

func TestCanceledQueryInterruptsTheClientThatPinsItsMemtables(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, MemoryBytes: 16 << 10})
	writeLongSeries(cluster)
	connection, closeConnection := context.WithTimeout(t.Context(), 20*time.Second)
	defer closeConnection()
	err := cluster.Services[0].Readings(query.WithInterruption(t.Context(), closeConnection), makeRequest(t, `log`), func(*query.Series, []int64, *codec.Column) error {
		cluster.Compact()
		<-connection.Done()
		return connection.Err()
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("Readings returned %v, expected that it interrupts its visitor", err)
	}
	waitUntilIdle(t, cluster)
}
