package pacing

import (
	"testing"
	"time"
)

func TestResizeWindow(t *testing.T) {
	policy := Policy{MinBytes: 100, TargetDuration: 4 * time.Second}
	for name, test := range map[string]struct {
		transferredBytes, expected int64
		elapsed                    time.Duration
	}{
		"growth to the target duration": {1000, 2000, 2 * time.Second},
		"bounded growth":                {1000, 8000, 0},
		"small quick transfer":          {10, 1000, time.Second},
		"slow transfer":                 {1000, 500, 8 * time.Second},
		"slow transfer above window":    {8000, 1000, 8 * time.Second},
		"minimum":                       {1000, 100, time.Hour},
	} {
		if actual := policy.ResizeWindow(1000, test.transferredBytes, test.elapsed); actual != test.expected {
			t.Errorf("%s: window is %d bytes, expected %d", name, actual, test.expected)
		}
	}
}
