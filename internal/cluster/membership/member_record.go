package membership

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
)

// memberRecord is the content of the file Config.MemberRecordPath, which outlives the data directory. An empty directory looks like
// a first start, and only this record shows that nodes other than the seeds may still have the cluster's data.
type memberRecord struct {
	ClusterID string `json:"cluster_id"`
	// Addresses are the peer addresses of the other members that are not seeds, as far as the text of the addresses tells.
	Addresses []string `json:"addresses"`
	// Names has the node name of each address. Only its name identifies a seed that --seeds lists under another address.
	Names map[string]string `json:"names,omitempty"`
}

// loadMemberRecord makes a node without an identity await the members of its former cluster, and keeps the record current from then on.
func (m *Member) loadMemberRecord() error {
	path := m.config.MemberRecordPath
	if path == "" {
		return nil
	}
	if m.cache.Map() == nil && m.config.Origin.Backup == "" { // A restore is meant to replace the earlier cluster.
		if err := readMemberRecord(path, &m.awaited); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("reading %s, which lists the nodes of this node's former cluster: %w", path, err)
		}
	}
	var saved *memberRecord
	m.cache.Subscribe(func(current *clustermap.Map) {
		record := memberRecord{ClusterID: current.ClusterID, Names: map[string]string{}}
		for _, node := range current.Nodes {
			if _, isSeed := slices.BinarySearch(m.local.Seeds, node.PeerAddress); !isSeed && node.Name != m.local.Self.Name {
				record.Addresses = append(record.Addresses, node.PeerAddress)
				record.Names[node.PeerAddress] = node.Name
			}
		}
		if saved != nil && maps.Equal(saved.Names, record.Names) {
			return
		}
		if err := writeMemberRecord(path, record); err != nil {
			m.local.Logger.Warn("cannot record the cluster's nodes beside the witness", "error", err)
			return
		}
		saved = &record
	})
	return nil
}

// readMemberRecord refuses the file of another user, because its directory is usually world-writable.
func readMemberRecord(path string, record *memberRecord) error {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if status, isUnix := info.Sys().(*syscall.Stat_t); isUnix && int(status.Uid) != os.Geteuid() {
		return fmt.Errorf("the file belongs to user %d, expected %d", status.Uid, os.Geteuid())
	}
	encoded, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, record)
}

// writeMemberRecord replaces the file atomically, or removes it if record has no address. It is on tmpfs, so nothing is synced.
func writeMemberRecord(path string, record memberRecord) error {
	if len(record.Addresses) == 0 {
		return os.RemoveAll(path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path))
	if err != nil {
		return err
	}
	if err = errors.Join(json.NewEncoder(file).Encode(record), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}

// pollFormerMembers asks the nodes of the former cluster whether they still belong to it, once a coordinator tries to create a new one.
// It returns when all have answered, or ctx has ended.
func (m *Member) pollFormerMembers(ctx context.Context) {
	unidentifiedSeeds := slices.Clone(m.local.Seeds)
	for rpc.Sleep(ctx, minFormationInterval) {
		m.mutex.Lock()
		addresses, isPolled := slices.Clone(m.awaited.Addresses), m.pollCount > 0
		m.mutex.Unlock()
		if len(addresses) == 0 {
			return
		}
		if !isPolled {
			continue
		}
		unidentifiedSeeds = m.excludeSeedsFromAwaited(ctx, unidentifiedSeeds)
		rpc.ForEachConcurrently(addresses, func(_ int, address string) {
			reply, err := mapsync.HandshakeProcedure.CallAddress(ctx, m.local.Endpoint, address, rpc.CallTimeout, mapsync.HandshakeRequest{IsPoll: true})
			if err != nil {
				return
			}
			m.mutex.Lock()
			defer m.mutex.Unlock()
			if reply.ClusterID == m.awaited.ClusterID && !reply.IsStale {
				m.memberAddress = address
			}
			m.awaited.Addresses = slices.DeleteFunc(m.awaited.Addresses, func(other string) bool { return other == address })
		})
		rpc.Sleep(ctx, 10*minFormationInterval)
	}
}

// excludeSeedsFromAwaited stops awaiting each member whose name one of seeds has, because the coordinator polls that node itself.
// It returns the seeds that have not answered.
func (m *Member) excludeSeedsFromAwaited(ctx context.Context, seeds []string) (unanswered []string) {
	rpc.ForEachConcurrently(seeds, func(_ int, seed string) {
		reply, err := mapsync.HandshakeProcedure.CallAddress(ctx, m.local.Endpoint, seed, rpc.CallTimeout, mapsync.HandshakeRequest{IsPoll: true})
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if err != nil || reply.Node.Name == "" {
			unanswered = append(unanswered, seed)
			return
		}
		m.awaited.Addresses = slices.DeleteFunc(m.awaited.Addresses, func(address string) bool { return m.awaited.Names[address] == reply.Node.Name })
	})
	return unanswered
}

// describeAwaitedMembersLocked returns the value of mapsync.HandshakeReply.CreationRefusal.
func (m *Member) describeAwaitedMembersLocked() string {
	if len(m.awaited.Addresses) == 0 {
		return ""
	}
	return fmt.Sprintf("node %q has lost its data directory, and %d nodes of its cluster %s have not answered, among them %s; "+
		"start one of them, or to create a new cluster, delete %s on that node and restart it",
		m.local.Self.Name, len(m.awaited.Addresses), m.awaited.ClusterID, m.awaited.Addresses[0], m.config.MemberRecordPath)
}
