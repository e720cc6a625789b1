package main

import (
	"encoding/json"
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
