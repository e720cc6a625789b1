package query_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/spool"
	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// writeLargestFarm writes one reading for each sensor of the largest farm of profile, and returns the farm and its number of series.
func writeLargestFarm(t testing.TB, cluster *querytest.Cluster, profile string) (farm *generator.Farm, seriesCount int) {
	fleet, err := generator.New(generator.Config{Profile: profile, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	farm = slices.MaxFunc(fleet.Farms, func(left, right *generator.Farm) int { return len(left.Turbines) - len(right.Turbines) })
	quality := row.NamedField{Name: generator.QualityField, Value: row.StringValue([]byte("OK (0x0)"))}
	for _, turbine := range farm.Turbines {
		var fields []row.NamedField
		for index, sensor := range turbine.Sensors() {
			field := row.NamedField{Name: sensor.Name, Value: row.FloatValue(float64(index) / 4)}
			if profile == "narrow" {
				cluster.Write(querytest.MakeKey("farm", farm.Name, "turbine", turbine.Name, "id", sensor.NodeID()), origin, field, quality)
				seriesCount += 2
			} else {
				fields = append(fields, field)
			}
		}
		if len(fields) > 0 {
			cluster.Write(querytest.MakeKey("farm", farm.Name, "turbine", turbine.Name), origin, fields...)
			seriesCount += len(fields)
		}
	}
	return farm, seriesCount
}

// preparePanel returns a function that prints the JSON panel of the largest farm of profile on a node, which has a replica of each shard if isLocal.
func preparePanel(t testing.TB, profile string, isLocal bool) (cluster *querytest.Cluster, printPanel func(), seriesCount int) {
	cluster = querytest.NewCluster(t, querytest.Options{NodeCount: 7, ShardCount: 4, AllowsPeerReads: true})
	service := cluster.Services[6]
	if isLocal {
		cluster = querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 4, AllowsPeerReads: true})
		service = cluster.Services[0]
	}
	farm, seriesCount := writeLargestFarm(t, cluster, profile)
	request := makeRequest(t, fmt.Sprintf("{farm=%q}", farm.Name))
	outputFormat, _ := format.Lookup("json")
	return cluster, func() {
		sizeBytes := 0
		writer := outputFormat.NewWriter(func(data []byte, _ bool) error {
			sizeBytes += len(data)
			if spooledBytes := spool.TotalBytes.Load(); spooledBytes > 0 {
				return fmt.Errorf("temporary files hold %d bytes, expected none", spooledBytes)
			}
			return nil
		}, format.Table{Precision: 1})
		defer writer.Close()
		err := service.Latest(t.Context(), request, format.NewLatestVisitor(writer))
		if err == nil {
			err = writer.Finish()
		}
		if minBytes := 80 * seriesCount; err != nil || sizeBytes < minBytes {
			t.Fatalf("the panel has %d bytes and the error %v, expected at least %d bytes", sizeBytes, err, minBytes)
		}
	}, seriesCount
}

// TestFarmPanelCost guards the largest part of the main number with counts that do not depend on the clock.
// It is not parallel, because allocations and temporary files are counted for the process.
func TestFarmPanelCost(t *testing.T) {
	for _, test := range []struct {
		profile            string
		isLocal            bool
		maxAllocationCount uint64
	}{
		// The farm has 1,000 sources, so one allocation per source exceeds the limit. 120 and 315 were measured, and more with the race detector.
		{"fleet", true, 500}, {"fleet", false, 900},
		// The farm has 6,700 sources, which have too few fields for an entry of the latest cache. 134 were measured locally.
		{"narrow", true, 500}, {"narrow", false, 900},
	} {
		cluster, printPanel, seriesCount := preparePanel(t, test.profile, test.isLocal)
		var allocationCounts []uint64
		for range 10 { // The minimum excludes the runs that fill the caches and pools.
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			printPanel()
			runtime.ReadMemStats(&after)
			allocationCounts = append(allocationCounts, after.Mallocs-before.Mallocs)
		}
		if actual := slices.Min(allocationCounts); actual > test.maxAllocationCount {
			t.Errorf("%+v: a panel of %d series made %d allocations", test, seriesCount, actual)
		}
		for _, service := range cluster.Services {
			if actual := service.CountStreamedParts(); actual > 0 {
				t.Errorf("%+v: the results of %d shards were digested, expected that all are held back", test, actual)
			}
		}
	}
}

func BenchmarkFarmPanel(b *testing.B) {
	for _, profile := range []string{"fleet", "narrow"} {
		for _, isLocal := range []bool{true, false} {
			b.Run(fmt.Sprintf("%s/local=%t", profile, isLocal), func(b *testing.B) {
				_, printPanel, seriesCount := preparePanel(b, profile, isLocal)
				b.ReportAllocs()
				for b.Loop() {
					printPanel()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*seriesCount), "ns/series")
			})
		}
	}
}

// BenchmarkRawReadings prints a million readings of the node's own replica, which are too many to hold back.
func BenchmarkRawReadings(b *testing.B) {
	const fieldCount, rowCount = 50, 20_000
	cluster := querytest.NewCluster(b, querytest.Options{NodeCount: 1, ShardCount: 1})
	fields := make([]row.NamedField, fieldCount)
	for timestamp := range int64(rowCount) {
		for index := range fields {
			fields[index] = row.NamedField{Name: fmt.Sprint("field", index), Value: row.FloatValue(float64((timestamp*7+int64(index))%1000) / 10)}
		}
		cluster.Write(querytest.MakeKey("turbine", "t0"), origin+timestamp*5e8, fields...)
	}
	cluster.Compact()
	outputFormat, _ := format.Lookup("json")
	for b.Loop() {
		writer := outputFormat.NewWriter(func([]byte, bool) error { return nil }, format.Table{Precision: 1})
		if err := cluster.Services[0].Readings(b.Context(), makeRequest(b, `{turbine="t0"}`), format.NewReadingsVisitor(writer)); err != nil {
			b.Fatal(err)
		}
		writer.Close()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*fieldCount*rowCount), "ns/reading")
}
