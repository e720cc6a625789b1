package knownissue

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Error(...any) { r.hasFailed = true }

func TestMarksDecideWhetherTheTestFails(t *testing.T) {
	broken := errors.New("the promise is broken")
	for _, test := range []struct {
		name, mode string
		mark       func(testing.TB, error)
		result     error
		expected   bool
	}{
		{"an expected failure", "", ExpectFailure, broken, false},
		{"an unexpected pass", "", ExpectFailure, nil, true},
		{"an allowed failure", "", AllowFailure, broken, false},
		{"an allowed pass", "", AllowFailure, nil, false},
		{"a strict expected failure", "fail", ExpectFailure, broken, true},
		{"a strict allowed failure", "fail", AllowFailure, broken, true},
		{"a strict pass", "fail", ExpectFailure, nil, false},
	} {
		t.Setenv("SENSORLOG_TEST_KNOWN_ISSUES", test.mode)
		recorder := &failureRecorder{TB: t}
		test.mark(recorder, test.result)
		if recorder.hasFailed != test.expected {
			t.Errorf("%s: hasFailed = %v, expected %v", test.name, recorder.hasFailed, test.expected)
		}
	}
}
