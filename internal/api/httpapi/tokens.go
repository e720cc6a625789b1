package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/prometheus/common/model"

	"github.com/juniper-grid/sensorlog/internal/cluster/security"
)

const defaultOverlap = "1d"

var hashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

func registerTokenRoutes(routes *routeTable, tokens *security.TokenStore) {
	routes.addNative("GET /api/v1/tokens", roleAdmin, nil, func(response http.ResponseWriter, request *http.Request) {
		list, err := tokens.List(request.Context())
		writeResult(response, map[string]any{"tokens": list}, err)
	})
	addIssuingRoute(routes, "POST /api/v1/tokens", []string{"roles", "description", "match[]"}, func(response http.ResponseWriter, request *http.Request, hash string) {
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
		match, isScoped := request.Form["match[]"]
		if !isScoped {
			issued, err := tokens.Create(request.Context(), roles, description, hash)
			writeIssuedToken(response, issued, err)
		} else if err := security.CheckScopedToken(roles, match); err != nil {
			writeError(response, http.StatusBadRequest, "invalid", err.Error())
		} else {
			issued, err := tokens.CreateScoped(request.Context(), roles, match, description, hash)
			writeIssuedToken(response, issued, err)
		}
	})
	addIssuingRoute(routes, "POST /api/v1/tokens/{id}/rotate", []string{"overlap"}, func(response http.ResponseWriter, request *http.Request, hash string) {
		overlap, err := model.ParseDuration(cmp.Or(request.FormValue("overlap"), defaultOverlap))
		if err != nil {
			writeError(response, http.StatusBadRequest, "invalid", fmt.Sprintf("overlap is %.32q, expected a duration such as 30m or 7d", request.FormValue("overlap")))
			return
		}
		issued, err := tokens.Rotate(request.Context(), request.PathValue("id"), time.Duration(overlap), hash)
		writeIssuedToken(response, issued, err)
	})
	routes.addMapChange("DELETE /api/v1/tokens/{id}", nil, func(response http.ResponseWriter, request *http.Request) {
		names, err := tokens.Revoke(request.Context(), request.PathValue("id"))
		writeResult(response, map[string][]string{"unconfirmed_nodes": names}, err)
	})
}

// addIssuingRoute adds a route that creates a token. handler gets the parameter sha256, or "" if the node is to generate the secret.
func addIssuingRoute(routes *routeTable, pattern string, parameterNames []string, handler func(http.ResponseWriter, *http.Request, string)) {
	routes.addMapChange(pattern, append(parameterNames, "sha256"), func(response http.ResponseWriter, request *http.Request) {
		hash := strings.ToLower(request.FormValue("sha256"))
		// A precondition permits repetitions, and those can return no secret that the node has generated for an earlier copy.
		if (request.Form.Has("sha256") || request.Form.Has("precondition")) && !hashPattern.MatchString(hash) {
			writeError(response, http.StatusBadRequest, "invalid", // It omits the value, which may be the secret.
				"expected the parameter sha256 with the SHA-256 of the secret, in 64 hexadecimal digits")
			return
		}
		handler(response, request, hash)
	})
}

func writeIssuedToken(response http.ResponseWriter, issued security.IssuedToken, err error) {
	if err == nil {
		response.Header().Set("Location", "/api/v1/tokens/"+issued.ID)
	}
	writeResult(response, issued, err)
}
