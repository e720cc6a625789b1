package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func runQueryCommand(t *testing.T, serverURL, arguments string) error {
	t.Helper()
	parsed, err := newParser(kong.BindTo(t.Context(), (*context.Context)(nil))).Parse(append(strings.Fields(arguments), "--url", serverURL))
	if err != nil {
		t.Fatal(err)
	}
	return parsed.Run()
}

func TestTimeZoneIsAppliedOrRefused(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		http.Error(response, "zone="+request.FormValue("time_zone")+".", http.StatusBadRequest)
	}))
	defer server.Close()
	for arguments, expected := range map[string]string{
		"aggregate power --step 1d --time-zone Europe/Paris":               "zone=Europe/Paris.",
		"aggregate power --step day --time-zone Europe/Paris":              "zone=Europe/Paris.",
		"aggregate power --step 1h --time-zone Asia/Kolkata":               "zone=Asia/Kolkata.",
		"aggregate power --step 10m --time-zone Europe/Paris --format csv": "zone=Europe/Paris.",
		"aggregate power --step 10m --time-zone Europe/Paris":              "zone=.",
		"readings power --time-zone Europe/Paris":                          "zone=.",
		"readings power --time-zone Europe/Paris --format csv":             "does not apply",

		"states kind --end-field end --time-zone Europe/Paris --format csv":                    "zone=Europe/Paris.",
		"states kind --end-field end --time-zone UTC --start 2024-04-01":                       "zone=UTC.",
		"states kind --end-field end --time-zone Europe/Paris --start 2024-04-01 --format csv": "zone=.",
		"states kind --end-field end --time-zone Europe/Paris --step 1d":                       "does not move the buckets",
	} {
		if err := runQueryCommand(t, server.URL, "query "+arguments); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: error %v, expected %q", arguments, err, expected)
		}
	}
}

func TestExportAsksTheShardsOfANodeWithoutAFloor(t *testing.T) {
	for refusal, consistency := range map[string]string{"only rollups are retained": "leader", "retention has removed the readings": "follower"} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/api/v1/retention" && request.FormValue("match[]") != "" {
				http.Error(response, refusal, http.StatusBadRequest)
				return
			}
			response.(http.Flusher).Flush()
			fmt.Fprintln(response, "{}")
		}))
		t.Cleanup(server.Close)
		if err := runQueryCommand(t, server.URL, "export power --start 2024-04-01 --consistency "+consistency); !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("error %v, expected the refusal of the shards", err)
		}
	}
}

func TestExportRefusesBodyWithoutEndMarker(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Transfer-Encoding", "identity")
		fmt.Fprintln(response, "timestamp,value,type")
	}))
	defer server.Close()
	if err := runQueryCommand(t, server.URL, "export power"); !strings.Contains(fmt.Sprint(err), "completeness is unknown") {
		t.Errorf("error %v, expected a refusal", err)
	}
}
