package metadata

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Bootstrap returns once the node is a member of a cluster. A node without an
// identity takes the one that its name has in the seeds' cluster, joins that
// cluster, or takes part in creating it.
func (a *Agent) Bootstrap(ctx context.Context) error {
	if a.Map() != nil {
		return a.checkStoredIdentity(ctx)
	}
	f := &formation{agent: a, answers: make([]*helloReply, len(a.config.Seeds))}
	// The interval grows with the seed count, because every founder calls the first seed.
	interval := 50*time.Millisecond + 3*time.Millisecond*time.Duration(len(a.config.Seeds))
	var nextLogTime time.Time
	for {
		err := f.attempt(ctx)
		if err == nil || isRefusal(err) {
			return err
		}
		reason := "waiting to form or join a cluster: " + err.Error()
		a.SetWaitReason(reason)
		if time.Now().After(nextLogTime) {
			a.config.Logger.Info(reason)
			nextLogTime = time.Now().Add(10 * time.Second)
		}
		isRunning := sleep(ctx, interval/2+mathrand.N(interval))
		if !isRunning {
			return ctx.Err()
		}
		// Any number of nodes may be waiting to join through a few seeds.
		interval = max(interval, min(interval*11/10, time.Second))
	}
}

// formation is the state of a node without an identity.
//
// Only the coordinator, the first seed in sorted order, creates a cluster. It
// polls all seeds twice, and requires the same process nonces and "not a member"
// both times. There was then an instant at which no founder was a member. A
// founder discards a map that it requested before it answered a poll, so no
// message from an earlier cluster takes effect after that instant.
type formation struct {
	agent         *Agent
	isCoordinator bool
	// answers holds each seed's answer to the coordinator's first poll.
	answers []*helloReply
	// isDelayOver means that Config.CreationDelay has passed since all seeds first answered.
	isDelayOver bool
}

// attempt returns nil once the node has an identity.
func (f *formation) attempt(ctx context.Context) error {
	a := f.agent
	seeds := f.agent.config.Seeds
	if !f.isCoordinator {
		reply, err := a.joinThrough(ctx, seeds[0])
		f.isCoordinator = reply.Nonce == a.nonce || seeds[0] == a.config.Self.PeerAddress
		if !f.isCoordinator {
			if err == nil || isRefusal(err) || len(seeds) == 1 {
				return err
			}
			// The first seed may be down or empty while the others are members.
			reply, otherErr := a.joinThrough(ctx, seeds[1+mathrand.N(len(seeds)-1)])
			if reply.ClusterID != "" {
				return otherErr
			}
			return err
		}
	}
	return f.coordinate(ctx)
}

func (f *formation) coordinate(ctx context.Context) error {
	a := f.agent
	err := f.poll(ctx, f.answers)
	secondAnswers := make([]*helloReply, len(f.answers))
	if err == nil && !f.isDelayOver {
		f.isDelayOver = sleep(ctx, a.config.CreationDelay)
	}
	if err == nil {
		err = f.poll(ctx, secondAnswers)
	}
	if memberErr, found := errors.AsType[*memberFoundError](err); found {
		clear(f.answers)
		var reply helloReply
		reply, err = a.joinThrough(ctx, memberErr.address)
		if err != nil && reply.ClusterID == "" {
			err = fmt.Errorf("a member of an existing cluster was at %s: start it, or restart all seeds to create a new cluster: %w", memberErr.address, err)
		}
		return err
	}
	if err != nil {
		return err
	}
	firstAnswers := f.answers
	f.answers = secondAnswers
	for index, answer := range secondAnswers {
		if answer.Nonce != firstAnswers[index].Nonce {
			return fmt.Errorf("seed %s restarted during the poll", a.config.Seeds[index])
		}
	}
	clusterMap, err := a.buildFirstMap(secondAnswers)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.adoptLocked(clusterMap)
}

type memberFoundError struct{ address string }

func (e *memberFoundError) Error() string { return "seed " + e.address + " is a member of a cluster" }

