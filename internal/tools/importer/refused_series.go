package importer

import (
	"context"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// lineSet is a bit set of line numbers.
type lineSet map[int64]uint64

func (s lineSet) add(line int64)           { s[line/64] |= 1 << (line % 64) }
func (s lineSet) contains(line int64) bool { return s[line/64]&(1<<(line%64)) != 0 }

// countStoredSeries reads the files again, to count only the series with a row that the cluster has not refused.
func (j *job) countStoredSeries(ctx context.Context) (count int, err error) {
	isStored := make([]bool, len(j.duplicates.ranges))
	for _, current := range j.files {
		refused := j.refusedLines[current.input.path]
		err := current.visitBlocks(ctx, nil, func(b *block) error {
			rows := b.rows
			for _, line := range b.lines {
				var parsed row.Row
				parsed, rows = row.NextRow(rows)
				for _, index := range j.duplicates.resolveSeries(parsed) {
					if !refused.contains(line) && int(index) < len(isStored) && !isStored[index] {
						isStored[index] = true
						count++
					}
				}
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	return count, nil
}
