//go:build linux

// Package prometheusapi tests a cluster with Prometheus's own clients, and the sample files under deploy.
package prometheusapi

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/prometheus"
)

// The readings cover the hour before end, one per minute. The value is 100 times the turbine's number, plus the minute.
var end = time.Date(2026, 3, 1, 1, 0, 0, 0, time.UTC)

type fixture struct {
	cluster *harness.Cluster
	client  v1.API
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireEqual(t *testing.T, actual any, err error, expected string) {
	t.Helper()
	if err != nil || fmt.Sprint(actual) != expected {
		t.Errorf("answer = %v (%v), expected %s", actual, err, expected)
	}
}

func requireCommand(t *testing.T, name string) {
	if _, err := exec.LookPath(name); err != nil {
		t.Skip("needs the command ", name)
	}
}

func TestClients(t *testing.T) {
	if testing.Short() {
		t.Skip("starts server processes")
	}
	cluster := harness.Start(t, harness.Options{})
	var lines strings.Builder
	for turbine := range 3 {
		for minute := 1; minute <= 60; minute++ {
			fmt.Fprintf(&lines, "m,farm=north,turbine=t%d power=%d %d\n", turbine, 100*turbine+minute, end.Unix()+int64(minute-60)*60)
		}
	}
	response, err := http.Post(cluster.Nodes[1].URL+"/write?precision=s", "", strings.NewReader(lines.String()))
	requireNoError(t, err)
	requireEqual(t, response.StatusCode, response.Body.Close(), "204")
	client, err := api.NewClient(api.Config{Address: cluster.Nodes[0].URL})
	requireNoError(t, err)
	f := fixture{cluster, v1.NewAPI(client)}
	t.Run("Go client", f.checkGoClient)
	t.Run("promtool", f.checkPromtool)
	t.Run("Grafana dashboard", f.checkDashboard)
	t.Run("Prometheus configuration", f.checkPrometheusConfiguration)
	t.Run("remote read", f.checkRemoteRead)
	t.Run("rules", f.checkRules) // It kills the cluster, so it is last.
}

func (f fixture) checkGoClient(t *testing.T) {
	ctx, start := t.Context(), end.Add(-time.Hour)
	value, _, _, err := f.client.Query(ctx, "avg(avg_over_time(power[1h]))", end, v1.WithTimeout(time.Minute))
	requireEqual(t, value, err, "{} => 130.5 @[1772326800]")
	value, _, _, err = f.client.QueryRange(ctx, `max_over_time(power{turbine="t1"}[30m])`, v1.Range{Start: start, End: end, Step: 30 * time.Minute})
	requireEqual(t, value, err, "{_measurement=\"m\", farm=\"north\", turbine=\"t1\"} =>\n130 @[1772325000]\n160 @[1772326800]")
	series, _, _, err := f.client.Series(ctx, []string{`{turbine="t2"}`}, start, end)
	requireEqual(t, series, err, `[{__name__="power", _measurement="m", farm="north", turbine="t2"}]`)
	names, _, _, err := f.client.LabelNames(ctx, nil, time.Time{}, time.Time{})
	requireEqual(t, names, err, "__name__, _measurement, farm, turbine")
	values, warnings, _, err := f.client.LabelValues(ctx, "turbine", []string{"power"}, start, end, v1.WithLimit(2))
	requireEqual(t, fmt.Sprint(values, warnings), err, "[t0 t1] [results truncated due to limit]")
	build, err := f.client.Buildinfo(ctx)
	requireEqual(t, build.Version, err, "3.16.0")
	rules, err := f.client.Rules(ctx, nil)
	requireEqual(t, rules.Groups, err, "[]")
	metadata, err := f.client.Metadata(ctx, "", "")
	requireEqual(t, metadata, err, "map[]")
	exemplars, err := f.client.QueryExemplars(ctx, "power", start, end)
	requireEqual(t, exemplars, err, "[]")
	_, _, _, err = f.client.Query(ctx, "sum(", end)
	requireEqual(t, err, nil, "bad_data: invalid query: 1:5: parse error: unclosed left parenthesis")
}

func (f fixture) checkPromtool(t *testing.T) {
	requireCommand(t, "promtool")
	for arguments, expected := range map[string]string{
		"instant --time=1772326800 URL sum(power)":                              "{} => 480 @[1772326800]",
		"range --start=1772326740 --end=1772326800 --step=1m URL min(power)":    "{} =>\n59 @[1772326740]\n60 @[1772326800]",
		`series --start=1772326740 --end=1772326800 --match={turbine="t0"} URL`: `{__name__="power", _measurement="m", farm="north", turbine="t0"}`,
		"labels --start=1772326740 --end=1772326800 --match=power URL turbine":  "t0\nt1\nt2",
	} {
		output, err := exec.Command("promtool", strings.Fields("query "+strings.Replace(arguments, "URL", f.cluster.Nodes[2].URL, 1))...).CombinedOutput()
		requireEqual(t, strings.TrimSpace(string(output)), err, expected)
	}
}

func (f fixture) checkPrometheusConfiguration(t *testing.T) {
	requireCommand(t, "prometheus")
	sample, err := os.ReadFile("../../deploy/prometheus/prometheus.yml")
	requireNoError(t, err)
	address := strings.TrimPrefix(f.cluster.Nodes[1].URL, "http://")
	prometheus.Start(t, regexp.MustCompile(`[\d.]+:\d+`).ReplaceAllString(string(sample), address))
	for deadline := time.Now().Add(harness.Timeout); ; time.Sleep(200 * time.Millisecond) {
		value, _, _, err := f.client.Query(t.Context(), `up{job="sensorlog"} == 1`, time.Time{})
		requireNoError(t, err)
		if len(value.(model.Vector)) == 1 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("no successful scrape arrived within %v", harness.Timeout)
		}
	}
}
