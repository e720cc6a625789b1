// Package httpapi serves the public HTTP interface of a node.
package httpapi

import (
	"encoding/json"
	"net/http"

	"github.com/juniper-grid/sensorlog/internal/cluster/security"
)

// role is the set of roles that may use a route, besides the admin role.
type role = security.Roles

const (
	rolePublic role = 0
	roleRead        = security.Read
	roleWrite       = security.Write
	roleAdmin       = security.Admin
)

// route is one endpoint. pattern uses the syntax of http.ServeMux and names a method.
type route struct {
	pattern string
	role    role
	handler http.HandlerFunc
}

// routeTable collects the endpoints of a node.
type routeTable struct{ routes []route }

func (table *routeTable) add(pattern string, required role, handler http.HandlerFunc) {
	table.routes = append(table.routes, route{pattern, required, handler})
}

// writeJSON sends body with the given status code.
func writeJSON(response http.ResponseWriter, status int, body any) {
	response.Header().Set("Content-Type", "application/json")
	response.WriteHeader(status)
	_ = json.NewEncoder(response).Encode(body) // An error means that the client has disconnected.
}

// writeError sends message in the error fields of InfluxDB 1 and 2 and of Prometheus.
func writeError(response http.ResponseWriter, status int, code, message string) {
	writeJSON(response, status, describeError(code, message))
}

func describeError(code, message string) map[string]string {
	return map[string]string{"status": "error", "errorType": code, "error": message, "code": code, "message": message}
}
