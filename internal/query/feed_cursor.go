package query

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// The cursors that start a subscription.
const (
	CursorNow      = "now"
	CursorSnapshot = "snapshot"
)

const (
	feedCursorVersion = 1
	restartRemedy     = "discard the copy, and start again with cursor=" + CursorSnapshot
)

// feedCursor is all the state of a subscription. The subscriber keeps it; docs/formats/changes.md has the layout.
type feedCursor struct {
	clusterHash uint64
	// directoryEpoch is one before which the subscriber has the deletions of all shards; see plan.FeedRound.
	directoryEpoch sharding.DirectoryEpoch
	floors         segment.Floors      // The least of all shards in the last round.
	keepHash       uint64              // The result of hashKeep in the last round.
	positions      []plan.FeedPosition // By shard.
}

// hashKeep returns 0 without selectors.
func hashKeep(selectors []string) uint64 {
	if len(selectors) == 0 {
		return 0
	}
	return xxh3.Hash(wire.AppendStrings(nil, selectors...)) | 1
}

func (c *feedCursor) encode() string {
	encoded := binary.LittleEndian.AppendUint64(append(make([]byte, 0, 64+12*len(c.positions)), feedCursorVersion), c.clusterHash)
	encoded = wire.AppendUvarints(encoded, uint64(c.directoryEpoch), uint64(c.floors.Readings), uint64(c.floors.Rollups), uint64(len(c.positions)))
	previous := &plan.FeedPosition{}
	for shard := range c.positions {
		encoded, previous = c.positions[shard].Append(encoded, previous), &c.positions[shard]
	}
	if c.keepHash != 0 {
		encoded = binary.LittleEndian.AppendUint64(encoded, c.keepHash)
	}
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// parseFeedCursor returns a cursor without positions for CursorNow and CursorSnapshot.
func parseFeedCursor(text, clusterID string) (feedCursor, error) {
	cursor := feedCursor{clusterHash: xxh3.HashString(clusterID), floors: segment.NoFloors}
	if text == CursorNow || text == CursorSnapshot {
		return cursor, nil
	}
	invalid := fmt.Errorf("%w: cursor is %.50q, expected %s, %s, or the unchanged cursor of an earlier answer", ErrInvalid, text, CursorNow, CursorSnapshot)
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	end := len(encoded) - crc32.Size
	if err != nil || end <= 0 || encoded[0] != feedCursorVersion || crc32.ChecksumIEEE(encoded[:end]) != binary.LittleEndian.Uint32(encoded[end:]) {
		return cursor, invalid
	}
	decoder := wire.NewDecoder(encoded[1:end])
	if decoder.Uint64() != cursor.clusterHash {
		return cursor, fmt.Errorf("%w: it is from another cluster, or from before a restore; %s", ErrCursorGone, restartRemedy)
	}
	cursor.directoryEpoch = sharding.DirectoryEpoch(decoder.Uvarint())
	cursor.floors = segment.Floors{Readings: int64(decoder.Uvarint()), Rollups: int64(decoder.Uvarint())}
	var position plan.FeedPosition
	count := decoder.Count()
	for range min(count, sharding.MaxShardCount) {
		position = plan.DecodeFeedPosition(&decoder, &position)
		cursor.positions = append(cursor.positions, position)
	}
	if decoder.Len() > 0 {
		cursor.keepHash = decoder.Uint64()
	}
	if decoder.Err() != nil || decoder.Len() > 0 {
		return cursor, invalid
	}
	return cursor, nil
}
