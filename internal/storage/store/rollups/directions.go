package rollups

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

const (
	// maxDirectionsBytes bounds a declaration, which every segment and its manifest entry repeat.
	maxDirectionsBytes = 1024
	// replacedFloorFormat is the last selector of a stored declaration whose predecessor had other selectors. It matches
	// no series, and holds the readings floor at the time of that replacement.
	replacedFloorFormat = `{__replaced_below__="%d"}`
)

var directionsParser = parser.NewParser(parser.Options{})

// Directions is a declaration of the series whose rollups keep the sums of circular means, besides
// DefaultDirections. It is a JSON list of selectors, or empty.
type Directions string

// NewDirections returns the declaration of the series that match any of the Prometheus selectors.
func NewDirections(selectors []string) (Directions, error) {
	encoded := joinSelectors(selectors)
	if len(encoded) > maxDirectionsBytes {
		return "", fmt.Errorf("the selectors of directions have %d bytes, expected at most %d; use a regular expression", len(encoded), maxDirectionsBytes)
	}
	if declared, _ := encoded.splitReplacedFloor(); len(declared) < len(selectors) {
		return "", fmt.Errorf("the selector %s has a reserved label name", selectors[len(declared)])
	}
	_, err := encoded.parseSelectors()
	return encoded, err
}

func joinSelectors(selectors []string) Directions {
	if len(selectors) == 0 {
		return ""
	}
	encoded, _ := json.Marshal(selectors) // Strings cannot fail to encode.
	return Directions(encoded)
}

// splitReplacedFloor returns the selectors of a stored declaration, and the timestamp below which readings may have
// expired under other selectors, or math.MinInt64.
func (d Directions) splitReplacedFloor() (selectors []string, replacedFloor int64) {
	selectors = d.ListSelectors()
	if last := len(selectors) - 1; last >= 0 {
		if _, err := fmt.Sscanf(selectors[last], replacedFloorFormat, &replacedFloor); err == nil {
			return selectors[:last], replacedFloor
		}
	}
	return selectors, math.MinInt64
}

// ReplaceWith returns the stored form of next, which replaces the stored declaration d at the given readings floor.
// A replica may write the final rollups below that floor at any later time, and must not omit the directions of d.
func (d Directions) ReplaceWith(next Directions, readingsFloor int64) Directions {
	previous, replacedFloor := d.splitReplacedFloor()
	selectors := next.ListSelectors()
	if slices.ContainsFunc(previous, func(selector string) bool { return !slices.Contains(selectors, selector) }) {
		replacedFloor = max(replacedFloor, readingsFloor)
	}
	if replacedFloor == math.MinInt64 {
		return next
	}
	return joinSelectors(append(selectors, fmt.Sprintf(replacedFloorFormat, replacedFloor)))
}

// findReplacedFloor returns the timestamp below which new final records keep the directions of every series.
func findReplacedFloor(current *manifest.Version) int64 {
	_, replacedFloor := Directions(current.Directions).splitReplacedFloor()
	return replacedFloor
}

// ListSelectors returns the declared selectors.
func (d Directions) ListSelectors() (selectors []string) {
	_ = json.Unmarshal([]byte(d), &selectors) // An empty or malformed declaration has none.
	return selectors
}

func (d Directions) parseSelectors() ([][]*labels.Matcher, error) {
	declared, err := directionsParser.ParseMetricSelectors(d.ListSelectors())
	defaults, defaultsErr := parseDefaultDirections()
	return append(declared, defaults...), errors.Join(err, defaultsErr)
}

// ParseWithNames returns the selectors of the series that queries treat as directions: the declared ones, and DefaultDirections.
// The caller may modify the result.
func (d Directions) ParseWithNames() ([][]*labels.Matcher, error) {
	selectors, err := d.parseSelectors()
	if err != nil {
		return nil, err
	}
	selectors = selectors[:len(selectors)-1] // releasedDirections also matches series that are no angles.
	selectors[len(selectors)-1] = slices.Clone(selectors[len(selectors)-1])
	return selectors, nil
}

// parseDefaultDirections saves each job the milliseconds in which the case-insensitive expressions compile.
var parseDefaultDirections = sync.OnceValues(func() ([][]*labels.Matcher, error) {
	return directionsParser.ParseMetricSelectors([]string{DefaultDirections, releasedDirections})
})

// ParseStoredDirections returns the declaration in segment.Header.Directions, without the selector of replacedFloorFormat.
func ParseStoredDirections(stored string) Directions {
	selectors, _ := Directions(stored).splitReplacedFloor()
	return joinSelectors(selectors)
}

// selectSeries returns the series of names that count as directions under d.
func (d Directions) selectSeries(names *catalog.Catalog) (map[segment.SeriesID]bool, error) {
	selectors, err := d.parseSelectors()
	if err != nil {
		return nil, err
	}
	selected := map[segment.SeriesID]bool{}
	names.Select(selectors, func(selection catalog.Selection) bool {
		for _, field := range selection.Fields {
			selected[segment.MakeSeriesID(selection.Source, field)] = true
		}
		return true
	})
	return selected, nil
}
