package store

import (
	"encoding/json"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// DefaultDirections selects the series that count as directions without a declaration.
const DefaultDirections = `{__name__=~"(?i).*(dir|yaw|heading|azimuth).*"}`

const (
	commandDirections = 7
	// maxDirectionsBytes bounds a declaration, which every segment and its manifest entry repeat.
	maxDirectionsBytes = 1024
)

// Directions is a declaration of the series whose rollups keep the sums of circular means, besides
// DefaultDirections. It is a JSON list of selectors, or empty.
type Directions string

// NewDirections returns the declaration of the series that match any of the Prometheus selectors.
func NewDirections(selectors []string) (Directions, error) {
	if len(selectors) == 0 {
		return "", nil
	}
	encoded, _ := json.Marshal(selectors) // Strings cannot fail to encode.
	if len(encoded) > maxDirectionsBytes {
		return "", fmt.Errorf("the selectors of directions have %d bytes, expected at most %d; use a regular expression", len(encoded), maxDirectionsBytes)
	}
	_, err := Directions(encoded).parseSelectors()
	return Directions(encoded), err
}

// ListSelectors returns the declared selectors.
func (d Directions) ListSelectors() (selectors []string) {
	_ = json.Unmarshal([]byte(d), &selectors) // An empty or malformed declaration has none.
	return selectors
}

func (d Directions) parseSelectors() ([][]*labels.Matcher, error) {
	return selectorParser.ParseMetricSelectors(append(d.ListSelectors(), DefaultDirections))
}

// EncodeDirections returns the command that replaces the declaration. It needs topology.Format2.
func EncodeDirections(directions Directions) []byte {
	return append([]byte{commandDirections, commandVersion}, directions...)
}

func (s *Store) applyDirections(directions Directions) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.directions = directions
	s.active.sizeBytes += commandOverheadBytes
}

// Directions returns the declaration in force.
func (s *Snapshot) Directions() Directions { return s.directions }

// selectDirections returns the series whose new records get the sums of circular means.
func (s *Snapshot) selectDirections() (map[segment.SeriesID]bool, error) {
	selectors, err := Directions(s.version.rollups.directions).parseSelectors()
	if err != nil {
		return nil, err
	}
	selected := map[segment.SeriesID]bool{}
	s.Catalog().Select(selectors, func(selection catalog.Selection) bool {
		for _, field := range selection.Fields {
			selected[segment.MakeSeriesID(selection.Source, field)] = true
		}
		return true
	})
	return selected, nil
}
