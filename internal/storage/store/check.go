package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// ErrDroppedSeries refuses a batch with the ID of a series that a deletion has dropped. It can be sent again with names.
var ErrDroppedSeries = errors.New("a deletion has removed the series of a cached ID")

// ErrStaleIDs refuses a batch whose IDs are from entries that the shard has lost. It can be sent again with names.
var ErrStaleIDs = errors.New("the cached IDs do not name the sender's series")

// SeriesBudget is what the new series of a batch may take.
type SeriesBudget struct {
	SeriesCount int
	SizeBytes   int64
}

// CheckIDs examines a well-formed batch before the leader appends it, so that Apply stores every row under the series
// that its sender means. It returns ErrDroppedSeries if a numbered row has a series that is dropped or in pendingDrops,
// and ErrStaleIDs if an ID is undefined or the names do not match expected, which is zero if the sender has stated none.
// schemas only saves time, and requires that the sender has built the rows from the fields that it covers.
func (s *Store) CheckIDs(header row.BatchHeader, rows []byte, expected row.NameChecksum, schemas row.SchemaChecksum, pendingDrops series.Set) error {
	names := s.catalog.Load()
	hasEqualSchemas := schemas != 0 && !header.Untrusted && names.ChecksumSchemas(rows) == schemas
	hasDrops := len(names.Dropped()) > 0 || len(pendingDrops) > 0
	var actual row.NameChecksum
	for ordinal := 0; len(rows) > 0; ordinal++ {
		var encoded row.Row
		encoded, rows = row.NextRow(rows)
		switch {
		case encoded.Named() && !header.HasNamedRows:
			return fmt.Errorf("row %d is named, but the batch header declares no named rows", ordinal)
		case encoded.Named():
		case hasDrops && (hasSeriesOf(encoded, names.Dropped()) || hasSeriesOf(encoded, pendingDrops)):
			return ErrDroppedSeries
		case !hasEqualSchemas:
			checksum, isDefined := names.ChecksumRow(encoded)
			if !isDefined {
				return fmt.Errorf("%w: row %d has an undefined source ID (%d) or field index", ErrStaleIDs, ordinal, encoded.Source())
			}
			actual += checksum
		}
	}
	if !hasEqualSchemas && expected != 0 && actual != expected {
		return fmt.Errorf("%w: their names have the checksum %x, expected %x", ErrStaleIDs, actual, expected)
	}
	return nil
}

// hasSeriesOf reports whether a numbered row has a value of a series in set.
func hasSeriesOf(numbered row.Row, set series.Set) bool {
	source := numbered.Source()
	coverage := set.FindCoverage(source)
	if coverage != series.SomeFields {
		return coverage == series.AllFields
	}
	for cursor := numbered.Values(); cursor.Next(); {
		if set.Contains(source, cursor.Field) {
			return true
		}
	}
	return false
}

// maxCatalogBytesPerRowByte exceeds the catalog's estimates for any named row, over the row's size.
const maxCatalogBytesPerRowByte = 48

// maxFieldsPerSource is the number of field indexes, deleted ones included, from which a source gets no new field.
// The margin to row.MaxFieldIndex exceeds what the unapplied entries of a log can define.
const maxFieldsPerSource = (row.MaxFieldIndex + 1) / 2

// ReserveSeries returns the ordinals of the well-formed rows whose new series exceed budget, and at least the count
// and the memory of those of the other rows. Rows of known series are never refused.
func (s *Store) ReserveSeries(rows []byte, budget SeriesBudget) (refusedRows []int, reserved SeriesBudget) {
	reservation := seriesReservation{names: s.catalog.Load(), remaining: budget, sources: map[string]*reservedSource{}, rowNumbers: map[string]*int{}}
	if !hasSpareIDs(reservation.names.Mark()) {
		reservation.remaining = SeriesBudget{}
	}
	// A new series takes at least a byte of the batch, so most batches are far from the limits and need no lookups.
	upperBytes := maxCatalogBytesPerRowByte * int64(len(rows))
	_, limitBytes := s.shared.CatalogMemory()
	if len(rows) <= reservation.remaining.SeriesCount && upperBytes <= reservation.remaining.SizeBytes-limitBytes/2 &&
		reservation.names.MaxFieldCount() < maxFieldsPerSource {
		return nil, SeriesBudget{SeriesCount: len(rows), SizeBytes: upperBytes}
	}
	for ordinal := 0; len(rows) > 0; ordinal++ {
		var encoded row.Row
		encoded, rows = row.NextRow(rows)
		if encoded.Named() && !reservation.addRow(encoded) {
			refusedRows = append(refusedRows, ordinal)
		}
	}
	return refusedRows, SeriesBudget{SeriesCount: reservation.seriesCount, SizeBytes: reservation.sizeBytes}
}

