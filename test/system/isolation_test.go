package system

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestIsolatedNodeRefusesQueriesOfEveryInterface(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Proxies: true})
	node := cluster.Nodes[2]
	writeUntilAcknowledged(cluster, cluster.Nodes[0], "first", formatFleetLines(1))
	cluster.WaitUntil("the node has the readings", func() error { return checkFleetValue(node, true, 1) })
	checkRefusal := func(path string) error {
		startTime := time.Now()
		_, err := client.Get(node.URL + path)
		t.Logf("%s after %v: %v", path, time.Since(startTime), err)
		if !errors.Is(err, apiclient.ErrUnavailable) || !strings.Contains(err.Error(), "use another node") {
			return fmt.Errorf("%s returned %v, expected 503 and the advice to use another node", path, fmt.Sprint(err))
		}
		return nil
	}
	cluster.Isolate(node)
	cluster.WaitUntil("the node refuses queries", func() error { return checkRefusal("/api/v1/latest?match[]=power") })
	for _, path := range []string{
		"/api/v1/readings?match[]=power&format=parquet",
		"/api/v1/aggregate?match[]=power&functions=mean",
		"/api/v1/latest?match[]=" + url.QueryEscape(`power{turbine="unknown"}`),
		"/api/v1/query?query=power",
		"/api/v1/labels",
		"/query?db=wind&q=" + url.QueryEscape("SELECT power FROM fleet"),
		"/query?db=wind&q=" + url.QueryEscape("SHOW MEASUREMENTS"),
	} {
		if err := checkRefusal(path); err != nil {
			t.Error(err)
		}
	}
	requireNoError(t, checkFleetValue(node, true, 1))
	cluster.Heal()
	startTime := time.Now()
	cluster.WaitUntil("the node answers leader reads", func() error { return checkFleetValue(node, false, 1) })
	t.Logf("first answer %v after the links returned", time.Since(startTime))
}
