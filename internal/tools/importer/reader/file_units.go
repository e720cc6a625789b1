package reader

import (
	"fmt"
	"slices"
)

// getUnitEvidence returns the units that the file's numeric timestamps suggest.
func (f *File) getUnitEvidence() *unitEvidence {
	switch source := f.source.(type) {
	case *lineSource:
		return &source.times.evidence
	case *annotatedSource:
		return &source.numericTimes.evidence
	}
	return &f.table.times.evidence
}

// checkFileUnits fails if precision fits some file, and all timestamps of another seem to have another unit. As within a file, ns confirms any.
func checkFileUnits(files []*File, precision string) error {
	unit := slices.Index(unitNames[:], precision)
	if unit < 0 || precision == "ns" || !slices.ContainsFunc(files, func(current *File) bool { return current.getUnitEvidence()[unit].count > 0 }) {
		return nil
	}
	for _, current := range files {
		evidence := current.getUnitEvidence()
		if units := evidence.listUnits(); len(units) == 1 && units[0] != unit {
			return fmt.Errorf("%s: the timestamp %s seems to have another unit than the other files; import it separately, with --precision %s",
				current.input.path, evidence[units[0]].example, unitNames[units[0]])
		}
	}
	return nil
}
