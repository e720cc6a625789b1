package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// formation is the state of a node without an identity.
//
// Only the coordinator, the first seed in sorted order, creates a cluster. It
// polls all seeds twice, and requires the same process nonces and "not a member"
// both times. There was then an instant at which no founder was a member. A
// founder discards a map that it requested before it answered a poll, so no
// message from an earlier cluster takes effect after that instant.
type formation struct {
	member        *Member
	isCoordinator bool
	// answers holds each seed's answer to the coordinator's first poll.
	answers []*mapsync.HandshakeReply
	// isDelayOver means that Config.CreationDelay has passed since all seeds first answered.
	isDelayOver bool
}

// attempt returns nil once the node has an identity.
func (f *formation) attempt(ctx context.Context) error {
	m := f.member
	seeds := f.member.local.Seeds
	if !f.isCoordinator {
		reply, err := m.joinThrough(ctx, seeds[0])
		f.isCoordinator = reply.Nonce == m.local.ProcessID || seeds[0] == m.local.Self.PeerAddress
		if !f.isCoordinator {
			if err == nil || rpc.IsRefusal(err) || len(seeds) == 1 {
				return err
			}
			if reply.Nonce != "" && reply.ClusterID == "" && m.findParentSeed() != "" {
				return err // The coordinator polls all seeds. Calls of random ones would connect all pairs of waiting founders.
			}
			// The first seed may be down or empty while the others are members.
			reply, otherErr := m.joinThrough(ctx, seeds[1+mathrand.N(len(seeds)-1)])
			if reply.ClusterID != "" {
				return otherErr
			}
			return err
		}
	}
	return f.coordinate(ctx)
}

// countUnansweredSeeds returns the number of seeds that the coordinator's next attempt waits for, and zero on other nodes.
func (f *formation) countUnansweredSeeds() (count int) {
	for _, answer := range f.answers {
		if f.isCoordinator && answer == nil {
			count++
		}
	}
	return count
}

func (f *formation) coordinate(ctx context.Context) error {
	m := f.member
	err := f.poll(ctx, f.answers)
	secondAnswers := make([]*mapsync.HandshakeReply, len(f.answers))
	if err == nil && !f.isDelayOver {
		f.isDelayOver = rpc.Sleep(ctx, m.config.CreationDelay)
	}
	if err == nil {
		err = f.poll(ctx, secondAnswers)
	}
	if memberErr, found := errors.AsType[*memberFoundError](err); found {
		clear(f.answers)
		var reply mapsync.HandshakeReply
		reply, err = m.joinThrough(ctx, memberErr.address)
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
			return fmt.Errorf("seed %s restarted during the poll", m.local.Seeds[index])
		}
	}
	clusterMap, err := m.buildFirstMap(secondAnswers)
	if err != nil {
		return err
	}
	return m.Adopt(clusterMap)
}

type memberFoundError struct{ address string }

func (e *memberFoundError) Error() string { return "seed " + e.address + " is a member of a cluster" }

