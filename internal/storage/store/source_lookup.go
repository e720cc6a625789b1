package store

import (
	"encoding/binary"
	"iter"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// commandSourceLookup asks a leader for the IDs of sources, and is never appended. It needs topology.Format6.
const commandSourceLookup = 16

// BeginSourceLookup returns a lookup without keys, each of which the caller adds with wire.AppendBytes.
// Like a batch, it is refused unless epoch is current.
func BeginSourceLookup(epoch sharding.Epoch) []byte {
	return binary.LittleEndian.AppendUint32([]byte{commandSourceLookup, commandVersion}, epoch)
}

// IsSourceLookup reports whether command starts with a result of BeginSourceLookup.
func IsSourceLookup(command []byte) bool {
	return len(command) >= epochCommandHeaderSize && command[0] == commandSourceLookup && command[1] == commandVersion
}

// ListLookupKeys yields the source keys of a command for which IsSourceLookup holds.
func ListLookupKeys(command []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for decoder := wire.NewDecoder(command[epochCommandHeaderSize:]); decoder.Len() > 0; {
			if !yield(decoder.Bytes()) {
				return
			}
		}
	}
}
