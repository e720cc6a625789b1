package replica

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/failpoint"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A call is a request and a reply outside the frame connection: docs/formats/replication.md.
const callVersion = 1

// Call kinds.
const (
	callDescribe byte = iota
	callRead
	callDigest
	callDescribeRollups byte = 7
	callDescribeCopy    byte = 8 // It needs topology.Format6, like callListStubs.
	callListStubs       byte = 9
)

// callDescribeMarkers needs topology.Format6.
const callDescribeMarkers byte = 12

// leaseTicks is how long a segment stays pinned without a read, so that an absent follower pins nothing.
const leaseTicks = 20 * ticksPerSecond

// lease pins a segment that a peer is downloading, so that a merge does not delete it.
type lease struct {
	group  *group
	pinned *store.PinnedSegment
	expiry uint64
}

// segmentSender answers the calls of peers that download segments.
type segmentSender struct {
	*groupSet
	leases []*lease
}

// Reply computes the reply to a call. It may block, and runs concurrently with the Host.
type Reply func(context.Context) ([]byte, error)

func encodeCall(kind byte, shard topology.ShardID, arguments ...uint64) []byte {
	return wire.AppendUvarints(binary.AppendUvarint([]byte{callVersion, kind}, uint64(shard)), arguments...)
}

// PrepareCall handles another node's Environment.Call. The caller runs the Reply exactly once.
func (h *Host) PrepareCall(request []byte) (Reply, error) {
	decoder := wire.NewDecoder(request)
	if version := decoder.Byte(); version != callVersion {
		return nil, fmt.Errorf("call has version %d, expected %d", version, callVersion)
	}
	kind := decoder.Byte()
	shard := topology.ShardID(decoder.Uvarint())
	var arguments []uint64
	for decoder.Len() > 0 {
		arguments = append(arguments, decoder.Uvarint())
	}
	g := h.groups.find(shard)
	switch {
	case decoder.Err() != nil:
	case g == nil:
		return nil, ErrNoReplica
	case kind == callDescribe && len(arguments) == 1:
		return h.sender.prepareDescribe(g, topology.LogIndex(arguments[0]), 0)
	case kind == callDescribe && len(arguments) == 2:
		return h.sender.prepareDescribe(g, topology.LogIndex(arguments[0]), topology.LogIndex(arguments[1]))
	case kind == callDescribeRollups && len(arguments) == 1:
		return h.sender.prepareDescribeRollups(g, int64(arguments[0]), 0)
	case kind == callDescribeRollups && len(arguments) == 2:
		return h.sender.prepareDescribeRollups(g, int64(arguments[0]), topology.LogIndex(arguments[1]))
	case kind == callDescribeMarkers && len(arguments)%2 == 1:
		return h.sender.prepareDescribeMarkers(g, topology.LogIndex(arguments[0]), arguments[1:])
	case kind == callDescribeCopy && len(arguments) == 1:
		return h.sender.prepareDescribeCopy(g, topology.LogIndex(arguments[0]))
	case kind == callListStubs && len(arguments) <= 1: // The argument needs topology.Format7.
		return g.prepareListStubs(len(arguments) == 1), nil
	case kind == callRead && len(arguments) == 5:
		return h.sender.prepareRead(g, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4])
	case kind == callDigest && len(arguments) == 1:
		return g.prepareDigest(topology.LogIndex(arguments[0]))
	}
	return nil, wire.ErrMalformed
}

func (s *segmentSender) findLease(g *group, key [2]uint64) *lease {
	for _, l := range s.leases {
		if l.group == g && l.pinned.Descriptor().Key() == key {
			l.expiry = s.now + leaseTicks
			return l
		}
	}
	return nil
}

func (s *segmentSender) prepareDescribe(g *group, index, callerApplied topology.LogIndex) (Reply, error) {
	// A recovering replica may have forgotten the term in which its segments were committed. A caller that has applied them acknowledges nothing new.
	if last, _, _ := g.FindSegment(index); g.core.IsPolling() && last > callerApplied {
		return nil, ErrRecovering
	}
	pinned := g.store.PinSegment(index)
	if pinned == nil {
		if g.sealedIndex < index && index <= g.core.Applied() { // The caller repairs a segment that it has cut by itself, and asks again.
			g.sealMemtable()
		}
		return nil, fmt.Errorf("no intact segment of shard %d covers index %d", g.shard, index)
	}
	return s.leaseFile(g, pinned), nil
}

func (s *segmentSender) prepareDescribeRollups(g *group, timestamp int64, callerApplied topology.LogIndex) (Reply, error) {
	if g.core.IsPolling() && callerApplied == 0 {
		return nil, ErrRecovering
	}
	pinned := g.store.PinRollups(timestamp)
	if pinned == nil {
		return nil, fmt.Errorf("no intact final rollups of shard %d cover timestamp %d", g.shard, timestamp)
	}
	// A forced recovery may discard the entries that such a file reflects.
	if pinned.Descriptor().Last.Index > g.core.Applied() || g.core.IsPolling() && pinned.Descriptor().Last.Index > callerApplied {
		pinned.Release()
		return nil, ErrRecovering
	}
	return s.leaseFile(g, pinned), nil
}

// leaseFile keeps a file pinned for the reads that follow, and returns the reply that describes it.
func (s *segmentSender) leaseFile(g *group, pinned *store.PinnedSegment) Reply {
	descriptor := pinned.Descriptor()
	l := s.findLease(g, descriptor.Key())
	if l != nil {
		l.pinned.Release() // A repair or a rewrite may have replaced the file under the same range.
		l.pinned = pinned
	} else {
		s.leases = append(s.leases, &lease{group: g, pinned: pinned, expiry: s.now + leaseTicks})
	}
	reply := wire.AppendBytes(binary.AppendUvarint(nil, uint64(g.core.Term())), descriptor.Encode(nil))
	return func(context.Context) ([]byte, error) { return reply, nil }
}

func (s *segmentSender) prepareRead(g *group, first, last, file, offset, size uint64) (Reply, error) {
	l := s.findLease(g, [2]uint64{first, last})
	if l == nil {
		return nil, fmt.Errorf("the lease of segment [%d, %d] of shard %d has expired", first, last, g.shard)
	}
	pinned := l.pinned
	if pinned.Descriptor().IsDerived {
		s.extendCopyLeases(g)
	}
	if files := pinned.Descriptor().Files; file >= uint64(len(files)) || offset > uint64(files[file].Size) || size > transferChunkBytes {
		return nil, fmt.Errorf("%w: file %d, offset %d, size %d", wire.ErrMalformed, file, offset, size)
	}
	return func(context.Context) ([]byte, error) {
		chunk := make([]byte, size)
		count, err := pinned.ReadFile(int(file), int64(offset), chunk)
		failpoint.Reach(failpoint.ChunkSent)
		return chunk[:count], err
	}, nil
}

func (s *segmentSender) releaseLeases(isEnded func(*lease) bool) {
	s.leases = slices.DeleteFunc(s.leases, func(l *lease) bool {
		if !isEnded(l) {
			return false
		}
		l.pinned.Release()
		return true
	})
}

func (s *segmentSender) tick() {
	if s.now%(2*HeartbeatTicks) == 0 {
		s.releaseLeases(func(l *lease) bool { return s.now >= l.expiry })
	}
}
