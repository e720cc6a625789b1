package tiering

import (
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// The URL of a listing is LOCATION/CLUSTER/SHARD/TERM-RANDOM, with the term of the leader that has uploaded it.
const objectNameFormat = "%016x-%016x%016x"

func locateShard(location, clusterID string, shard topology.ShardID) string {
	return fmt.Sprintf("%s/%s/%d", location, clusterID, shard)
}

func formatObjectName(request Request) string {
	return fmt.Sprintf(objectNameFormat, uint64(request.Term), request.Random[0], request.Random[1])
}
