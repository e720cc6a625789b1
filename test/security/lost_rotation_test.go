package security

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// startNodeWithLossyProxy returns a node's only admin token, and the URL of a proxy that replaces each response with 502.
func startNodeWithLossyProxy(t *testing.T) (f *fixture, admin, proxyURL string) {
	f = &fixture{Cluster: harness.Start(t, harness.Options{Nodes: 1, Shards: 1}), t: t, client: newClient(nil)}
	target, err := url.Parse(f.Nodes[0].URL)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(*http.Response) error { return errors.New("the response is dropped") }
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return f, f.runCommand(f.Nodes[0], "token", "create", "--role", "admin"), server.URL
}

func TestRotationWithoutOverlapIsRepeatableAfterALostResponse(t *testing.T) {
	f, admin, proxyURL := startNodeWithLossyProxy(t)
	node := f.Nodes[0]
	arguments := []string{"token", "rotate", computeTokenID(admin), "--overlap", "0", "--token", admin}
	_, err := node.Run(append(arguments, "--url", proxyURL)...)
	requireError(t, err, "502")
	replacement := f.runCommand(node, arguments...)
	f.requireStatus(node, "GET /api/v1/tokens", replacement, http.StatusOK)
	f.requireStatus(node, "GET /api/v1/tokens", admin, http.StatusUnauthorized)
}

func TestKnownIssueLostResponseLosesTheOnlyAdminToken(t *testing.T) {
	f, admin, proxyURL := startNodeWithLossyProxy(t)
	response, err := f.client.PostForm(proxyURL+"/api/v1/tokens/"+computeTokenID(admin)+"/rotate?p="+admin, url.Values{"overlap": {"0"}})
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	knownissue.ExpectFailure(t, f.checkStatus(f.Nodes[0], "GET /api/v1/tokens", admin, http.StatusOK))
}
