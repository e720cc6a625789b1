package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/prometheus/common/model"

	"github.com/juniper-grid/sensorlog/internal/cluster/security"
)

const defaultOverlap = "1d"

func registerTokenRoutes(routes *routeTable, tokens *security.TokenStore) {
	routes.addNative("GET /api/v1/tokens", roleAdmin, nil, func(response http.ResponseWriter, request *http.Request) {
		list, err := tokens.List(request.Context())
		writeResult(response, map[string]any{"tokens": list}, err)
	})
	routes.addNative("POST /api/v1/tokens", roleAdmin, []string{"roles", "description"}, func(response http.ResponseWriter, request *http.Request) {
		var roles security.Roles
		if err := roles.UnmarshalText([]byte(request.FormValue("roles"))); err != nil {
			writeError(response, http.StatusBadRequest, "invalid", err.Error())
			return
		}
		description := request.FormValue("description")
		if len(description) > security.MaxDescriptionBytes || !utf8.ValidString(description) || strings.ContainsFunc(description, unicode.IsControl) {
			writeError(response, http.StatusBadRequest, "invalid",
				fmt.Sprintf("expected a description of at most %d bytes of UTF-8, without control characters", security.MaxDescriptionBytes))
			return
		}
		issued, err := tokens.Create(request.Context(), roles, description)
		writeIssuedToken(response, issued, err)
	})
	routes.addNative("POST /api/v1/tokens/{id}/rotate", roleAdmin, []string{"overlap"}, func(response http.ResponseWriter, request *http.Request) {
		overlap, err := model.ParseDuration(cmp.Or(request.FormValue("overlap"), defaultOverlap))
		if err != nil {
			writeError(response, http.StatusBadRequest, "invalid", fmt.Sprintf("overlap is %.32q, expected a duration such as 30m or 7d", request.FormValue("overlap")))
			return
		}
		issued, err := tokens.Rotate(request.Context(), request.PathValue("id"), time.Duration(overlap))
		writeIssuedToken(response, issued, err)
	})
	routes.addNative("DELETE /api/v1/tokens/{id}", roleAdmin, nil, func(response http.ResponseWriter, request *http.Request) {
		writeResult(response, struct{}{}, tokens.Revoke(request.Context(), request.PathValue("id")))
	})
}

func writeIssuedToken(response http.ResponseWriter, issued security.IssuedToken, err error) {
	if err == nil {
		response.Header().Set("Location", "/api/v1/tokens/"+issued.ID)
	}
	writeResult(response, issued, err)
}
