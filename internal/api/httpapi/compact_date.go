package httpapi

import (
	"fmt"
	"time"
)

// compactDateLayouts are the dates without separators that are also valid Unix seconds.
var compactDateLayouts = []string{"2006", "2006.01", "200601", "060102", "20060102", "02012006", "01022006", "2006010215"}

// RefuseCompactDate fails if the edge of a range with the given name is a number that more probably means a date than Unix seconds.
// That is so if the date lies between 1990 and next year, and the Unix time does not.
func RefuseCompactDate(name, text string, now time.Time) error {
	isPlausible := func(instant time.Time) bool { return instant.Year() >= 1990 && instant.Year() <= now.Year()+1 }
	unixTime, isNumber := parseUnixSeconds(text)
	if !isNumber || isPlausible(unixTime) {
		return nil
	}
	for _, layout := range compactDateLayouts {
		if date, err := time.Parse(layout, text); err == nil && isPlausible(date) {
			return fmt.Errorf("%s %s is ambiguous: write %s for that date, or %s for Unix seconds",
				name, text, date.Format(time.RFC3339), unixTime.UTC().Format(time.RFC3339Nano))
		}
	}
	return nil
}
