package promapi

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

func TestDirectionFunctions(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 2})
	for turbine, values := range map[string][]float64{"t1": {100, 359, 1}, "t2": {100, 10, 30}, "t3": {100, 90, 270}} {
		for index, value := range values {
			for _, name := range []string{"wind_direction", "Wa_avg", "yaw_motor_current", "bidirectional_flow"} {
				writeReading(cluster, labels.FromStrings("__name__", name, "turbine", turbine), int64(index)*60e9, row.FloatValue(value))
			}
		}
	}
	engine := NewEngine(cluster.Services[0])
	for expression, expected := range map[string]string{
		`direction_over_time(wind_direction{turbine="t1"}[2m])`:     `{turbine="t1"} => 0 @[120000]`,
		`direction_over_time(Wa_avg{turbine="t2"}[2m])`:             `{turbine="t2"} => 20 @[120000]`,
		`direction_over_time(Wa_avg{turbine="t3"}[2m])`:             `{turbine="t3"} => NaN @[120000]`,
		`direction_over_time(Wa_avg{turbine="t2"}[1m] offset 1m)`:   `{turbine="t2"} => 10 @[120000]`,
		`count(direction_over_time({turbine="t1"}[2m]))`:            `{} => 2 @[120000]`,
		`circular_mean(direction_over_time(wind_direction[2m]))`:    `{} => 10 @[120000]`,
		`circular_mean(direction_over_time(yaw_motor_current[2m]))`: ``,
		`direction_over_time(Wa_avg[2m:1m])`:                        `direction_over_time expects a plain range selector, such as wind_direction[10m]`,
	} {
		result := executeRequest(t, engine, Request{Expression: expression, Start: time.Unix(120, 0), Directions: `["Wa_avg"]`})
		if actual := strings.TrimSpace(result.String()); actual != expected {
			t.Errorf("%s = %s, expected %s", expression, actual, expected)
		}
	}
}

func TestEveryDirectionNameKeepsItsMeanAfterExpiry(t *testing.T) {
	directions := strings.Fields("nacelle_position NacellePos nacelle_angle WindDir WindDirAvg DirAvg wind_dir WIND_DIR wind_direction yaw NacelleYaw azimuth")
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for _, name := range append(strings.Fields("yaw_motor_current bidirectional_flow yaw_positive_limit nadir dirt DIRT nacelle_temperature"), directions...) {
		for index, value := range []float64{350, 30} {
			writeReading(cluster, labels.FromStrings("__name__", name, "turbine", "t1", "name", name), int64(index+1)*1e9, row.FloatValue(value))
		}
	}
	cluster.ApplyEverywhere(store.EncodeRetention(day.Nanoseconds(), math.MinInt64))
	cluster.Compact()
	result := executeRequest(t, NewEngine(cluster.Services[0]), Request{Expression: `direction_over_time({turbine="t1"}[10m])`, Start: time.Unix(600, 0)})
	vector, err := result.Vector()
	if err != nil || len(vector) != len(directions) || slices.ContainsFunc(vector, func(sample promql.Sample) bool {
		return !slices.Contains(directions, sample.Metric.Get("name")) || !areClose(sample.F, 10, 1e-8)
	}) {
		t.Errorf("actual %v (%v), expected 10 for each of %v", vector, err, directions)
	}
}
