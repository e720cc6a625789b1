package replica

import (
	"testing"
	"time"
)

func TestStepDelayGrowsWithWritersWithinBatchDelay(t *testing.T) {
	for _, test := range []struct {
		writerCount        int
		maxDelay, expected time.Duration
	}{
		{2, 24 * time.Millisecond, time.Millisecond},
		{10, 24 * time.Millisecond, 2 * time.Millisecond},
		{300, 24 * time.Millisecond, 4 * time.Millisecond},
		{300, 3 * time.Millisecond, time.Millisecond},
		{300, 0, 0},
	} {
		if actual := computeStepDelay(test.writerCount, test.maxDelay); actual != test.expected {
			t.Errorf("computeStepDelay(%d, %v) = %v, expected %v", test.writerCount, test.maxDelay, actual, test.expected)
		}
	}
}

func TestRemoteIntervalGrowsOnlyWithDenseTraffic(t *testing.T) {
	for _, test := range []struct {
		peerCount, coreCount int
		partsPerSecond       float64
		maxDelay, expected   time.Duration
	}{
		{100, 1, 500, 25 * time.Millisecond, 3 * time.Millisecond},
		{4, 1, 1e5, 25 * time.Millisecond, 20 * time.Millisecond},
		{4, 5, 1e5, 25 * time.Millisecond, 4 * time.Millisecond},
		{100, 1, 1e5, 25 * time.Millisecond, 50 * time.Millisecond},
		{100, 1, 1e5, 0, 0},
	} {
		if actual := computeRemoteInterval(test.peerCount, test.partsPerSecond, test.coreCount, test.maxDelay); actual != test.expected {
			t.Errorf("%+v: interval is %v", test, actual)
		}
	}
}
