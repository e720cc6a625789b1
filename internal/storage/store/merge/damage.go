package merge

import (
	"errors"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// isSoleReplica reports whether no peer can repair a segment of current.
func isSoleReplica(current *manifest.Version) bool {
	decoder := wire.NewDecoder(current.Durable.Membership)
	return len(consensus.DecodeMembership(&decoder).Voters) == 1
}

// PlanRepair returns a damaged segment of a sole replica whose rewrite has not failed yet, or nil. That rewrite succeeds
// if the damage is only in batch records, which no deletion would remove.
func PlanRepair(current *manifest.Version) []*manifest.Segment {
	for rank, stored := range current.Segments {
		if stored.Damaged() && !stored.IsUnopenable() && !stored.IsStub() && !current.LacksTombstones && !hasCleanupFailed(current, stored) && isSoleReplica(current) {
			return current.Segments[rank : rank+1]
		}
	}
	return nil
}

// skipsDamagedBatches reports whether the job replaces the unreadable batch records of input with gaps. A replica with peers
// waits for their intact records instead.
func (j *job) skipsDamagedBatches(input *manifest.Segment) bool {
	return len(j.inputs) == 1 && input.Damaged() && !input.IsStub() && isSoleReplica(j.version) && j.runner.Format.Allows(topology.Format7)
}

// UnreadableRange is a run of unreadable blocks of one source.
type UnreadableRange struct {
	Source row.SourceID
	Times  row.TimeRange
}

// FindUnreadableBlocks returns the first maxCount runs of blocks that keep a damaged segment from being rewritten.
// A deletion of all the source's fields in a run's range lets the rewrite skip it.
// It fails if the segment's directory of sources is damaged.
func FindUnreadableBlocks(current *manifest.Version, stored *manifest.Segment, maxCount int) (ranges []UnreadableRange, err error) {
	var stream segmentStream
	var block segment.Block
	stream.reset(&job{version: current, floors: current.ChoosePurgeFloors()}, stored, new(segment.Decoder))
	for len(ranges) < maxCount {
		if err := stream.loadDirectory(); err != nil || len(stream.entries) == 0 {
			return ranges, err
		}
		entry := stream.entries[0]
		source := entry.Source &^ segment.ArchiveSource
		if err := stream.beginSource(); errors.Is(err, segment.ErrCorruption) {
			ranges, stream.blocks = append(ranges, UnreadableRange{source, entry.Times}), nil
		} else if err != nil {
			return nil, err
		}
		for isInRun := false; len(stream.blocks) > 0; {
			blockTimes := stream.blocks[0].Times
			switch err := stream.LoadBlock(&block); {
			case err == nil:
				isInRun = false
			case !errors.Is(err, segment.ErrCorruption):
				return nil, err
			case isInRun:
				ranges[len(ranges)-1].Times.Max = blockTimes.Max
			default:
				ranges, isInRun = append(ranges, UnreadableRange{source, blockTimes}), true
			}
		}
	}
	return ranges[:maxCount], nil
}
