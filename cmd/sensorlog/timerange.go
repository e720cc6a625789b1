package main

import (
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/httpapi"
)

// localLayouts are the spellings of --start and --end that have no offset.
var localLayouts = []string{time.DateOnly, "2006-01-02 15:04", time.DateTime}

// resolveLocalBounds gives the zone of location to each of the parameters start and end that has none.
// It refuses a number that may be a date.
// It reports whether there was one. The server parses all other spellings.
func resolveLocalBounds(form url.Values, location *time.Location) (isResolved bool, err error) {
	for _, name := range []string{"start", "end"} {
		if err := httpapi.RefuseCompactDate("--"+name, form.Get(name), time.Now()); err != nil {
			return false, err
		}
		text := strings.Replace(form.Get(name), "T", " ", 1)
		for _, layout := range localLayouts {
			wall, err := time.Parse(layout, text)
			if err != nil {
				continue
			}
			instants := listInstants(wall, location)
			if len(instants) != 1 {
				return false, fmt.Errorf("--%s %q occurs %d times in %s, because clocks change; give an offset, as in %s",
					name, text, len(instants), location, wall.Format("2006-01-02T15:04:05")+wall.In(location).Format("-07:00"))
			}
			form.Set(name, instants[0].UTC().Format(time.RFC3339Nano))
			isResolved = true
		}
	}
	return isResolved, nil
}

// listInstants returns the instants at which the clocks of location show the UTC time wall.
func listInstants(wall time.Time, location *time.Location) (instants []time.Time) {
	for _, shift := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offsetSeconds := wall.Add(shift).In(location).Zone()
		instant := wall.Add(-time.Duration(offsetSeconds) * time.Second)
		_, actualSeconds := instant.In(location).Zone()
		if actualSeconds == offsetSeconds && (len(instants) == 0 || !instants[0].Equal(instant)) {
			instants = append(instants, instant)
		}
	}
	return instants
}

func loadTimeZone(name string) (*time.Location, error) {
	location, err := time.LoadLocation(name)
	if err != nil {
		return nil, fmt.Errorf("--time-zone: %w", err)
	}
	return location, nil
}
