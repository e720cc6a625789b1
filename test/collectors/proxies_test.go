//go:build linux

package collectors

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func requireCommand(t *testing.T, name string) {
	if testing.Short() {
		t.Skip("starts server processes")
	}
	if _, err := exec.LookPath(name); err != nil {
		t.Skipf("needs the %s command", name)
	}
}

func writeConfig(t *testing.T, content string) (path string) {
	path = filepath.Join(t.TempDir(), "config")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// readSample returns a file of deploy/, with the addresses of cluster and of a proxy.
func readSample(t *testing.T, name string, cluster *harness.Cluster, proxyAddress string) string {
	sample, err := os.ReadFile("../../deploy/" + name)
	if err != nil {
		t.Fatal(err)
	}
	replacements := []string{"127.0.0.1:8080", proxyAddress}
	for index, node := range cluster.Nodes {
		replacements = append(replacements, fmt.Sprint("127.0.0.1:", 8086+index), strings.TrimPrefix(node.URL, "http://"))
	}
	return strings.NewReplacer(replacements...).Replace(string(sample))
}

// startProxy runs haproxy or nginx with its sample configuration, and returns its address.
func startProxy(t *testing.T, name string, cluster *harness.Cluster) string {
	address := cluster.AllocateAddress()
	var arguments []string
	if name == "haproxy" {
		arguments = []string{"-db", "-f", writeConfig(t, "global\n maxconn 200\n nbthread 1\n"+readSample(t, "haproxy.cfg", cluster, address))}
	} else {
		config := "daemon off; master_process off; pid nginx.pid; events {} http { access_log off;\n"
		for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			config += fmt.Sprintf("%s_temp_path %[1]s;\n", module)
		}
		arguments = []string{"-e", "stderr", "-p", t.TempDir(), "-c", writeConfig(t, config+readSample(t, "nginx.conf", cluster, address)+"}")}
	}
	startProcess(t, exec.CommandContext(t.Context(), name, arguments...))
	cluster.WaitUntil(name+" listens", func() error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return address
}

func TestProxies(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"haproxy", "nginx"} {
		t.Run(name, func(t *testing.T) {
			requireCommand(t, name)
			t.Parallel()
			cluster := harness.Start(t, harness.Options{})
			proxyURL := "http://" + startProxy(t, name, cluster)
			api := apiclient.New(5 * time.Second) // Telegraf's timeout.
			const lineCount = 100_000
			var body []byte
			for index := range lineCount {
				body = fmt.Appendf(body, "m,turbine=t%d power=1 %d\n", index%turbineCount, index)
			}
			// Round robin would reach a failed node within three requests.
			requireService := func(event string, query apiclient.Query, writes bool) {
				t.Helper()
				cluster.WaitUntil("six requests in a row succeed "+event, func() error {
					for range 6 {
						if writes {
							if result := api.Write(proxyURL, apiclient.WriteRequest{Body: body}); result.Status != http.StatusNoContent {
								return fmt.Errorf("write: %+v", result)
							}
						}
						if readings, err := api.ReadReadings(proxyURL, query); len(readings) != lineCount/turbineCount {
							return fmt.Errorf("read %d readings, error: %w", len(readings), err)
						}
					}
					return nil
				})
			}
			query := apiclient.Query{Selector: `power{turbine="t0"}`}
			requireService("at the start", query, true)
			cluster.Nodes[0].PauseAndWait()
			requireService("while a node is paused", query, true)
			cluster.Nodes[0].Kill()
			requireService("while a node is down", query, true)
			cluster.Nodes[1].Kill()
			cluster.WaitUntil("the last node is not ready", func() error {
				if cluster.Nodes[2].CheckReady() == nil {
					return fmt.Errorf("%s is ready", cluster.Nodes[2].Name)
				}
				return nil
			})
			time.Sleep(3 * time.Second) // Two failed health checks.
			query.IsFollower = true
			requireService("while no node is ready", query, false)
		})
	}
}

