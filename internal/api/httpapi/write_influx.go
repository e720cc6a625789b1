package httpapi

import (
	"net/http"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/ingest"
)

// influxVersion is the InfluxDB release whose write API the endpoints follow.
const influxVersion = "2.7.0"

const influx3WritePath = "/api/v3/write_lp"

type influx3LineError struct {
	OriginalLine string `json:"original_line"`
	LineNumber   int    `json:"line_number"`
	ErrorMessage string `json:"error_message"`
}

// describeInflux3Lines returns the error fields of InfluxDB 3. Its clients read data only after one of these two messages.
func describeInflux3Lines(failure *ingest.Error) (message string, data any) {
	lines := make([]influx3LineError, len(failure.Lines))
	for index, line := range failure.Lines {
		lines[index] = influx3LineError{line.Text, line.Line, line.Message}
	}
	if failure.IsPartial {
		return "partial write of line protocol occurred", lines
	}
	return "parsing failed for write_lp endpoint", lines[0]
}

// registerInfluxRoutes adds the endpoints that InfluxDB clients call at start-up.
func registerInfluxRoutes(routes *routeTable) {
	routes.add("GET /ping", rolePublic, func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("X-Influxdb-Build", "sensorlog")
		response.Header().Set("X-Influxdb-Version", influxVersion)
		if !slices.Contains([]string{"", "0", "false"}, request.URL.Query().Get("verbose")) {
			writeJSON(response, http.StatusOK, map[string]string{"version": influxVersion})
			return
		}
		response.WriteHeader(http.StatusNoContent)
	})
	routes.add("GET /health", rolePublic, func(response http.ResponseWriter, _ *http.Request) {
		writeJSON(response, http.StatusOK, map[string]any{
			"name": "sensorlog", "message": "the process is running", "status": "pass", "checks": []string{}, "version": influxVersion,
		})
	})
}
