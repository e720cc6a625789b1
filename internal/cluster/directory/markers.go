package directory

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// The first byte of a marker; see store.EncodeMarkers and docs/formats/directory.md.
const (
	// markerFarm says that, in an epoch of this shard, it is a farm's first shard and the list has at least some length.
	markerFarm byte = iota
	// markerRebuild lists the turbines that a rebuild kept on this shard. Any other was assigned in the rebuild's epoch.
	markerRebuild = store.MarkerRebuild
	markerDropped = store.MarkerDropped
	// markerChecked says that in a shard epoch, the shard was found to have the last rebuild.
	markerChecked = markerDropped + 1
)

// farmMark is the length of a farm's list, as its first shard is to record it.
type farmMark struct {
	farm       sharding.NameHash
	firstShard topology.ShardID
	shardCount int
	epoch      sharding.Epoch
}

func appendFarmMarker(dst []byte, epoch sharding.Epoch, name sharding.NameHash, shardCount int) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, markerFarm), uint64(name))
	return wire.AppendUvarints(dst, uint64(epoch), uint64(shardCount))
}

// listMarkers returns one marker for each length up to m.shardCount, so that a reader needs one lookup to find its list outdated.
func (m farmMark) listMarkers() [][]byte {
	markers := make([][]byte, m.shardCount)
	for index := range markers {
		markers[index] = appendFarmMarker(nil, m.epoch, m.farm, index+1)
	}
	return markers
}

func (l farmList) describeMark(name sharding.NameHash) farmMark {
	return farmMark{farm: name, firstShard: l.shards[0], shardCount: len(l.shards), epoch: l.epoch}
}

// writeMarkers writes the marks in reply, and then caches the answers that needed them. The asking node does
// this, not the directory's leader: an unavailable shard then delays only its own farms, and the leader contacts no shard.
func (r *Router) writeMarkers(request *lookupRequest, reply *lookupReply, deadline time.Time) error {
	var required, optional []farmMark
	for index := range reply.routes {
		switch answer := &reply.routes[index]; {
		case answer.needsMark():
			required = append(required, answer.mark)
		case answer.mark.shardCount > 0:
			optional = append(optional, answer.mark)
		}
	}
	for index, answer := range reply.lists {
		if answer.needsMark {
			required = append(required, answer.describeMark(request.farms[index].name))
		}
	}
	if len(optional) > 0 {
		// The mark of a farm on one shard serves only reads. The first of them repeats a write that fails here.
		r.config.Environment.Go(func() { _ = r.writeMarks(optional, deadline) })
	}
	if len(required) == 0 {
		return nil
	}
	if err := r.writeMarks(required, deadline); err != nil {
		return fmt.Errorf("a farm's first shard has not recorded the farm's shards: %w", err)
	}
	for index := range reply.routes {
		reply.routes[index].mark = farmMark{}
	}
	for index := range reply.lists {
		reply.lists[index].needsMark = false
	}
	r.storeReply(request, reply)
	return nil
}

// writeMarks returns nil once the markers of all marks have committed. It reorders marks.
func (r *Router) writeMarks(marks []farmMark, deadline time.Time) error {
	slices.SortStableFunc(marks, func(first, second farmMark) int { return cmp.Compare(first.farm, second.farm) })
	marks = slices.Compact(marks)
	parts := make([]replica.Part, len(marks))
	for index, mark := range marks {
		parts[index] = replica.Part{Shard: mark.firstShard, Command: store.EncodeMarkers(mark.epoch, mark.listMarkers()...)}
	}
	if err := r.writeParts(parts, deadline); err != nil {
		return err
	}
	// If the report is lost, another node only writes the markers again.
	r.chooseCaller().addLookup(&lookupRequest{written: marks}, deadline)
	return nil
}

// writeParts writes to data shards, and records the epochs of those that refuse.
func (r *Router) writeParts(parts []replica.Part, deadline time.Time) (err error) {
	r.config.Environment.Write(parts, deadline)
	for _, part := range parts {
		if part.Outcome == replica.StaleEpoch {
			r.ObserveEpoch(part.Shard, part.Epoch)
			err = fmt.Errorf("%w: shard %d", errStaleEpoch, part.Shard)
		} else if part.Outcome != replica.Committed && err == nil {
			err = fmt.Errorf("shard %d: %s", part.Shard, part.Reason)
		}
	}
	return err
}

// keptTurbine is an element of a markerRebuild.
type keptTurbine struct {
	name       sharding.NameHash
	generation sharding.DirectoryEpoch
}

func encodeRebuildMarker(epoch sharding.DirectoryEpoch, kept []keptTurbine) []byte {
	marker := wire.AppendUvarints([]byte{markerRebuild}, uint64(epoch))
	for _, turbine := range kept {
		marker = wire.AppendUvarints(binary.LittleEndian.AppendUint64(marker, uint64(turbine.name)), uint64(turbine.generation))
	}
	return marker
}

// encodeCheckedMarker returns a markerChecked. A restored cluster counts its shard epochs from 0 again, so its ID tells its own markers from the backup's.
func encodeCheckedMarker(shardEpoch uint32, restoredClusterID string) []byte {
	return append(wire.AppendUvarints([]byte{markerChecked}, uint64(shardEpoch)), restoredClusterID...)
}
