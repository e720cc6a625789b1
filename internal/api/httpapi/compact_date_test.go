package httpapi

import (
	"testing"
	"time"
)

func TestNumbersThatResembleDatesAreRefused(t *testing.T) {
	now := time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)
	for text, expected := range map[string]bool{
		"2014": true, "201404": true, "140410": true, "20140410": true, "31012014": true, "2014041012": true, "20300101": true, "19700101": true, "20300230": true, "99991231": true, "2035": true,
		"0": false, "1000": false, "1397088000": false, "1397088000.5": false, "1801011200": false, "now-1h": false, "2014-04-10T00:00:00Z": false, "": false,
	} {
		if err := RefuseCompactDate("start", text, now); (err != nil) != expected {
			t.Errorf("%q: error %v, expected a refusal: %t", text, err, expected)
		}
	}
	if err := RefuseCompactDate("end", "2014041012", now.AddDate(6, 0, 0)); err != nil {
		t.Errorf("a Unix time of the current year gave the error %v, expected none", err)
	}
}
