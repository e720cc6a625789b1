package poller

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyAQueueOnAShortPathLimitsTheSendBuffer(t *testing.T) {
	for name, test := range map[string]struct {
		leastMicroseconds, recentMicroseconds uint32
		expected                              bool
	}{
		"idle local network":      {100, 300, false},
		"congested local network": {3000, 30_000, true},
		"congested distant path":  {40_000, 200_000, false},
		"no sample yet":           {1<<32 - 1, 0, false},
	} {
		if actual := hasNearbyQueue(&unix.TCPInfo{Min_rtt: test.leastMicroseconds, Rtt: test.recentMicroseconds}); actual != test.expected {
			t.Errorf("%s: hasNearbyQueue = %v, expected %v", name, actual, test.expected)
		}
	}
}
