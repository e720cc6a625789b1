package httpapi

import (
	"net/http"
	"time"

	"github.com/prometheus/common/model"

	"github.com/juniper-grid/sensorlog/internal/cluster/tiering"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore"
)

func registerTieringRoutes(routes *routeTable, service *tiering.Service) {
	routes.addNative("GET /api/v1/tiering", roleAdmin, nil, func(response http.ResponseWriter, request *http.Request) {
		writeJSON(response, http.StatusOK, service.Describe(request.Context()))
	})
	routes.addMapChange("POST /api/v1/tiering", []string{"url", "after", "grace", "encryption", "kms_key_id"}, func(response http.ResponseWriter, request *http.Request) {
		parameters := newReadParameters(request)
		settings := tiering.Settings{Encryption: objectstore.Encryption{Method: parameters.get("encryption"), KMSKeyID: parameters.get("kms_key_id")}}
		var err error
		if settings.URL, err = objectstore.ParseLocation(parameters.get("url"), settings.Encryption); err != nil {
			parameters.fail("%v", err)
		}
		if settings.After, err = model.ParseDuration(parameters.get("after")); err != nil {
			parameters.fail("after is %.50q, expected a duration such as 2d, 12h or 0s", parameters.get("after"))
		}
		if settings.Grace = tiering.DefaultGrace; parameters.get("grace") != "" {
			if settings.Grace, err = model.ParseDuration(parameters.get("grace")); err != nil || time.Duration(settings.Grace) < time.Second {
				parameters.fail("grace is %.50q, expected a duration of at least 1s, such as 1d", parameters.get("grace"))
			}
		}
		if parameters.err != nil {
			writeQueryError(response, parameters.err)
			return
		}
		settings, err = service.Set(request.Context(), settings)
		writeResult(response, settings, err)
	})
	routes.addNative("POST /api/v1/tiering/run", roleAdmin, []string{"cursor"}, func(response http.ResponseWriter, request *http.Request) {
		status, err := service.ContinueRun(request.Context(), request.Form.Get("cursor"))
		writeResult(response, status, err)
	})
}
