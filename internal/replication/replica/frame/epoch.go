package frame

import (
	"encoding/binary"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// EncodeDirectoryEpoch returns the Detail of a StaleEpoch result. It is empty for epoch 0.
func EncodeDirectoryEpoch(epoch sharding.DirectoryEpoch) []byte {
	if epoch == 0 {
		return nil
	}
	return binary.AppendUvarint(nil, uint64(epoch))
}

// Epoch returns the shard's epoch. Only a StaleEpoch result states its directory epoch.
func (r *Result) Epoch() sharding.Epoch {
	var directoryEpoch uint64
	if r.Outcome == StaleEpoch {
		directoryEpoch, _ = binary.Uvarint(r.Detail)
	}
	return sharding.JoinEpochs(sharding.DirectoryEpoch(directoryEpoch), consensus.EpochOf(r.Route.Term))
}
