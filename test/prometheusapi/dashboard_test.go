//go:build linux

package prometheusapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/juniper-grid/sensorlog/test/harness"
)

var labelValuesPattern = regexp.MustCompile(`^label_values\((?:(.*), )?(\w+)\)$`)

// dashboardView is the state of a dashboard in Grafana. An empty sensor selects the first.
type dashboardView struct {
	sensor     string
	end        time.Time
	span, step time.Duration
}

// runDashboard resolves the variables and runs the panels' queries, as Grafana does. It returns the points of each query's first series.
func (f fixture) runDashboard(t *testing.T, view dashboardView) (results [][]model.SamplePair) {
	t.Helper()
	var dashboard struct {
		Templating struct {
			List []struct{ Name, Query string }
		}
		Panels []struct {
			DataSource struct{ UID string }
			Targets    []struct {
				Expr    string
				Instant bool
			}
		}
	}
	content, err := os.ReadFile("../../deploy/grafana/fleet.json")
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(content, &dashboard))
	provisioning, err := os.ReadFile("../../deploy/grafana/datasource.yml")
	requireNoError(t, err)

	variables := map[string]string{"__interval": model.Duration(view.step).String(), "__range": fmt.Sprintf("%.0fs", view.span.Seconds())}
	expand := func(text string) string { return os.Expand(text, func(name string) string { return variables[name] }) }
	start := view.end.Add(-view.span)
	for _, variable := range dashboard.Templating.List {
		parts := labelValuesPattern.FindStringSubmatch(expand(variable.Query))
		values, _, _, err := f.client.LabelValues(t.Context(), parts[2], strings.Fields(parts[1]), start, view.end)
		requireNoError(t, err)
		variables[variable.Name] = string(values[0])
	}
	if view.sensor != "" {
		variables["sensor"] = view.sensor
	}
	for _, panel := range dashboard.Panels {
		requireEqual(t, strings.Contains(string(provisioning), "uid: "+panel.DataSource.UID+"\n"), nil, "true")
		for _, target := range panel.Targets {
			if target.Instant {
				value, _, _, err := f.client.Query(t.Context(), expand(target.Expr), view.end)
				requireNoError(t, err)
				results = append(results, []model.SamplePair{{Value: value.(model.Vector)[0].Value}})
			} else {
				steps := v1.Range{Start: start.Truncate(view.step), End: view.end.Truncate(view.step), Step: view.step}
				value, _, _, err := f.client.QueryRange(t.Context(), expand(target.Expr), steps)
				requireNoError(t, err)
				results = append(results, value.(model.Matrix)[0].Values)
			}
		}
	}
	return results
}

func (f fixture) checkDashboard(t *testing.T) {
	var lastValues []model.SampleValue
	for _, points := range f.runDashboard(t, dashboardView{end: end, span: time.Hour, step: 30 * time.Minute}) {
		lastValues = append(lastValues, points[len(points)-1].Value)
	}
	requireEqual(t, lastValues, nil, "[3 153 260 45.5 31 60 145.5 60]")
}

// Turbine t1 has two series of power. Every window has the same values, however its edges are rounded.
func TestDashboardAtEveryZoomWithExpiredReadings(t *testing.T) {
	if testing.Short() {
		t.Skip("starts server processes")
	}
	const day = 24 * time.Hour
	cluster := harness.Start(t, harness.Options{})
	now := time.Now().Truncate(10 * time.Minute).Add(-437 * time.Second)
	var lines strings.Builder
	for second := now.Add(-5 * day).Unix(); second <= now.Unix(); second += 60 {
		fmt.Fprintf(&lines, "a,farm=f,turbine=t1 power=100,wind_direction=359 %d\n", second)
		fmt.Fprintf(&lines, "b,farm=f,turbine=t1 power=100 %d\n", second)
		fmt.Fprintf(&lines, "a,farm=f,turbine=t2 power=400,wind_direction=1 %d\n", second)
	}
	response, err := http.Post(cluster.Nodes[0].URL+"/write?precision=s", "", strings.NewReader(lines.String()))
	requireNoError(t, err)
	requireEqual(t, response.StatusCode, response.Body.Close(), "204")
	client, err := api.NewClient(api.Config{Address: cluster.Nodes[0].URL})
	requireNoError(t, err)
	f := fixture{cluster, v1.NewAPI(client)}
	_, err = cluster.Nodes[0].Run("retention", "set", "--readings=2d", "--rollups=10y", "--confirm")
	requireNoError(t, err)
	cluster.WaitUntil("the old readings have expired", func() error {
		if _, _, _, err := f.client.Query(t.Context(), "power", now.Add(-4*day)); err == nil {
			return fmt.Errorf("the readings of %v are retained", now.Add(-4*day))
		}
		return nil
	})
	for sensor, expected := range map[string][]model.SampleValue{
		"power": {2, 250, 400, 100, 100, 100, 250, 100}, "wind_direction": {2, 0, 359, 359, 359, 359, 0, 100},
	} {
		for _, view := range []dashboardView{
			{sensor, now, time.Hour, 5 * time.Second}, {sensor, now, 4 * day, 5 * time.Minute}, {sensor, now, 14 * day, 15 * time.Minute},
			{sensor, now, 365 * day, 12 * time.Hour}, {sensor, now.Add(-4 * day), 5 * time.Minute, time.Second}, {sensor, now.Add(-3 * day), day, time.Minute},
		} {
			for queryIndex, points := range f.runDashboard(t, view) {
				for _, point := range points {
					// The table's first row is any sensor of t1.
					if isTable := queryIndex == len(expected)-1; point.Value != expected[queryIndex] && (!isTable || point.Value != 359) {
						t.Fatalf("%+v: query %d has the point %v, expected the value %v", view, queryIndex, point, expected[queryIndex])
					}
				}
			}
		}
	}
}
