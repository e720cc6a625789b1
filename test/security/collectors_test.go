package security

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	influxdb "github.com/influxdata/influxdb-client-go/v2"

	"github.com/juniper-grid/sensorlog/test/harness"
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
	binary, err := exec.LookPath("prometheus")
	if err != nil {
		t.Skip("needs the prometheus command")
	}
	f := startSecureCluster(t, harness.Options{Nodes: 1})
	node, directory := f.Nodes[0], t.TempDir()
	configPath := filepath.Join(directory, "prometheus.yml")
	config := fmt.Sprintf(`
scrape_configs:
  - {job_name: sensorlog, scrape_interval: 1s, scheme: https, tls_config: {ca_file: %[1]q},
     authorization: {credentials: %q}, static_configs: [{targets: [%q]}]}
remote_write:
  - {url: %q, tls_config: {ca_file: %[1]q}, basic_auth: {username: prometheus, password: %[5]q}, queue_config: {batch_send_deadline: 100ms}}
`, f.caFile, f.createToken(node, "read"), strings.TrimPrefix(node.URL, "https://"), node.URL+"/api/v1/write", f.createToken(node, "write"))
	if err := os.WriteFile(configPath, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), binary, "--config.file", configPath, "--log.level", "warn",
		"--storage.tsdb.path", filepath.Join(directory, "data"), "--web.listen-address", "127.0.0.1:0")
	command.Stderr, command.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	f.WaitUntil("the scraped metric is stored", func() error {
		output := f.runCommand(node, "query", "sensorlog_certificate_expiry_timestamp_seconds", "--format", "line", "--tls-dir", f.tlsDirectory)
		if !strings.Contains(output, "listener=peer") {
			return fmt.Errorf("the query returned %q", output)
		}
		return nil
	})
}
