package simulation

import (
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/tiering"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore/objectstoretest"
)

const (
	clusterID      = "cluster"
	objectLocation = "s3://bucket/prefix"
)

// objectStore is the cluster's object store, and its faults.
type objectStore struct {
	bucket   objectstoretest.Bucket
	settings tiering.Settings // Its Location is empty until the operator has turned tiering on.
	grace    time.Duration
	// maxSegmentBytes is that of store.SharedOptions. Small values give full segments.
	maxSegmentBytes int64
	// downUntil is the end of an outage, for the node downNode, or for all if that is nil.
	downUntil time.Duration
	downNode  *node
	// errorRate is the probability that a request fails, and damageRate that its bytes are changed on their way.
	errorRate, damageRate float64
	// readCounts is the number of reads of objects' blocks by each node. A stub's fetch does not count.
	readCounts map[topology.NodeID]int
	// beforeRequest, unless nil, sees each request, and may fail it.
	beforeRequest func(n *node, operation objectstoretest.Operation, url string) error
}

// RunWithTiering is Run for a cluster that turns tiering on during the run, and whose object store has faults.
func RunWithTiering(seed uint64, trace io.Writer) (Counts, error) {
	s := newSimulation(seed, trace)
	s.objects = newObjectStore()
	s.objects.maxSegmentBytes = pick[int64](s, 0, 8<<10, 32<<10)
	s.objects.grace = pick(s, time.Millisecond, 2*time.Second, time.Hour)
	s.schedule(s.delay(pick(s, time.Second, faultDuration/2)), func() { s.enableTiering(pick(s, 0, 0, 2*time.Second)) })
	s.repeat(pick(s, 300*time.Millisecond, 2*time.Second), s.forceRandomUpload)
	s.repeat(pick(s, time.Second, 5*time.Second), s.injectObjectFault)
	return s.run(seed)
}

func newObjectStore() *objectStore {
	objects := &objectStore{grace: time.Hour, readCounts: map[topology.NodeID]int{}}
	objects.bucket.Set(tiering.LocateMarker(objectLocation, clusterID), []byte(clusterID))
	return objects
}

// enableTiering takes effect on each node once that refreshes its view.
func (s *simulation) enableTiering(after time.Duration) {
	s.record("tiering enabled", after)
	s.objects.settings = tiering.Settings{Location: objectLocation, After: after, Grace: s.objects.grace}
}

// addObjectOptions connects a new process to the object store, if the run has one.
func (p *process) addObjectOptions(options store.SharedOptions) store.SharedOptions {
	if objects := p.node.s.objects; objects != nil {
		options.ClusterID, options.MaxSegmentBytes = clusterID, objects.maxSegmentBytes
		options.DiskID = p.node.machine + uint64(p.node.id)
		options.Objects = &objectstoretest.Client{Bucket: &objects.bucket, Hook: p.checkObjectRequest}
	}
	return options
}

func (p *process) refreshTiering() {
	if objects := p.node.s.objects; objects != nil {
		p.shared.Tiering().SetSettings(objects.settings)
	}
}

func (p *process) checkObjectRequest(_ context.Context, operation objectstoretest.Operation, url string, data []byte) error {
	s, objects := p.node.s, p.node.s.objects
	isTieringJob := p.job != nil && p.job.isStartedBy("startJob")
	if operation == objectstoretest.OperationRead && strings.HasSuffix(url, segment.ObjectSuffix) {
		if !isTieringJob {
			objects.readCounts[p.node.id]++
			s.counts["object read"]++
		}
	} else if isTieringJob { // With one thread, a second reader of a suspended read's chunk would wait forever.
		p.suspendJob(false)
	}
	if objects.beforeRequest != nil {
		if err := objects.beforeRequest(p.node, operation, url); err != nil {
			return err
		}
	}
	isDown := s.now < objects.downUntil && (objects.downNode == nil || objects.downNode == p.node)
	if isDown || objects.errorRate > 0 && s.chance(objects.errorRate) {
		s.counts["object request failed: "+string(operation)]++
		return errInjected
	}
	if operation == objectstoretest.OperationRemove && !strings.HasSuffix(url, ".list") {
		s.checkRemoval(p.node, url)
	}
	if objects.damageRate > 0 && len(data) > 0 && s.chance(objects.damageRate) {
		s.counts["object bytes changed: "+string(operation)]++
		data[s.random.IntN(len(data))] ^= byte(1 + s.random.IntN(255))
	}
	return nil
}

func (s *simulation) injectObjectFault() {
	objects, duration := s.objects, s.delay(pick(s, 300*time.Millisecond, 3*time.Second))
	switch s.random.IntN(3) {
	case 0:
		objects.downUntil, objects.downNode = s.now+duration, pick(s, nil, s.pickVictim())
		s.record("object store down", duration)
	case 1:
		objects.errorRate = pick(s, 0.05, 0.3)
		s.schedule(duration, func() { objects.errorRate = 0 })
	default:
		objects.damageRate = pick(s, 0.05, 0.3)
		s.schedule(duration, func() { objects.damageRate = 0 })
	}
}

func (o *objectStore) heal() {
	if o != nil {
		o.downUntil, o.errorRate, o.damageRate = 0, 0, 0
	}
}

// hasFault accepts a nil receiver.
func (o *objectStore) hasFault(now time.Duration) bool {
	return o != nil && (now < o.downUntil || o.errorRate > 0 || o.damageRate > 0 || o.beforeRequest != nil)
}

