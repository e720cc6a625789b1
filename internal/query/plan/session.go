package plan

import (
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// SessionLease is how long a node holds the snapshots of a session without a request or a renewal from its coordinator.
const SessionLease = 15 * time.Second

// sessionProtocolVersion replaces analysisProtocolVersion in a request of a session, which continues after the analysis.
const sessionProtocolVersion = 4

// ErrSnapshotLost means that a node no longer has the snapshot that an earlier read of the session used. A new session may succeed.
var ErrSnapshotLost = fmt.Errorf("%w: the snapshot of an earlier read is lost", ErrUnavailable)

// SessionRead is one of several reads that must see the same snapshot of each shard. Its zero value is a read without a session.
type SessionRead struct {
	ID      uint64
	Ordinal uint64 // Counts the session's reads from 1.
	// FirstOrdinals holds, for each shard that has answered, the ordinal of the first read that it answered.
	FirstOrdinals map[topology.ShardID]uint64
}

func appendSessionRead(dst []byte, read *SessionRead, shards []topology.ShardID) []byte {
	dst = wire.AppendUvarints(dst, read.ID, read.Ordinal)
	for _, shard := range shards {
		dst = wire.AppendUvarints(dst, read.FirstOrdinals[shard])
	}
	return dst
}

func decodeSessionRead(decoder *wire.Decoder, shards []topology.ShardID) SessionRead {
	read := SessionRead{ID: decoder.Uvarint(), Ordinal: decoder.Uvarint(), FirstOrdinals: map[topology.ShardID]uint64{}}
	for _, shard := range shards {
		read.FirstOrdinals[shard] = decoder.Uvarint()
	}
	return read
}
