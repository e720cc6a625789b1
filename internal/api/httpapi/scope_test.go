package httpapi

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/cluster/security"
)

func TestOnlyListedRoutesAcceptAScopedToken(t *testing.T) {
	fixture := newAccessFixture(t)
	fixture.createSecret(t, security.Admin)
	issued, err := fixture.tokens.CreateScoped(t.Context(), security.Read|security.Write, []string{`{farm="f1"}`}, "", "")
	if err != nil {
		t.Fatal(err)
	}
	routes := &routeTable{routes: fixture.routes.routes}
	routes.add("GET /api/v1/added_later", roleRead, nil)
	for index := range routes.routes {
		routes.routes[index].handler = func(response http.ResponseWriter, request *http.Request) {
			if scope.FromContext(request.Context()) != nil {
				response.WriteHeader(http.StatusNoContent)
			}
		}
	}
	handler, unusedPaths := fixture.buildHandler(routes), slices.Clone(scopedPaths)
	for _, route := range routes.routes {
		if route.role == rolePublic {
			continue
		}
		method, path, _ := strings.Cut(route.pattern, " ")
		expected := http.StatusForbidden
		if slices.Contains(scopedPaths, path) && route.role != roleAdmin {
			expected = http.StatusNoContent
			unusedPaths = slices.DeleteFunc(unusedPaths, func(unused string) bool { return unused == path })
		}
		request, response := httptest.NewRequest(method, "http://localhost"+path, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+issued.Secret)
		if handler.ServeHTTP(response, request); response.Code != expected {
			t.Errorf("%s answers %d, expected %d", route.pattern, response.Code, expected)
		}
	}
	if len(unusedPaths) > 0 {
		t.Errorf("scopedPaths has %v, which no route has", unusedPaths)
	}
}
