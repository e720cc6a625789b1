package directory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// docs/formats/directory.md has the layouts of the calls between nodes.
const (
	callVersion = 1
	// callHeaderBytes covers the version and the kind.
	callHeaderBytes = 2
)

// Call kinds.
const (
	callLookup byte = iota
	callInventory
	callSummary
	callRelayedLookup
	callPosition
)

// Reply statuses.
const (
	statusOK byte = iota
	statusFailed
	statusRebuilding
	statusNoLeader
	statusScanned
	// statusWorking is a keep-alive, after which another status follows. It needs topology.Format7.
	statusWorking
)

// shardEpoch is the number of forced recoveries of a shard.
type shardEpoch struct {
	shard topology.ShardID
	epoch uint32
}

// farmQuery asks for a farm's list. A cached one that is shorter than minShardCount is known to be outdated.
type farmQuery struct {
	name          sharding.NameHash
	minShardCount int
}

// lookupRequest asks for the routes of keys and the lists of farms.
type lookupRequest struct {
	// A demand with a Weight precedes a write, so it gets a shard if it has none.
	demands []sharding.Demand
	farms   []farmQuery
	// written reports marks that have committed, so that other nodes need not write them.
	written []farmMark
	// directoryEpoch and shardEpochs are the greatest that the sender knows. Shard epochs of zero are left out.
	directoryEpoch sharding.DirectoryEpoch
	shardEpochs    []shardEpoch
	// cursor, unless nil, asks for a prefetch.
	cursor *keyCursor
	// acceptsRuns asks for its turbines as prefetch.runs. It needs topology.Format7.
	acceptsRuns bool
	// routeBuffer is the memory for the routes of the leader's reply.
	routeBuffer []routeAnswer
}

func (r *lookupRequest) countKeys() int { return len(r.demands) + len(r.farms) + len(r.written) }

// farmList is a farm's shards. It is complete for as long as shards[0] is in epoch and lacks the marker of a longer list.
type farmList struct {
	shards []topology.ShardID // Empty for an unknown farm.
	epoch  sharding.Epoch
}

// routeAnswer is a route, and the mark of its farm unless that has a shardCount of zero.
type routeAnswer struct {
	sharding.Route
	mark farmMark
}

// needsMark reports whether a.mark must commit before the route is used. A reader that has cached the farm's list
// must be able to notice that it has grown, before the new shard stores a source.
func (a *routeAnswer) needsMark() bool { return a.mark.shardCount > 0 && a.mark.firstShard != a.Shard }

// listAnswer is a list. With needsMark, its first shard may lack its markers, which must commit before a leader read uses it.
type listAnswer struct {
	farmList
	needsMark bool
}

// lookupReply answers the elements of a lookupRequest in order.
type lookupReply struct {
	epoch  sharding.DirectoryEpoch
	routes []routeAnswer
	lists  []listAnswer
	// failure, unless nil, is why a relay has answered only from its cache, or a leader before the end of its audit.
	// A missing answer then proves no absence.
	failure  error
	prefetch *prefetch // May be nil.
	// position is that of the leader's table, or 0 from a relay.
	position tablePosition
}

func (r *lookupReply) listRoutes() []sharding.Route {
	routes := make([]sharding.Route, len(r.routes))
	for index := range routes {
		routes[index] = r.routes[index].Route
	}
	return routes
}

func (r *lookupRequest) encode(kind byte) []byte {
	encoded := wire.AppendUvarints(sharding.AppendDemands([]byte{callVersion, kind}, r.demands), uint64(len(r.farms)))
	for _, query := range r.farms {
		encoded = wire.AppendUvarints(binary.LittleEndian.AppendUint64(encoded, uint64(query.name)), uint64(query.minShardCount))
	}
	encoded = wire.AppendUvarints(encoded, uint64(len(r.written)))
	for _, mark := range r.written {
		encoded = appendMark(binary.LittleEndian.AppendUint64(encoded, uint64(mark.farm)), mark)
	}
	encoded = wire.AppendUvarints(encoded, uint64(r.directoryEpoch), uint64(len(r.shardEpochs)))
	for _, known := range r.shardEpochs {
		encoded = wire.AppendUvarints(encoded, uint64(known.shard), uint64(known.epoch))
	}
	encoded = wire.AppendBool(encoded, r.cursor != nil)
	if r.cursor != nil {
		encoded = wire.AppendUvarints(encoded, r.cursor.logID, r.cursor.index)
	}
	if r.acceptsRuns {
		encoded = wire.AppendBool(encoded, true)
	}
	return encoded
}

