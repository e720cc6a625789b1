package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

// unsettledBlock is a block that was sent, and whose outcome is unknown. One of its requests may still wait in a paused node.
// With the files, it determines the IDs and the rows of the block's batches.
type unsettledBlock struct {
	ImportID      string      `json:"import_id"`
	Index         int         `json:"index"`
	Omitted       readingMask `json:"omitted,omitempty"` // Nil if no reading was omitted.
	DefinesSeries bool        `json:"defines_series,omitempty"`
}

// cancelUnsettledBlocks cancels the batches of an earlier run that could otherwise take effect after this one, and undo a correction.
// Sending the blocks again would not prevent that, since a batch without the readings that are stored by now has another ID.
func (j *job) cancelUnsettledBlocks(ctx context.Context, state *checkpoint) error {
	if len(state.Unsettled) == 0 {
		return nil
	}
	sender := &uploader{config: j.Config}
	blockIndex := -1
	err := j.visitAllBlocks(ctx, func(fileIndex int, b *reader.Block) error {
		blockIndex++
		offset := slices.IndexFunc(state.Unsettled, func(sent *unsettledBlock) bool { return sent.Index == blockIndex })
		if offset < 0 {
			return nil
		}
		sent := state.Unsettled[offset]
		if sent.Omitted != nil && len(sent.Omitted) != len(newReadingMask(b)) {
			return fmt.Errorf("block %d differs from that of the interrupted import; remove %s", blockIndex, state.path)
		}
		removeReadings(b, sent.Omitted)
		isApplied, err := sender.cancelBlock(ctx, b, sent)
		if err != nil {
			return fmt.Errorf("canceling a batch of the interrupted import: %w", err)
		}
		if state.settleBlock(sent, fileIndex, isApplied); len(state.Unsettled) == 0 {
			return errSearchComplete
		}
		return nil
	})
	if errors.Is(err, errSearchComplete) {
		err = nil
	}
	return errors.Join(err, state.save())
}

// cancelBlock reports whether some shard had applied a batch of b.
func (u *uploader) cancelBlock(ctx context.Context, b *reader.Block, sent *unsettledBlock) (isApplied bool, err error) {
	for _, part := range splitBlock(b, sent.DefinesSeries) {
		if err := u.buildBatch(part, sent); err != nil {
			return false, err
		}
		ctx, cancel := context.WithTimeout(ctx, u.config.Timeout)
		isPartApplied, err := u.config.Client.Cancel(ctx, &u.batch)
		cancel()
		if err != nil {
			return false, err
		}
		isApplied = isApplied || isPartApplied
	}
	return isApplied, nil
}
