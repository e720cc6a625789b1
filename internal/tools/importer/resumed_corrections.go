package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// refreshCorrections adds to a resumed import's state the corrections of completed rows that were written since its start.
// Skipping them changes batches that the cluster may have applied. So all unacknowledged ones get new IDs, which keeps their
// order, and the import stops if they could then undo a correction of any other row.
func (j *job) refreshCorrections(ctx context.Context, state *checkpoint) (err error) {
	if j.overwrites, err = newOverwriteFilter(ctx, j.files, state.LastCompletedLines); err != nil {
		return err
	}
	var firstCompleted *file
	completedRows, allRows := map[*file]repetition{}, map[*file]repetition{}
	for _, current := range j.files {
		names, err := vfs.OS.List(j.locateCompletions(current))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("--state-directory: %w", err)
		}
		if len(names) == 0 || state.IsRestart {
			allRows[current] = repetition{lastImportedLine: math.MaxInt64}
			continue
		}
		line, err := j.findLastCompletedLine(current, names)
		if err != nil {
			return fmt.Errorf("%s: %w", current.input.path, err)
		}
		completedRows[current] = repetition{lastImportedLine: line, lastCompletedLine: line}
		allRows[current] = repetition{lastImportedLine: math.MaxInt64, lastCompletedLine: line}
		if line > 0 {
			firstCompleted = cmp.Or(firstCompleted, current)
		}
	}
	if firstCompleted == nil {
		return nil
	}
	added, err := j.findCorrections(ctx, state, completedRows)
	if err == nil && len(added) > 0 {
		added, err = j.findCorrections(ctx, state, allRows)
	}
	if err != nil {
		return newRepetitionError(firstCompleted, err)
	}
	if len(added) == 0 {
		return nil
	}
	state.ImportID = rand.Text()
	state.Corrections = append(state.Corrections, added...)
	slices.Sort(state.Corrections)
	return state.save()
}

// checkOwnValues fails if a batch of the import has the stored value of a difference, and no acknowledged one has overwritten it.
// That includes any row of an unacknowledged batch, which the client may have divided.
func (j *job) checkOwnValues(ctx context.Context, state *checkpoint, differences map[uint64]difference) error {
	sources := newSeriesSet()
	ownRows := map[uint64]Finding{} // By hashReading.
	blockIndex := 0
	for fileIndex, current := range j.files {
		err := current.visitBlocks(ctx, nil, func(b *block) error {
			j.overwrites.removeOverwritten(fileIndex, b)
			rest := b.rows
			for _, line := range b.lines {
				var parsed row.Row
				parsed, rest = row.NextRow(rest)
				key, names := parsed.Names()
				source := sources.defineSource(key)
				for cursor := parsed.Values(); cursor.Next(); {
					var name []byte
					name, names = row.NextName(names)
					hash := hashReading(source.hash, source.labels[row.MeasurementLabel], string(name), parsed.Timestamp())
					if found, isDifferent := differences[hash]; isDifferent && found.valueHash == hashValue(cursor.Value) {
						ownRows[hash] = Finding{Path: current.input.path, Line: line}
					} else if blockIndex < state.AcknowledgedCount {
						delete(ownRows, hash)
					}
				}
			}
			blockIndex++
			return nil
		})
		if err != nil {
			return err
		}
	}
	for _, own := range ownRows {
		return fmt.Errorf("the cluster has a value of %s:%d that a later row overwrites, either from an interrupted import or as a correction", own.Path, own.Line)
	}
	return nil
}