func TestHAProxyEndsTheRequestsOfAPausedNode(t *testing.T) {
	requireCommand(t, "haproxy")
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	address := startProxy(t, "haproxy", cluster)
	// The node waits for the rest of the body, so the request is in flight.
	startRequest := func() net.Conn {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close() })
		fmt.Fprint(connection, "POST /api/v1/query HTTP/1.1\r\nHost: "+address+"\r\nConnection: close\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 7\r\n\r\nquery=")
		_ = connection.SetReadDeadline(time.Now().Add(30 * time.Second))
		return connection
	}
	connections := []net.Conn{startRequest(), startRequest(), startRequest()} // One for each node.
	time.Sleep(time.Second)
	for _, node := range cluster.Nodes {
		node.PauseAndWait()
	}
	for index, connection := range connections {
		fmt.Fprint(connection, "1")
		if _, err := io.ReadAll(connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("request %d still waits for its paused node", index)
		}
	}
	cluster.KillAll()
}

// startProxyWithBackend is startProxy with backendURL as the URL of every node.
func startProxyWithBackend(t *testing.T, name, backendURL string) string {
	cluster := harness.Start(t, harness.Options{})
	cluster.KillAll()
	for _, node := range cluster.Nodes {
		node.URL = backendURL
	}
	return startProxy(t, name, cluster)
}

// checkDisconnectReachesNode sends a POST to path through the named proxy, disconnects, and waits up to timeout.
func checkDisconnectReachesNode(t *testing.T, name, path string, timeout time.Duration) error {
	requireCommand(t, name)
	t.Parallel()
	received, canceled := make(chan struct{}), make(chan bool, 1)
	backend := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			return
		}
		close(received)
		select {
		case <-request.Context().Done():
		case <-time.After(timeout):
		}
		canceled <- request.Context().Err() != nil
	}))
	defer backend.Close()
	connection, err := net.Dial("tcp", startProxyWithBackend(t, name, backend.URL))
	if err != nil {
		t.Fatal(err)
	}
	fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n", path)
	select {
	case <-received:
	case <-time.After(30 * time.Second):
		t.Fatal("the backend received no request")
	}
	connection.Close()
	if !<-canceled {
		return errors.New("the backend's connection stayed open after the client's was closed")
	}
	return nil
}

