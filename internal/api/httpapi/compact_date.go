package httpapi

import (
	"fmt"
	"regexp"
	"time"
)

// compactDateLayouts are the dates without separators that are also valid Unix seconds.
var compactDateLayouts = []string{"2006", "2006.01", "200601", "060102", "20060102", "02012006", "01022006", "2006010215"}

// mistypedDatePattern also matches a day that does not exist, and the usual stand-in for the end of time.
var mistypedDatePattern = regexp.MustCompile(`^(19[7-9]\d|2[01]\d\d|9999)\d{4}$`)

// RefuseCompactDate fails if the edge of a range with the given name is a number that more probably means a date than Unix seconds.
// That is so if the date lies between 1970 and 2262, and the Unix time does not lie between 1990 and next year.
func RefuseCompactDate(name, text string, now time.Time) error {
	unixTime, isNumber := parseUnixSeconds(text)
	if !isNumber || unixTime.Year() >= 1990 && unixTime.Year() <= now.Year()+1 {
		return nil
	}
	for _, layout := range compactDateLayouts {
		if date, err := time.Parse(layout, text); err == nil && date.Year() >= 1970 && date.Year() <= 2262 {
			return fmt.Errorf("%s %s is ambiguous: write %s for that date, or %s for Unix seconds",
				name, text, date.Format(time.RFC3339), unixTime.UTC().Format(time.RFC3339Nano))
		}
	}
	if mistypedDatePattern.MatchString(text) {
		return fmt.Errorf("%s %s resembles a date, but means %s in Unix seconds; write RFC 3339", name, text, unixTime.UTC().Format(time.RFC3339))
	}
	return nil
}
