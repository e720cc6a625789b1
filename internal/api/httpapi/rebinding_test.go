package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestReboundReadIsRefusedOnANonLoopbackAddress(t *testing.T) {
	access := &accessControl{hostNames: []string{"n1.example.com"}}
	browser := http.Header{"Accept-Language": {"en-US"}}
	for _, test := range []struct {
		host      string
		header    http.Header
		isRefused bool
	}{
		{"page.example.net:8086", browser, true},
		{"page.example.net.:8086", http.Header{"Accept-Language": {""}}, true},
		{"page.example.net", http.Header{"Accept-Language": {"*"}, "Sec-Fetch-Mode": {"cors"}, "Sec-Fetch-Site": {"same-origin"}}, true},
		{"n1.example.com:8086", browser, false},
		{"10.0.0.1:8086", browser, false},
		{"sensorlog:8086", browser, false},
		{"sensorlog.default.svc.cluster.local", browser, false},
		{"db.example.com", http.Header{}, false},
		{"db.example.com", http.Header{"Accept-Language": {"*"}, "Sec-Fetch-Mode": {"cors"}}, false},
	} {
		request := httptest.NewRequest(http.MethodGet, "/api/v1/latest", nil)
		request.Host, request.Header = test.host, test.header
		if refusal := access.checkHost(request); (refusal != nil) != test.isRefused {
			t.Errorf("%+v: refusal = %v", test, refusal)
		}
	}
}
