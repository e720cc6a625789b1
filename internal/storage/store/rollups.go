package store

import "github.com/juniper-grid/sensorlog/internal/storage/store/rollups"

// The part of package rollups that the store's callers need.
type (
	// Floors are the least timestamps that retention keeps.
	Floors = rollups.Floors
	// Scanner receives the result of Reader.Scan.
	Scanner = rollups.Scanner
	// Directions declares the series whose rollups keep the sums of circular means.
	Directions = rollups.Directions
	// NameRule selects field names.
	NameRule = rollups.NameRule
)

// DirectionNames is the rule by which a series counts as a direction without a declaration.
var DirectionNames = rollups.DirectionNames

// DefaultDirections is DirectionNames as a selector.
var DefaultDirections = rollups.DefaultDirections

// ErrSplitsRollup refuses a query or a deletion that needs readings of which only rollups are retained.
var ErrSplitsRollup = rollups.ErrSplitsRollup

// NewDirections returns the declaration of the series that match any of the Prometheus selectors.
func NewDirections(selectors []string) (Directions, error) { return rollups.NewDirections(selectors) }

// ParseStoredDirections returns the declaration that segment.Header.Directions holds.
func ParseStoredDirections(stored string) Directions { return rollups.ParseStoredDirections(stored) }
