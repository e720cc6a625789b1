//go:build linux

package importexport

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

// delayingProxy holds the first batch until release is called, like a paused node. It delivers the batch even if the client has gone.
type delayingProxy struct {
	url                     string
	held, released, applied chan struct{}
}

func startDelayingProxy(f *fixture) *delayingProxy {
	target, err := url.Parse(f.cluster.Nodes[0].URL)
	if err != nil {
		f.Fatal(err)
	}
	p := &delayingProxy{held: make(chan struct{}), released: make(chan struct{}), applied: make(chan struct{})}
	proxy := httputil.NewSingleHostReverseProxy(target)
	var firstBatch sync.Once
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/api/v1/cluster" {
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if request.Header.Get("Idempotency-Key") != "" {
			isFirst := false
			if firstBatch.Do(func() { isFirst = true }); isFirst {
				defer close(p.applied)
				body, _ := io.ReadAll(request.Body) // The node refuses an incomplete one.
				ctx, cancel := context.WithCancel(f.Context())
				defer cancel()
				request = request.WithContext(ctx)
				request.Body = io.NopCloser(bytes.NewReader(body))
				close(p.held)
			}
			select {
			case <-p.released:
			case <-f.Context().Done():
			}
		}
		proxy.ServeHTTP(response, request)
	}))
	f.Cleanup(server.Close)
	p.url = server.URL
	return p
}

// startImport returns once the proxy holds a batch.
func (p *delayingProxy) startImport(f *fixture, output io.Writer, arguments ...string) *exec.Cmd {
	command := f.newCommand(append(arguments, "--url", p.url)...)
	command.Stderr = output
	if err := command.Start(); err != nil {
		f.Fatal(err)
	}
	<-p.held
	return command
}

func (p *delayingProxy) release() {
	close(p.released)
	<-p.applied
}

func writeLines(f *fixture, lines string) {
	f.Helper()
	if result := f.api.Write(f.cluster.Nodes[0].URL, apiclient.WriteRequest{Body: []byte(lines)}); result.Status != http.StatusNoContent {
		f.Fatalf("writing %q: %+v", lines, result)
	}
}

// The first reading is stored before the first run, and the second after it, so each run sends other rows.
func TestDelayedBatchOfAKilledImportUndoesNoLaterCorrection(t *testing.T) {
	f := startFixture(t)
	for _, flag := range []string{keepFlag, "--restart"} {
		f.writeFile("a.csv", "time,turbine,power\n1700000000,t1,1.5\n1700000600,t1,2.5\n1700001200,t1,3.5\n")
		arguments := []string{"import", "--measurement", "scada", "a.csv"}
		writeLines(f, "scada,turbine=t1 power=1.5 1700000000000000000")
		proxy := startDelayingProxy(f)
		killed := proxy.startImport(f, nil, arguments...)
		if err := killed.Process.Kill(); err != nil || killed.Wait() == nil {
			t.Fatalf("the import was not killed: %v", err)
		}
		writeLines(f, "scada,turbine=t1 power=2.5 1700000600000000000")
		f.runCommand(append(arguments, flag)...)
		importCorrection(f, "1700001200,t1,9.5\n")
		proxy.release()
		requirePowerValues(f, "[1.5 2.5 9.5]")
		f.runCommand("delete", "power", "--end", "2023-11-15T00:00:00Z", "--confirm")
	}
}

func TestAnotherImportCancelsTheBatchOfAKilledImport(t *testing.T) {
	f := startFixture(t)
	const table = "time,turbine,power\n1700000000,t1,1.5\n"
	for _, next := range []struct{ content, flag string }{
		{table + "1700000600,t1,2.5\n", "--growing"}, {table, overwriteFlag}, {"time,turbine,power\n1700000000,t1,3.5\n", "--growing"},
	} {
		f.writeFile("a.csv", table)
		arguments := []string{"import", "--measurement", "scada", "--growing", "a.csv"}
		proxy := startDelayingProxy(f)
		killed := proxy.startImport(f, nil, arguments...)
		if err := killed.Process.Kill(); err != nil || killed.Wait() == nil {
			t.Fatalf("the import was not killed: %v", err)
		}
		f.writeFile("a.csv", next.content)
		f.runCommand(append(arguments, next.flag)...)
		writeLines(f, "scada,turbine=t1 power=9.5 1700000000000000000\nscada,turbine=t1 power=2.5 1700000600000000000")
		proxy.release()
		requirePowerValues(f, "[9.5 2.5]")
		f.runCommand("delete", "power", "--end", "2023-11-15T00:00:00Z", "--confirm")
	}
}

