package security

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	influxdb "github.com/influxdata/influxdb-client-go/v2"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/prometheus"
)

func TestInfluxClientAuthenticates(t *testing.T) {
	f := startSecureCluster(t, harness.Options{Nodes: 1})
	node := f.Nodes[0]
	write := func(token string) error {
		client := influxdb.NewClientWithOptions(node.URL, token, influxdb.DefaultOptions().SetHTTPClient(f.client))
		defer client.Close()
		// The body exceeds the socket buffers, so the client sees a refusal only if the node reads it.
		return client.WriteAPIBlocking("", "wind").WriteRecord(t.Context(), strings.Repeat("turbine,turbine=t1 power=1.5 1\n", 200_000))
	}
	token := f.createToken(node, "write")
	if err := errors.Join(write(token), write("user:"+token)); err != nil {
		t.Fatal(err)
	}
	requireError(t, write("invalid"), "unauthorized")
	requireError(t, write(f.createToken(node, "read")), "expected write")
}

// Prometheus scrapes the node with a bearer token, and writes the samples back with basic authentication.
func TestPrometheusAuthenticates(t *testing.T) {
	_, err := exec.LookPath("prometheus")
	if err != nil {
		t.Skip("needs the prometheus command")
	}
	f := startSecureCluster(t, harness.Options{Nodes: 1})
	node := f.Nodes[0]
	config := fmt.Sprintf(`
scrape_configs:
  - {job_name: sensorlog, scrape_interval: 1s, scheme: https, tls_config: {ca_file: %[1]q},
     authorization: {credentials: %q}, static_configs: [{targets: [%q]}]}
remote_write:
  - {url: %q, tls_config: {ca_file: %[1]q}, basic_auth: {username: prometheus, password: %[5]q}, queue_config: {batch_send_deadline: 100ms}}
`, f.caFile, f.createToken(node, "read"), strings.TrimPrefix(node.URL, "https://"), node.URL+"/api/v1/write", f.createToken(node, "write"))
	prometheus.Start(t, config)
	f.WaitUntil("the scraped metric is stored", func() error {
		output := f.runCommand(node, "query", "sensorlog_certificate_expiry_timestamp_seconds", "--format", "line", "--tls-dir", f.tlsDirectory)
		if !strings.Contains(output, "listener=peer") {
			return fmt.Errorf("the query returned %q", output)
		}
		return nil
	})
}
