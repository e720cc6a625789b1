package diskspace

import "testing"

func TestForecastFollowsTheLastHour(t *testing.T) {
	const gibibyte = 1 << 30
	var forecast Forecast
	spareBytes := int64(100 * gibibyte)
	// Merges take a GiB for a minute in every five.
	addSamples := func(count int, bytesPerSecond int64) {
		for index := range count {
			spareBytes -= bytesPerSecond * int64(sampleInterval.Seconds())
			if index%30 >= 12 && index%30 < 18 {
				forecast.addSample(spareBytes - gibibyte)
			} else {
				forecast.addSample(spareBytes)
			}
		}
	}
	requireSeconds := func(description string, expected int64) {
		t.Helper()
		if actual := forecast.GetSecondsUntilFull(); actual < expected*95/100 || actual > expected*105/100 {
			t.Errorf("%s: %d seconds, expected %d", description, actual, expected)
		}
	}
	addSamples(minSampleCount-1, 1<<20)
	requireSeconds("after a start", 0)
	addSamples(maxSampleCount, 1<<20)
	requireSeconds("at 1 MiB/s", spareBytes>>20)
	addSamples(maxSampleCount, 4<<20)
	requireSeconds("at 4 MiB/s", spareBytes>>22)
	addSamples(maxSampleCount, -1<<20)
	requireSeconds("while space is freed", 0)
	forecast.addSample(-1)
	if actual := forecast.GetSecondsUntilFull(); actual != 1 {
		t.Errorf("a full volume has %d seconds, expected 1", actual)
	}
}
