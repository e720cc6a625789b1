package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// Two turbines take turns. The file of one turbine that changes between two states has the same bytes.
func TestKnownIssueMisleadingColumnNameMergesSources(t *testing.T) {
	const content = "time,status,power\n1704067200,a,1.5\n1704067800,b,2.5\n1704068400,a,3.5\n1704069000,b,4.5\n"
	expected := parseContent(t, content, Options{Tags: []string{"status"}})
	if !strings.HasPrefix(expected, "{status=a} power=1.5") {
		t.Fatalf("--tags status gave\n%s\nexpected the tag status", expected)
	}
	var err error
	if actual := parseContent(t, content, Options{}); actual != expected && !strings.Contains(actual, "--tags") {
		err = fmt.Errorf("actual\n%s\nexpected an error that names --tags, or\n%s", actual, expected)
	}
	knownissue.ExpectFailure(t, err)
}

func TestKnownIssueZoneLineOverridesAnUnlistedAbbreviation(t *testing.T) {
	var err error
	if actual := parseContent(t, "# Time zone: UTC\nTime KOST,power\n2024-01-31 10:00:00,1.5\n", Options{}); !strings.Contains(actual, "--time-zone") {
		err = fmt.Errorf("actual\n%s\nexpected an error that names --time-zone", actual)
	}
	knownissue.ExpectFailure(t, err)
}

func TestKnownIssueUnlistedWordingHidesAZoneOrAnInterval(t *testing.T) {
	for content, options := range map[string]Options{
		"Date,Stunde,power\n2024-07-14 00:00,10 bis 11 Uhr,1.5\n2024-07-14 00:00,11 bis 12 Uhr,2.5\n": {TimeZone: "UTC"},
		"Ortszeit statt UTC,power\n2024-07-14 12:00,1.5\n":                                            {},
		"time,power\n2024-07-14T10:00-06:00,1.5\n2024-07-14T22:00-06:00,2.5\n":                        {},
	} {
		var err error
		if actual := parseContent(t, content, options); strings.Contains(actual, "power=1.5") && !strings.Contains(actual, "power=1.5 2024-07-14T10:00:00Z") {
			err = fmt.Errorf("actual\n%s\nexpected an error, or the first reading at 10:00", actual)
		}
		knownissue.ExpectFailure(t, err)
	}
}

func TestKnownIssueLondonOverridesANameWithoutDaylightSaving(t *testing.T) {
	for _, header := range []string{"Time (UTC - DST off)", "Time UTC (London Array)", "Time GMT - BST not applied"} {
		var err error
		if actual := parseContent(t, header+",power\n2024-07-14 12:00,1.5\n", Options{TimeZone: "Europe/London"}); strings.Contains(actual, "T11:00:00Z") {
			err = fmt.Errorf("%s: actual\n%s\nexpected an error", header, actual)
		}
		knownissue.ExpectFailure(t, err)
	}
}

func TestKnownIssueChecksOfTimesRefuseValidRows(t *testing.T) {
	for content, options := range map[string]Options{
		"date,turbine,description,power\n2024-07-14,K1,Stopped for 2h,1.5\n2024-07-15,K1,Running,2.5\n":                     {TimeZone: "UTC"},
		"#datatype measurement,double,dateTime\nm,power,time\nm,1.5,2024-07-14T12:00-05:00\nm,2.5,2024-07-15T12:00-05:00\n": {},
		"#datatype measurement,double,dateTime:2006-01-02 15:04:05\nm,power,time\nm,1.5,2024-07-14 10:00:00\nm,1.5,2024-07-14 10:00:10\n\n" +
			"#datatype measurement,double,dateTime:2006-01-02\nm,power,time\nm,2.5,2024-07-15": {TimeZone: "UTC"},
	} {
		var err error
		if actual := parseContent(t, content, options); !strings.Contains(actual, "power=2.5") {
			err = fmt.Errorf("actual\n%s\nexpected the last reading", actual)
		}
		knownissue.ExpectFailure(t, err)
	}
}

func TestKnownIssueCommentWithFurtherWordsMergesSources(t *testing.T) {
	const content = "# Turbine K1 (north)\ntime,power\n2024-07-14T12:00:00Z,1.5\n# Turbine K2 (south)\n2024-07-14T12:10:00Z,2.5\n"
	var err error
	if actual := parseContent(t, content, Options{}); !strings.Contains(actual, "may not hold") {
		err = fmt.Errorf("actual\n%s\nexpected an error about line 4", actual)
	}
	knownissue.ExpectFailure(t, err)
}

// The last time lacks its seconds, but is as long as the first.
func TestKnownIssueTruncatedUnpaddedTimeIsStored(t *testing.T) {
	var err error
	if actual := parseContent(t, "power,time\n1.5,1/1/2024 0:00:00\n2.5,10/15/2024 10:10", Options{TimeZone: "UTC"}); strings.Contains(actual, "power=2.5") {
		err = fmt.Errorf("actual\n%s\nexpected a rejection of line 3", actual)
	}
	knownissue.ExpectFailure(t, err)
}
