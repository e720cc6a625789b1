package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestDatesAreReadInTheTimeZone(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		http.Error(response, request.URL.Path+" start="+request.FormValue("start")+" zone="+request.FormValue("time_zone")+".", http.StatusBadRequest)
	}))
	defer server.Close()
	const paris = " --time-zone Europe/Paris"
	for arguments, expected := range map[string]string{
		"query readings p --start 2014-04-01":                  "start=2014-04-01T00:00:00Z",
		"export p --start 2014-04-01" + paris:                  "readings start=2014-03-31T22:00:00Z zone=.",
		"export p --start 2014-01-01T06:00:00.5" + paris:       "start=2014-01-01T05:00:00.5Z",
		"export p --start 2014-04-01 --step 1d" + paris:        "aggregate start=2014-03-31T22:00:00Z zone=Europe/Paris.",
		"export p --start 2014-03-30T02:30" + paris:            "occurs 0 times",
		"export p --start 2014-10-26T02:30" + paris:            "occurs 2 times",
		"export p --start now-1h" + paris:                      "does not apply",
		"export p --wide --format line":                        "applies to --format csv, parquet and arrow",
		"delete p --start 2014-04-01":                          "--time-zone is required",
		"delete p --start 2014-04-01" + paris:                  "start=2014-03-31T22:00:00Z",
		"export p --max-gap 10m --functions integral":          "aggregate",
		"query gaps p --start 2014-04-01 --max-gap 1m" + paris: "start=2014-03-31T22:00:00Z",
	} {
		if err := runQueryCommand(t, server.URL, arguments); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: error %v, expected %q", arguments, err, expected)
		}
	}
}
