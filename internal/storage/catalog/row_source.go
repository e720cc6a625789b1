package catalog

import "github.com/juniper-grid/sensorlog/internal/storage/row"

// FindSourceKey returns the source key of a named row, or of a numbered one whose source c has.
func (c *Catalog) FindSourceKey(encoded row.Row) []byte {
	if !encoded.Named() {
		return c.SourceKey(encoded.Source())
	}
	sourceKey, _ := encoded.Names()
	return sourceKey
}
