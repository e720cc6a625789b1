package security

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/security"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// startNodeWithLossyProxy returns the URL of a proxy that replaces the response to each POST with 502.
// If staysDown, it does that to every later response too.
func startNodeWithLossyProxy(t *testing.T, staysDown bool) (f *fixture, proxyURL string) {
	f = &fixture{Cluster: harness.Start(t, harness.Options{Nodes: 1, Shards: 1}), t: t, client: newClient(nil)}
	target, err := url.Parse(f.Nodes[0].URL)
	if err != nil {
		t.Fatal(err)
	}
	var isDown atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.Method != http.MethodPost && !isDown.Load() {
			return nil
		}
		isDown.Store(staysDown)
		return errors.New("the response is dropped")
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return f, server.URL
}

func TestLostResponseLosesNoSecret(t *testing.T) {
	f, proxyURL := startNodeWithLossyProxy(t, false)
	node := f.Nodes[0]
	first := f.runCommand(node, "token", "create", "--role", "admin", "--url", proxyURL)
	admin := f.runCommand(node, "token", "rotate", computeTokenID(first), "--overlap", "0", "--token", first, "--url", proxyURL)
	writer := f.runCommand(node, "token", "create", "--role", "write", "--token", admin, "--url", proxyURL)
	f.requireStatus(node, writeCall, first, http.StatusUnauthorized)
	f.requireStatus(node, writeCall, writer, http.StatusNoContent)
	if list := f.runCommand(node, "token", "list", "--token", admin); strings.Count(list, "\n") != 2 {
		t.Fatalf("the list is %q, expected 2 tokens", list)
	}
}

func TestSecretIsPrintedIfTheOutcomeStaysUnknown(t *testing.T) {
	f, proxyURL := startNodeWithLossyProxy(t, true)
	output, err := f.Nodes[0].Run("token", "create", "--role", "admin", "--url", proxyURL)
	requireError(t, err, "the outcome is unknown")
	f.requireStatus(f.Nodes[0], "GET /api/v1/tokens", strings.TrimSpace(output), http.StatusOK)
	f.requireStatus(f.Nodes[0], "GET /api/v1/tokens", "", http.StatusUnauthorized)
}

func TestRequestWithAHashLosesNoSecret(t *testing.T) {
	f, proxyURL := startNodeWithLossyProxy(t, false)
	first, second := security.GenerateSecret(), security.GenerateSecret()
	for _, path := range []string{
		"/api/v1/tokens?roles=admin&sha256=" + security.HashSecret(first),
		"/api/v1/tokens/" + computeTokenID(first) + "/rotate?overlap=0&p=" + first + "&sha256=" + security.HashSecret(second),
	} {
		response, err := f.client.PostForm(proxyURL+path, nil)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
	}
	f.requireStatus(f.Nodes[0], "GET /api/v1/tokens", second, http.StatusOK)
	f.requireStatus(f.Nodes[0], "GET /api/v1/tokens", first, http.StatusUnauthorized)
}
