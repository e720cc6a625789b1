package store

import "github.com/juniper-grid/sensorlog/internal/storage/catalog"

// AnnounceFields precedes calls of Read for single fields of selection, in ascending order and with equal times. They then cost
// as much as one call for all fields. selection.Fields must not be modified meanwhile.
func (r *Reader) AnnounceFields(selection catalog.Selection) { r.layers.AnnounceFields(selection) }
