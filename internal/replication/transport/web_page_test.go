package transport

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestWebPageLearnsNoIdentity(t *testing.T) {
	listening, err := Listen(Config{Address: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer listening.Close()
	listening.SetIdentity("secret-cluster", 1)
	for _, header := range []http.Header{
		{"Accept-Language": {""}}, {"Sec-Fetch-Site": {"same-origin"}}, {"Origin": {"http://page.test"}, "Upgrade": {"websocket"}}, {},
	} {
		request, recorder := httptest.NewRequest(http.MethodGet, "http://page.test"+framesPath, nil), httptest.NewRecorder()
		request.Header = header
		header.Set(versionHeader, formatVersion(topology.NewestFormat))
		header.Set(supportedHeader, formatVersion(topology.NewestFormat))
		listening.routes.ServeHTTP(recorder, request)
		if recorder.Code != http.StatusMisdirectedRequest || !strings.Contains(recorder.Body.String(), "web page") {
			t.Errorf("header %v: reply = %d %q, expected the refusal of a web page", header, recorder.Code, recorder.Body)
		}
	}
}
