package importer

import (
	"context"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// overwriteFilter removes each value that a later, completed row overwrites. An interrupted repetition
// could otherwise leave that value in the cluster, where it is indistinguishable from a correction.
// The result depends only on the files and on checkpoint.LastCompletedLines, so a resumed import has the same batches.
type overwriteFilter struct {
	// The candidates of duplicates hold their last occurrence in a completed row, with encodePosition as its line.
	// Nil removes nothing.
	duplicates *duplicateFinder
}

// encodePosition orders the lines of all files.
func encodePosition(fileIndex int, line int64) int64 { return int64(fileIndex)<<40 + line }

func newOverwriteFilter(ctx context.Context, files []*file, lastCompletedLines []int64) (overwriteFilter, error) {
	finder := newDuplicateFinder()
	filter := overwriteFilter{finder}
	for len(lastCompletedLines) > 0 && lastCompletedLines[len(lastCompletedLines)-1] == 0 {
		lastCompletedLines = lastCompletedLines[:len(lastCompletedLines)-1]
	}
	for _, current := range files[:len(lastCompletedLines)] {
		if err := current.visitBlocks(ctx, nil, func(b *block) error { finder.noteBlock(current, b); return nil }); err != nil {
			return filter, err
		}
	}
	for fileIndex, current := range files[:slices.Index(files, finder.lastFile)+1] {
		err := current.visitBlocks(ctx, finder.isCandidate, func(b *block) error {
			rest := b.rows
			for _, line := range b.lines {
				var parsed row.Row
				parsed, rest = row.NextRow(rest)
				key, _ := parsed.Names()
				candidates, indexes := finder.candidates[hashRow(key, parsed.Timestamp())], finder.resolveSeries(parsed)
				for cursor := parsed.Values(); cursor.Next(); {
					if _, found := candidates[indexes[cursor.Field]]; found && line <= lastCompletedLines[fileIndex] {
						candidates[indexes[cursor.Field]] = occurrence{hashValue(cursor.Value), encodePosition(fileIndex, line)}
					}
				}
			}
			return nil
		})
		if err != nil {
			return filter, err
		}
	}
	return filter, nil
}

func (o overwriteFilter) removeOverwritten(fileIndex int, b *block) {
	if o.duplicates == nil || len(o.duplicates.candidates) == 0 {
		return
	}
	b.filterFields(func(line int64, parsed row.Row, fields []row.NamedField) []row.NamedField {
		key, _ := parsed.Names()
		candidates := o.duplicates.candidates[hashRow(key, parsed.Timestamp())]
		if candidates == nil {
			return fields
		}
		kept := fields[:0]
		for index, series := range o.duplicates.resolveSeries(parsed) {
			if last := candidates[series]; last.line <= encodePosition(fileIndex, line) || last.valueHash == hashValue(fields[index].Value) {
				kept = append(kept, fields[index])
			}
		}
		return kept
	})
}
