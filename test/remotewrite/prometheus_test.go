//go:build linux

// Package remotewrite tests a cluster with a real Prometheus server as its writer.
package remotewrite

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/prometheus"
)

const turbineCount = 50

func startPrometheus(t *testing.T, exporterAddress, writeURL string) {
	config := fmt.Sprintf(`
scrape_configs:
  - {job_name: fleet, scrape_interval: 1s, static_configs: [{targets: [%q]}]}
remote_write:
  - {url: %q, queue_config: {batch_send_deadline: 100ms, max_backoff: 500ms}}
`, exporterAddress, writeURL)
	prometheus.Start(t, config)
}

// readScrapes returns the stored scrape numbers by turbine.
func readScrapes(t *testing.T, reader *client.Client) (map[string][]float64, error) {
	values := map[string][]float64{}
	for reading, err := range reader.Readings(t.Context(), client.Query{Selectors: []string{`scrape_number{job="fleet"}`}}) {
		if err != nil {
			return nil, err
		}
		values[reading.Labels["turbine"]] = append(values[reading.Labels["turbine"]], reading.Value.(float64))
	}
	return values, nil
}

// Each scrape holds its own number, so a lost sample shows as a gap.
func TestPrometheusWritesThroughLeaderFailures(t *testing.T) {
	_, err := exec.LookPath("prometheus")
	if err != nil || testing.Short() {
		t.Skip("needs the prometheus command, and starts server processes")
	}
	cluster := harness.Start(t, harness.Options{})
	var scrapeCount atomic.Int64
	exporter := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "text/plain; version=0.0.4")
		number := scrapeCount.Add(1)
		for turbine := range turbineCount {
			fmt.Fprintf(response, "scrape_number{turbine=\"t%d\"} %d\n", turbine, number)
		}
	}))
	t.Cleanup(exporter.Close)
	receiver := cluster.FindLeader(0)
	startPrometheus(t, exporter.Listener.Addr().String(), receiver.URL+"/api/v1/write")
	reader, err := client.New(client.Config{URLs: cluster.URLs()})
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()

	requireNoGaps := func() {
		awaited := float64(scrapeCount.Load() + 2)
		cluster.WaitUntil(fmt.Sprint("every series has reached scrape ", awaited), func() error {
			values, err := readScrapes(t, reader)
			if err != nil || len(values) != turbineCount {
				return fmt.Errorf("read %d series, error: %w", len(values), err)
			}
			for turbine, numbers := range values {
				if last := numbers[len(numbers)-1]; last < awaited || last != float64(len(numbers)) {
					return fmt.Errorf("turbine %s has the scrapes %v", turbine, numbers)
				}
			}
			return nil
		})
	}
	requireNoGaps()
	other := cluster.Others(receiver)[0]
	other.Kill()
	requireNoGaps()
	other.Start()
	cluster.WaitUntilReady()
	receiver.Kill()
	killedAt := scrapeCount.Load()
	cluster.WaitUntil("Prometheus has scraped during the outage", func() error {
		if count := scrapeCount.Load() - killedAt; count < 2 {
			return fmt.Errorf("%d scrapes", count)
		}
		return nil
	})
	receiver.Start()
	requireNoGaps()
}
