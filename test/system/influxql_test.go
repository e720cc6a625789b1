package system

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/dashboard"
	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/load"
)

// TestInfluxQLPanelsDuringFaults compares InfluxQL's answers with the model of package dashboard, under part of the random schedule.
// A seed from SENSORLOG_TEST_SEED runs the whole schedule.
func TestInfluxQLPanelsDuringFaults(t *testing.T) {
	runInParallel(t)
	seed := uint64(readIntegerSetting(t, "SENSORLOG_TEST_SEED", 0))
	episodeCount := len(faults)
	if seed == 0 {
		episodeCount = 4
	}
	options := newCompactingOptions()
	options.Proxies = true
	cluster := harness.Start(t, options)
	cluster.WaitUntil("the series that a forced recovery writes are defined", func() error { return writeFleetLines(cluster, cluster.Nodes[0]) })
	s := &schedule{
		workload:         startWorkload(t, cluster, load.Options{Seed: seed}),
		random:           rand.New(rand.NewPCG(seed, 2)),
		diskCopies:       map[*harness.Node]harness.DiskCopy{},
		retentionCommand: []string{"retention", "set", "--readings", "forever", "--confirm"},
	}
	dashboards := startDashboards(t, cluster, dashboard.Options{Seed: seed, OmitsReports: true, UsesInfluxQL: true})
	for _, index := range s.random.Perm(len(faults))[:episodeCount] {
		s.runEpisode(faults[index])
	}
	cluster.WaitUntil("every kind of panel has been checked", func() error {
		counts := dashboards.CountOperations()
		for _, kind := range dashboards.QueryKinds() {
			if counts[kind] < 20 {
				return fmt.Errorf("%d answers of kind %s, expected 20", counts[kind], kind)
			}
		}
		return nil
	})
	err := dashboards.Finish(harness.Timeout)
	t.Logf("dashboard operations: %v", dashboards.CountOperations())
	requireNoError(t, err)
	s.finishAndVerify()
	requireNoError(t, dashboards.VerifyAllNodes(cluster.URLs(), harness.Timeout))
}

// The first statement's answer exceeds all socket buffers, so the second one starts only after the kills.
func TestInfluxQLAnswerIsAbortedWhenNodesDie(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{})
	writeUntilAcknowledged(cluster, cluster.Nodes[0], "first", "m,turbine=t1 v=1 1\n")
	parameters := url.Values{"q": {"SELECT mean(v) FROM m WHERE time >= 0 AND time < 3000000s GROUP BY time(1s); SELECT v FROM m"}, "chunked": {"true"}}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Nodes[0].URL+"/query?"+parameters.Encode(), nil)
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Fatalf("the status is %s, expected 200", response.Status)
	}
	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	body, err := io.ReadAll(response.Body)
	if !errors.Is(err, io.ErrUnexpectedEOF) || len(body) < 64<<20 || strings.Contains(string(body), `"statement_id":1`) {
		t.Fatalf("the body ends after %d bytes with %q and the error %v, expected an unexpected end near that of the first result", len(body), body[max(0, len(body)-100):], err)
	}
}
