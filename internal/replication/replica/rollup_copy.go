package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// maxRollupCopyFailures is the number of failed attempts, one per second, after which a replica also computes its rollups from objects.
const maxRollupCopyFailures = 30

// rollupCopy is the part of a download that copies a peer's derived rollups; see store.RollupCopy.
type rollupCopy struct {
	described *store.RollupCopy
	finished  []*store.Download // The leading files of described.
}

// prepareDescribeCopy pins the derived rollups, which must reflect the log through minIndex.
func (s *segmentSender) prepareDescribeCopy(g *group, minIndex topology.LogIndex) (Reply, error) {
	if g.core.IsPolling() {
		return nil, ErrRecovering
	}
	described, pinned, err := g.store.PinRollupCopy(minIndex)
	if err != nil {
		return nil, err
	}
	for _, file := range pinned {
		s.leaseFile(g, file)
	}
	reply := described.Encode(binary.AppendUvarint(nil, uint64(g.core.Term())))
	return func(context.Context) ([]byte, error) { return reply, nil }, nil
}

// extendCopyLeases keeps the later files of a copy pinned while one is read.
func (s *segmentSender) extendCopyLeases(g *group) {
	for _, l := range s.leases {
		if l.group == g && l.pinned.Descriptor().IsDerived {
			l.expiry = s.now + leaseTicks
		}
	}
}

// startRollupCopy asks the next peer for its derived rollups, if g needs them and has caught up.
func (r *segmentReceiver) startRollupCopy(g *group) {
	t := &g.transfer
	minIndex, isNeeded := g.store.FindNeededRollupCopy()
	if !isNeeded {
		t.copyFailureCount = 0
		return
	}
	if t.download != nil || t.isInstalling || r.now < max(t.copyRetryTick, t.offerExpiry) || r.count >= maxDownloads || g.durableIndex < g.store.MinReadableIndex() {
		return
	}
	peers := g.listPeers()
	if len(peers) == 0 || t.copyFailureCount == maxRollupCopyFailures {
		g.store.ComputeRollupsFromObjects()
	}
	t.copyRetryTick = r.now + ticksPerSecond
	if len(peers) == 0 {
		return
	}
	t.copyFailureCount++
	d := &download{group: g, from: peers[t.copyFailureCount%len(peers)].Node(), isRepair: true, copy: new(rollupCopy)}
	r.registerDownload(d)
	r.runDownloadStep(d, func() error {
		reply, err := r.callSender(d, encodeCall(callDescribeCopy, g.shard, uint64(minIndex)), firstRepairTimeout)
		if err != nil {
			return err
		}
		decoder := wire.NewDecoder(reply)
		d.senderTerm = topology.Term(decoder.Uvarint())
		d.copy.described, err = store.DecodeRollupCopy(reply[len(reply)-decoder.Len():])
		return err
	}, r.checkRollupCopy)
}

// checkRollupCopy begins to fetch the files, or else works toward the state that they rely on.
func (r *segmentReceiver) checkRollupCopy(d *download) {
	g, described := d.group, d.copy.described
	switch finalFloor := g.store.FinalFloor(); {
	case g.durableIndex < described.DurableIndex:
		if g.sealedIndex < described.DurableIndex && described.DurableIndex <= g.core.Applied() {
			g.sealMemtable()
		}
		r.endDownload(d, nil)
	case finalFloor < described.FinalFloor:
		d.copy, g.transfer.copyFailureCount, g.transfer.copyRetryTick = nil, 0, 0
		r.fetchFile(d, g.encodeDescribeCall(callDescribeRollups, uint64(finalFloor)))
	default:
		r.continueRollupCopy(d)
	}
}

// continueRollupCopy follows each finished file. It fetches the next, or installs them all.
func (r *segmentReceiver) continueRollupCopy(d *download) {
	g, copied := d.group, d.copy
	isComplete := len(copied.finished)+1 >= len(copied.described.Files)
	if isComplete && g.isMerging && d.file != nil {
		r.paused = append(r.paused, d)
		return
	}
	if d.file != nil {
		copied.finished, d.file = append(copied.finished, d.file), nil
	}
	switch {
	case len(copied.finished) < len(copied.described.Files):
		d.descriptor = copied.described.Files[len(copied.finished)]
		r.runDownloadStep(d, func() (err error) {
			d.file, err = g.store.BeginDownload(d.descriptor)
			return err
		}, r.fetchChunk)
	case g.isMerging:
		r.endDownload(d, errors.New("a merge is running"))
	case !g.core.CanInstall(1, d.senderTerm):
		r.endDownload(d, fmt.Errorf("derived rollups from term %d do not fit term %d", d.senderTerm, g.core.Term()))
	default:
		g.isMerging = true
		var err error
		r.env.Run(func() { err = g.store.InstallRollupCopy(copied.described, copied.finished) }, func() {
			g.isMerging = false
			if err == nil {
				r.counters.RollupCopies++
			}
			r.endDownload(d, err)
		})
	}
}
