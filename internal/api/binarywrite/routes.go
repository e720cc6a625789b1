package binarywrite

import (
	"encoding/binary"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// RoutesPath answers POST of a RoutesRequest with Routes, in a cluster that has a directory.
const RoutesPath = Path + "/routes"

// AddedShardsHeader has the value "true" in the RoutesRequest of a client that accepts shards beyond Layout.ShardCount.
// Any other client gets a temporary refusal instead of such a route.
const AddedShardsHeader = "Sensorlog-Added-Shards"

// RoutesRequest asks for the destinations of a batch's keys. New ones are assigned.
type RoutesRequest struct {
	ClusterHash uint64
	Demands     []sharding.Demand
}

// Encode returns the encoding of r.
func (r RoutesRequest) Encode() []byte {
	return sharding.AppendDemands(binary.LittleEndian.AppendUint64([]byte(magic), r.ClusterHash), r.Demands)
}

// DecodeRoutesRequest reads the output of RoutesRequest.Encode.
func DecodeRoutesRequest(data []byte) (RoutesRequest, error) {
	decoder := openMessage(data)
	request := RoutesRequest{ClusterHash: decoder.Uint64(), Demands: sharding.DecodeDemands(&decoder)}
	return request, closeMessage(&decoder)
}

// Routes answers the demands of a RoutesRequest in order.
type Routes struct {
	Epoch  sharding.DirectoryEpoch
	Routes []sharding.Route
}

// Encode returns the encoding of r.
func (r Routes) Encode() []byte {
	return sharding.AppendRoutes(wire.AppendUvarints([]byte(magic), uint64(r.Epoch)), r.Routes)
}

// DecodeRoutes reads the output of Routes.Encode, which must have routeCount routes.
func DecodeRoutes(data []byte, routeCount, shardCount int) (Routes, error) {
	decoder := openMessage(data)
	routes := Routes{Epoch: sharding.DirectoryEpoch(decoder.Uvarint()), Routes: sharding.DecodeRoutes(&decoder, shardCount)}
	if len(routes.Routes) != routeCount {
		decoder.Fail()
	}
	return routes, closeMessage(&decoder)
}
