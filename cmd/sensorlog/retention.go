package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/retention"
)

type retentionCommand struct {
	Show retentionShowCommand `cmd:"" default:"withargs" help:"Show how long readings and rollups are kept (the default)."`
	Set  retentionSetCommand  `cmd:"" help:"Change the periods, the kept series or the directions."`
}

type retentionShowCommand struct{ clientFlags }

func (c *retentionShowCommand) Run(ctx context.Context) error {
	var status retention.Status
	if err := c.callAdmin(ctx, http.MethodGet, "/api/v1/retention", statusTimeout, &status); err != nil {
		return err
	}
	printRetention(status)
	return nil
}

type retentionSetCommand struct {
	clientFlags
	Readings   *string  `placeholder:"PERIOD" help:"How long readings are kept: forever, or a period such as 90d or 2y (default: unchanged)."`
	Rollups    *string  `placeholder:"PERIOD" help:"How long their 10-minute summaries are kept; at least as long as readings (default: unchanged)."`
	Directions []string `sep:"none" placeholder:"SELECTOR" help:"Series of angles, besides those named like a direction, whose circular means must outlast their readings. Repeat it for several; none clears the list (default: unchanged)."`
	Keep       []string `env:"SENSORLOG_RETENTION_KEEP" sep:"none" placeholder:"SELECTOR" help:"Series whose readings are kept as long as rollups, such as event logs. Repeat it for several. The selectors replace the earlier ones, and none clears the list (default: unchanged)."`
	Confirm    bool     `env:"-" help:"Proceed even if data expires at once. Without it, the command only shows such a change."`
}

func (c *retentionSetCommand) Run(ctx context.Context) error {
	var status retention.Status
	form := buildRemovalForm(c.Confirm, map[string]*string{"readings": c.Readings, "rollups": c.Rollups})
	form["directions"], form["keep"] = c.Directions, c.Keep
	if err := c.changeMap(ctx, http.MethodPost, "/api/v1/retention", form, &status); err != nil {
		return err
	}
	if !status.Applied {
		fmt.Println("This change would permanently remove the data before these days:")
		printRetention(status)
		printList("These selectors would be removed, and with them their series' readings before the readings floor:", status.RemovedKeep)
		printList("These series hold strings, which have no rollups, so nothing of them would be left before the readings floor. To keep them, add --keep SELECTOR:",
			status.WithoutRollups)
		return errNotConfirmed
	}
	printRetention(status)
	if len(c.Keep) > 0 && len(status.Keep) > 0 && !status.Readings.Floor.IsZero() {
		fmt.Println("A new selector restores no expired readings: an existing series keeps its floor if it holds strings or has lost readings.")
	}
	return nil
}

func printList(heading string, items []string) {
	if len(items) > 0 {
		fmt.Printf("%s\n  %s\n", heading, strings.Join(items, "\n  "))
	}
}

func printRetention(status retention.Status) {
	printPolicy := func(name string, policy retention.Policy) {
		oldest := "nothing has expired"
		if !policy.Floor.IsZero() {
			oldest = "from " + policy.Floor.Format(time.DateOnly) + " UTC on"
		}
		fmt.Printf("%-9s %v, %s\n", name, policy.Period, oldest)
	}
	printPolicy("readings:", status.Readings)
	printPolicy("rollups:", status.Rollups)
	printList("Readings of these series are kept as long as rollups:", status.Keep)
	hasDeclaredDirections := len(status.Directions) > 1 // The first is store.DefaultDirections.
	if status.Readings.Period != retention.Forever || hasDeclaredDirections {
		fmt.Println("circular_mean of expired readings is kept only for:",
			strings.Join(append([]string{"names like wind_direction, yaw_angle or nacelle_position"}, status.Directions[1:]...), "; "))
		fmt.Println("Declare other series of angles with retention set --directions before their readings expire.")
	}
	if status.Warning != "" {
		fmt.Println("warning: ", status.Warning)
	}
}

// buildRemovalForm keeps an empty flag apart from an absent one, so that the server can refuse it.
func buildRemovalForm(isConfirmed bool, flags map[string]*string) url.Values {
	form := url.Values{"confirm": {strconv.FormatBool(isConfirmed)}}
	for name, value := range flags {
		if value != nil {
			form.Set(name, *value)
		}
	}
	return form
}

// postForm sends form, and decodes the JSON reply into result.
func (f clientFlags) postForm(ctx context.Context, path string, form url.Values, timeout time.Duration, result any) error {
	return f.exchangeJSON(ctx, http.MethodPost, path, form, timeout, result)
}
