package replica

import "testing"

func TestOnlyASlowFileCheckOfThePresentEpochIsReused(t *testing.T) {
	const endTick = 1000
	for name, test := range map[string]struct {
		durationTicks, ageTicks uint64
		epoch                   uint32
		expected                bool
	}{
		"slow":                     {quickVerificationTicks, 1, 0, true},
		"quick":                    {quickVerificationTicks - 1, 0, 0, false},
		"expired":                  {quickVerificationTicks, verificationTicks, 0, false},
		"before a forced recovery": {quickVerificationTicks, 1, 1, false},
	} {
		state := fileVerification{startTick: endTick - test.durationTicks, endTick: endTick}
		if actual := state.isReusable(endTick+test.ageTicks, test.epoch); actual != test.expected {
			t.Errorf("%s: isReusable = %t, expected %t", name, actual, test.expected)
		}
	}
}