func TestImportLeavesTheBatchOfARunningImport(t *testing.T) {
	f := startFixture(t)
	f.writeFile("a.csv", "time,turbine,power\n1700000000,t1,1.5\n")
	stateDirectory := t.TempDir()
	proxy := startDelayingProxy(f)
	running := proxy.startImport(f, nil, "import", "--state-directory", stateDirectory, "a.csv")
	f.writeFile("b.csv", "time,turbine,wind\n1700000000,t1,2.5\n")
	f.runCommand("import", "--state-directory", stateDirectory, "b.csv")
	if paths, err := filepath.Glob(filepath.Join(stateDirectory, "*", "*.batch")); err != nil || len(paths) != 1 {
		t.Errorf("the unsettled batches are %v, %v; expected 1", paths, err)
	}
	proxy.release()
	if err := running.Wait(); err != nil {
		t.Fatal(err)
	}
	if entries, err := os.ReadDir(stateDirectory); err != nil || len(entries) > 0 {
		t.Errorf("the state directory has %v, %v; expected no entry", entries, err)
	}
}

func TestRefusedBatchesNeedNoCancellation(t *testing.T) {
	f := startFixture(t)
	proxyURL := startProxy(f, func(request *http.Request) int {
		if request.Header.Get("Idempotency-Key") != "" {
			return http.StatusForbidden
		}
		return 0
	})
	arguments := append(prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n"), "--url", proxyURL)
	for range 2 {
		output, err := f.newCommand(arguments...).CombinedOutput()
		if text := string(output); err == nil || !strings.Contains(text, "some rows may be stored;") || strings.Contains(text, "cancel") {
			t.Fatalf("actual %v, expected a failure without an unsettled batch:\n%s", err, output)
		}
	}
}

// releasingWriter calls release when it receives text.
type releasingWriter struct {
	text    string
	release func()
}

func (w releasingWriter) Write(output []byte) (int, error) {
	if strings.Contains(string(output), w.text) {
		w.release()
	}
	return len(output), nil
}

func TestInterruptedImportWaitsForItsBatches(t *testing.T) {
	f := startFixture(t)
	f.writeFile("a.csv", "time,turbine,power\n1700000000,t1,1.5\n")
	proxy := startDelayingProxy(f)
	interrupted := proxy.startImport(f, releasingWriter{"Waiting for the batches", proxy.release}, "import", "a.csv")
	if err := interrupted.Process.Signal(os.Interrupt); err != nil || interrupted.Wait() == nil {
		t.Fatalf("the import was not interrupted: %v", err)
	}
	requirePowerValues(f, "[1.5]")
	f.requireOutput("Resuming an interrupted import after 1 batches", "import", "a.csv")
}

func TestFailedAttemptDoesNotSkipTheCheckOfTheMeasurement(t *testing.T) {
	f := startFixture(t)
	for path, row := range map[string]string{"t1/data.csv": "1700000001,1.5\n", "t2/data.csv": "1700000002,2.5\n"} {
		if err := os.Mkdir(filepath.Join(f.directory, filepath.Dir(path)), 0o700); err != nil {
			t.Fatal(err)
		}
		f.writeFile(path, "time,power\n"+row)
		interruptImport(f, 0, "import", path)
	}
	f.runCommand("import", "t1/data.csv")
	f.requireFailure("no tag names their turbine", "import", "t2/data.csv")
	requirePowerValues(f, "[1.5]")
}

func TestOverwrittenRowIsNotReportedAsWrittenIfTheLaterOneIsRefused(t *testing.T) {
	f := startFixture(t)
	f.runCommand("retention", "set", "--readings", "90d", "--confirm")
	f.writeFile("m.csv", "time,turbine,power\n1400000000,t1,1.5\n1400000000,t1,2.5\n")
	f.requireFailure("Wrote 0 readings in 0 series from 0 rows", "import", "m.csv")
}
