package controller

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/engine"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/fatal"
)

// errUnchanged ends an update that has nothing to write.
var errUnchanged = errors.New("the cluster map is unchanged")

// mapWriter commits changes of the map. Those that arrive during one commit share the next version.
type mapWriter struct {
	loadMap func() *clustermap.Map
	// commitMap makes an encoded map durable, and the result of loadMap.
	commitMap func(*clustermap.Map) error

	queueMutex sync.Mutex
	queue      []*queuedChange

	// commitMutex serializes commits, and guards lastVersion and each queuedChange.err.
	commitMutex sync.Mutex
	// lastVersion is the version of the last attempted write. A write with an
	// unknown outcome may still commit, so its version is never used again.
	lastVersion uint64
}

type queuedChange struct {
	apply func(next *clustermap.Map) error
	err   error
}

// update returns once the result of change is committed. change may modify its argument, and has no effect if it fails.
func (w *mapWriter) update(change func(next *clustermap.Map) error) error {
	queued := &queuedChange{apply: change}
	w.queueMutex.Lock()
	w.queue = append(w.queue, queued)
	w.queueMutex.Unlock()

	w.commitMutex.Lock()
	defer w.commitMutex.Unlock()
	defer fatal.ExitOnPanic()
	w.commitQueue()
	if errors.Is(queued.err, errUnchanged) {
		return nil
	}
	return queued.err
}

func (w *mapWriter) commitQueue() {
	w.queueMutex.Lock()
	changes := w.queue
	w.queue = nil
	w.queueMutex.Unlock()

	current := w.loadMap()
	next := current
	for _, change := range changes {
		changed := next.Clone()
		if next == current {
			changed.Version = max(current.Version, w.lastVersion) + 1
		}
		change.err = change.apply(changed)
		if change.err == nil {
			change.err = changed.Validate()
		}
		if change.err == nil {
			next = changed
		}
	}
	if next == current {
		return
	}
	next.BaseVersion = current.Version
	next.Encode()
	w.lastVersion = next.Version
	err := w.commitMap(next)
	if err != nil {
		for _, change := range changes { // A refusal may rest on an earlier change of this version.
			change.err = err
		}
	}
}

// The metadata group stores the encoded map as one string reading at timestamp 0.
// Each version overwrites the last, so merges discard the history.
var mapSourceKey = row.AppendLabel(nil, "_measurement", "cluster")

// readStoredMap returns the committed map, or nil if the first map never changed.
func readStoredMap(ctx context.Context, replicas *engine.Engine) (*clustermap.Map, error) {
	result := replicas.Read(ctx, []topology.ShardID{topology.MetadataShard}, true)[0]
	if result.Err != nil {
		return nil, result.Err
	}
	defer result.Snapshot.Release()
	source, found := result.Snapshot.Catalog().LookupSource(mapSourceKey)
	if !found {
		return nil, nil
	}
	var stored *clustermap.Map
	selection := catalog.Selection{Source: source, Fields: []row.FieldIndex{0}}
	err := result.Snapshot.NewReader().Latest(selection, row.AllTime, func(_ row.FieldIndex, _ int64, value row.Value) (err error) {
		stored, err = clustermap.Decode(bytes.Clone(value.Text))
		return err
	})
	return stored, err
}

// writeStoredMap commits next if the local replica leads the metadata group in term.
func writeStoredMap(replicas *engine.Engine, term topology.Term, next *clustermap.Map) error {
	command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true, Epoch: consensus.EpochOf(term)})
	command = row.AppendNamedRow(command, mapSourceKey, 0, row.NamedField{Name: "map", Value: row.StringValue(next.Encoded())})
	parts := []replica.Part{{Shard: topology.MetadataShard, Command: command, Term: term}}
	replicas.Write(parts, time.Now().Add(4*time.Second), false)
	if parts[0].Outcome != replica.Committed {
		return fmt.Errorf("cluster map version %d is not known to be committed: %s", next.Version, parts[0].Reason)
	}
	return nil
}
