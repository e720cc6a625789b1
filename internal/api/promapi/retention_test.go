package promapi

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// TestExpiredReadingsNeverGivePartialAnswer requires the answer of the engine on all readings, or a refusal.
func TestExpiredReadingsNeverGivePartialAnswer(t *testing.T) {
	f := newFixture(t, 1)
	f.buildModel()
	f.cluster.ApplyEverywhere(store.EncodeRetention(f.origin.Add(3*day).UnixNano(), math.MinInt64))
	f.cluster.Compact()
	engine := NewEngine(f.cluster.Services[0])
	for _, expression := range []string{
		`increase(speed[3d])`, `sum(rate(speed[3d]))`, `quantile_over_time(0.5, speed[3d])`, `first_over_time(speed[3d])`,
		`avg_over_time(speed[3d:1h])`, `avg_over_time(speed[3d:1h] @ end())`, `max_over_time(rate(speed[1h])[3d:1h])`,
		`speed[3d]`, `speed offset 2d`, `avg(speed offset 2d)`, `absent_over_time(speed[1d] offset 2d)`,
		`double_exponential_smoothing(speed[3d], 0.5, 0.5)`,
	} {
		for _, step := range []time.Duration{0, time.Hour} {
			if step > 0 && expression == `speed[3d]` {
				continue
			}
			start := f.origin.Add(4 * day)
			request := Request{Expression: expression, Start: start, End: start.Add(2 * time.Hour), Step: step, AcceptsSourceVector: true}
			if !errors.Is(executeRequest(t, engine, request).Err, query.ErrInvalid) {
				request.AcceptsSourceVector = false
				f.compareRequest(t, request)
			}
		}
	}
	if f.compareRequest(t, Request{Expression: `increase(speed[1d])`, Start: f.origin.Add(4 * day)}) == 0 {
		t.Error("a window above the readings floor has no points")
	}
}

// TestWindowsAreRoundedBelowTheFloor computes each expected value from the readings, with the documented edges.
func TestWindowsAreRoundedBelowTheFloor(t *testing.T) {
	t.Run("no reading on an edge", func(t *testing.T) { checkRoundedWindows(t, 1, 70) })
	t.Run("some readings on edges", func(t *testing.T) { checkRoundedWindows(t, 0, 75) })
	t.Run("all readings on edges", func(t *testing.T) { checkRoundedWindows(t, 0, 600) })
}

