package client

import (
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// AddEncodedRows appends named rows in the format of docs/formats/row.md, for programs
// that convert files in parallel. After an error the batch is unchanged.
func (b *Batch) AddEncodedRows(rows []byte) error {
	summary, err := row.Validate(rows)
	switch {
	case err != nil:
		return err
	case summary.NamedRowCount != summary.RowCount:
		return fmt.Errorf("%d of %d rows are named, expected all", summary.NamedRowCount, summary.RowCount)
	case len(b.rows)+len(rows) > MaxBatchBytes:
		return ErrBatchFull
	}
	b.rows = append(b.rows, rows...)
	b.rowCount += summary.RowCount
	return nil
}
