package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestRetentionPeriodIsWholeDays(t *testing.T) {
	for period, expected := range map[string]bool{"1y6m": false, "36h": false, "1y26w": true, "48h": true, "forever": true} {
		request := httptest.NewRequest(http.MethodPost, "/api/v1/retention?readings="+period, nil)
		if err := request.ParseForm(); err != nil {
			t.Fatal(err)
		}
		parameters := newReadParameters(request)
		parameters.parsePeriod("readings")
		if (parameters.err == nil) != expected {
			t.Errorf("period %s: error %v, expected acceptance %t", period, parameters.err, expected)
		}
	}
}
