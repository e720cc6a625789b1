package httpapi

import (
	"errors"
	"net/http"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
)

func registerDirectoryRoutes(routes *routeTable, router *directory.Router) {
	newHandler := func(rebuild bool) http.HandlerFunc {
		return func(response http.ResponseWriter, _ *http.Request) {
			summary, err := router.Summarize(rebuild)
			if errors.Is(err, directory.ErrNoDirectory) {
				writeError(response, http.StatusConflict, "conflict", err.Error())
				return
			}
			writeResult(response, summary, err)
		}
	}
	routes.addNative("GET /api/v1/directory", roleRead, nil, newHandler(false))
	routes.addNative("POST /api/v1/directory/rebuild", roleAdmin, nil, newHandler(true))
}
