package store

import (
	"encoding/binary"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
)

// markerShardCount starts a marker with a binary prefix of the cluster's shard count, in 2 bytes. The markers of all logged
// counts form a trie, so the greatest count takes one lookup per bit, and no state besides the catalog. It needs topology.Format6.
const markerShardCount = 4

func appendShardCountMarker(dst []byte, prefix int) []byte {
	return binary.LittleEndian.AppendUint16(append(dst, markerShardCount), uint16(prefix))
}

// ListShardCountMarkers returns the markers that log shardCount. The longest prefix comes first, so that a concurrent reader never finds a partial count.
func ListShardCountMarkers(shardCount int) (markers [][]byte) {
	for prefix := shardCount; prefix > 0; prefix &= prefix - 1 {
		markers = append(markers, appendShardCountMarker(nil, prefix))
	}
	return markers
}

func findShardCount(definitions *catalog.Catalog) (shardCount int) {
	var buffer [len(markerPrefix) + 3]byte
	for bit := sharding.MaxShardCount; bit > 0; bit /= 2 {
		if _, found := definitions.LookupSource(appendShardCountMarker(append(buffer[:0], markerPrefix...), shardCount|bit)); found {
			shardCount |= bit
		}
	}
	return shardCount
}

// FindShardCount returns the greatest shard count that the shard has logged, or 0. Every shard logs it before an added one gets a row.
func (s *Store) FindShardCount() int { return findShardCount(s.Catalog()) }

// FindShardCount is like Store.FindShardCount. Like the catalog, it may reflect entries after the snapshot.
func (s *Snapshot) FindShardCount() int { return findShardCount(s.Catalog()) }
