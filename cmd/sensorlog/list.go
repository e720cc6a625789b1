package main

import (
	"bufio"
	"context"
	"fmt"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

type listCommand struct {
	Sensors  listSensorsCommand  `cmd:"" help:"List the field names."`
	Turbines listTurbinesCommand `cmd:"" help:"List the values of the label turbine."`
	Labels   listLabelsCommand   `cmd:"" help:"List the label names."`
	Values   listValuesCommand   `cmd:"" help:"List the values of any label."`
}

func (*listCommand) Help() string {
	return formatExamples("sensorlog list labels", "sensorlog list values farm", `sensorlog list turbines '{farm="f003"}'`, `sensorlog list sensors '{turbine="t00412"}'`)
}

type listFlags struct {
	clientFlags
	Selectors []string `arg:"" optional:"" name:"selector" sep:"none" help:"Series selectors (default: all series)."`
}

type listSensorsCommand struct{ listFlags }

func (c *listSensorsCommand) Run(ctx context.Context) error {
	return c.printValues(ctx, row.FieldLabel)
}

type listTurbinesCommand struct{ listFlags }

func (c *listTurbinesCommand) Run(ctx context.Context) error { return c.printValues(ctx, "turbine") }

type listLabelsCommand struct{ listFlags }

func (c *listLabelsCommand) Run(ctx context.Context) error {
	return c.printTexts(ctx, "/api/v1/labels")
}

type listValuesCommand struct {
	Label string `arg:"" help:"Name of the label, such as farm or _measurement."`
	listFlags
}

func (c *listValuesCommand) Run(ctx context.Context) error { return c.printValues(ctx, c.Label) }

func (f *listFlags) printValues(ctx context.Context, label string) error {
	return f.printTexts(ctx, "/api/v1/label/"+url.PathEscape(model.EscapeName(label, model.ValueEncodingEscaping))+"/values")
}

// printTexts prints one line per text, in ascending order.
func (f *listFlags) printTexts(ctx context.Context, path string) error {
	var result struct{ Data []string }
	if err := f.postForm(ctx, path, url.Values{"match[]": f.Selectors}, 5*time.Minute, &result); err != nil {
		return err
	}
	if len(result.Data) == 0 {
		fmt.Fprintln(os.Stderr, "None. `sensorlog list labels` shows the labels in use.")
	}
	output := bufio.NewWriter(os.Stdout)
	for _, text := range result.Data {
		if strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
			text = strconv.Quote(text) // Stored text must not control the terminal.
		}
		fmt.Fprintln(output, text)
	}
	return output.Flush()
}