// requestPool keeps the leader's heap from growing with each lookup. On a new virtual machine, first touches cost more than the lookups.
var requestPool = sync.Pool{New: func() any { return new(lookupRequest) }}

// decodeLookupRequest returns an element of requestPool.
func decodeLookupRequest(decoder *wire.Decoder, shardCount int) *lookupRequest {
	request := requestPool.Get().(*lookupRequest)
	*request = lookupRequest{demands: sharding.DecodeDemandsInto(request.demands, decoder), routeBuffer: request.routeBuffer}
	for range decoder.Count() {
		request.farms = append(request.farms, farmQuery{sharding.NameHash(decoder.Uint64()), int(decoder.Uvarint())})
	}
	for range decoder.Count() {
		request.written = append(request.written, decodeMark(decoder, sharding.NameHash(decoder.Uint64()), shardCount))
	}
	request.directoryEpoch = sharding.DirectoryEpoch(decoder.Uvarint())
	for range decoder.Count() {
		request.shardEpochs = append(request.shardEpochs, shardEpoch{decodeShard(decoder, shardCount), uint32(decoder.Uvarint())})
	}
	if decoder.Len() > 0 && decoder.Bool() { // Release 0.5.0 omits the flag within a prefetch.
		request.cursor = &keyCursor{logID: decoder.Uvarint(), index: decoder.Uvarint()}
		request.acceptsRuns = decoder.Len() > 0 && decoder.Bool()
	}
	return request
}

func appendMark(dst []byte, mark farmMark) []byte {
	return wire.AppendUvarints(dst, uint64(mark.firstShard), uint64(mark.shardCount), uint64(mark.epoch))
}

func decodeMark(decoder *wire.Decoder, name sharding.NameHash, shardCount int) farmMark {
	return farmMark{
		farm: name, firstShard: decodeShard(decoder, shardCount), shardCount: int(decodeShard(decoder, shardCount+1)), epoch: sharding.Epoch(decoder.Uvarint()),
	}
}

// decodeShard reads a number below shardCount.
func decodeShard(decoder *wire.Decoder, shardCount int) topology.ShardID {
	shard := decoder.Uvarint()
	if shard >= uint64(shardCount) {
		decoder.Fail()
		return 0
	}
	return topology.ShardID(shard)
}

func (r *lookupReply) estimateSizeBytes() int {
	const headerBytes, answerBytes = 64, 10
	sizeBytes := headerBytes + (len(r.routes)+len(r.lists))*answerBytes
	if r.prefetch != nil {
		sizeBytes += 2 * r.prefetch.reply.estimateSizeBytes() // With its request.
		for _, run := range r.prefetch.runs {
			sizeBytes += answerBytes + len(run.names)
		}
	}
	return sizeBytes
}

func (r *lookupReply) encode() []byte {
	encoded := wire.AppendUvarints(make([]byte, 0, r.estimateSizeBytes()), uint64(r.epoch), uint64(len(r.routes)))
	for index := range r.routes {
		encoded = sharding.AppendRoute(encoded, r.routes[index].Route)
	}
	for _, answer := range r.routes {
		encoded = appendMark(encoded, answer.mark)
	}
	for _, answer := range r.lists {
		encoded = wire.AppendUvarints(wire.AppendBool(encoded, answer.needsMark), uint64(answer.epoch), uint64(len(answer.shards)))
		for _, shard := range answer.shards {
			encoded = wire.AppendUvarints(encoded, uint64(shard))
		}
	}
	if r.failure == nil && r.prefetch == nil && r.position == 0 {
		return encoded
	}
	encoded = wire.AppendBytes(encoded, encodeReply(nil, r.failure))
	if p := r.prefetch; p != nil {
		encoded = wire.AppendUvarints(encoded, p.next.logID, p.next.index)
		encoded = wire.AppendBytes(encoded, p.request.encode(callLookup)[callHeaderBytes:])
		encoded = wire.AppendBytes(encoded, p.reply.encode())
	}
	encoded = wire.AppendUvarints(encoded, uint64(r.position))
	if r.prefetch != nil && len(r.prefetch.runs) > 0 {
		encoded = appendRouteRuns(encoded, r.prefetch.runs)
	}
	return encoded
}

