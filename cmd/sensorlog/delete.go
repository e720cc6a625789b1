package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/cluster/retention"
)

type deleteCommand struct {
	clientFlags
	Selectors []string `arg:"" name:"selector" sep:"none" help:"Series selectors, such as 'power{turbine=\"t00412\"}'."`
	Start     *string  `help:"Start of the range: a date with --time-zone, RFC 3339, Unix seconds, or now-1h (default: unbounded)."`
	End       *string  `help:"End of the range, exclusive (default: unbounded)."`
	TimeZone  string   `help:"IANA time zone of dates in --start and --end."`
	Confirm   bool     `env:"-" help:"Delete. Without it, the command only shows what it would delete."`
}

// deletionReply has a nil Preview if the node has not counted.
type deletionReply struct {
	*retention.Preview
	Warning string `json:"warning"`
}

// describeResult says what a confirmed deletion has removed.
func (r deletionReply) describeResult() string {
	switch {
	case r.Preview == nil:
		return fmt.Sprintf("Deleted, but %s.", cmp.Or(r.Warning, "the node's release does not count the deleted data"))
	case r.SeriesCount == 0:
		return "Deleted nothing: no matching series has a reading in the range."
	}
	return fmt.Sprintf("Deleted from %d series: %d numeric readings, and any strings in the range. The disk space is freed in the background.",
		r.SeriesCount, r.NumericReadingCount)
}

func (c *deleteCommand) Run(ctx context.Context) error {
	form := buildRemovalForm(c.Confirm, map[string]*string{"start": c.Start, "end": c.End})
	form["match[]"] = c.Selectors
	location, err := loadTimeZone(c.TimeZone)
	if err != nil {
		return err
	}
	hasLocalBounds, err := resolveLocalBounds(form, location)
	if err != nil {
		return err
	}
	if hasLocalBounds != (c.TimeZone != "") {
		return errors.New("--time-zone is required for a --start or --end without an offset, and applies to nothing else")
	}
	var preview deletionReply
	if haveAllFailed := c.deferUnresponsiveURLs(ctx, probeReadiness); haveAllFailed && c.Confirm {
		c.deferUnresponsiveURLs(ctx, probeMetadataGroup) // The shard without a leader may be irrelevant, so avoid a partitioned node.
	}
	if err := c.postWatched(ctx, "/api/v1/delete", form, c.Confirm, &preview); err != nil {
		return err
	}
	if c.Confirm {
		fmt.Println(preview.describeResult())
		return nil
	}
	if preview.Preview == nil {
		return errors.New("the node's reply has no counts")
	}
	fmt.Printf("This would permanently delete from %d series: %d numeric readings, and any strings in the range.\n",
		preview.SeriesCount, preview.NumericReadingCount)
	for _, example := range preview.Examples {
		fmt.Println(" ", example)
	}
	if otherCount := preview.SeriesCount - len(preview.Examples); otherCount > 0 {
		fmt.Printf("  and %d more\n", otherCount)
	}
	return errNotConfirmed
}