// forceRandomUpload makes a leader upload a prefix of its log, however small.
func (s *simulation) forceRandomUpload() {
	model := pick(s, s.shards...)
	index := topology.LogIndex(len(model.entries) - s.random.IntN(pick(s, 1, len(model.entries)+1)))
	if leader := s.findLeader(model.shard); leader != nil {
		leader.withProcess(func(host *replica.Host) { host.ForceTiering(model.shard, s.chance(0.5), index) })
	}
}

// observeListing requires a committed listing to name intact objects, of committed entries.
func (model *shardModel) observeListing(listing *segment.Listing, index topology.LogIndex, term topology.Term) {
	s := model.s
	s.counts["listing applied"]++
	for _, object := range []struct {
		url      string
		expected segment.Content
	}{{listing.ObjectURL(), listing.Object}, {listing.StubBodyURL(), listing.StubBody}} {
		if contents := s.objects.bucket.Get(object.url); contents == nil || xxh3.Hash128(contents).Bytes() != object.expected.Hash {
			s.fail("index %d of shard %d lists %s, which is missing or damaged", index, model.shard, object.url)
		}
	}
	uploadTerm, _ := strconv.ParseUint(path.Base(listing.URL)[:16], 16, 64)
	switch {
	case listing.Last >= index:
		s.fail("index %d of shard %d lists the log range [%d, %d]", index, model.shard, listing.First, listing.Last)
	case consensus.EpochOf(topology.Term(uploadTerm)) < consensus.EpochOf(term) && listing.Index != 0:
		s.counts["stub listed again after a forced recovery"]++
	case topology.Term(uploadTerm) != term:
		s.fail("index %d of shard %d in term %d lists an upload of term %d", index, model.shard, term, uploadTerm)
	case model.listedRanges.Covers(listing.Range()):
		s.counts["object exchanged"]++
	case model.listedRanges.Overlaps(listing.Range()):
		s.counts["overlapping objects"]++
	}
	model.listedRanges = model.listedRanges.Add(listing.Range())
}

// listObjects returns the listings that later committed ones have not replaced.
func (model *shardModel) listObjects() (listings []*segment.Listing) {
	var covered segment.TimeSet
	for _, entry := range slices.Backward(model.entries) {
		if entry.Kind != consensus.EntryCommand {
			continue
		}
		if listing := store.ParseListing(entry.Data[replica.RequestIDBytes:]); listing != nil && !covered.Covers(listing.Range()) {
			listings, covered = append(listings, listing), covered.Add(listing.Range())
		}
	}
	return listings
}

// checkRemoval requires that no shard's committed list has the object.
func (s *simulation) checkRemoval(n *node, url string) {
	s.record("object removed", n.id, url)
	for _, model := range s.shards {
		if slices.ContainsFunc(model.listObjects(), func(listing *segment.Listing) bool { return strings.HasPrefix(url, listing.URL) }) {
			s.fail("node %d has removed %s, which the list of shard %d has", n.id, url, model.shard)
		}
	}
}

// mayFailRead reports whether a read may fail with err for lack of an object. Only a replica that has been away, or an old snapshot,
// can have the stub of a removed one.
func (s *simulation) mayFailRead(n *node, plan readPlan, err error) bool {
	status, _ := n.findStatus(plan.model.shard)
	isStale := s.counts["object removed"] > 0 && (plan.holdTime > 0 || slices.ContainsFunc(s.nodes, func(other *node) bool { return other.hasLostData }) ||
		!plan.model.membership.Contains(status.ID))
	return errors.Is(err, store.ErrObject) && s.objects.hasFault(s.now) || errors.Is(err, segment.ErrObjectLost) && isStale
}

// describeTiering returns the state of the node's replica of shard, and its backlog through limit.
func (n *node) describeTiering(shard topology.ShardID, limit topology.LogIndex) (status tiering.Status, backlogIndex topology.LogIndex, isDurable bool) {
	if n.process != nil {
		for _, replicaStatus := range n.process.host.TieringStatus() {
			if replicaStatus.Shard == shard {
				status, backlogIndex = replicaStatus.Describe(limit)
				return status, backlogIndex, replicaStatus.DurableIndex >= limit
			}
		}
	}
	return status, 0, false
}

// tierEverything does what sensorlog tiering run does, and requires every voter to drop its local readings.
func (s *simulation) tierEverything(model *shardModel) {
	s.enableTiering(0)
	for _, n := range s.nodes {
		if n.process != nil {
			n.process.refreshTiering()
		}
	}
	limit := topology.LogIndex(len(model.entries))
	isReached := s.runUntil(healTimeout, func() bool {
		needsSeal := false
		var uploadIndex topology.LogIndex
		for _, id := range model.membership.Voters {
			_, backlogIndex, isDurable := s.nodes[id.Node()-1].describeTiering(model.shard, limit)
			needsSeal, uploadIndex = needsSeal || !isDurable, max(uploadIndex, backlogIndex)
		}
		if leader := s.findLeader(model.shard); leader != nil {
			leader.withProcess(func(host *replica.Host) { host.ForceTiering(model.shard, needsSeal, uploadIndex) })
		}
		return !needsSeal && uploadIndex == 0
	})
	if !isReached {
		for _, id := range model.membership.Voters {
			status, backlogIndex, _ := s.nodes[id.Node()-1].describeTiering(model.shard, limit)
			s.log("node %d: backlog through index %d, %+v", id.Node(), backlogIndex, status)
		}
		s.fail("the replicas of shard %d still have local readings through index %d after %v", model.shard, limit, healTimeout)
	}
}

// checkTiering requires that all readings move to objects, and that every voter reads them from there.
func (s *simulation) checkTiering() {
	for _, model := range s.shards {
		s.tierEverything(model)
		s.awaitConvergence(model)
	}
}
