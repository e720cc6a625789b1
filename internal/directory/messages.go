package directory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sharding"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// docs/formats/directory.md has the layouts of the calls between nodes.
const callVersion = 1

// Call kinds.
const (
	callLookup byte = iota
	callInventory
	callSummary
)

// Reply statuses.
const (
	statusOK byte = iota
	statusFailed
	statusRebuilding
)

// shardEpoch is the number of forced recoveries of a shard.
type shardEpoch struct {
	shard topology.ShardID
	epoch uint32
}

// lookupRequest asks for the routes of keys and the lists of farms.
type lookupRequest struct {
	// isAssigning means that a write follows, so unknown keys get a shard.
	isAssigning bool
	demands     []sharding.Demand
	farms       []sharding.NameHash
	// directoryEpoch and shardEpochs are the greatest that the sender knows. Shard epochs of zero are left out.
	directoryEpoch sharding.DirectoryEpoch
	shardEpochs    []shardEpoch
}

// farmList is a farm's shards. It is complete for as long as shards[0] is in epoch and lacks the marker of a longer list.
type farmList struct {
	shards []topology.ShardID // Empty for an unknown farm.
	epoch  sharding.Epoch
}

// lookupReply answers the elements of a lookupRequest in order.
type lookupReply struct {
	epoch  sharding.DirectoryEpoch
	routes []sharding.Route
	lists  []farmList
}

func (r *lookupRequest) encode() []byte {
	encoded := sharding.AppendDemands(wire.AppendBool([]byte{callVersion, callLookup}, r.isAssigning), r.demands)
	encoded = wire.AppendUvarints(encoded, uint64(len(r.farms)))
	for _, name := range r.farms {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(name))
	}
	encoded = wire.AppendUvarints(encoded, uint64(r.directoryEpoch), uint64(len(r.shardEpochs)))
	for _, known := range r.shardEpochs {
		encoded = wire.AppendUvarints(encoded, uint64(known.shard), uint64(known.epoch))
	}
	return encoded
}

func decodeLookupRequest(decoder *wire.Decoder, shardCount int) *lookupRequest {
	request := &lookupRequest{isAssigning: decoder.Bool(), demands: sharding.DecodeDemands(decoder)}
	for range decoder.Count() {
		request.farms = append(request.farms, sharding.NameHash(decoder.Uint64()))
	}
	request.directoryEpoch = sharding.DirectoryEpoch(decoder.Uvarint())
	for range decoder.Count() {
		request.shardEpochs = append(request.shardEpochs, shardEpoch{decodeShard(decoder, shardCount), uint32(decoder.Uvarint())})
	}
	return request
}

func decodeShard(decoder *wire.Decoder, shardCount int) topology.ShardID {
	shard := decoder.Uvarint()
	if shard >= uint64(shardCount) {
		decoder.Fail()
		return 0
	}
	return topology.ShardID(shard)
}

func (r *lookupReply) encode() []byte {
	encoded := sharding.AppendRoutes(wire.AppendUvarints(nil, uint64(r.epoch)), r.routes)
	for _, list := range r.lists {
		encoded = wire.AppendUvarints(encoded, uint64(list.epoch), uint64(len(list.shards)))
		for _, shard := range list.shards {
			encoded = wire.AppendUvarints(encoded, uint64(shard))
		}
	}
	return encoded
}

func decodeLookupReply(encoded []byte, request *lookupRequest, shardCount int) (*lookupReply, error) {
	decoder := wire.NewDecoder(encoded)
	reply := &lookupReply{epoch: sharding.DirectoryEpoch(decoder.Uvarint()), routes: sharding.DecodeRoutes(&decoder, shardCount)}
	for range request.farms {
		list := farmList{epoch: sharding.Epoch(decoder.Uvarint())}
		for range decoder.Count() {
			list.shards = append(list.shards, decodeShard(&decoder, shardCount))
		}
		reply.lists = append(reply.lists, list)
	}
	if len(reply.routes) != len(request.demands) {
		decoder.Fail()
	}
	return reply, decoder.Err()
}

// encodeReply prefixes a status to payload, or to the message of err.
func encodeReply(payload []byte, err error) []byte {
	switch {
	case err == nil:
		return append([]byte{statusOK}, payload...)
	case errors.Is(err, errRebuilding):
		return append([]byte{statusRebuilding}, err.Error()...)
	}
	return append([]byte{statusFailed}, err.Error()...)
}

// remoteError is an error of another node's Server.
type remoteError struct {
	status  byte
	message string
}

func (e *remoteError) Error() string { return e.message }

func (e *remoteError) Is(target error) bool {
	return e.status == statusRebuilding && target == errRebuilding
}

// callNode returns the payload of node's reply to request.
func (c *Config) callNode(node topology.NodeID, request []byte, deadline time.Time) ([]byte, error) {
	reply, err := c.Environment.Call(node, request, deadline)
	switch {
	case err != nil:
		return nil, err
	case len(reply) == 0:
		return nil, fmt.Errorf("%w: node %d sent an empty reply", wire.ErrMalformed, node)
	case reply[0] != statusOK:
		return nil, &remoteError{reply[0], string(reply[1:])}
	}
	return reply[1:], nil
}
