package merge

import (
	"errors"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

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
