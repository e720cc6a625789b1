package httpapi

import (
	"maps"
	"net/http"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/mapupdate"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
)

func registerPreconditionRoute(routes *routeTable, agent *metadata.Agent) {
	routes.addNative("GET /api/v1/precondition", roleAdmin, nil, func(response http.ResponseWriter, request *http.Request) {
		precondition, err := agent.Updates.IssuePrecondition(request.Context())
		response.Header().Set("Cache-Control", "no-store")
		writeResult(response, map[string]string{"precondition": precondition.String()}, err)
	})
}

// addMapChange adds an admin route that changes the cluster map. It takes the parameter precondition
// besides the named ones, and passes it to mapupdate.Client in the request's context.
func (table *routeTable) addMapChange(pattern string, parameterNames []string, handler http.HandlerFunc) {
	parameterNames = append(slices.Clip(parameterNames), "precondition")
	table.addNative(pattern, roleAdmin, parameterNames, func(response http.ResponseWriter, request *http.Request) {
		if request.Form.Has("precondition") {
			parameters := maps.Clone(request.Form)
			for _, name := range credentialParameters {
				delete(parameters, name)
			}
			content := request.Method + " " + request.URL.Path + "?" + parameters.Encode()
			precondition, err := mapupdate.ParsePrecondition(request.Form.Get("precondition"), content)
			if err != nil {
				writeError(response, http.StatusBadRequest, "invalid", err.Error())
				return
			}
			request = request.WithContext(mapupdate.WithPrecondition(request.Context(), precondition))
		}
		handler(response, request)
	})
}
