package load

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"golang.org/x/sync/errgroup"
)

// Verify compares what one node returns with what a finished load wrote: count,
// sum, minimum and maximum per turbine and hour over all readings; and for one
// turbine in each of up to four farms, every reading and every aggregate function.
//
// The error wraps apiclient.ErrUnavailable only if no answer was wrong.
func (l *Load) Verify(baseURL string, isFollower bool) error {
	errs := make([]error, len(l.farms))
	var group errgroup.Group
	group.SetLimit(4)
	for index, farm := range l.farms {
		group.Go(func() error {
			errs[index] = l.verifyTotals(baseURL, isFollower, farm)
			if errs[index] == nil && index < 4 {
				errs[index] = l.verifyTurbine(baseURL, isFollower, farm, index%l.options.TurbinesPerFarm)
			}
			return errs[index]
		})
	}
	firstErr := group.Wait()
	for _, err := range errs {
		if err != nil && !errors.Is(err, apiclient.ErrUnavailable) {
			return fmt.Errorf("%s (follower=%t): %w", baseURL, isFollower, err)
		}
	}
	return firstErr
}

func (l *Load) verifyTotals(baseURL string, isFollower bool, farm *farm) error {
	response, err := l.readClient.ReadAggregate(baseURL, apiclient.Query{
		Selector:   fmt.Sprintf(`{farm=%q}`, l.formatFarm(farm)),
		IsFollower: isFollower,
		Parameters: url.Values{"step": {"1h"}, "functions": {"count,sum,min,max"}, "group_by": {"turbine"}},
	})
	if err != nil {
		return err
	}
	for turbine := range l.options.TurbinesPerFarm {
		expected := farm.aggregate(turbine, 0, l.options.Fields, time.Hour)
		expected.Mean, expected.Stddev, expected.First, expected.Last = nil, nil, nil, nil
		if err := compareAggregates(response, "turbine", l.formatTurbine(farm, turbine), expected); err != nil {
			return err
		}
	}
	return nil
}

func (l *Load) verifyTurbine(baseURL string, isFollower bool, farm *farm, turbine int) error {
	query := apiclient.Query{
		Selector:   fmt.Sprintf(`{farm=%q,turbine=%q}`, l.formatFarm(farm), l.formatTurbine(farm, turbine)),
		IsFollower: isFollower,
	}
	readings, err := l.readClient.ReadReadings(baseURL, query)
	if err != nil {
		return err
	}
	if err := l.compareReadings(readings, farm, turbine); err != nil {
		return fmt.Errorf("%s: %w", query.Selector, err)
	}
	// Rollups can serve the first two steps but not the third.
	for _, step := range []time.Duration{10 * time.Minute, 24 * time.Hour, 77 * time.Second} {
		if step%(10*time.Minute) != 0 {
			query.Start = time.Unix(0, 0) // Such a step is refused below a retention floor.
		}
		query.Parameters = url.Values{"step": {fmt.Sprintf("%.0fs", step.Seconds())}, "functions": {"count,sum,min,max,mean,stddev,first,last"}}
		response, err := l.readClient.ReadAggregate(baseURL, query)
		if err != nil {
			return err
		}
		for field := range l.options.Fields {
			if err := compareAggregates(response, "__name__", "s"+strconv.Itoa(field), farm.aggregate(turbine, field, field+1, step)); err != nil {
				return fmt.Errorf("%s by %v: %w", query.Selector, step, err)
			}
		}
	}
	return nil
}

func (l *Load) compareReadings(readings []apiclient.Reading, farm *farm, turbine int) error {
	byField := map[string][]apiclient.Reading{}
	for _, reading := range readings {
		byField[reading.Field] = append(byField[reading.Field], reading)
	}
	expectedCount := 0
	for field := range l.options.Fields {
		remaining := byField["s"+strconv.Itoa(field)]
		for tick := range farm.versions {
			if farm.versions[tick][turbine] == 0 {
				continue
			}
			quarters, timestamp := farm.computeQuarters(tick, turbine, field), getTickTime(tick).UnixNano()
			var expected any = float64(quarters) / 4
			if isIntegerField(field) {
				expected = quarters / 4
			}
			if len(remaining) == 0 || remaining[0].Timestamp != timestamp || remaining[0].Value != expected {
				return fmt.Errorf("next reading of s%d is %v, expected %v at %d", field, remaining[:min(1, len(remaining))], expected, timestamp)
			}
			remaining = remaining[1:]
			expectedCount++
		}
	}
	if len(readings) != expectedCount {
		return fmt.Errorf("%d readings, expected %d", len(readings), expectedCount)
	}
	return nil
}

