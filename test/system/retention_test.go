package system

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// The expiring series have one reading in July of each year. Everything else
// that the workloads write is newer, so the floors remove nothing of theirs.
const (
	firstExpiringYear, endExpiringYear = 1890, 1968
	expiringSeriesCount                = 16
	// extraRollupYears is how much longer rollups are kept than readings.
	extraRollupYears = 10
)

var floorYears = []int{1910, 1935, 1960}

func getExpiringTime(year int) int64 {
	return time.Date(year, time.July, 1, 0, 0, 0, 0, time.UTC).UnixNano()
}

func writeExpiringReadings(cluster *harness.Cluster) {
	request := apiclient.WriteRequest{BatchID: "expiring"}
	for turbine := range expiringSeriesCount {
		for year := firstExpiringYear; year < endExpiringYear; year++ {
			request.Body = fmt.Appendf(request.Body, "expiring,turbine=t%d year=%d %d\n", turbine, year, getExpiringTime(year))
		}
	}
	authorized := cluster.Credentials.NewClient(harness.Timeout)
	cluster.WaitUntil("the expiring readings are acknowledged", func() error {
		if result := authorized.Write(cluster.Nodes[0].URL, request); result.Status != http.StatusNoContent {
			return fmt.Errorf("the result is %+v", result)
		}
		return nil
	})
}

// formatRetentionCommand returns the arguments that move the readings floor to about the start of floorYear.
func formatRetentionCommand(floorYear int) []string {
	formatPeriod := func(year int) string {
		return fmt.Sprintf("%.0fd", time.Since(time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC)).Hours()/24)
	}
	return []string{"retention", "set", "--readings", formatPeriod(floorYear), "--rollups", formatPeriod(floorYear - extraRollupYears), "--confirm"}
}

// requireRetainedReadings requires every node to return exactly the readings and rollups above the floors.
func requireRetainedReadings(cluster *harness.Cluster, floorYear int) {
	var expected []float64
	for year := floorYear - extraRollupYears; year < endExpiringYear; year++ {
		expected = append(expected, float64(year))
	}
	authorized := cluster.Credentials.NewClient(harness.Timeout)
	for _, node := range cluster.Nodes {
		for turbine := range expiringSeriesCount {
			query := apiclient.Query{Selector: fmt.Sprintf(`year{turbine="t%d"}`, turbine), IsFollower: true}
			cluster.WaitUntil(node.Name+" applies the floors to "+query.Selector, func() error {
				readings, err := authorized.ReadReadings(node.URL, query)
				if !slices.EqualFunc(readings, expected[extraRollupYears:], func(reading apiclient.Reading, year float64) bool { return reading.Value == year }) {
					return fmt.Errorf("readings %v with error %w, expected %v", readings, err, expected[extraRollupYears:])
				}
				daily := query
				daily.Parameters = url.Values{"step": {"1d"}, "functions": {"sum"}}
				series, err := authorized.ReadAggregate(node.URL, daily)
				if len(series) != 1 || !slices.Equal(series[0].Sum, expected) {
					return fmt.Errorf("daily sums %v with error %w, expected %v", series, err, expected)
				}
				return nil
			})
		}
	}
}
