package aggregate

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func makeLocator(t *testing.T, bucketing Bucketing) *bucketLocator {
	location, err := loadZone(bucketing.Zone)
	if err != nil {
		t.Fatal(err)
	}
	return &bucketLocator{Bucketing: bucketing, location: location}
}

func TestCalendarBuckets(t *testing.T) {
	for _, test := range []struct {
		unit                 CalendarUnit
		zone, instant, start string
		hours                float64
	}{
		{CalendarDay, "Europe/Paris", "2024-03-31T12:00:00Z", "2024-03-31T00:00:00+01:00", 23},
		{CalendarDay, "Europe/Paris", "2024-10-27T22:59:59Z", "2024-10-27T00:00:00+02:00", 25},
		{CalendarDay, "America/Sao_Paulo", "2017-10-15T12:00:00Z", "2017-10-15T01:00:00-02:00", 23},     // Midnight is skipped.
		{CalendarDay, "America/Havana", "2023-11-05T00:30:00-05:00", "2023-11-05T00:00:00-04:00", 25},   // Midnight is repeated.
		{CalendarDay, "America/St_Johns", "2006-10-28T23:30:00-03:30", "2006-10-29T00:00:00-02:30", 25}, // Set back across midnight.
		{CalendarDay, "Pacific/Apia", "2011-12-29T12:00:00-10:00", "2011-12-29T00:00:00-10:00", 24},     // The next date is skipped.
		{CalendarWeek, "", "2024-03-03T23:00:00Z", "2024-02-26T00:00:00Z", 168},
		{CalendarMonth, "Asia/Kathmandu", "2024-02-10T00:00:00Z", "2024-02-01T00:00:00+05:45", 29 * 24},
		{CalendarYear, "Europe/Paris", "2023-12-31T23:30:00Z", "2024-01-01T00:00:00+01:00", 366 * 24},
	} {
		instant, _ := time.Parse(time.RFC3339, test.instant)
		start, _ := time.Parse(time.RFC3339, test.start)
		bucket := makeLocator(t, Bucketing{Calendar: test.unit, Zone: test.zone}).locate(instant.UnixNano())
		if hours := time.Duration(bucket.Max + 1 - bucket.Min).Hours(); bucket.Min != start.UnixNano() || hours != test.hours {
			t.Errorf("%+v: the bucket starts at %v and lasts %v hours", test, time.Unix(0, bucket.Min).UTC(), hours)
		}
	}
}

func TestBucketsPartitionTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, bucketing := range []Bucketing{
		{Step: 1}, {Step: 7e9, Offset: -3}, {Step: math.MaxInt64, Offset: math.MinInt64},
		{Calendar: CalendarDay, Zone: "America/Havana"}, {Calendar: CalendarWeek, Zone: "Australia/Lord_Howe"}, {Calendar: CalendarYear, Zone: "Europe/Paris"},
	} {
		locator := makeLocator(t, bucketing)
		timestamps := []int64{math.MinInt64, -1, 0, math.MaxInt64}
		for range 3000 {
			timestamps = append(timestamps, int64(random.Uint64()))
		}
		for _, timestamp := range timestamps {
			bucket := locator.locate(timestamp)
			if !bucket.Contains(timestamp) || locator.locate(bucket.Min) != bucket || locator.locate(bucket.Max) != bucket ||
				bucket.Max < math.MaxInt64 && locator.locate(bucket.Max+1).Min != bucket.Max+1 {
				t.Fatalf("%+v: bucket %v of timestamp %d is not part of a partition", bucketing, bucket, timestamp)
			}
		}
	}
}

func TestCircularMean(t *testing.T) {
	for _, test := range [][3]float64{{359, 1, 0}, {350, 20, 5}, {90, 90, 90}, {-10, 330, 340}, {170, 190, 180}, {0, 180, math.NaN()}} {
		var bucket Bucket
		bucket.Count = 2
		bucket.addDirection(test[0])
		bucket.addDirection(test[1])
		if actual, ok := bucket.computeDirection(); ok == math.IsNaN(test[2]) || ok && math.Float64bits(actual) != math.Float64bits(test[2]) {
			t.Errorf("mean of %v and %v = %v, %v, expected %v", test[0], test[1], actual, ok, test[2])
		}
	}
}
