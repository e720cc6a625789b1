package retention

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

const (
	// maxClockSkew is the greatest difference between clocks that agree.
	maxClockSkew = time.Hour
	// recordInterval is the time between two calls of recordAgreedTime, and recordRetryInterval the longest after one without a result.
	recordInterval      = 10 * time.Minute
	recordRetryInterval = 10 * time.Second
	// firstRecordDelay is short, because a disk without a record cannot set a retention period while it is the only one.
	firstRecordDelay = 50 * time.Millisecond
)

// clockSource says which clocks have given a clusterTime.
type clockSource int

const (
	severalClocks clockSource = iota
	singleNode                // The cluster has one node.
	isolatedNode              // The metadata group has one node, as after a forced recovery, and no second node of the cluster answers.
)

// clusterTime is the time by which data may be removed.
type clusterTime struct {
	now    time.Time
	source clockSource
	// isTrusted means that now needs no comparison with the measured running time.
	isTrusted bool
	// isPrecise means that a majority of the clocks is within maxDeletionClockError of now.
	isPrecise bool
	// delay is a delayError if now is the measured running time, because the clock is ahead of that.
	delay error
}

// readAgreedTime returns the earliest clock of a majority of the metadata group's nodes whose clocks agree. No minority can move it
// beyond a correct clock, or hold it back by more than maxClockSkew. If that group has one node, all nodes that answer take its place.
func (s *Service) readAgreedTime(ctx context.Context) (clusterTime, error) {
	clusterMap := s.config.Cluster.Map()
	nodes, source := clusterMap.ShardNodes(topology.MetadataShard), severalClocks
	hasOneVoter := len(nodes) == 1
	if hasOneVoter {
		for _, node := range clusterMap.Nodes {
			if node.ID != nodes[0] {
				nodes = append(nodes, node.ID)
			}
		}
	}
	clocks, clockCount := s.config.ReadClock.ReadAll(ctx, nodes), len(nodes)
	if hasOneVoter {
		clockCount = max(len(clocks), 1)
	}
	if len(nodes) == 1 {
		source = singleNode
	} else if clockCount == 1 {
		source = isolatedNode
	}
	for index := range clocks {
		clocks[index] = clocks[index].Truncate(time.Second)
	}
	majority := clockCount/2 + 1
	for first := len(clocks) - majority; first >= 0; first-- {
		if clocks[first+majority-1].Sub(clocks[first]) <= maxClockSkew {
			now := clocks[first]
			nearClocks := slices.DeleteFunc(clocks, func(other time.Time) bool { return other.Sub(now).Abs() > maxDeletionClockError })
			return clusterTime{now: now, source: source, isTrusted: source == severalClocks, isPrecise: len(nearClocks) >= majority}, nil
		}
	}
	err := fmt.Errorf("retention needs %d of the metadata group's %d clocks to agree within %v, but the reachable ones show %v",
		majority, clockCount, maxClockSkew, clocks)
	if len(clocks) < clockCount {
		err = missingClockError{err}
	}
	return clusterTime{}, err
}

// readRemovalTime bounds a single clock by the measured running time. With trustsSingleNode, it does not bound that of a singleNode.
// An isolatedNode is never trusted, because no command shows that the operator has checked its clock. current is the committed record.
func (s *Service) readRemovalTime(ctx context.Context, current settings, trustsSingleNode bool) (clusterTime, error) {
	agreed, err := s.readAgreedTime(ctx)
	agreed.isTrusted = agreed.isTrusted || agreed.source == singleNode && trustsSingleNode
	if err != nil || agreed.isTrusted {
		return agreed, err
	}
	measured, err := s.clock.measureTime(current.findLastAdvanceTime(agreed.now))
	if err != nil {
		return clusterTime{}, err
	}
	if lead := agreed.now.Sub(measured.Time); lead > maxClockSkew {
		agreed.now, agreed.delay = measured.Time, delayError{lead, agreed.source}
	}
	return agreed, nil
}

// readPreciseTime returns a time that is neither ahead nor behind by more than maxDeletionClockError.
// An isolatedNode cannot confirm its own clock, so it has only the measured running time.
func (s *Service) readPreciseTime(ctx context.Context) (time.Time, error) {
	agreed, err := s.readAgreedTime(ctx)
	if err == nil && !agreed.isPrecise {
		err = fmt.Errorf("no majority of the metadata group's clocks agrees within %v", maxDeletionClockError)
	}
	if err != nil || agreed.source != isolatedNode {
		return agreed.now, err
	}
	measured, err := s.clock.measureTime(time.Time{})
	if err == nil && !measured.IsPrecise {
		err = fmt.Errorf("only one node's clock answers, and no other has agreed with it within %v since the machine booted; start a second node", maxDeletionClockError)
	}
	return measured.Time, err
}

// runTimeRecording calls recordAgreedTime until ctx ends, also without retention, which may be set only after a forced recovery.
func (s *Service) runTimeRecording(ctx context.Context) {
	for interval := firstRecordDelay; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		if interval = min(2*interval, recordRetryInterval); s.recordAgreedTime(ctx) {
			interval = recordInterval
		}
	}
}

// recordAgreedTime gives a node of the metadata group the time from which it measures if it becomes the only one.
func (s *Service) recordAgreedTime(ctx context.Context) (isRecorded bool) {
	if !slices.ContainsFunc(s.config.Engine.Status(), func(status replica.Status) bool { return status.Shard == topology.MetadataShard }) {
		return false
	}
	agreed, _ := s.readAgreedTime(ctx) // advanceFloors reports the error.
	if agreed.isTrusted {
		s.logClockError(s.clock.trust(agreed))
	}
	return agreed.isTrusted
}
