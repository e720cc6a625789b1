package httpapi

import (
	"net/http"
	"regexp"
)

// influxVersion is the InfluxDB release whose write API the endpoints follow.
const influxVersion = "2.7.0"

// registerInfluxRoutes adds the endpoints that InfluxDB clients call at start-up.
func registerInfluxRoutes(routes *routeTable) {
	routes.add("GET /ping", rolePublic, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("X-Influxdb-Build", "sensorlog")
		response.Header().Set("X-Influxdb-Version", influxVersion)
		response.WriteHeader(http.StatusNoContent)
	})
	routes.add("GET /health", rolePublic, func(response http.ResponseWriter, _ *http.Request) {
		writeJSON(response, http.StatusOK, map[string]any{
			"name": "sensorlog", "message": "the process is running", "status": "pass", "checks": []string{}, "version": influxVersion,
		})
	})
	routes.add("GET /query", roleRead|roleWrite, handleInfluxQuery)
	routes.add("POST /query", roleRead|roleWrite, handleInfluxQuery)
}

var createDatabasePattern = regexp.MustCompile(`(?i)^\s*CREATE\s+DATABASE\s+("([^"\\]|\\.)+"|\w+)\s*;?\s*$`)

// handleInfluxQuery accepts CREATE DATABASE, which has no effect: a bucket exists once it is written.
func handleInfluxQuery(response http.ResponseWriter, request *http.Request) {
	request.Body = http.MaxBytesReader(response, request.Body, 64<<10)
	if !createDatabasePattern.MatchString(request.FormValue("q")) {
		writeError(response, http.StatusBadRequest, "invalid",
			"the only supported InfluxQL statement is CREATE DATABASE name; read through /api/v1/readings or /api/v1/query")
		return
	}
	writeJSON(response, http.StatusOK, map[string]any{"results": []any{map[string]int{"statement_id": 0}}})
}
