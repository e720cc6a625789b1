package importer

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// hoursByAbbreviation holds the offsets from UTC that each common abbreviation may mean.
var hoursByAbbreviation = map[string][]float64{
	"wet": {0}, "cet": {1}, "mez": {1}, "cest": {2}, "mesz": {2}, "eet": {2}, "eest": {3}, "bst": {1, 6}, "msk": {3}, "sast": {2},
	"ist": {1, 2, 5.5}, "jst": {9}, "kst": {9}, "awst": {8}, "acst": {9.5}, "aest": {10}, "aedt": {11}, "nzst": {12}, "nzdt": {13}, "brt": {-3},
	"est": {-5, 10}, "edt": {-4, 11}, "cst": {-6, -5, 8, 9.5}, "cdt": {-5, -4, 10.5}, "mst": {-7, 8}, "mdt": {-6}, "pst": {-8, 5, 8}, "pdt": {-7},
}

// zoneWords are the common abbreviations of zones.
var zoneWords = append(slices.Collect(maps.Keys(hoursByAbbreviation)), "utc", "gmt")

func mayMeanDaylightSaving(abbreviation string) bool {
	return strings.HasSuffix(abbreviation, "dt") || slices.Contains([]string{"cest", "mesz", "eest", "bst", "ist"}, abbreviation)
}

// findStandardHours returns the offset of zone outside daylight saving, in this year.
func findStandardHours(zone *time.Location) float64 {
	_, januarySeconds := time.Date(time.Now().Year(), time.January, 1, 0, 0, 0, 0, zone).Zone()
	_, julySeconds := time.Date(time.Now().Year(), time.July, 1, 0, 0, 0, 0, zone).Zone()
	return float64(min(januarySeconds, julySeconds)) / time.Hour.Seconds()
}

// contradictsOffsets reports whether text has abbreviations like CET or offsets like UTC+1, and none can mean zone.
// They do not say whether daylight saving applies, so they never select a zone.
func contradictsOffsets(text string, zone *time.Location) bool {
	var possibleHours []float64
	for _, word := range splitWords(text) {
		for _, hours := range hoursByAbbreviation[word] {
			possibleHours = append(possibleHours, hours)
			if isNamed := strings.Contains(zone.String(), "/"); isNamed && mayMeanDaylightSaving(word) {
				possibleHours = append(possibleHours, hours-1)
			}
		}
	}
	for _, match := range zoneTokenPattern.FindAllStringSubmatch(text, -1) {
		if stated, err := loadZone(match[1]); err == nil && strings.ContainsAny(match[1], digitCharacters) {
			possibleHours = append(possibleHours, findStandardHours(stated))
		}
	}
	return len(possibleHours) > 0 && !slices.Contains(possibleHours, findStandardHours(zone))
}