func checkRoundedWindows(t *testing.T, firstSecond, period int64) {
	const floor, rollupSeconds = 86400, 600
	computeValue := func(second int64) float64 { return float64((350 + second*second/period%23) % 360) }
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 2})
	for second := firstSecond; second < 2*floor; second += period {
		writeReading(cluster, labels.FromStrings("__name__", "wind_dir", "turbine", "t1"), second*1e9, row.FloatValue(computeValue(second)))
	}
	floors := store.Floors{Readings: floor * 1e9, Rollups: math.MinInt64}
	cluster.Compact()
	cluster.ApplyEverywhere(store.EncodeRetention(floors.Readings, floors.Rollups))
	cluster.Compact()
	engine := NewEngine(cluster.Services[0])
	computeMean := func(values []float64, convert func(float64) float64) (mean float64) {
		for _, value := range values {
			mean += convert(value) / float64(len(values))
		}
		return mean
	}
	for format, reduce := range map[string]func([]float64) float64{
		"avg_over_time(%s)":      func(values []float64) float64 { return computeMean(values, math.Abs) },
		"max(max_over_time(%s))": slices.Max[[]float64],
		"min_over_time(%s)":      slices.Min[[]float64],
		"last_over_time(%s)":     func(values []float64) float64 { return values[len(values)-1] },
		"direction_over_time(%s)": func(values []float64) float64 {
			sine := computeMean(values, func(degrees float64) float64 { return math.Sin(degrees * math.Pi / 180) })
			cosine := computeMean(values, func(degrees float64) float64 { return math.Cos(degrees * math.Pi / 180) })
			return math.Mod(math.Round(math.Atan2(sine, cosine)*180e9/math.Pi)/1e9+360, 360)
		},
	} {
		for _, test := range []struct{ start, step, count, length int64 }{
			{floor - 7200, 60, 200, 60}, {floor - 7200, 900, 20, 900}, {floor - 7013, 900, 20, 3000}, {floor - 7013, 1200, 20, 1200},
			{floor - 7200, 1200, 20, 3600}, {floor + 437, 0, 1, 50_000}, {floor - 437, 0, 1, 900}, {floor - 437, 0, 1, 20},
			{floor + 300, 0, 1, 900}, {floor + 1200, 0, 1, 3600}, {floor - 600, 0, 1, 600}, {floor - 3600, 600, 12, 600},
			{floor, 900, 3, 600},
		} {
			var expected []promql.FPoint
			isRounded := false
			for index := range test.count {
				instant := test.start + index*test.step
				start, end := instant-test.length, instant
				if start < floor {
					start -= start % rollupSeconds
				}
				if end < floor && end%rollupSeconds != 0 {
					end -= end % rollupSeconds
					if !strings.HasPrefix(format, "last") {
						end += rollupSeconds
					}
				}
				isRounded = isRounded || start != instant-test.length || end != instant
				var values []float64
				for second := start + 1; second <= end; second++ {
					if second%period == firstSecond {
						values = append(values, computeValue(second))
					}
				}
				if len(values) > 0 {
					expected = append(expected, promql.FPoint{T: instant * 1000, F: reduce(values)})
				}
			}
			result := executeRequest(t, engine, Request{
				Expression: fmt.Sprintf(format, fmt.Sprintf("wind_dir[%ds]", test.length)), Floors: floors, Start: time.Unix(test.start, 0),
				End: time.Unix(test.start+(test.count-1)*test.step, 0), Step: time.Duration(max(1, test.step)) * time.Second,
			})
			matrix, err := result.Matrix()
			var actual []promql.FPoint
			for _, series := range matrix {
				actual = append(actual, series.Floats...)
			}
			if err != nil || len(matrix) > 1 || !slices.EqualFunc(actual, expected, func(a, b promql.FPoint) bool { return a.T == b.T && areClose(a.F, b.F, 1e-8) }) {
				t.Errorf("%s %+v = %v (%v), expected %v", format, test, actual, err, expected)
			}
			if isRounded != (len(result.Warnings) > 0) {
				t.Errorf("%s %+v has the warnings %v, expected one only if an edge is rounded", format, test, result.Warnings)
			}
		}
	}
	for _, expression := range []string{"sum_over_time(wind_dir[1m])", "count_over_time(wind_dir[1m])", "wind_dir"} {
		if result := executeRequest(t, engine, Request{Expression: expression, Floors: floors, Start: time.Unix(6000, 0)}); !errors.Is(result.Err, query.ErrInvalid) {
			t.Errorf("%s = %v, expected a refusal", expression, result)
		}
	}
}

// Each series without a valid le label has a warning of its own, and an answer lists only some warnings.
func TestOtherWarningsDoNotDisplaceThatOfRounding(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for index := range 20 * maxAnnotations {
		writeReading(cluster, labels.FromStrings("__name__", "load", "le", fmt.Sprint("x", index)), 1e9, row.FloatValue(1))
	}
	floors := store.Floors{Readings: day.Nanoseconds(), Rollups: math.MinInt64}
	cluster.ApplyEverywhere(store.EncodeRetention(floors.Readings, floors.Rollups))
	const expression = `histogram_quantile(0.5, max_over_time(load[1m])) or max(max_over_time(load[1m]))`
	result := executeRequest(t, NewEngine(cluster.Services[0]), Request{Expression: expression, Floors: floors, Start: time.Unix(300, 0)})
	warnings, _ := FormatAnnotations(result.Warnings, expression)
	if result.Err != nil || len(result.Warnings) <= maxAnnotations || strings.Count(strings.Join(warnings, "\n"), "are rounded") != 1 {
		t.Errorf("actual %q of %d warnings (%v), expected that of rounding among many", warnings, len(result.Warnings), result.Err)
	}
}
