package directory

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// A one-core leader cannot take a call per request, or even a connection per node. So each node has one call in
// flight, which its waiting requests share, and in a large cluster that call goes to one of √N relays, which do the same.
// journal/shard-assignment.md has the collapse without this.
const (
	// maxDirectNodes is the cluster size up to which every node calls the leader itself.
	maxDirectNodes = 16
	// callIntervalPerCaller spaces a node's calls, so that a leader or a relay gets at most 500 per second.
	callIntervalPerCaller = 2 * time.Millisecond
	// A node tries relayCount relays. It leaves one that has answered with errors for maxRelayFailureTime, and returns to the first after relayLifetime.
	relayCount          = 3
	maxRelayFailureTime = 8 * time.Second
	relayLifetime       = 30 * time.Second
	// maxCallKeys is the size of a call from which further requests wait for another.
	maxCallKeys = 1 << 16
	// leaderSearchTimeout is how long one call waits for the metadata group to have a leader.
	leaderSearchTimeout = 400 * time.Millisecond
	// callTimeout exceeds lookupTimeout, so that a slow answer does not cost the connection.
	callTimeout = lookupTimeout + 500*time.Millisecond
	// The delay after a failed call doubles from retryInterval up to maxBackoff plus maxBackoffPerNode for each node.
	maxBackoff        = 100 * time.Millisecond
	maxBackoffPerNode = time.Millisecond
)

var errLookupTimeout = errors.New("no answer in time")

// caller sends the lookups of a node's requests to the leader or to a relay, one call at a time.
type caller struct {
	router    *Router
	usesRelay bool

	mutex     sync.Mutex
	queue     []*sharedCall // Not yet sent.
	isRunning bool

	// Only runCalls uses these.
	failureCount, relayOrdinal int
	nextCallTime, relayExpiry  time.Time
	relayFailureTime           time.Time // Since when the current relay has failed.
	cursor                     keyCursor
	nextPrefetchTime           time.Time
}

// sharedCall is the union of some lookups. It starts after all of them have arrived, so its answer is current for each.
type sharedCall struct {
	request       lookupRequest
	demandIndexes map[sharding.Key]int
	farmIndexes   map[sharding.NameHash]int
	deadline      time.Time // The latest of the lookups'.

	done  chan struct{}
	reply *lookupReply
	err   error
}

func (c *sharedCall) addRequest(request *lookupRequest) {
	for _, demand := range request.demands {
		if index, found := c.demandIndexes[demand.Key]; found {
			c.request.demands[index].Weight = max(c.request.demands[index].Weight, demand.Weight)
			continue
		}
		c.demandIndexes[demand.Key] = len(c.request.demands)
		c.request.demands = append(c.request.demands, demand)
	}
	for _, query := range request.farms {
		if index, found := c.farmIndexes[query.name]; found {
			c.request.farms[index].minShardCount = max(c.request.farms[index].minShardCount, query.minShardCount)
			continue
		}
		c.farmIndexes[query.name] = len(c.request.farms)
		c.request.farms = append(c.request.farms, query)
	}
	c.request.written = append(c.request.written, request.written...)
}

func (c *sharedCall) extractReply(request *lookupRequest) *lookupReply {
	reply := &lookupReply{epoch: c.reply.epoch, routes: make([]routeAnswer, 0, len(request.demands))}
	for _, demand := range request.demands {
		reply.routes = append(reply.routes, c.reply.routes[c.demandIndexes[demand.Key]])
	}
	for _, query := range request.farms {
		reply.lists = append(reply.lists, c.reply.lists[c.farmIndexes[query.name]])
	}
	return reply
}

// addLookup adds request to the next call.
func (c *caller) addLookup(request *lookupRequest, deadline time.Time) *sharedCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if count := len(c.queue); count == 0 || c.queue[count-1].request.countKeys() >= maxCallKeys {
		c.queue = append(c.queue, &sharedCall{demandIndexes: map[sharding.Key]int{}, farmIndexes: map[sharding.NameHash]int{}, done: make(chan struct{})})
	}
	call := c.queue[len(c.queue)-1]
	call.addRequest(request)
	if deadline.After(call.deadline) {
		call.deadline = deadline
	}
	if !c.isRunning {
		c.isRunning = true
		c.router.config.Environment.Go(c.runCalls)
	}
	return call
}

// fetchReply makes one attempt. The Router has cached the answers when it returns.
func (c *caller) fetchReply(request *lookupRequest, deadline time.Time) (*lookupReply, error) {
	call := c.addLookup(request, deadline)
	if !c.router.config.Environment.Wait(call.done, deadline) {
		return nil, errLookupTimeout
	}
	if call.err != nil {
		return nil, call.err
	}
	return call.extractReply(request), nil
}

func (c *caller) takeCall() *sharedCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) == 0 {
		c.isRunning = false
		return nil
	}
	call := c.queue[0]
	c.queue = slices.Delete(c.queue, 0, 1)
	return call
}

