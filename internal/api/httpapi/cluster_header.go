package httpapi

import (
	"net/http"
	"net/url"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
)

// addClusterHeader names the cluster in every response, refusals included, so that a client notices a reused address.
func addClusterHeader(cluster binarywrite.Cluster, next http.Handler) http.Handler {
	value := []string{binarywrite.FormatClusterHash(cluster.Hash())}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header()[binarywrite.ClusterHeader] = value
		next.ServeHTTP(response, request)
	})
}

// addNodeHeader names the serving node, so that a client behind a proxy can find out whether a stalled answer will continue.
func addNodeHeader(name string, next http.HandlerFunc) http.HandlerFunc {
	value := []string{url.PathEscape(name)}
	return func(response http.ResponseWriter, request *http.Request) {
		response.Header()[binarywrite.NodeHeader] = value
		next(response, request)
	}
}
