package system

import (
	"encoding/csv"
	"fmt"
	"maps"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	influxdb2 "github.com/influxdata/influxdb-client-go/v2"
	"github.com/influxdata/influxdb-client-go/v2/api/write"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

type readingKey struct {
	turbine, field string
	timestamp      int64
}

// readLaHauteBorne returns the file's rows as points, and the bits of the last value of each reading.
func readLaHauteBorne(t *testing.T) ([]*write.Point, map[readingKey]uint64) {
	directory := os.Getenv("SENSORLOG_TEST_DATA")
	if directory == "" {
		t.Skip("SENSORLOG_TEST_DATA does not name the directory of lahauteborne_2014_spring.csv")
	}
	file, err := os.Open(filepath.Join(directory, "lahauteborne_2014_spring.csv"))
	requireNoError(t, err)
	defer func() { _ = file.Close() }()
	records, err := csv.NewReader(file).ReadAll()
	requireNoError(t, err)
	var points []*write.Point
	expected := map[readingKey]uint64{}
	for _, record := range records[1:] {
		timestamp, err := time.Parse(time.RFC3339, record[1])
		requireNoError(t, err)
		point := influxdb2.NewPointWithMeasurement("scada").AddTag("turbine", record[0]).SetTime(timestamp)
		for column := 2; column < len(record); column++ {
			if record[column] == "" {
				continue
			}
			value, err := strconv.ParseFloat(record[column], 64)
			requireNoError(t, err)
			point.AddField(records[0][column], value)
			expected[readingKey{record[0], records[0][column], timestamp.UnixNano()}] = math.Float64bits(value)
		}
		if len(point.FieldList()) > 0 {
			points = append(points, point)
		}
	}
	return points, expected
}

func requireLaHauteBorne(t *testing.T, node *harness.Node, expected map[readingKey]uint64) {
	t.Helper()
	readings, err := client.ReadReadings(node.URL, apiclient.Query{Selector: `{_bucket="engie",_measurement="scada"}`})
	requireNoError(t, err)
	actual, series := map[readingKey]uint64{}, map[readingKey]bool{}
	for _, reading := range readings {
		value, isFloat := reading.Value.(float64)
		if !isFloat {
			t.Fatalf("%+v has type %T, expected float64", reading, reading.Value)
		}
		actual[readingKey{reading.Tags["turbine"], reading.Field, reading.Timestamp}] = math.Float64bits(value)
		series[readingKey{turbine: reading.Tags["turbine"], field: reading.Field}] = true
	}
	if len(readings) != 136_773 || len(series) != 28 || !maps.Equal(actual, expected) {
		t.Fatalf("%s returned %d readings in %d series, expected the file's 136773 in 28, bit for bit", node.Name, len(readings), len(series))
	}
	// The file holds this time twice, because of a change to daylight saving time.
	duplicated := readingKey{"R80711", "P_avg", time.Date(2014, time.March, 30, 1, 0, 0, 0, time.UTC).UnixNano()}
	if value := math.Float64frombits(actual[duplicated]); value != 172.61 {
		t.Errorf("%v = %v, expected 172.61", duplicated, value)
	}
	response, err := client.ReadAggregate(node.URL, apiclient.Query{Selector: `P_avg{turbine="R80711"}`, Parameters: url.Values{"functions": {"count,min,max"}}})
	requireNoError(t, err)
	if len(response) != 1 || fmt.Sprint(response[0].Count, response[0].Min, response[0].Max) != "[4881] [-16.629998999999998] [1884.28]" {
		t.Errorf("aggregate = %+v, expected count 4881, min -16.629998999999998 and max 1884.28", response)
	}
}

func TestInfluxDBClientDataSurvivesKillOfAllNodes(t *testing.T) {
	points, expected := readLaHauteBorne(t)
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 120})
	influxClient := influxdb2.NewClient(cluster.Nodes[0].URL, "")
	defer influxClient.Close()
	if isReachable, err := influxClient.Ping(t.Context()); !isReachable {
		t.Fatalf("Ping: %v", err)
	}
	for batch := range slices.Chunk(points, 5000) {
		requireNoError(t, influxClient.WriteAPIBlocking("wind", "engie").WritePoint(t.Context(), batch...))
	}
	requireLaHauteBorne(t, cluster.Nodes[1], expected)

	for _, stopNode := range []func(*harness.Node){(*harness.Node).Kill, (*harness.Node).PowerOff} {
		cluster.KillAll()
		for _, node := range cluster.Nodes {
			stopNode(node)
		}
		cluster.StartStoppedNodes()
		cluster.WaitUntilReady()
		for _, node := range cluster.Nodes {
			requireLaHauteBorne(t, node, expected)
		}
	}
}
