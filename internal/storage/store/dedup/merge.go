package dedup

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// MergeInput is a segment whose batch records Merge reads.
type MergeInput struct {
	Reader *segment.Reader
	// KeepsIDs keeps the ID hashes, which only a recent segment needs; see IsRecent.
	KeepsIDs bool
	// SkipsDamage replaces the unreadable records with gaps, instead of failing.
	SkipsDamage bool

	isDamaged map[int]bool // By chunk.
	nextChunk int
	buffer    []segment.Batch
	pending   []segment.Batch
}

func (m *MergeInput) refill() (err error) {
	for err == nil && len(m.pending) == 0 && m.Reader != nil && m.nextChunk < m.Reader.File().BatchChunkCount() {
		if !m.isDamaged[m.nextChunk] {
			m.buffer, err = m.Reader.ReadBatches(m.buffer[:0], m.nextChunk)
			m.pending = m.buffer
		}
		m.nextChunk++
	}
	return err
}

// Merge writes the union of the records of inputs, which ascend by age, without those below floor or within a gap.
func Merge(writer *segment.Writer, inputs []*MergeInput, floor int64) error {
	for _, input := range inputs {
		if input.SkipsDamage {
			gaps := new(MergeInput)
			var err error
			if input.isDamaged, gaps.pending, err = input.Reader.FindBatchGaps(); err != nil {
				return err
			}
			inputs = append(slices.Clip(inputs), gaps)
		}
	}
	var previous segment.Batch
	for written := false; ; {
		// Of equal records the newest comes first, because it may have to keep its ID.
		var least, second *MergeInput
		for _, input := range inputs {
			if err := input.refill(); err != nil {
				return err
			}
			switch {
			case len(input.pending) == 0:
			case least == nil || segment.CompareBatches(input.pending[0], least.pending[0]) <= 0:
				least, second = input, least
			case second == nil || segment.CompareBatches(input.pending[0], second.pending[0]) < 0:
				second = input
			}
		}
		if least == nil {
			return nil
		}
		// Neighbors overlap only in their late batches, so one search of the inputs yields many records.
		count := 1
		for count < len(least.pending) && (second == nil || segment.CompareBatches(least.pending[count], second.pending[0]) < 0) {
			count++
		}
		for _, batch := range least.pending[:count] {
			isNew := !written || segment.CompareBatches(previous, batch) != 0 || batch.IsGap()
			if previous.IsGap() {
				batch, isNew = batch.TrimAfter(previous)
			}
			if !isNew || batch.IsBelow(floor) {
				continue
			}
			batch.HasID = batch.HasID && least.KeepsIDs
			writer.AddBatch(batch)
			previous = batch
			written = true
		}
		least.pending = least.pending[count:]
	}
}
