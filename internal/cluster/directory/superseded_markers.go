package directory

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// dropSupersededMarkers frees the markers that a rebuild has replaced. Every deletion does that, so it sends one that
// matches no series and no time. A shard that misses it keeps them until its next deletion or rebuild.
func (s *Server) dropSupersededMarkers() {
	command, err := store.EncodeDeletion([]string{`{label="a",label="b"}`}, segment.NoTime)
	if err == nil {
		parts := make([]replica.Part, s.router.ShardCount())
		for shard := range parts {
			parts[shard] = replica.Part{Shard: topology.ShardID(shard), Command: command}
		}
		err = s.router.writeParts(parts, s.config.Environment.Now().Add(rebuildAttemptTimeout))
	}
	if err != nil {
		s.config.Logger.Warn("cannot drop the markers of earlier rebuilds", "error", err)
	}
}
