//go:build linux

package influxapi

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// referenceConfiguration binds both ports to loopback. Debian's build reads the first key for usage reports, and InfluxData's the second.
const referenceConfiguration = `reporting-enabled = false
reporting-disabled = true
bind-address = %[2]q
[meta]
dir = "%[1]s/meta"
[data]
dir = "%[1]s/data"
wal-dir = "%[1]s/wal"
query-log-enabled = false
[monitor]
store-enabled = false
[http]
bind-address = %[3]q
log-enabled = false
[logging]
level = "error"
`

// referenceServer is the URL of an InfluxDB 1 process.
type referenceServer string

func allocateAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

func startReferenceServer(t *testing.T) referenceServer {
	binary, err := exec.LookPath("influxd")
	if err != nil {
		t.Skip("needs influxd, from Debian's package influxdb")
	}
	directory, address := t.TempDir(), allocateAddress(t)
	path := filepath.Join(directory, "influxdb.conf")
	if err := os.WriteFile(path, fmt.Appendf(nil, referenceConfiguration, directory, allocateAddress(t), address), 0o600); err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), binary, "run", "-config", path)
	command.Stderr, command.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		response, err := http.Get("http://" + address + "/ping")
		if err == nil {
			response.Body.Close()
			return referenceServer("http://" + address)
		}
		if time.Now().After(deadline) {
			t.Fatalf("influxd has not started: %v", err)
		}
	}
}

func (s referenceServer) post(t *testing.T, path string, parameters url.Values, body, accepted string) []byte {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, string(s)+path+"?"+parameters.Encode(), strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Accept", accepted)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode >= http.StatusMultipleChoices {
		t.Fatalf("InfluxDB answered %v with %s %s, %v", parameters, response.Status, answer, err)
	}
	return answer
}
