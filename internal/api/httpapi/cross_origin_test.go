package httpapi

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/security"
)

func TestPageOfAnotherOriginReadsOnlyWithItsOwnToken(t *testing.T) {
	const read, crossSite = "GET /api/v1/latest", "Sec-Fetch-Site: cross-site"
	fixture := newAccessFixture(t)
	fixture.requireStatus(t, http.StatusNoContent, "GET /", crossSite)                                     // A link to the console.
	fixture.requireStatus(t, http.StatusNoContent, read, "Sec-Fetch-Site: none")                           // The address bar.
	fixture.requireStatus(t, http.StatusNoContent, "POST /api/v1/query", "Origin: http://proxy.test:3000") // A proxy that rewrites Host.
	fixture.requireStatus(t, http.StatusForbidden, read+"?p=placeholder", crossSite)

	request, response := httptest.NewRequest(http.MethodGet, "http://192.0.2.1/api/v1/latest", nil), httptest.NewRecorder()
	request.Header.Set("Accept-Language", "en")
	fixture.handler.ServeHTTP(response, request)
	if header := response.Header(); header.Get("Cross-Origin-Resource-Policy") != "same-origin" || header.Get("X-Frame-Options") != "SAMEORIGIN" {
		t.Errorf("a browser's unmarked request gets the header %v, expected one that forbids embedding", header)
	}

	secret := fixture.createSecret(t, security.Admin)
	fixture.requireStatus(t, http.StatusNoContent, read, crossSite, "Authorization: Bearer "+secret)
	fixture.requireStatus(t, http.StatusNoContent, read+"?p="+secret, crossSite)
	fixture.requireStatus(t, http.StatusForbidden, read, crossSite, "Authorization: Basic "+base64.StdEncoding.EncodeToString([]byte(":"+secret)))
}
