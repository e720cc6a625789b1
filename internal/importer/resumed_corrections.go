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

	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/vfs"
)

// refreshCorrections adds to a resumed import's state the corrections of completed rows that were written since its start.
// Skipping them changes batches that the cluster may have applied. So all unacknowledged ones get new IDs, which keeps their
// order, and the import stops if they could then undo a correction of any other row.
func (j *job) refreshCorrections(ctx context.Context, state *checkpoint) error {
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
		completedRows[current], allRows[current] = repetition{line, line}, repetition{math.MaxInt64, line}
		if line > 0 {
			firstCompleted = cmp.Or(firstCompleted, current)
		}
	}
	if firstCompleted == nil {
		return nil
	}
	added, err := j.findAddedCorrections(ctx, state, completedRows)
	if err == nil && len(added) > 0 {
		added, err = j.findAddedCorrections(ctx, state, allRows)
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

// findAddedCorrections is findCorrections without those of state, and without the values that the interrupted import may have left.
func (j *job) findAddedCorrections(ctx context.Context, state *checkpoint, repetitions map[*file]repetition) ([]uint64, error) {
	differences, err := j.findDifferences(ctx, j.files, repetitions, func(differences map[uint64]difference) error {
		for _, hash := range state.Corrections {
			delete(differences, hash)
		}
		for _, current := range j.files {
			if len(differences) == 0 {
				break
			}
			if err := current.visitBlocks(ctx, nil, func(b *block) error { b.removeOwnValues(differences); return nil }); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return listCorrections(differences)
}

// removeOwnValues removes the differences whose stored value is the last that the block has for their reading.
func (b *block) removeOwnValues(differences map[uint64]difference) {
	sources := newSeriesSet()
	isOwn := map[uint64]bool{}
	for rest := b.rows; len(rest) > 0; {
		var parsed row.Row
		parsed, rest = row.NextRow(rest)
		key, names := parsed.Names()
		source := sources.defineSource(key)
		for cursor := parsed.Values(); cursor.Next(); {
			var name []byte
			name, names = row.NextName(names)
			hash := hashReading(source.hash, source.labels[row.MeasurementLabel], string(name), parsed.Timestamp())
			if found, isDifferent := differences[hash]; isDifferent {
				isOwn[hash] = found.valueHash == hashValue(cursor.Value)
			}
		}
	}
	for hash := range isOwn {
		if isOwn[hash] {
			delete(differences, hash)
		}
	}
}
