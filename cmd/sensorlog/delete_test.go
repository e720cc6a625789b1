package main

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"
)

func TestDeletionWithoutCountsIsNotReportedAsEmpty(t *testing.T) {
	for body, expected := range map[string]string{
		`{"applied": true}`:                    "Deleted, but",
		`{"applied": true, "series_count": 0}`: "Deleted nothing",
		`{"applied": true, "series_count": 2}`: "Deleted from 2 series",
	} {
		var reply deletionReply
		err := json.Unmarshal([]byte(body), &reply)
		if actual := reply.describeResult(); err != nil || !strings.HasPrefix(actual, expected) {
			t.Errorf("%s: %q with error %v, expected %q", body, actual, err, expected)
		}
	}
}

func TestDeletionStatesItsRangeAndRefusesACompactDate(t *testing.T) {
	for query, expected := range map[string]string{
		"start=1397088000&end=now-1h":   "Range: from 2014-04-10T00:00:00Z to now-1h.",
		"end=2014-04-10T02:00:00-02:00": "Range: from the earliest reading to 2014-04-10T04:00:00Z.",
	} {
		if form, err := url.ParseQuery(query); err != nil || describeDeletedRange(form) != expected {
			t.Errorf("%s gives %q and the error %v, expected %q", query, describeDeletedRange(form), err, expected)
		}
	}
	command := deleteCommand{Selectors: []string{"power"}, Start: new("2014"), Confirm: true}
	if err := command.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "--start 2014 is ambiguous") {
		t.Errorf("--start 2014 gave the error %v, expected a refusal", err)
	}
}