// poll fills the nil elements of answers, and returns nil if none remains.
func (f *formation) poll(ctx context.Context, answers []*helloReply) error {
	a := f.agent
	failures := make([]error, len(answers))
	forEachConcurrently(a.config.Seeds, func(index int, seed string) {
		if answers[index] != nil {
			return
		}
		reply, err := a.helloProcedure.callAddress(ctx, seed, 3*callTimeout, helloRequest{IsPoll: true})
		switch {
		case err != nil:
			failures[index] = fmt.Errorf("seed %s: %w", seed, err)
		case reply.ClusterID != "":
			failures[index] = &memberFoundError{seed}
		case reply.MemberAddress != "":
			failures[index] = &memberFoundError{reply.MemberAddress}
		default:
			answers[index] = &reply
		}
	})
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if len(failures) == 0 {
		return nil
	}
	mathrand.Shuffle(len(failures), func(i, j int) { failures[i], failures[j] = failures[j], failures[i] })
	if memberErr, found := errors.AsType[*memberFoundError](errors.Join(failures...)); found {
		return memberErr
	}
	return fmt.Errorf("%d of %d seeds have not answered, among them %w", len(failures), len(answers), failures[0])
}

// buildFirstMap checks that the founders agree on the cluster's settings.
func (a *Agent) buildFirstMap(answers []*helloReply) (*Map, error) {
	var founders []Node
	format := topology.NewestFormat
	shardCount := 0
	shardKey := ""
	seedsHash := a.hashSeeds()
	for _, answer := range answers {
		name := answer.Node.Name
		shardCount = cmp.Or(shardCount, answer.ShardCount)
		shardKey = cmp.Or(shardKey, answer.ShardKey)
		switch {
		case answer.SupportedFormat < topology.MinimumFormat:
			return nil, fmt.Errorf("founding node %q runs a release before 0.5.0; install this release on it", name)
		case answer.SeedsHash != seedsHash:
			return nil, fmt.Errorf("founding nodes %q and %q have different --seeds", a.config.Self.Name, name)
		case answer.Backup != a.config.Origin.Backup:
			return nil, fmt.Errorf("founding nodes %q and %q do not restore the same backup: %q and %q",
				a.config.Self.Name, name, a.config.Origin.Backup, answer.Backup)
		case answer.ShardCount != 0 && answer.ShardCount != shardCount:
			return nil, fmt.Errorf("founding node %q has --shards %d, and another has %d", name, answer.ShardCount, shardCount)
		case answer.ShardKey != "" && answer.ShardKey != shardKey:
			return nil, fmt.Errorf("founding node %q has --shard-key %q, and another has %q", name, answer.ShardKey, shardKey)
		case slices.ContainsFunc(founders, func(founder Node) bool { return founder.Name == name }):
			return nil, fmt.Errorf("two seeds have --name %q", name)
		}
		founders = append(founders, answer.Node)
		format = min(format, answer.SupportedFormat)
	}
	slices.SortFunc(founders, func(a, b Node) int { return cmp.Or(len(a.Name)-len(b.Name), strings.Compare(a.Name, b.Name)) })
	first := newMap(rand.Text(), founders, cmp.Or(shardCount, DefaultShardCount), cmp.Or(shardKey, DefaultShardKey))
	first.RestoredBackup = a.config.Origin.Backup
	first.Records = a.config.Origin.Records
	first.FormatVersion = format
	first.RestoredTerm = a.config.Origin.Term
	first.HasCompleteOmissions = first.RestoredBackup == "" || a.config.Origin.HasCompleteOmissions
	localityKey, err := chooseLocalityKey(answers, first)
	if err != nil {
		return nil, err
	}
	first.LocalityKey = localityKey
	first.encode()
	return first, nil
}

// chooseLocalityKey returns the founders' --locality-key, or the default where that can be used and there is a choice of shards.
func chooseLocalityKey(answers []*helloReply, first *Map) (string, error) {
	var chosen *string
	for _, answer := range answers {
		chosen = cmp.Or(chosen, answer.LocalityKey)
		if answer.LocalityKey != nil && *answer.LocalityKey != *chosen {
			return "", fmt.Errorf("founding node %q has --locality-key %q, and another has %q", answer.Node.Name, *answer.LocalityKey, *chosen)
		}
	}
	switch {
	case chosen == nil && first.ShardCount > 1 && first.ShardKey != DefaultLocalityKey:
		return DefaultLocalityKey, nil
	case chosen == nil || *chosen == "":
		return "", nil
	case *chosen == first.ShardKey:
		return "", refusef("--locality-key and --shard-key are both %q, expected different tags or an empty --locality-key", *chosen)
	}
	return *chosen, nil
}

