package client

import (
	"context"
	"fmt"
	"iter"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Bucketing describes the buckets and the groups of Client.States.
type Bucketing struct {
	// Step is the length of a bucket, in whole milliseconds. 0 gives one bucket.
	Step time.Duration
	// Calendar replaces Step with day, week, month or year in TimeZone, an IANA name.
	Calendar, TimeZone string
	// GroupBy, unless nil, combines the series that agree on these labels.
	GroupBy []string
}

func (b Bucketing) addTo(form url.Values) {
	if b.Step != 0 {
		form.Add("step", formatDuration(b.Step))
	}
	if b.Calendar != "" { // The server refuses two steps.
		form.Add("step", b.Calendar)
	}
	setUnlessEmpty(form, "time_zone", b.TimeZone)
	if b.GroupBy != nil {
		form.Set("group_by", strings.Join(b.GroupBy, ","))
	}
}

// formatDuration keeps a fraction of a millisecond, which the server refuses.
func formatDuration(duration time.Duration) string {
	return strconv.FormatFloat(float64(duration)/float64(time.Millisecond), 'f', -1, 64) + "ms"
}

// setUnlessEmpty omits a parameter without a value, which an older node may not know.
func setUnlessEmpty(form url.Values, name, value string) {
	if value != "" {
		form.Set(name, value)
	}
}

// StateOptions describes the result of Client.States.
type StateOptions struct {
	Bucketing
	// EndField names the field with each event's end, in an event log. Otherwise Query.MaxGap is required.
	EndField string
	// EndTimeZone is the IANA zone of the ends that are text without an offset.
	EndTimeZone string
}

// StateBucket is the time that a series or group has spent in one state within one bucket.
type StateBucket struct {
	Labels  Labels // The state is the label _state.
	Start   time.Time
	Seconds float64
	Count   int64 // Of entries into the state.
}

// States streams the time in each value of integer, boolean or string series. An error ends the sequence.
func (c *Client) States(ctx context.Context, query Query, options StateOptions) iter.Seq2[StateBucket, error] {
	form := query.encode()
	options.addTo(form)
	setUnlessEmpty(form, "end_field", options.EndField)
	setUnlessEmpty(form, "end_time_zone", options.EndTimeZone)
	return streamRecords(ctx, c, "/api/v1/states", form, func(line record) (StateBucket, error) {
		bucket, err := decodeBucket(line)
		if err != nil {
			return StateBucket{}, err
		}
		if len(bucket.Values) != 2 {
			return StateBucket{}, fmt.Errorf("received %d columns after the timestamp, expected seconds and count", len(bucket.Values))
		}
		return StateBucket{bucket.Labels, bucket.Start, bucket.Values[0], int64(bucket.Values[1])}, nil
	})
}

// findPositionColumn returns the index of the column after the labels, or -1. Only an answer without timestamps has bins.
func findPositionColumn(header []string) (index int, hasBins bool) {
	if index = slices.Index(header, "timestamp"); index >= 0 {
		return index, false
	}
	return slices.Index(header, "bin"), true
}
