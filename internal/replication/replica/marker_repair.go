package replica

import (
	"context"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A replica with final rollups of release 0.5.0 asks its peers for files of the same days that know staleness markers.
// A peer may write or receive one at any time, so it keeps asking, with a backoff, for as long as those days are retained.
const maxMarkerRepairTicks = 300 * ticksPerSecond

// startMarkerRepair requires that g has no download.
func (r *segmentReceiver) startMarkerRepair(g *group) {
	t := &g.transfer
	if r.now < t.markerRepairTick || r.now < t.offerExpiry || r.count >= maxDownloads || !r.options.Format.Allows(topology.Format6) {
		return
	}
	days := g.store.ListDaysWithoutMarkers()
	if len(days) == 0 {
		return
	}
	peers := g.listPeers()
	if len(peers) == 0 {
		return
	}
	t.markerRepairDelay = min(max(2*t.markerRepairDelay, HeartbeatTicks), maxMarkerRepairTicks)
	t.markerRepairTick = r.now + t.markerRepairDelay
	t.repairCount++
	arguments := []uint64{uint64(g.core.Applied())}
	for _, times := range days {
		arguments = append(arguments, uint64(times.Min), uint64(times.Max))
	}
	d := &download{group: g, from: peers[t.repairCount%len(peers)].Node(), isRepair: true, isOptional: true}
	r.startDownload(d, encodeCall(callDescribeMarkers, g.shard, arguments...))
}

// prepareDescribeMarkers describes a final file that knows the staleness markers of some day within bounds, which are pairs of
// timestamps. The reply is empty if there is none that the caller's log has reached.
func (s *segmentSender) prepareDescribeMarkers(g *group, callerApplied topology.LogIndex, bounds []uint64) (Reply, error) {
	var days segment.TimeSet
	for ; len(bounds) > 0; bounds = bounds[2:] {
		times := row.TimeRange{Min: int64(bounds[0]), Max: int64(bounds[1])}
		if times.Min > times.Max {
			return nil, wire.ErrMalformed
		}
		days = days.Add(times)
	}
	if !g.core.IsPolling() {
		if pinned := g.store.PinRollupsWithMarkers(days, min(callerApplied, g.core.Applied())); pinned != nil {
			return s.leaseFile(g, pinned), nil
		}
	}
	return func(context.Context) ([]byte, error) { return nil, nil }, nil
}
