package catalog

import (
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// NameFinder names series from encoded definitions, which keep the series that a Catalog has dropped.
type NameFinder struct {
	Series series.Set
	// Visit receives each of Series once. Its arguments are valid only during the call.
	Visit func(id series.ID, key, name []byte) error

	mark    Mark
	sources map[row.SourceID]*foundSource
}

type foundSource struct {
	key        []byte
	fieldCount row.FieldIndex
}

// AddDefinitions visits the series that encoded defines. The calls must cover the catalog from its start, and may overlap.
func (f *NameFinder) AddDefinitions(encoded []byte) error {
	decoded, err := decodeDefinitions(encoded)
	if err != nil {
		return err
	}
	if !f.mark.Covers(decoded.from) {
		return fmt.Errorf("%w: they start at %+v, after the end %+v of the earlier ones", ErrInvalidDefinitions, decoded.from, f.mark)
	}
	if f.sources == nil {
		f.sources = map[row.SourceID]*foundSource{}
	}
	for id, key := range decoded.iterateKeys() {
		if id >= f.mark.Sources && f.Series.FindCoverage(row.SourceID(id)) != series.NoField {
			f.sources[row.SourceID(id)] = &foundSource{key: append([]byte(nil), key...)}
		}
	}
	for number, definition := range decoded.iterateSeries() {
		sourceID := row.SourceID(definition.source)
		source := f.sources[sourceID]
		if number < f.mark.Series || source == nil {
			continue
		}
		field := source.fieldCount
		source.fieldCount++
		if f.Series.Contains(sourceID, field) {
			if err := f.Visit(series.MakeID(sourceID, field), source.key, decoded.names[definition.name]); err != nil {
				return err
			}
		}
	}
	f.mark = Mark{max(f.mark.Sources, decoded.to.Sources), max(f.mark.Series, decoded.to.Series)}
	return nil
}
