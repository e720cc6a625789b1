package reader

import (
	"strings"
	"testing"
	"time"
)

func TestFlagsThatNoFileAppliesAreRefused(t *testing.T) {
	type typedRow struct {
		Time  time.Time `parquet:"time"`
		Power float64   `parquet:"power"`
	}
	const (
		lines     = "m power=1.5 1704067200000000000\n"
		unixTimes = "time,power\n1704067200,1.5\n"
		dates     = "time,power\n2024-01-13T00:00:00Z,1.5\n"
	)
	typed := encodeRows(t, typedRow{time.Unix(1704067200, 0), 1.5})
	for _, test := range []struct {
		contents    []string
		options     Options
		refusedFlag string
	}{
		{[]string{lines}, Options{TimeZone: "Europe/Paris"}, "--time-zone"},
		{[]string{lines}, Options{Decimal: "comma"}, "--decimal"},
		{[]string{typed}, Options{Separator: ";"}, "--separator"},
		{[]string{typed}, Options{HeaderLine: 2}, "--header-line"},
		{[]string{typed}, Options{DateOrder: "dmy"}, "--date-order"},
		{[]string{typed}, Options{Precision: "s"}, "--precision"},
		{[]string{dates}, Options{Precision: "s"}, "--precision"},
		{[]string{unixTimes}, Options{DateOrder: "dmy"}, "--date-order"},
		{[]string{lines}, Options{TimeZone: "UTC", Precision: "ns"}, ""},
		{[]string{dates, unixTimes}, Options{Precision: "s", DateOrder: "ymd", Separator: ",", Measurement: "m"}, ""},
	} {
		var paths []string
		for _, content := range test.contents {
			paths = append(paths, writeFile(t, content))
		}
		expected := "1 series, 0 rejected"
		if test.refusedFlag != "" {
			expected = test.refusedFlag + " does not apply"
		}
		if actual := summarizeFiles(t, test.options, paths...); !strings.Contains(actual, expected) {
			t.Errorf("%+v: result is %q, expected %q", test.options, actual, expected)
		}
	}
}
