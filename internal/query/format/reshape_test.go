package format

import (
	"strings"
	"testing"
	"time"
)

func TestReshapeCSV(t *testing.T) {
	zone := time.FixedZone("", 7200)
	const readings = "__name__,turbine,timestamp,value,type\n" +
		"wind,t2,1000000000,7,float\npower,t1,2000000000,1.5,float\n\"a,b\",t1,2000000000,\"x\r\n\"\"y\",string\npower,t1,1000000001,-2,int\n"
	for _, test := range []struct {
		input    string
		layout   CSVLayout
		expected string
	}{
		{readings, CSVLayout{}, readings},
		{readings, CSVLayout{IsWide: true}, "turbine,timestamp,\"a,b\",power,wind,_types\nt1,1000000001,,-2,,|int|\nt1,2000000000,\"x\r\n\"\"y\",1.5,,string|float|\nt2,1000000000,,,7,||float\n"},
		{"__name__,timestamp,end\np,1,2000000000\n", CSVLayout{Location: zone}, "__name__,timestamp,end\np,1970-01-01T02:00:00.000000001+02:00,1970-01-01T02:00:02+02:00\n"},
		{"__name__,timestamp,min,max\n\"a,b\",0,1,2\np,0,,4\n", CSVLayout{IsWide: true, Location: time.UTC}, "timestamp,\"a,b_min\",\"a,b_max\",p_min,p_max\n1970-01-01T00:00:00Z,1,2,,4\n"},
		{"farm,timestamp,mean\nf,0,1\n", CSVLayout{IsWide: true}, "farm,timestamp,mean\nf,0,1\n"},
	} {
		var actual strings.Builder
		if err := ReshapeCSV(&actual, strings.NewReader(test.input), test.layout); err != nil || actual.String() != test.expected {
			t.Errorf("%q with %+v: actual %q, %v; expected %q", test.input, test.layout, actual.String(), err, test.expected)
		}
	}
	if err := ReshapeCSV(&strings.Builder{}, strings.NewReader(readings[:len(readings)-2]), CSVLayout{IsWide: true}); err == nil {
		t.Error("a truncated result gave no error")
	}
}
