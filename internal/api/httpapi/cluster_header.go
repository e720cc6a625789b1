package httpapi

import (
	"net/http"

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
