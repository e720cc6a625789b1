//go:build linux

package collectors

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	influxdb "github.com/influxdata/influxdb-client-go/v2"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// The options are those of docs/collectors.md.
func TestGoClient(t *testing.T) {
	runScenario(t, func(_ *harness.Cluster, receiver *harness.Node) func(string) {
		options := influxdb.DefaultOptions().SetRetryBufferLimit(14400 * 5000).SetMaxRetries(100000).
			SetMaxRetryTime(4 * 3600 * 1000).SetRetryInterval(1000).SetMaxRetryInterval(5000)
		client := influxdb.NewClientWithOptions(receiver.URL, "unused", options)
		t.Cleanup(client.Close)
		if isUp, err := client.Ping(t.Context()); !isUp {
			t.Fatalf("Ping failed: %v", err)
		}
		if health, err := client.Health(t.Context()); err != nil || health.Status != "pass" {
			t.Fatalf("Health returned %+v, %v", health, err)
		}
		return client.WriteAPI("unused", "default").WriteRecord
	})
}

// startProcess runs command until the end of the test.
func startProcess(t *testing.T, command *exec.Cmd) {
	command.Stderr, command.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
}

func newLineSender(t *testing.T, destination io.Writer) func(string) {
	return func(line string) {
		if _, err := fmt.Fprintln(destination, line); err != nil {
			t.Fatalf("passing a line to the collector: %v", err)
		}
	}
}

func TestJavaScriptClient(t *testing.T) {
	if _, err := os.Stat("javascript/node_modules"); err != nil {
		t.Skip("needs Node.js, and `npm ci` in the directory javascript")
	}
	runScenario(t, func(_ *harness.Cluster, receiver *harness.Node) func(string) {
		command := exec.CommandContext(t.Context(), "node", "javascript/write.js", receiver.URL)
		input, err := command.StdinPipe()
		if err != nil {
			t.Fatal(err)
		}
		startProcess(t, command)
		return newLineSender(t, input)
	})
}

// startTelegraf runs a sample configuration, with only its addresses and the given settings replaced.
func startTelegraf(t *testing.T, output string, cluster *harness.Cluster, settings map[string]string) (sendLine func(string)) {
	proxyAddress := ""
	if output == "influxdb_v2" {
		proxyAddress = startProxy(t, "haproxy", cluster)
	}
	config := readSample(t, "telegraf/"+output+".conf", cluster, proxyAddress)
	for name, value := range settings {
		config = regexp.MustCompile(name+` = .*`).ReplaceAllString(config, name+" = "+value)
	}
	socketPath := filepath.Join(t.TempDir(), "input")
	config += fmt.Sprintf("[[inputs.socket_listener]]\nservice_address = %q\n", "unix://"+socketPath)
	startProcess(t, exec.CommandContext(t.Context(), "telegraf", "--config", writeConfig(t, config)))
	var connection net.Conn
	cluster.WaitUntil("Telegraf listens", func() (err error) {
		connection, err = net.Dial("unix", socketPath)
		return err
	})
	t.Cleanup(func() { connection.Close() })
	return newLineSender(t, connection)
}

func TestTelegraf(t *testing.T) {
	requireCommand(t, "telegraf")
	requireCommand(t, "haproxy")
	t.Parallel()
	for _, output := range []string{"influxdb", "influxdb_v2"} {
		t.Run(output, func(t *testing.T) {
			runScenario(t, func(cluster *harness.Cluster, _ *harness.Node) func(string) {
				return startTelegraf(t, output, cluster, nil)
			})
		})
		// After a failed batch Telegraf waits for the next flush. Without flushes, lines arrive only if every batch fails over.
		t.Run(output+" fails over", func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, harness.Options{})
			sendLine := startTelegraf(t, output, cluster, map[string]string{"flush_interval": `"1h"`, "metric_batch_size": "10"})
			cluster.Nodes[0].Kill()
			for _, node := range cluster.Nodes[1:] {
				cluster.WaitUntil("the other nodes lead all shards", func() error {
					status, err := node.Status()
					for _, shard := range status.Shards {
						if shard.Leader == "" || shard.Leader == cluster.Nodes[0].Name {
							return fmt.Errorf("shard %d has the leader %q", shard.ID, shard.Leader)
						}
					}
					return err
				})
			}
			s := &scenario{t: t, cluster: cluster, sendLine: sendLine, start: time.Now()}
			for range 20 {
				s.sendLines()
			}
			s.requireAllLines("the failure of a node that stays down")
		})
	}
}
