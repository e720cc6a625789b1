// Package security tests TLS and tokens on real processes.
package security

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/security"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// fixture is a cluster with an HTTP client that trusts it.
type fixture struct {
	*harness.Cluster
	t      *testing.T
	client *http.Client
	// caFile and tlsDirectory are empty without TLS.
	caFile, tlsDirectory string
}

// issueCertificates runs sensorlog certificates with a new authority, and returns the node's directory.
func issueCertificates(t *testing.T, host string) string {
	directory := t.TempDir()
	if output, err := exec.Command(harness.Binary(t), "certificates", "--output-dir", directory, host).CombinedOutput(); err != nil {
		t.Fatalf("sensorlog certificates: %v: %s", err, output)
	}
	return filepath.Join(directory, host)
}

func startSecureCluster(t *testing.T, options harness.Options) *fixture {
	options.Flags = append(options.Flags, "--log-level", "debug")
	f := &fixture{Cluster: harness.New(t, options), t: t}
	parsed, err := url.Parse(f.Nodes[0].URL)
	if err != nil {
		t.Fatal(err)
	}
	f.tlsDirectory = issueCertificates(t, parsed.Hostname())
	f.caFile = filepath.Join(f.tlsDirectory, "ca.pem")
	authorities, err := security.LoadCertificatePool(f.caFile)
	if err != nil {
		t.Fatal(err)
	}
	f.client = newClient(&tls.Config{RootCAs: authorities})
	for _, node := range f.Nodes {
		f.startNode(node, f.tlsDirectory)
	}
	for _, node := range f.Nodes {
		f.waitForStatus(node, "GET /ready", "", http.StatusOK)
		f.waitForStatus(node, "OPTIONS /ready", "", http.StatusOK) // The default check of haproxy.
	}
	return f
}

func newClient(config *tls.Config) *http.Client {
	return &http.Client{Timeout: harness.Timeout, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
}

func (f *fixture) startNode(node *harness.Node, tlsDirectory string) {
	node.URL, node.Flags = strings.Replace(node.URL, "http://", "https://", 1), []string{"--tls-dir", tlsDirectory}
	node.Start()
}

// runCommand returns the trimmed stdout of a client command that must succeed.
func (f *fixture) runCommand(node *harness.Node, arguments ...string) string {
	f.t.Helper()
	output, err := node.Run(arguments...)
	if err != nil {
		f.t.Fatal(err)
	}
	return strings.TrimSpace(output)
}

func (f *fixture) createToken(node *harness.Node, role string) string {
	f.t.Helper()
	return f.runCommand(node, "token", "create", "--role", role, "--description", role+"-client", "--tls-dir", f.tlsDirectory)
}

// checkStatus sends "METHOD /path". The body of a POST is one line of line protocol.
func (f *fixture) checkStatus(node *harness.Node, call, token string, expected int) error {
	method, path, _ := strings.Cut(call, " ")
	var body io.Reader
	if method == http.MethodPost {
		body = strings.NewReader("turbine,turbine=t1 power=1.5 1700000000000000000\n")
	}
	request, err := http.NewRequest(method, node.URL+path, body)
	if err != nil {
		return err
	}
	if token != "" {
		request.Header.Set("Authorization", "Token "+token)
	}
	response, err := f.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); response.StatusCode != expected {
		return fmt.Errorf("%s on %s: status %d, expected %d: %.200s", call, node.Name, response.StatusCode, expected, text)
	}
	return nil
}

func (f *fixture) requireStatus(node *harness.Node, call, token string, expected int) {
	f.t.Helper()
	if err := f.checkStatus(node, call, token, expected); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) waitForStatus(node *harness.Node, call, token string, expected int) {
	f.t.Helper()
	f.WaitUntil(fmt.Sprintf("%s answers %d", call, expected), func() error { return f.checkStatus(node, call, token, expected) })
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one that contains %q", err, expected)
	}
}