func (c *caller) runCalls() {
	environment := c.router.config.Environment
	for {
		if delay := c.nextCallTime.Sub(environment.Now()); delay > 0 {
			environment.Sleep(delay)
		}
		call := c.takeCall()
		if call == nil {
			return
		}
		call.err = errLookupTimeout
		// A read's deadline may be shorter than the backoff. Its call still shows whether the directory is back.
		if environment.Now().Before(call.deadline.Add(callTimeout)) {
			call.reply, call.err = c.sendCall(&call.request)
		}
		close(call.done)
	}
}

// sendCall also caches the answers, and sets the time of the next call.
func (c *caller) sendCall(request *lookupRequest) (*lookupReply, error) {
	r := c.router
	startTime := r.config.Environment.Now()
	nodes := r.config.Environment.ListNodes()
	reply, err := c.exchangeLookup(request, nodes, startTime)
	if err != nil {
		r.recordFailure(startTime, err)
		c.backOff(startTime, len(nodes), err)
		return nil, err
	}
	r.observePosition(reply.position)
	r.storeReply(request, reply)
	if reply.prefetch != nil {
		r.storePrefetch(reply.prefetch)
		c.cursor = reply.prefetch.next
	}
	if reply.failure != nil { // The relay scans the shards for this node.
		c.backOff(startTime, len(nodes), reply.failure)
		return nil, reply.failure
	}
	r.recordSuccess()
	c.failureCount = 0
	// An idle node may send two calls without an interval, which is what a write of new turbines needs.
	c.nextCallTime = c.nextCallTime.Add(time.Duration(countCallers(len(nodes))) * callIntervalPerCaller)
	if c.nextCallTime.Before(startTime) {
		c.nextCallTime = startTime
	}
	return reply, nil
}

func (c *caller) exchangeLookup(request *lookupRequest, nodes []topology.NodeID, startTime time.Time) (*lookupReply, error) {
	r := c.router
	request.directoryEpoch = r.DirectoryEpoch()
	request.shardEpochs = r.epochs.listShardEpochs()
	if request.hasWrite() {
		c.nextPrefetchTime = startTime.Add(prefetchDelay)
	}
	if request.hasRead() && !startTime.Before(c.nextPrefetchTime) && r.hasRoomForPrefetch() {
		request.cursor, request.acceptsRuns = new(c.cursor), r.config.Format.Allows(topology.Format7)
	}
	if startTime.After(c.relayExpiry) {
		c.relayOrdinal = 0
	}
	var encoded []byte
	var err error
	if c.usesRelay {
		encoded, err = r.config.callNode(findRelay(nodes, r.config.Node, c.relayOrdinal), request.encode(callRelayedLookup), startTime.Add(callTimeout))
	} else {
		encoded, err = r.callLeader(request.encode(callLookup), c.failureCount > 0, startTime.Add(callTimeout))
	}
	if err != nil {
		return nil, err
	}
	return decodeLookupReply(encoded, request, r.config.findShardLimit())
}

// backOff delays the next call after one that began at startTime has failed, and may choose another relay for it.
func (c *caller) backOff(startTime time.Time, nodeCount int, cause error) {
	now := c.router.config.Environment.Now()
	backoff := min(retryInterval<<min(c.failureCount, 8), maxBackoff+time.Duration(nodeCount)*maxBackoffPerNode)
	const jitterSteps = 17
	c.nextCallTime = now.Add(backoff/2 + backoff*time.Duration((int(c.router.config.Node)+c.failureCount)%jitterSteps)/jitterSteps)
	if c.failureCount == 0 {
		c.relayFailureTime = startTime
	}
	c.failureCount++
	// A relay that answers is rarely the cause, and each further relay is another caller of the leader and another scan.
	_, isAnswered := errors.AsType[*remoteError](cause)
	switch {
	case !isAnswered:
		c.relayOrdinal = (c.relayOrdinal + 1) % (relayCount + 1)
	case now.Sub(c.relayFailureTime) >= maxRelayFailureTime:
		c.relayOrdinal = (c.relayOrdinal + 1) % relayCount
	default:
		return
	}
	c.relayFailureTime = now
	c.relayExpiry = now.Add(relayLifetime)
}

// countCallers returns about how many nodes call the leader, or one relay.
func countCallers(nodeCount int) int {
	if nodeCount <= maxDirectNodes {
		return nodeCount
	}
	return computeRunLength(nodeCount)
}

func computeRunLength(nodeCount int) int { return int(math.Ceil(math.Sqrt(float64(nodeCount)))) }

// findRelay divides nodes into runs. The relays of node are the last nodes of its run, and then node itself.
func findRelay(nodes []topology.NodeID, node topology.NodeID, ordinal int) topology.NodeID {
	if ordinal == relayCount {
		return node
	}
	index, _ := slices.BinarySearch(nodes, node)
	runLength := computeRunLength(len(nodes))
	return nodes[max(min((index/runLength+1)*runLength, len(nodes))-1-ordinal, 0)]
}