func decodePrefetch(decoder *wire.Decoder, shardCount int) (*prefetch, error) {
	p := &prefetch{next: keyCursor{logID: decoder.Uvarint(), index: decoder.Uvarint()}}
	requestDecoder := wire.NewDecoder(decoder.Bytes())
	p.request = decodeLookupRequest(&requestDecoder, shardCount)
	var err error
	p.reply, err = decodeLookupReply(decoder.Bytes(), p.request, shardCount)
	return p, errors.Join(requestDecoder.Err(), err)
}

func decodeLookupReply(encoded []byte, request *lookupRequest, shardCount int) (*lookupReply, error) {
	decoder := wire.NewDecoder(encoded)
	reply := &lookupReply{epoch: sharding.DirectoryEpoch(decoder.Uvarint())}
	routes := sharding.DecodeRoutes(&decoder, shardCount)
	if len(routes) != len(request.demands) {
		return nil, fmt.Errorf("%w: %d routes for %d keys", wire.ErrMalformed, len(routes), len(request.demands))
	}
	reply.routes = make([]routeAnswer, len(routes))
	for index, route := range routes {
		reply.routes[index] = routeAnswer{route, decodeMark(&decoder, request.demands[index].Farm, shardCount)}
	}
	for range request.farms {
		answer := listAnswer{needsMark: decoder.Bool(), farmList: farmList{epoch: sharding.Epoch(decoder.Uvarint())}}
		for range decoder.Count() {
			answer.shards = append(answer.shards, decodeShard(&decoder, shardCount))
		}
		reply.lists = append(reply.lists, answer)
	}
	if decoder.Len() > 0 {
		_, reply.failure = decodeReply(decoder.Bytes())
	}
	var err error
	if decoder.Len() > 0 && request.cursor != nil {
		reply.prefetch, err = decodePrefetch(&decoder, shardCount)
	}
	if decoder.Len() > 0 {
		reply.position = tablePosition(decoder.Uvarint())
	}
	if decoder.Len() > 0 && reply.prefetch != nil {
		reply.prefetch.runs = decodeRouteRuns(&decoder, shardCount)
	}
	return reply, errors.Join(err, decoder.Err())
}

// encodeReply prefixes a status to payload, or to the message of err.
func encodeReply(payload []byte, err error) []byte {
	switch {
	case err == nil:
		return append([]byte{statusOK}, payload...)
	case errors.Is(err, errScanned):
		return append([]byte{statusScanned}, err.Error()...)
	case errors.Is(err, errRebuilding):
		return append([]byte{statusRebuilding}, err.Error()...)
	case errors.Is(err, errNoLeader):
		return append([]byte{statusNoLeader}, err.Error()...)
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
	return target == statusErrors[e.status]
}

var statusErrors = map[byte]error{statusRebuilding: errRebuilding, statusNoLeader: errNoLeader, statusScanned: errScanned}

// callNode returns the payload of node's reply to request.
func (c *Config) callNode(node topology.NodeID, request []byte, deadline time.Time) ([]byte, error) {
	reply, err := c.Environment.Call(node, request, deadline)
	if err != nil {
		return nil, err
	}
	return decodeReply(reply)
}

// decodeReply returns the arguments of encodeReply.
func decodeReply(reply []byte) (payload []byte, err error) {
	switch {
	case len(reply) == 0:
		return nil, fmt.Errorf("%w: the reply to a directory call is empty", wire.ErrMalformed)
	case reply[0] != statusOK:
		return nil, &remoteError{reply[0], string(reply[1:])}
	}
	return reply[1:], nil
}
