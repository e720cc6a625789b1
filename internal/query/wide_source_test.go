package query_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestAnalysisOfAWideSourceReadsEachBlockOnce(t *testing.T) {
	const fieldCount, rowCount = 500, 2000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	fields := make([]row.NamedField, fieldCount)
	for index := range fields {
		fields[index].Name = fmt.Sprint("tag", index)
	}
	for timestamp := range int64(rowCount) {
		for index := range fields {
			fields[index].Value = row.IntValue(timestamp * int64(index) % 17)
		}
		cluster.Write(querytest.MakeKey("turbine", "t1"), timestamp, fields...)
	}
	cluster.Flush()
	countReads := func(aggregation aggregate.Aggregation) int64 {
		return cluster.CountDiskReads(func() {
			if err := cluster.Services[0].Aggregate(t.Context(), makeRequest(t, `{turbine="t1"}`), aggregation, discardBuckets); err != nil {
				t.Fatal(err)
			}
		})
	}
	condition, err := aggregate.ParseCondition("tag499 > 5")
	if err != nil {
		t.Fatal(err)
	}
	mean := parseFunctions(t, "mean")
	meanCount := countReads(aggregate.Aggregation{Functions: mean, Bucketing: aggregate.Bucketing{Step: 100}})
	for name, aggregation := range map[string]aggregate.Aggregation{
		"p50":    {Functions: parseFunctions(t, "p50")},
		"where":  {Functions: mean, MaxGap: time.Second, Analysis: aggregate.Analysis{Conditions: []aggregate.Condition{condition}}},
		"bin_by": {Functions: mean, MaxGap: time.Second, Analysis: aggregate.Analysis{BinBy: condition.Sensor, BinWidth: 2}},
	} {
		if actual := countReads(aggregation); actual > 3*meanCount {
			t.Errorf("%s took %d reads, expected at most 3 times the %d of a mean", name, actual, meanCount)
		}
	}
}

func TestCopyOfAConditionSensorDoesNotCountAsTheResult(t *testing.T) {
	const fieldCount, rowCount = 1000, 150_000
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, MemoryBytes: 4 << 20})
	key, fields := querytest.MakeKey("turbine", "t1"), make([]row.NamedField, fieldCount)
	for index := range fields {
		fields[index] = row.NamedField{Name: fmt.Sprint("tag", index), Value: row.IntValue(1)}
	}
	for timestamp := range int64(rowCount) {
		cluster.Write(key, timestamp, row.NamedField{Name: "status", Value: row.IntValue(0)})
	}
	cluster.Write(key, 0, fields...)
	cluster.Flush()
	condition, err := aggregate.ParseCondition("status == 0")
	if err != nil {
		t.Fatal(err)
	}
	aggregation := aggregate.Aggregation{Functions: parseFunctions(t, "mean"), MaxGap: time.Second, Analysis: aggregate.Analysis{Conditions: []aggregate.Condition{condition}}}
	if err := cluster.Services[0].Aggregate(t.Context(), makeRequest(t, `{turbine="t1"}`), aggregation, discardBuckets); err != nil {
		t.Errorf("a result of one bucket per series gave %v", err)
	}
}
