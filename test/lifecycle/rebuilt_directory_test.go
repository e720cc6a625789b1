package lifecycle_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// buildFarmBatch returns one reading for each of the farm's turbineCount turbines.
func buildFarmBatch(farm, value int, batchID string) apiclient.WriteRequest {
	request := apiclient.WriteRequest{BatchID: batchID}
	for turbine := range turbineCount {
		request.Body = fmt.Appendf(request.Body, "scada,farm=f%d,turbine=t%d-%d power=%di 1700000000000000000\n", farm, farm, turbine, value)
	}
	return request
}

// Before each shard is copied, the directory is rebuilt and a farm is added, so no two shards have the same directory epoch.
func TestBackupDuringRepeatedRebuildsRestores(t *testing.T) {
	options := harness.Options{Nodes: 1, Shards: 3, Flags: []string{"--group-size", "2"}}
	source := harness.Start(t, options)
	node := source.Nodes[0]
	farmCount := 0
	addFarm := func() {
		requireWrite(t, source, node, buildFarmBatch(farmCount, 1, fmt.Sprint("original", farmCount)))
		requireWrite(t, source, node, buildFarmBatch(farmCount, 2, fmt.Sprint("correction", farmCount)))
		farmCount++
	}
	addFarm()
	target, err := url.Parse(node.URL)
	if err != nil {
		t.Fatal(err)
	}
	copyRequests, backupResult := make(chan chan struct{}), make(chan error, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/backup") {
			permission := make(chan struct{})
			select {
			case copyRequests <- permission:
			case <-t.Context().Done():
			}
			select {
			case <-permission:
			case <-t.Context().Done():
			}
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
	}))
	t.Cleanup(proxy.Close)
	options.Backup = t.TempDir()
	go func() {
		_, err := node.Run("backup", options.Backup, "--concurrency", "1", "--url", proxy.URL)
		backupResult <- err
	}()
	for isRunning := true; isRunning; {
		select {
		case permission := <-copyRequests:
			source.WaitUntil("the directory is rebuilt", func() error {
				_, err := node.Run("directory", "rebuild")
				return err
			})
			addFarm()
			close(permission)
		case err := <-backupResult:
			if err != nil {
				t.Fatal(err)
			}
			isRunning = false
		}
	}

	// The retries complete the farms that some shards lack, and undo no correction that a shard has.
	restored := harness.Start(t, options)
	for farm := range farmCount {
		requireWrite(t, restored, restored.Nodes[0], buildFarmBatch(farm, 1, fmt.Sprint("original", farm)))
		requireWrite(t, restored, restored.Nodes[0], buildFarmBatch(farm, 2, fmt.Sprint("correction", farm)))
		for _, selector := range []string{fmt.Sprintf(`{farm="f%d"}`, farm), fmt.Sprintf(`{turbine=~"t%d-.*"}`, farm)} {
			readings := readLocally(restored, restored.Nodes[0], selector)
			if len(readings) != turbineCount {
				t.Fatalf("%s has %d readings, expected %d", selector, len(readings), turbineCount)
			}
			for _, reading := range readings {
				if reading.Value != int64(2) {
					t.Fatalf("%s has %+v, expected the value 2", selector, reading)
				}
			}
		}
	}
}