// poll fills the nil elements of answers, and returns nil if none remains.
func (f *formation) poll(ctx context.Context, answers []*mapsync.HandshakeReply) error {
	m := f.member
	failures := make([]error, len(answers))
	rpc.ForEachConcurrently(m.local.Seeds, func(index int, seed string) {
		if answers[index] != nil {
			return
		}
		request := mapsync.HandshakeRequest{IsPoll: true, SeedIndex: index}
		reply, err := mapsync.HandshakeProcedure.CallAddress(ctx, m.local.Endpoint, seed, 3*rpc.CallTimeout, request)
		switch {
		case err != nil:
			failures[index] = fmt.Errorf("seed %s: %w", seed, err)
		case reply.ClusterID != "":
			failures[index] = &memberFoundError{seed}
		case reply.MemberAddress != "":
			failures[index] = &memberFoundError{reply.MemberAddress}
		case reply.CreationRefusal != "":
			failures[index] = errors.New(reply.CreationRefusal)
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
func (m *Member) buildFirstMap(answers []*mapsync.HandshakeReply) (*clustermap.Map, error) {
	var founders []clustermap.Node
	format := topology.NewestFormat
	shardCount := 0
	shardKey := ""
	seedsHash := m.local.HashSeeds()
	for _, answer := range answers {
		name := answer.Node.Name
		shardCount = cmp.Or(shardCount, answer.ShardCount)
		shardKey = cmp.Or(shardKey, answer.ShardKey)
		switch {
		case answer.SupportedFormat < topology.MinimumFormat:
			return nil, fmt.Errorf("founding node %q runs a release before 0.5.0; install this release on it", name)
		case answer.SeedsHash != seedsHash:
			return nil, fmt.Errorf("founding nodes %q and %q have different --seeds", m.local.Self.Name, name)
		case answer.Backup != m.config.Origin.Backup:
			return nil, fmt.Errorf("founding nodes %q and %q do not restore the same backup: %q and %q",
				m.local.Self.Name, name, m.config.Origin.Backup, answer.Backup)
		case answer.ShardCount != 0 && answer.ShardCount != shardCount:
			return nil, fmt.Errorf("founding node %q has --shards %d, and another has %d", name, answer.ShardCount, shardCount)
		case answer.ShardKey != "" && answer.ShardKey != shardKey:
			return nil, fmt.Errorf("founding node %q has --shard-key %q, and another has %q", name, answer.ShardKey, shardKey)
		case slices.ContainsFunc(founders, func(founder clustermap.Node) bool { return founder.Name == name }):
			return nil, fmt.Errorf("two seeds have --name %q", name)
		}
		founders = append(founders, answer.Node)
		format = min(format, answer.SupportedFormat)
	}
	slices.SortFunc(founders, func(a, b clustermap.Node) int {
		return cmp.Or(len(a.Name)-len(b.Name), strings.Compare(a.Name, b.Name))
	})
	first := placement.BuildFirstMap(rand.Text(), founders, cmp.Or(shardCount, DefaultShardCount), cmp.Or(shardKey, DefaultShardKey))
	first.RestoredBackup = m.config.Origin.Backup
	first.AddedShardCount = m.config.Origin.AddedShardCount
	first.Records = m.config.Origin.Records
	first.FormatVersion = format
	first.RestoredTerm = m.config.Origin.Term
	first.HasCompleteOmissions = first.RestoredBackup == "" || m.config.Origin.HasCompleteOmissions
	localityKey, err := chooseLocalityKey(answers, first)
	if err != nil {
		return nil, err
	}
	first.LocalityKey = localityKey
	first.Encode()
	return first, nil
}

// chooseLocalityKey returns the founders' --locality-key, or the default where that can be used and there is a choice of shards.
func chooseLocalityKey(answers []*mapsync.HandshakeReply, first *clustermap.Map) (string, error) {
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
		return "", rpc.Refusef("--locality-key and --shard-key are both %q, expected different tags or an empty --locality-key", *chosen)
	}
	return *chosen, nil
}

// AnswerAsNonMember completes reply and returns true, unless the node has an identity. It holds the mutex under which
// the node adopts one, so that a poll is counted either before an adoption or not at all.
func (m *Member) AnswerAsNonMember(request mapsync.HandshakeRequest, reply *mapsync.HandshakeReply) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.cache.Map() != nil {
		return false
	}
	if request.IsPoll {
		m.pollCount++
	}
	if request.IsPoll && request.SeedIndex > 0 && request.SeedIndex < len(m.local.Seeds) {
		m.seedIndex = request.SeedIndex
		rpc.Notify(m.polled)
	}
	reply.SeedsHash = m.local.HashSeeds()
	// A restore is meant to replace the earlier cluster.
	if request.ClusterID != "" && !request.IsStale && request.SeedsHash == reply.SeedsHash && m.config.Origin.Backup == "" {
		m.memberAddress = request.PeerAddress
	}
	reply.MemberAddress = m.memberAddress
	reply.CreationRefusal = m.describeAwaitedMembersLocked()
	reply.ShardCount = m.config.ShardCount
	reply.ShardKey = m.config.ShardKey
	reply.LocalityKey = m.config.LocalityKey
	reply.Backup = m.config.Origin.Backup
	return true
}

const (
	// DiskIDFileName holds the data directory's value of Node.FounderDiskID.
	DiskIDFileName = "disk-id"
	diskIDLength   = 10
)

// loadDiskID sets config.Self.FounderDiskID. A directory without an identity gets a durable ID before it answers a formation poll.
func (m *Member) loadDiskID() error {
	path := filepath.Join(m.local.Directory, DiskIDFileName)
	id, err := vfs.ReadFile(m.local.FS, path)
	if errors.Is(err, fs.ErrNotExist) && m.cache.Map() == nil {
		id = []byte(rand.Text()[:diskIDLength])
		err = vfs.WriteFileAtomically(m.local.FS, path, id)
		m.hasCreatedDiskID = true
	}
	if err != nil && m.cache.Map() == nil { // A member without the ID only cannot found a group.
		return fmt.Errorf("data directory %s: %w", m.local.Directory, err)
	}
	m.local.Self.FounderDiskID = string(id)
	return nil
}

// IsFoundingDisk reports whether the data directory is the one with which this node created the cluster, and its groups
// may still await their first election. On any other directory, an absent replica is a lost one.
func (m *Member) IsFoundingDisk() bool {
	expected := m.cache.Map().Node(m.local.NodeID()).FounderDiskID
	return expected != "" && expected == m.local.Self.FounderDiskID
}

// IsFoundingProcess reports whether this process has run since before the cluster's creation: the map has the disk ID that it drew.
// So its data directory is no old copy, and has nothing to confirm.
func (m *Member) IsFoundingProcess() bool { return m.hasCreatedDiskID && m.IsFoundingDisk() }
