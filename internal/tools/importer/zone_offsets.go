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
	"z": {0}, "zulu": {0}, "hkt": {8}, "sgt": {8}, "acdt": {10.5}, "hst": {-10}, "akst": {-9}, "akdt": {-8},
	"npt": {5.75}, "pkt": {5}, "pht": {8}, "myt": {8}, "wib": {7}, "wita": {8}, "irst": {3.5}, "nst": {-3.5},
}

// zoneWords are the common abbreviations of zones.
var zoneWords = append(slices.Collect(maps.Keys(hoursByAbbreviation)), "utc", "gmt")

func meansDaylightSaving(abbreviation string) bool {
	return strings.HasSuffix(abbreviation, "dt") || slices.Contains([]string{"cest", "mesz", "eest", "bst"}, abbreviation)
}

func findOffsetHours(zone *time.Location, moment time.Time) float64 {
	_, seconds := moment.In(zone).Zone()
	return float64(seconds) / time.Hour.Seconds()
}

// contradictsOffsets reports whether text has abbreviations like CET or offsets like UTC+1, and none can mean zone in the
// year of moment. They do not say whether daylight saving applies, so they never select a zone.
func contradictsOffsets(text string, zone *time.Location, moment time.Time) bool {
	januaryHours := findOffsetHours(zone, time.Date(moment.Year(), time.January, 1, 0, 0, 0, 0, time.UTC))
	julyHours := findOffsetHours(zone, time.Date(moment.Year(), time.July, 1, 0, 0, 0, 0, time.UTC))
	standardHours, daylightHours := min(januaryHours, julyHours), max(januaryHours, julyHours)
	var agreements []bool
	for _, word := range splitWords(text) {
		for _, hours := range hoursByAbbreviation[word] {
			// IST is the standard time of India and Israel, and the summer time of Ireland.
			agreements = append(agreements, hours == standardHours && !meansDaylightSaving(word) || hours == daylightHours && (meansDaylightSaving(word) || word == "ist"))
		}
	}
	for _, match := range zoneTokenPattern.FindAllStringSubmatch(text, -1) {
		if stated, err := loadZone(match[1]); err == nil && strings.ContainsAny(match[1], digitCharacters) {
			hours := findOffsetHours(stated, moment)
			isWindowsName := strings.HasPrefix(text, "(") // It has the standard offset in every season.
			agreements = append(agreements, hours == standardHours || !isWindowsName && hours == findOffsetHours(zone, moment))
		}
	}
	return len(agreements) > 0 && !slices.Contains(agreements, true)
}

// estimateFirstTime returns the first row's wall clock time as UTC, or the present if its time column alone has no valid one.
func (p *planner) estimateFirstTime() time.Time {
	times := p.times
	times.zone = time.UTC
	if parsed, err := times.parseText([]byte(p.columns[p.timeColumn].firstText)); err == nil {
		return time.Unix(0, parsed.earlier).UTC()
	}
	return time.Now()
}