// seriesReservation tracks the series that a batch's accepted rows will define.
type seriesReservation struct {
	names       *catalog.Catalog
	remaining   SeriesBudget
	sizeBytes   int64
	seriesCount int
	// sources holds, by key, the sources that get new fields.
	sources map[string]*reservedSource
	// rowNumbers holds, by field name, the last row that had it as a new field.
	rowNumbers map[string]*int
	rowNumber  int
}

type reservedSource struct {
	// firstNames are the field names of its first accepted row. newFields is built only if another row differs from them.
	firstNames []byte
	newFields  map[string]struct{}
}

// addRow reports whether the budget admits the new series of a named row, and if so deducts them.
func (r *seriesReservation) addRow(named row.Row) bool {
	key, names := named.Names()
	reserved := r.sources[string(key)]
	if reserved != nil && bytes.Equal(reserved.firstNames, names) {
		return true
	}
	if reserved != nil && reserved.newFields == nil {
		reserved.newFields = map[string]struct{}{}
		reserved.addNames(reserved.firstNames)
	}
	cost := r.estimateCost(key, names, reserved)
	if cost.SeriesCount == 0 {
		return true
	}
	if cost.SeriesCount > r.remaining.SeriesCount || cost.SizeBytes > r.remaining.SizeBytes {
		return false
	}
	if source, isDefined := r.names.LookupSource(key); isDefined && r.names.FieldCount(source) >= maxFieldsPerSource {
		return false
	}
	r.remaining.SeriesCount -= cost.SeriesCount
	r.remaining.SizeBytes -= cost.SizeBytes
	r.sizeBytes += cost.SizeBytes
	r.seriesCount += cost.SeriesCount
	if reserved != nil {
		reserved.addNames(names)
	} else {
		r.sources[string(key)] = &reservedSource{firstNames: names}
	}
	return true
}

func (s *reservedSource) addNames(names []byte) {
	for len(names) > 0 {
		var name []byte
		name, names = row.NextName(names)
		s.newFields[string(name)] = struct{}{}
	}
}

// estimateCost returns what a row adds to the catalog and to reserved, which may be nil. It stops beyond the budget.
func (r *seriesReservation) estimateCost(key, names []byte, reserved *reservedSource) (cost SeriesBudget) {
	r.rowNumber++
	source, isDefined := r.names.LookupSource(key)
	var newFields map[string]struct{}
	fieldCount := 0
	if reserved != nil {
		newFields = reserved.newFields
	} else if !isDefined {
		cost.SizeBytes = catalog.EstimateSourceBytes(key)
	}
	if isDefined {
		fieldCount = r.names.FieldCount(source)
	}
	for len(names) > 0 && (cost.SeriesCount == 0 || cost.SeriesCount <= r.remaining.SeriesCount && cost.SizeBytes <= r.remaining.SizeBytes) {
		var name []byte
		name, names = row.NextName(names)
		_, exists := newFields[string(name)]
		if !exists && isDefined {
			_, exists = r.names.LookupField(source, name)
		}
		if !exists && !r.isRepeated(name) {
			cost.SizeBytes += seriesOverheadBytes + r.names.EstimateFieldBytes(name, fieldCount+len(newFields)+cost.SeriesCount)
			cost.SeriesCount++
		}
	}
	return cost
}

// isRepeated reports whether the current row has had name before.
func (r *seriesReservation) isRepeated(name []byte) bool {
	lastNumber := r.rowNumbers[string(name)]
	if lastNumber == nil {
		lastNumber = new(int)
		r.rowNumbers[string(name)] = lastNumber
	}
	isRepeated := *lastNumber == r.rowNumber
	*lastNumber = r.rowNumber
	return isRepeated
}
