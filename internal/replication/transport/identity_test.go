package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// buildTLSConfig returns a new self-signed certificate for 127.0.0.1 that trusts
// only itself.
func buildTLSConfig(t testing.TB) *tls.Config {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	requireNoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	requireNoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	requireNoError(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}}}
}

func requireFramesRefused(t *testing.T, sender, receiver *testNode) {
	t.Helper()
	sender.Send(2, buildFrame(1, 0))
	waitUntil(t, "the dial fails", func() bool { return sender.disconnectCount.Load() > 0 })
	if numbers := receiver.copyNumbers(); len(numbers) > 0 || receiver.countConnections() > 0 {
		t.Fatalf("the receiver has frames %v and %d connections, expected none", numbers, receiver.countConnections())
	}
}

var callerHandler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
	fmt.Fprint(writer, ParseCaller(request))
})

func TestWrongIdentityIsRefusedExceptOnOpenPaths(t *testing.T) {
	for _, test := range []struct {
		clusterID string
		node      topology.NodeID
		message   string
	}{{"other", 2, `belongs to cluster "other"`}, {testCluster, 3, "this is node 3"}, {"", 0, "does not belong to a cluster"}} {
		first, second := startPair(t, Config{})
		second.SetIdentity(test.clusterID, test.node)
		second.Handle("/checked", callerHandler)
		second.HandleOpen("/open", callerHandler)
		requireFramesRefused(t, first, second)
		_, err := readReply(first.Call(t.Context(), 2, "/checked", nil))
		if status, ok := errors.AsType[*StatusError](err); !ok || status.StatusCode != http.StatusMisdirectedRequest || !strings.Contains(status.Message, test.message) {
			t.Fatalf("Call = %v, expected status 421 with %q", err, test.message)
		}
		if reply, err := readReply(first.CallAddress(t.Context(), second.Address(), "/open", nil)); err != nil || string(reply) != "1" {
			t.Fatalf("CallAddress = %q, %v, expected caller 1", reply, err)
		}
	}
}

func TestIdentityChangeClosesConnections(t *testing.T) {
	first, second := startPair(t, Config{})
	first.Send(2, buildFrame(0, 0))
	requireAllDelivered(t, second, 1)
	second.SetIdentity(testCluster, 2)
	if second.countConnections() != 1 {
		t.Fatal("setting the same identity closed the connection")
	}
	second.SetIdentity("other", 2)
	if second.countConnections() != 0 {
		t.Fatal("a connection of the old cluster stayed open")
	}
}

func TestWrongVersionOrChecksumIsRefused(t *testing.T) {
	node := startNode(t, 2, Config{})
	node.HandleOpen("/open", callerHandler)
	for version, expected := range map[string]string{"": "format version", "200": "format version", "1": "checksum", "2": "checksum"} {
		request, recorder := httptest.NewRequest(http.MethodPost, "/open", strings.NewReader("body")), httptest.NewRecorder()
		request.Header.Set(versionHeader, version)
		request.Header.Set(supportedHeader, formatVersion(topology.MinimumFormat))
		request.Header.Set(checksumHeader, formatChecksum([]byte("Body")))
		node.routes.ServeHTTP(recorder, request)
		if recorder.Code < 400 || !strings.Contains(recorder.Body.String(), expected) {
			t.Fatalf("reply = %d %q, expected an error that contains %q", recorder.Code, recorder.Body, expected)
		}
	}
}

func TestNodeWithoutSupportForClusterFormatIsRefused(t *testing.T) {
	first, second := startPair(t, Config{})
	second.HandleOpen("/open", callerHandler)
	first.Send(2, buildFrame(1, 0))
	waitUntil(t, "the frame arrives", func() bool { return len(second.copyNumbers()) == 1 })
	second.RaiseFormat(topology.NewestFormat)
	if _, err := readReply(first.CallAddress(t.Context(), second.Address(), "/open", nil)); err != nil || second.countConnections() != 1 {
		t.Fatalf("error = %v with %d connections, expected that a node which has yet to learn of the raise is served", err, second.countConnections())
	}
	request, recorder := httptest.NewRequest(http.MethodPost, "/open", nil), httptest.NewRecorder()
	request.Header.Set(versionHeader, "1")
	second.routes.ServeHTTP(recorder, request)
	if recorder.Code != http.StatusMisdirectedRequest || !strings.Contains(recorder.Body.String(), "supports only up to 1") {
		t.Fatalf("reply = %d %q, expected a refusal that names the version", recorder.Code, recorder.Body)
	}
	second.RaiseFormat(topology.NewestFormat + 1)
	if count := second.countConnections(); count != 0 {
		t.Fatalf("%d connections remain to a node without support for the format, expected none", count)
	}
}

func TestProvisionalFormatExcludesPeersUntilItIsReset(t *testing.T) {
	first, second := startPair(t, Config{})
	second.HandleOpen("/open", callerHandler)
	second.SetProvisionalFormat(topology.NewestFormat + 1)
	if actual := second.Format().Version(); actual != topology.MinimumFormat {
		t.Errorf("the node writes format version %d, expected %d", actual, topology.MinimumFormat)
	}
	requireFramesRefused(t, first, second)
	second.SetProvisionalFormat(0)
	if _, err := readReply(first.CallAddress(t.Context(), second.Address(), "/open", nil)); err != nil {
		t.Errorf("error = %v after the reset, expected nil", err)
	}
}

func TestTLSIsMutual(t *testing.T) {
	trusted, foreign := buildTLSConfig(t), buildTLSConfig(t)
	for name, config := range map[string]*tls.Config{
		"no TLS":             nil,
		"no certificate":     {RootCAs: trusted.RootCAs},
		"untrusted client":   {RootCAs: trusted.RootCAs, Certificates: foreign.Certificates},
		"untrusted listener": {RootCAs: foreign.RootCAs, Certificates: trusted.Certificates},
	} {
		t.Run(name, func(t *testing.T) {
			first, second := startNode(t, 1, Config{TLS: config}), startNode(t, 2, Config{TLS: trusted})
			first.SetAddress(2, second.Address())
			second.HandleOpen("/open", callerHandler)
			requireFramesRefused(t, first, second)
			if _, err := readReply(first.CallAddress(t.Context(), second.Address(), "/open", nil)); err == nil {
				t.Fatal("CallAddress succeeded, expected an error")
			}
		})
	}
}

// A callee refuses a version that its release does not support, which is here any above NewestFormat.
func TestOpenCallReachesANodeOfAnEarlierRelease(t *testing.T) {
	first, second := startPair(t, Config{})
	second.HandleOpen("/open", callerHandler)
	first.RaiseFormat(topology.NewestFormat + 1)
	if _, err := readReply(first.CallAddress(t.Context(), second.Address(), "/open", nil)); err != nil {
		t.Fatal(err)
	}
}