// A node drops an abandoned change only if the proxy passes the disconnect on.
func TestProxiesPassOnADisconnect(t *testing.T) {
	for _, name := range []string{"haproxy", "nginx"} {
		t.Run(name, func(t *testing.T) {
			if err := checkDisconnectReachesNode(t, name, "/api/v1/delete", 30*time.Second); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestHAProxyCancelsAnAbandonedQuery(t *testing.T) {
	for name, path := range map[string]string{"PromQL": "/api/v1/query", "InfluxQL": "/query"} {
		t.Run(name, func(t *testing.T) {
			if err := checkDisconnectReachesNode(t, "haproxy", path, 30*time.Second); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestHAProxyAnswersAWriteAfterAHalfClose(t *testing.T) {
	requireCommand(t, "haproxy")
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	address := startProxy(t, "haproxy", cluster)
	cluster.WaitUntil("the write gets 204", func() error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		defer connection.Close()
		fmt.Fprint(connection, "POST /write HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: 7\r\n\r\nm v=1 1")
		if err := connection.(*net.TCPConn).CloseWrite(); err != nil {
			return err
		}
		if response, _ := io.ReadAll(connection); !strings.HasPrefix(string(response), "HTTP/1.1 204") { // The status alone decides.
			return fmt.Errorf("the response is %q", response)
		}
		return nil
	})
}

// A collector discards a batch after 400, so only a node may give a well-formed request that status.
func TestHAProxyAnswers502IfANodePausesAfterAHalfClose(t *testing.T) {
	requireCommand(t, "haproxy")
	t.Parallel()
	var isPaused atomic.Bool
	backend := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch body, _ := io.ReadAll(request.Body); string(body) {
		case "invalid":
			response.WriteHeader(http.StatusBadRequest)
		case "m v=1 1":
			isPaused.Store(true)
		}
		if isPaused.Load() { // Health checks block too.
			<-t.Context().Done()
		}
	}))
	t.Cleanup(backend.Close)
	address := startProxyWithBackend(t, "haproxy", backend.URL)
	requireStatus := func(body string, expectedStatus int) {
		t.Helper()
		connection, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		_ = connection.SetDeadline(time.Now().Add(time.Minute))
		fmt.Fprintf(connection, "POST /write HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		if err := connection.(*net.TCPConn).CloseWrite(); err != nil {
			t.Fatal(err)
		}
		if response, err := io.ReadAll(connection); !strings.HasPrefix(string(response), fmt.Sprint("HTTP/1.1 ", expectedStatus)) {
			t.Fatalf("the response to %q is %q with error %v, expected status %d", body, response, err, expectedStatus)
		}
	}
	requireStatus("invalid", http.StatusBadRequest)
	requireStatus("m v=1 1", http.StatusBadGateway)
}

// The backend answers after nginx's timeout for writes.
func TestNginxTimeoutsOfWrites(t *testing.T) {
	requireCommand(t, "nginx")
	t.Parallel()
	backend := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		var delay <-chan time.Time
		if duration, err := time.ParseDuration(request.FormValue("delay")); err == nil {
			delay = time.After(duration)
		}
		select {
		case <-delay:
			response.WriteHeader(http.StatusNoContent)
		case <-request.Context().Done():
		}
	}))
	t.Cleanup(backend.Close)
	proxyURL, client := "http://"+startProxyWithBackend(t, "nginx", backend.URL), http.Client{Timeout: time.Minute}
	requireStatus := func(path, encoding string, bodyBytes, expectedStatus int) {
		request, _ := http.NewRequest(http.MethodPost, proxyURL+path, strings.NewReader(strings.Repeat("x", bodyBytes))) // The URL is valid.
		if encoding != "" {
			request.Header.Set("Content-Encoding", encoding)
		}
		response, err := client.Do(request)
		if err != nil {
			t.Errorf("%s: %v", path, err)
			return
		}
		defer response.Body.Close()
		if response.StatusCode != expectedStatus {
			t.Errorf("%s with %d bytes has status %d, expected %d", path, bodyBytes, response.StatusCode, expectedStatus)
		}
	}
	var requests sync.WaitGroup
	requests.Go(func() { requireStatus("/write?delay=5s", "", 10_000_000, http.StatusNoContent) })
	requests.Go(func() { requireStatus("/write?delay=5s", "gzip", 1_000_000, http.StatusNoContent) })
	requests.Go(func() { requireStatus("/write", "gzip", 999_999, http.StatusGatewayTimeout) })
	for range 6 { // These mark every node as failed.
		requests.Go(func() { requireStatus("/api/v1/write_binary/routes", "", 1, http.StatusGatewayTimeout) })
	}
	requests.Wait()
	requireStatus("/write?delay=0s", "", 1, http.StatusNoContent)
}

// The first backend never answers, and the client leaves before nginx's timeout.
func TestNginxAvoidsAPausedNodeAfterAnAbandonedLargeWrite(t *testing.T) {
	requireCommand(t, "nginx")
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	cluster.KillAll()
	isHeld := make(chan bool, 1)
	for index, node := range cluster.Nodes {
		backend := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			if isHeld <- index == 0; index == 0 {
				<-t.Context().Done()
			}
		}))
		t.Cleanup(backend.Close)
		node.URL = backend.URL
	}
	address, heldCount := startProxy(t, "nginx", cluster), 0
	for range 12 {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		_ = connection.SetDeadline(time.Now().Add(time.Minute))
		fmt.Fprintf(connection, "POST /write HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Encoding: gzip\r\nContent-Length: 1000000\r\n\r\n%1000000s", "")
		select {
		case isAbandoned := <-isHeld:
			if isAbandoned {
				heldCount++
			} else if _, err := io.ReadAll(connection); err != nil {
				t.Fatal(err)
			}
		case <-time.After(time.Minute):
			t.Fatal("no backend received the write")
		}
		connection.Close()
	}
	if heldCount != 1 {
		t.Errorf("the paused node received %d of 12 writes, expected 1", heldCount)
	}
}
