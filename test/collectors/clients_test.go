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
	"strings"
	"syscall"
	"testing"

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

// It runs the sample configurations with only their URLs replaced.
func TestTelegraf(t *testing.T) {
	binary, err := exec.LookPath("telegraf")
	if err != nil {
		t.Skip("needs the telegraf command")
	}
	t.Parallel()
	for _, output := range []string{"influxdb", "influxdb_v2"} {
		t.Run(output, func(t *testing.T) {
			runScenario(t, func(cluster *harness.Cluster, _ *harness.Node) func(string) {
				sample, err := os.ReadFile("../../deploy/telegraf/" + output + ".conf")
				if err != nil {
					t.Fatal(err)
				}
				directory := t.TempDir()
				configPath, socketPath := filepath.Join(directory, "telegraf.conf"), filepath.Join(directory, "input")
				urlsPattern := regexp.MustCompile(`urls = .*`)
				if !urlsPattern.Match(sample) {
					t.Fatal("the sample has no urls to replace")
				}
				config := urlsPattern.ReplaceAllString(string(sample), `urls = ["`+strings.Join(cluster.URLs(), `", "`)+`"]`) +
					fmt.Sprintf("[[inputs.socket_listener]]\nservice_address = %q\n", "unix://"+socketPath)
				if err := os.WriteFile(configPath, []byte(config), 0o600); err != nil {
					t.Fatal(err)
				}
				startProcess(t, exec.CommandContext(t.Context(), binary, "--config", configPath))
				var connection net.Conn
				cluster.WaitUntil("Telegraf listens", func() (err error) {
					connection, err = net.Dial("unix", socketPath)
					return err
				})
				t.Cleanup(func() { connection.Close() })
				return newLineSender(t, connection)
			})
		})
	}
}
