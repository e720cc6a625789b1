//go:build linux

package prometheusapi

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/juniper-grid/sensorlog/test/prometheus"
)

func readSample(t *testing.T, name string, replacements ...string) string {
	text, err := os.ReadFile(filepath.Join("../../deploy/prometheus", name))
	requireNoError(t, err)
	return strings.NewReplacer(replacements...).Replace(string(text))
}

// startEvaluator runs Prometheus with the sample files for alerting, with seconds in place of their minutes.
func (f fixture) startEvaluator(t *testing.T, directory string) (client v1.API, kill func()) {
	requireCommand(t, "prometheus")
	rulesPath := filepath.Join(directory, "rules.yml")
	requireNoError(t, os.WriteFile(rulesPath, []byte(readSample(t, "rules.yml", "for: 30m", "for: 2s", "for: 2m", "for: 0s")), 0o600))
	configuration := readSample(t, "alerting.yml", "http://127.0.0.1:8086", f.cluster.Nodes[1].URL, "rules.yml", rulesPath, "interval: 1m", "interval: 250ms")
	address := f.cluster.AllocateAddress()
	kill = prometheus.StartAt(t, address, directory, configuration, "--rules.alert.for-grace-period=1s")
	connection, err := api.NewClient(api.Config{Address: "http://" + address})
	requireNoError(t, err)
	client = v1.NewAPI(connection)
	f.waitForValue(t, client, "vector(1)", 1)
	return client, kill
}

func querySingleValue(t *testing.T, client v1.API, expression string) (float64, error) {
	result, _, _, err := client.Query(t.Context(), expression, time.Time{})
	if err != nil {
		return 0, err
	}
	if vector, _ := result.(model.Vector); len(vector) == 1 {
		return float64(vector[0].Value), nil
	}
	return 0, fmt.Errorf("result = %v, expected one sample", result)
}

func (f fixture) waitForValue(t *testing.T, client v1.API, expression string, expected float64) {
	t.Helper()
	f.cluster.WaitUntil(expression, func() error {
		actual, err := querySingleValue(t, client, expression)
		if err == nil && actual != expected {
			return fmt.Errorf("value = %f, expected %f", actual, expected)
		}
		return err
	})
}

func (f fixture) checkRemoteRead(t *testing.T) {
	evaluator, _ := f.startEvaluator(t, t.TempDir())
	// No reading lies on the start of a window, which Prometheus 2 includes and Prometheus 3 does not.
	times := v1.Range{Start: end.Add(-time.Hour + time.Second), End: end, Step: 7 * time.Minute}
	for _, expression := range []string{"power", `sum by (farm) (max_over_time(power{turbine=~"t[01]"}[10m]))`, `changes(power{turbine!="t0",farm!~"s.*"}[30m])`} {
		expected, _, _, err := f.client.QueryRange(t.Context(), expression, times)
		if err != nil || len(expected.(model.Matrix)) == 0 {
			t.Fatalf("%s = %v (%v), expected series", expression, expected, err)
		}
		actual, warnings, _, err := evaluator.QueryRange(t.Context(), expression, times)
		requireEqual(t, fmt.Sprint(actual, warnings), err, expected.String()+" []")
	}
}

func (f fixture) checkRules(t *testing.T) {
	const alert = `{alertname="BearingHot", turbine="t8"}`
	lines := "m,farm=south,turbine=t7 power=700,bearing_temperature=60\nm,farm=south,turbine=t8 power=800,bearing_temperature=95\n"
	response, err := http.Post(f.cluster.Nodes[0].URL+"/write", "", strings.NewReader(lines))
	requireNoError(t, err)
	requireEqual(t, response.StatusCode, response.Body.Close(), "204")

	directory := t.TempDir()
	_, kill := f.startEvaluator(t, directory)
	f.waitForValue(t, f.client, `farm:power:sum{farm="south"}`, 1500)
	f.waitForValue(t, f.client, `count(ALERTS{alertname="BearingHot", alertstate="firing"})`, 1)
	activeSince, err := querySingleValue(t, f.client, "ALERTS_FOR_STATE"+alert)
	requireNoError(t, err)
	kill()

	// Only samples from after the restart count. Without its state, the alert would have a later start.
	restartSeconds := time.Now().Unix() + 1
	evaluator, _ := f.startEvaluator(t, directory)
	f.waitForValue(t, f.client, fmt.Sprintf("ALERTS_FOR_STATE%[1]s and timestamp(ALERTS_FOR_STATE%[1]s) > %[2]d", alert, restartSeconds), activeSince)
	f.waitForValue(t, f.client, fmt.Sprintf(`count(timestamp(ALERTS{alertname="BearingHot", alertstate="firing"}) > %d)`, restartSeconds), 1)

	f.cluster.KillAll()
	f.waitForValue(t, evaluator, `count(ALERTS{alertname=~"BearingHot|ReadingsUnavailable", alertstate="firing"})`, 2)
}
