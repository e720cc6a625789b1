package security

import (
	"bytes"
	"errors"
	"io"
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

// startNodeWithProxy returns the URL of a proxy to a cluster's only node.
func startNodeWithProxy(t *testing.T, configure func(*httputil.ReverseProxy)) (f *fixture, proxyURL string) {
	f = &fixture{Cluster: harness.Start(t, harness.Options{Nodes: 1, Shards: 1}), t: t, client: newClient(nil)}
	target, err := url.Parse(f.Nodes[0].URL)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	configure(proxy)
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return f, server.URL
}

// startNodeWithLossyProxy returns the URL of a proxy that replaces the response to each POST with 502.
// If staysDown, it does that to every later response too.
func startNodeWithLossyProxy(t *testing.T, staysDown bool) (f *fixture, proxyURL string) {
	var isDown atomic.Bool
	return startNodeWithProxy(t, func(proxy *httputil.ReverseProxy) {
		proxy.ModifyResponse = func(response *http.Response) error {
			if response.Request.Method != http.MethodPost && !isDown.Load() {
				return nil
			}
			isDown.Store(staysDown)
			return errors.New("the response is dropped")
		}
	})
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

// repeatingTransport discards the response to a POST and sends the request again, like a proxy that retries after a lost response.
type repeatingTransport struct{}

func (repeatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPost {
		return http.DefaultTransport.RoundTrip(request)
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	sendCopy := func() (*http.Response, error) {
		clone := request.Clone(request.Context())
		clone.Body = io.NopCloser(bytes.NewReader(body))
		return http.DefaultTransport.RoundTrip(clone)
	}
	if response, err := sendCopy(); err == nil {
		response.Body.Close()
	}
	return sendCopy()
}

// The first copy of each request ends the access that the command had, so the command receives only the 401 of the second.
func TestRetryOfAProxyLosesNoSecret(t *testing.T) {
	f, proxyURL := startNodeWithProxy(t, func(proxy *httputil.ReverseProxy) { proxy.Transport = repeatingTransport{} })
	node := f.Nodes[0]
	first := f.runCommand(node, "token", "create", "--role", "admin", "--url", proxyURL)
	admin := f.runCommand(node, "token", "rotate", computeTokenID(first), "--overlap", "0", "--token", first, "--url", proxyURL)
	f.requireStatus(node, "GET /api/v1/tokens", admin, http.StatusOK)
	f.requireStatus(node, "GET /api/v1/tokens", first, http.StatusUnauthorized)
	output, err := node.Run("token", "create", "--role", "admin", "--token", first, "--url", proxyURL)
	requireError(t, err, "revoked")
	if output != "" {
		t.Fatalf("the command printed %q with a revoked token, expected nothing", output)
	}
}

func TestSecretIsPrintedIfAProxyFailsAfterItsRetry(t *testing.T) {
	var isDown atomic.Bool
	f, proxyURL := startNodeWithProxy(t, func(proxy *httputil.ReverseProxy) {
		proxy.Transport = repeatingTransport{}
		proxy.ModifyResponse = func(response *http.Response) error {
			if isDown.Load() {
				return errors.New("the response is dropped")
			}
			isDown.Store(response.Request.Method == http.MethodPost)
			return nil
		}
	})
	output, err := f.Nodes[0].Run("token", "create", "--role", "admin", "--url", proxyURL)
	requireError(t, err, "the outcome is unknown")
	f.requireStatus(f.Nodes[0], "GET /api/v1/tokens", strings.TrimSpace(output), http.StatusOK)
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
