package format

import (
	"strings"
	"testing"
	"time"
)

func TestConvertCSVTimes(t *testing.T) {
	zone := time.FixedZone("", 7200)
	const readings = "turbine,timestamp,end,note\nt1,1,5,\"x\r\n\"\"y\"\n"
	for _, test := range []struct {
		input    string
		hasEnds  bool
		expected string
	}{
		{readings, false, "turbine,timestamp,end,note\nt1,1970-01-01T02:00:00.000000001+02:00,5,\"x\r\n\"\"y\"\n"},
		{"__name__,timestamp,end\np,1,2000000000\n", true, "__name__,timestamp,end\np,1970-01-01T02:00:00.000000001+02:00,1970-01-01T02:00:02+02:00\n"},
		{"id,timestamp,a_end,b_end\n7,0,,0\n", true, "id,timestamp,a_end,b_end\n7,1970-01-01T02:00:00+02:00,,1970-01-01T02:00:00+02:00\n"},
	} {
		var actual strings.Builder
		if err := ConvertCSVTimes(&actual, strings.NewReader(test.input), zone, test.hasEnds); err != nil || actual.String() != test.expected {
			t.Errorf("%q with hasEnds = %v: actual %q, %v; expected %q", test.input, test.hasEnds, actual.String(), err, test.expected)
		}
	}
	if err := ConvertCSVTimes(&strings.Builder{}, strings.NewReader(readings[:len(readings)-2]), zone, false); err == nil {
		t.Error("a truncated result gave no error")
	}
}
