package metadata

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/engine"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// The metadata group stores the encoded map as one string reading at timestamp 0.
// Each version overwrites the last, so merges discard the history.
var mapSourceKey = row.AppendLabel(nil, "_measurement", "cluster")

// readStoredMap returns the committed map, or nil if the first map never changed.
func readStoredMap(ctx context.Context, replicas *engine.Engine) (*Map, error) {
	result := replicas.Read(ctx, []topology.ShardID{topology.MetadataShard}, true)[0]
	if result.Err != nil {
		return nil, result.Err
	}
	defer result.Snapshot.Release()
	source, found := result.Snapshot.Catalog().LookupSource(mapSourceKey)
	if !found {
		return nil, nil
	}
	var stored *Map
	selection := catalog.Selection{Source: source, Fields: []row.FieldIndex{0}}
	err := result.Snapshot.NewReader().Latest(selection, row.AllTime, func(_ row.FieldIndex, _ int64, value row.Value) (err error) {
		stored, err = decodeMap(bytes.Clone(value.Text))
		return err
	})
	return stored, err
}

// writeStoredMap commits next if the local replica leads the metadata group in term.
func writeStoredMap(replicas *engine.Engine, term topology.Term, next *Map) error {
	command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true, Epoch: consensus.EpochOf(term)})
	command = row.AppendNamedRow(command, mapSourceKey, 0, row.NamedField{Name: "map", Value: row.StringValue(next.encoded)})
	parts := []replica.Part{{Shard: topology.MetadataShard, Command: command, Term: term}}
	replicas.Write(parts, time.Now().Add(4*time.Second), false)
	if parts[0].Outcome != replica.Committed {
		return fmt.Errorf("cluster map version %d is not known to be committed: %s", next.Version, parts[0].Reason)
	}
	return nil
}
