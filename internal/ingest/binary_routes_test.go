package ingest

import (
	"bytes"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
)

// The client retries after OtherCluster, and fails the batch after Invalid.
func TestRoutesRequestOfAnotherClusterIsNotInvalid(t *testing.T) {
	writer := newTestWriter(&ingesttest.Engine{})
	for hash, expected := range map[uint64]ErrorClass{writer.Cluster().Hash(): Invalid, writer.Cluster().Hash() + 1: OtherCluster} {
		_, err := writer.ResolveRoutes(&Request{Body: bytes.NewReader(binarywrite.RoutesRequest{ClusterHash: hash}.Encode())})
		requireClass(t, err, expected)
	}
}
