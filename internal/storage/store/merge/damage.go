package merge

import (
	"errors"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// FindUnreadableBlocks returns up to maxCount sources whose blocks keep a damaged segment from being rewritten, and the
// range of those blocks. One deletion of all their fields in that range lets the rewrite skip them.
// It fails if the segment's directory of sources is damaged.
func FindUnreadableBlocks(current *manifest.Version, stored *manifest.Segment, maxCount int) (sources []row.SourceID, times row.TimeRange, err error) {
	var stream segmentStream
	var block segment.Block
	stream.reset(&job{version: current, floors: current.ChoosePurgeFloors()}, stored, new(segment.Decoder))
	times = segment.NoTime
	for len(sources) < maxCount {
		if err := stream.loadDirectory(); err != nil || len(stream.entries) == 0 {
			return sources, times, err
		}
		entry, unreadable := stream.entries[0], segment.NoTime
		if err := stream.beginSource(); errors.Is(err, segment.ErrCorruption) {
			unreadable, stream.blocks = entry.Times, nil
		} else if err != nil {
			return nil, times, err
		}
		for len(stream.blocks) > 0 {
			blockTimes := stream.blocks[0].Times
			if err := stream.LoadBlock(&block); errors.Is(err, segment.ErrCorruption) {
				unreadable = segment.Union(unreadable, blockTimes)
			} else if err != nil {
				return nil, times, err
			}
		}
		if unreadable != segment.NoTime {
			sources, times = append(sources, entry.Source&^segment.ArchiveSource), segment.Union(times, unreadable)
		}
	}
	return sources, times, nil
}
