package importer

import (
	"context"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A last row that a logger is still writing can name another series than it will once it is complete.

// checkTruncatedRow fails if the stored value of a difference is from the unterminated row with which an earlier import of the file ended.
func checkTruncatedRow(ctx context.Context, current *file, lines repetition, differences map[uint64]difference) error {
	if lines.importedBytes == 0 || lines.lastCompletedLine >= lines.lastImportedLine {
		return nil
	}
	current.input.maxContentBytes = lines.importedBytes
	defer func() { current.input.maxContentBytes = 0 }()
	return current.visitRows(ctx, func(line int64, parsed row.Row) error {
		if line < lines.lastImportedLine {
			return nil
		}
		readings := newReadingSet()
		readings.applyRow(parsed, true, func(uint64) {})
		for hash, valueHash := range readings.valueHashes {
			if found, isDifferent := differences[hash]; isDifferent && found.valueHash == valueHash {
				return fmt.Errorf("%s:%d was truncated then, and has overwritten the reading of another row", current.input.path, line)
			}
		}
		return nil
	})
}
