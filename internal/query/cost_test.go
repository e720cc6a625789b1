package query_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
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

// panelShape is one way to ask for the panel of a profile's largest farm.
type panelShape struct {
	profile, format string
	isLocal         bool // The node has a replica of each shard.
	isCompressed    bool
}

// panelCounts describes one answer.
type panelCounts struct {
	sizeBytes, pieceCount int
	peerBytes             int64 // Of the answers of other nodes.
	searchedBytes         int64 // Of the text that needed the general compressor.
}

type byteCounter struct {
	io.ReadCloser
	count *atomic.Int64
}

func (c byteCounter) Read(dst []byte) (int, error) {
	count, err := c.ReadCloser.Read(dst)
	c.count.Add(int64(count))
	return count, err
}

// preparePanel returns a function that prints the panel.
func preparePanel(t testing.TB, shape panelShape) (cluster *querytest.Cluster, printPanel func() panelCounts, seriesCount int) {
	var peerBytes atomic.Int64
	options := querytest.Options{NodeCount: 7, ShardCount: 4, AllowsPeerReads: true}
	if shape.isLocal {
		options.NodeCount = 1
	}
	cluster = querytest.NewCluster(t, interceptCalls(options, func(_ context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
		body, err := call()
		if err != nil {
			return nil, err
		}
		return byteCounter{body, &peerBytes}, nil
	}))
	farm, seriesCount := writeLargestFarm(t, cluster, shape.profile)
	request := makeRequest(t, fmt.Sprintf("{farm=%q}", farm.Name))
	outputFormat, _ := format.Lookup(shape.format)
	return cluster, func() (counts panelCounts) {
		table := format.Table{Precision: 1}
		if shape.isCompressed {
			table.Compressor = gzipstream.AcquireEncoder()
			defer table.Compressor.Release()
		}
		writer := outputFormat.NewWriter(func(data []byte, isLast bool) error {
			if shape.isCompressed {
				table.Compressor.CompressPiece(data, isLast)
				data, counts.searchedBytes = table.Compressor.TakeOutput(), table.Compressor.SearchedBytes
			}
			counts.sizeBytes += len(data)
			counts.pieceCount++
			if spooledBytes := spool.TotalBytes.Load(); spooledBytes > 0 {
				return fmt.Errorf("temporary files hold %d bytes, expected none", spooledBytes)
			}
			return nil
		}, table)
		defer writer.Close()
		visit, visitedCount := format.NewLatestVisitor(writer), 0
		err := cluster.Services[options.NodeCount-1].Latest(t.Context(), request, func(readings *query.LatestReadings) error {
			visitedCount += len(readings.Timestamps)
			return visit(readings)
		})
		if err = errors.Join(err, writer.Finish()); err != nil || visitedCount != seriesCount {
			t.Fatalf("the panel has %d series and the error %v, expected %d", visitedCount, err, seriesCount)
		}
		counts.peerBytes = peerBytes.Swap(0)
		return counts
	}, seriesCount
}

// TestFarmPanelCost guards the largest part of the main number with counts that do not depend on the clock.
// It is not parallel, because allocations and temporary files are counted for the process.
func TestFarmPanelCost(t *testing.T) {
	for _, test := range []struct {
		panelShape
		maxAllocationCount                    uint64
		maxSeriesBytes, maxSeriesBytesOfPeers float64
	}{
		// The farm has 1,000 sources, so one allocation per source exceeds the limit. 83 were measured locally, and more with the race detector.
		{panelShape{"fleet", "json", true, false}, 150, 150, 0},
		{panelShape{"fleet", "json", true, true}, 400, 11, 0},
		{panelShape{"fleet", "compact", true, false}, 150, 9, 0},
		{panelShape{"fleet", "compact", false, true}, 900, 4, 4},
		// The farm has 6,700 sources, which have too few fields for an entry of the latest cache.
		{panelShape{"narrow", "json", true, true}, 300, 20, 0},
		{panelShape{"narrow", "json", false, false}, 900, 200, 50},
	} {
		cluster, printPanel, seriesCount := preparePanel(t, test.panelShape)
		var allocationCounts []uint64
		var counts panelCounts
		for range 10 { // The minimum excludes the runs that fill the caches and pools.
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			counts = printPanel()
			runtime.ReadMemStats(&after)
			allocationCounts = append(allocationCounts, after.Mallocs-before.Mallocs)
		}
		t.Logf("%+v: %d series, %d allocations, %+v", test.panelShape, seriesCount, slices.Min(allocationCounts), counts)
		if actual := slices.Min(allocationCounts); actual > test.maxAllocationCount {
			t.Errorf("%+v: a panel of %d series made %d allocations", test, seriesCount, actual)
		}
		if float64(counts.sizeBytes) > test.maxSeriesBytes*float64(seriesCount) || float64(counts.peerBytes) > test.maxSeriesBytesOfPeers*float64(seriesCount) {
			t.Errorf("%+v: a panel of %d series has too many bytes: %+v", test, seriesCount, counts)
		}
		if maxCount := 1 + counts.sizeBytes/(512<<10); counts.searchedBytes > 0 || !test.isCompressed && counts.pieceCount > maxCount {
			t.Errorf("%+v: the panel has %+v, expected no searched bytes, and at most %d plain pieces", test, counts, maxCount)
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
		for _, shape := range []panelShape{{profile, "json", true, false}, {profile, "json", false, false}, {profile, "json", true, true}, {profile, "compact", true, false}} {
			b.Run(fmt.Sprintf("%s/%s/local=%t/gzip=%t", profile, shape.format, shape.isLocal, shape.isCompressed), func(b *testing.B) {
				_, printPanel, seriesCount := preparePanel(b, shape)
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