func (a *Agent) hashSeeds() uint64 { return xxh3.HashString(strings.Join(a.config.Seeds, ",")) }

// joinThrough makes this node a member of the cluster that the node at address belongs to.
func (a *Agent) joinThrough(ctx context.Context, address string) (helloReply, error) {
	a.mutex.Lock()
	pollCount := a.pollCount
	a.mutex.Unlock()
	reply, err := a.helloProcedure.callAddress(ctx, address, 3*callTimeout, helloRequest{ExpectsMap: true})
	if err != nil {
		return reply, fmt.Errorf("seed %s: %w", address, err)
	}
	if reply.ClusterID == "" {
		return reply, fmt.Errorf("seed %s is not a member of a cluster yet", address)
	}
	if reply.IsStale {
		return reply, fmt.Errorf("seed %s is on the stale side of a split; list a node of the present cluster in --seeds", address)
	}
	clusterMap, err := decodeMap(reply.Map)
	if err == nil {
		err = cmp.Or(checkSeedFormat(clusterMap, reply), a.checkSettings(clusterMap))
	}
	if err == nil && clusterMap.FindNode(a.config.Self.Name) == nil {
		var encoded []byte
		request := joinRequest{reply.ClusterID, a.config.Self}
		request.Node.FounderDiskID = ""
		encoded, err = a.joinProcedure.callAddress(ctx, address, operationTimeout, request)
		if err == nil {
			clusterMap, err = decodeMap(encoded)
		}
	}
	if err == nil {
		err = a.checkNameIsFree(ctx, clusterMap)
	}
	if err != nil {
		return reply, fmt.Errorf("joining through %s: %w", address, err)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.pollCount != pollCount {
		return reply, fmt.Errorf("the map from %s was requested before a formation poll", address)
	}
	return reply, a.adoptLocked(clusterMap)
}

// checkNameIsFree refuses if another process answers under this node's name at the map's address.
func (a *Agent) checkNameIsFree(ctx context.Context, clusterMap *Map) error {
	node := clusterMap.FindNode(a.config.Self.Name)
	if node == nil {
		return fmt.Errorf("cluster map version %d lacks node %q", clusterMap.Version, a.config.Self.Name)
	}
	if node.PeerAddress == a.config.Self.PeerAddress {
		return nil
	}
	reply, err := a.helloProcedure.callAddress(ctx, node.PeerAddress, callTimeout, helloRequest{Name: node.Name})
	if err == nil && reply.Nonce != a.nonce && reply.Node.Name == node.Name && cmp.Or(reply.ClusterID, clusterMap.ClusterID) == clusterMap.ClusterID {
		return refusef("node %q of cluster %s is already running at %s", node.Name, clusterMap.ClusterID, node.PeerAddress)
	}
	return nil
}

// adoptLocked durably takes the identity that this node's name has in clusterMap.
func (a *Agent) adoptLocked(clusterMap *Map) error {
	node := clusterMap.FindNode(a.config.Self.Name)
	if node == nil {
		return fmt.Errorf("no seed answered as node %q", a.config.Self.Name)
	}
	self := identity{node.ID, clusterMap}
	for _, name := range []string{identityFileName, mapFileName} {
		// A failed write may have left the file in place, so this process must not
		// go on answering that it is not a member.
		err := self.write(a.config.FS, a.config.Directory, name)
		if err != nil {
			return refusef("saving the node's identity: %v", err)
		}
	}
	a.setIdentityLocked(self)
	a.config.Logger.Info("became a member", "cluster", clusterMap.ClusterID, "node_id", node.ID, "node_count", len(clusterMap.Nodes))
	return nil
}

type joinRequest struct {
	ClusterID string `json:"cluster_id"`
	Node      Node   `json:"node"`
}

// handleJoin forwards a new node's request to the controller, and returns a map that contains the node.
func (a *Agent) handleJoin(ctx context.Context, request joinRequest) ([]byte, error) {
	if a.engine.Load() == nil || a.Map().ClusterID != request.ClusterID {
		return nil, errStarting
	}
	err := a.requestUpdate(ctx, updateRequest{Join: &request.Node})
	if err != nil {
		return nil, err
	}
	return a.Map().encoded, nil
}