// aggregate computes every function over the fields [firstField, endField) of a turbine.
func (f *farm) aggregate(turbine, firstField, endField int, step time.Duration) apiclient.AggregateSeries {
	var series apiclient.AggregateSeries
	var values []float64
	finishBucket := func() {
		if len(values) == 0 {
			return
		}
		count, sum, squaredDeviations := float64(len(values)), 0.0, 0.0
		for _, value := range values {
			sum += value
		}
		for _, value := range values {
			squaredDeviations += (value - sum/count) * (value - sum/count)
		}
		series.Count, series.Sum = append(series.Count, count), append(series.Sum, sum)
		series.Min, series.Max = append(series.Min, slices.Min(values)), append(series.Max, slices.Max(values))
		series.Mean, series.Stddev = append(series.Mean, sum/count), append(series.Stddev, math.Sqrt(squaredDeviations/count))
		series.First, series.Last = append(series.First, values[0]), append(series.Last, values[len(values)-1])
		values = values[:0]
	}
	for tick := range f.versions {
		if f.versions[tick][turbine] == 0 {
			continue
		}
		bucket := getTickTime(tick).UnixNano() / int64(step) * int64(step)
		if count := len(series.Timestamps); count == 0 || series.Timestamps[count-1] != bucket {
			finishBucket()
			series.Timestamps = append(series.Timestamps, bucket)
		}
		for field := firstField; field < endField; field++ {
			values = append(values, float64(f.computeQuarters(tick, turbine, field))/4)
		}
	}
	finishBucket()
	return series
}

// compareAggregates compares expected with the series of response that has the label value.
func compareAggregates(response []apiclient.AggregateSeries, label, value string, expected apiclient.AggregateSeries) error {
	var actual apiclient.AggregateSeries
	if index := slices.IndexFunc(response, func(series apiclient.AggregateSeries) bool { return series.Labels[label] == value }); index >= 0 {
		actual = response[index]
	}
	if !slices.Equal(actual.Timestamps, expected.Timestamps) {
		return fmt.Errorf("%s=%s has buckets %v, expected %v", label, value, actual.Timestamps, expected.Timestamps)
	}
	for _, function := range []struct {
		name             string
		actual, expected []float64
		tolerance        float64
	}{
		{"count", actual.Count, expected.Count, 0},
		{"sum", actual.Sum, expected.Sum, 0},
		{"min", actual.Min, expected.Min, 0},
		{"max", actual.Max, expected.Max, 0},
		{"first", actual.First, expected.First, 0},
		{"last", actual.Last, expected.Last, 0},
		{"mean", actual.Mean, expected.Mean, 1e-8},
		{"stddev", actual.Stddev, expected.Stddev, 1e-8},
	} {
		if !slices.EqualFunc(function.actual, function.expected, func(a, b float64) bool { return math.Abs(a-b) <= function.tolerance }) {
			return fmt.Errorf("%s=%s has %s %v, expected %v", label, value, function.name, function.actual, function.expected)
		}
	}
	return nil
}

// VerifyAllNodes runs Verify with leader reads, which may be unavailable until
// the timeout but never wrong, and then with follower reads on each node, which
// may lag until the timeout.
func (l *Load) VerifyAllNodes(urls []string, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	verifyUntilDeadline := func(baseURL string, isFollower bool) error {
		for {
			err := l.Verify(baseURL, isFollower)
			if err == nil || time.Now().After(deadline) || !isFollower && !errors.Is(err, apiclient.ErrUnavailable) {
				return err
			}
			time.Sleep(200 * time.Millisecond)
		}
	}
	if err := verifyUntilDeadline(urls[0], false); err != nil {
		return err
	}
	for _, baseURL := range urls {
		if err := verifyUntilDeadline(baseURL, true); err != nil {
			return err
		}
	}
	return nil
}
