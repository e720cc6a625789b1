package httpapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/security"
	"github.com/juniper-grid/sensorlog/internal/node"
	"github.com/juniper-grid/sensorlog/internal/replication/transport/transporttest"
	"github.com/juniper-grid/sensorlog/internal/replication/wal/waltest"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// startSingleNode runs a cluster of one node in this process.
func startSingleNode(t testing.TB) *node.Node {
	// The node is its own seed, so the port must be known before it listens.
	reservation, err := net.Listen("tcp", transporttest.ChooseAddress())
	if err != nil {
		t.Fatal(err)
	}
	address := reservation.Addr().String()
	reservation.Close()
	n, err := node.Open(node.Config{
		Name: "n1", DataDirectory: t.TempDir(), WitnessDirectory: waltest.MakeWitnessDirectory(t), PeerAddress: address, HTTPAddress: "127.0.0.1:1",
		Seeds: []string{address}, ShardCount: 1, SeriesLimitPerShard: 1000, Memory: memory.NewBudget(256 << 20), Logger: slog.New(slog.DiscardHandler),
	})
	if err == nil {
		err = n.Start(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	running.Go(func() {
		if err := cmp.Or(n.Run(t.Context()), n.Stop(context.Background()), n.Close()); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(running.Wait)
	return n
}

// accessFixture is a node's route table, with every handler replaced by one that answers 204.
type accessFixture struct {
	*accessControl
	routes  *routeTable
	handler http.Handler
}

func newAccessFixture(t testing.TB) accessFixture {
	n := startSingleNode(t)
	fixture := accessFixture{
		accessControl: &accessControl{tokens: n.Tokens, logger: slog.New(slog.DiscardHandler), isLoopback: true, hostNames: []string{"n1.example.com"}},
		routes:        (&Server{node: n}).buildRoutes(),
	}
	for index := range fixture.routes.routes {
		fixture.routes.routes[index].handler = func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusNoContent) }
	}
	fixture.handler = fixture.buildHandler(fixture.routes)
	return fixture
}

func (f accessFixture) createSecret(t testing.TB, roles security.Roles) string {
	issued, err := f.tokens.Create(t.Context(), roles, "", "")
	if err != nil {
		t.Fatal(err)
	}
	return issued.Secret
}

var pathParameterPattern = regexp.MustCompile(`\{[^$}]+\}`)

// requireStatus sends a request that matches pattern. Each header is "Name: value".
func (f accessFixture) requireStatus(t *testing.T, expected int, pattern string, headers ...string) {
	t.Helper()
	method, path, _ := strings.Cut(strings.TrimSuffix(pathParameterPattern.ReplaceAllString(pattern, "1"), "{$}"), " ")
	request := httptest.NewRequest(method, "http://127.0.0.1:8086"+path, nil)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	request.Host = cmp.Or(request.Header.Get("Host"), request.Host)
	response := httptest.NewRecorder()
	f.handler.ServeHTTP(response, request)
	if response.Code != expected {
		t.Errorf("%s with %q: status %d, expected %d: %s", pattern, headers, response.Code, expected, response.Body)
	}
}

// The expected roles come from docs/openapi.yaml, not from the route table.
func TestEveryRouteEnforcesItsDocumentedRoles(t *testing.T) {
	fixture := newAccessFixture(t)
	secrets := map[string]string{
		"admin": fixture.createSecret(t, security.Admin), "read": fixture.createSecret(t, security.Read), "write": fixture.createSecret(t, security.Write),
	}
	operations := loadDocumentedOperations(t)
	for _, route := range fixture.routes.routes {
		operation, found := operations[formatOperationKey(route.pattern)]
		if !found {
			t.Errorf("docs/openapi.yaml lacks %s", route.pattern)
			continue
		}
		delete(operations, formatOperationKey(route.pattern))
		isPublic := slices.Equal(operation.roles, []string{"public"})
		expected := http.StatusUnauthorized
		if isPublic {
			expected = http.StatusNoContent
		}
		fixture.requireStatus(t, expected, route.pattern)
		fixture.requireStatus(t, expected, route.pattern, "Authorization: Bearer invalid")
		for name, secret := range secrets {
			expected := http.StatusForbidden
			if isPublic || name == "admin" || slices.Contains(operation.roles, name) {
				expected = http.StatusNoContent
			}
			fixture.requireStatus(t, expected, route.pattern, "Authorization: Bearer "+secret)
		}
	}
	for key := range operations {
		t.Errorf("docs/openapi.yaml has %s, which is not a route", key)
	}
}

func TestTokenForms(t *testing.T) {
	fixture := newAccessFixture(t)
	secret := fixture.createSecret(t, security.Admin)
	encodeBasic := func(credentials string) string {
		return "Basic " + base64.StdEncoding.EncodeToString([]byte(credentials))
	}
	for candidate, expected := range map[string]int{secret: http.StatusNoContent, secret + "X": http.StatusUnauthorized} {
		for _, form := range []string{
			"Bearer " + candidate, "bearer  " + candidate, "Token " + candidate, "Token telegraf:" + candidate,
			encodeBasic("telegraf:" + candidate), encodeBasic(":" + candidate), encodeBasic(candidate + ":"),
		} {
			fixture.requireStatus(t, expected, "POST /write", "Authorization: "+form)
		}
		fixture.requireStatus(t, expected, "POST /write?db=wind&u=telegraf&p="+candidate)
	}
}

func TestWebPagesCannotUseANodeWithoutTokens(t *testing.T) {
	fixture := newAccessFixture(t)
	for _, route := range fixture.routes.routes {
		for _, host := range []string{"127.0.0.1:8086", "[::1]:8086", "LocalHost", "n1.example.com:8086"} {
			fixture.requireStatus(t, http.StatusNoContent, route.pattern, "Host: "+host, "Origin: http://"+host, "Sec-Fetch-Site: same-origin")
		}
		if route.role == rolePublic {
			continue
		}
		// DNS rebinding: to the browser, these requests are same-origin.
		fixture.requireStatus(t, http.StatusForbidden, route.pattern, "Host: page.example:8086")
		fixture.requireStatus(t, http.StatusForbidden, route.pattern, "Host: page.example:8086", "Origin: http://page.example:8086")
		for _, header := range []string{"Sec-Fetch-Site: cross-site", "Sec-Fetch-Site: same-site"} {
			fixture.requireStatus(t, http.StatusForbidden, route.pattern, header)
		}
		for _, host := range []string{"0.0.0.0:8086", "[::]:8086", "[::ffff:7f00:1]:8086"} {
			fixture.requireStatus(t, http.StatusForbidden, route.pattern, "Host: "+host, "Accept-Language: en")
			fixture.requireStatus(t, http.StatusNoContent, route.pattern, "Host: "+host)
		}
		if route.role&roleRead == 0 {
			for _, header := range []string{"Origin: https://page.example", "Origin: null"} {
				fixture.requireStatus(t, http.StatusForbidden, route.pattern, header)
			}
		}
	}
	fixture.isLoopback = false
	fixture.requireStatus(t, http.StatusNoContent, "POST /write", "Host: balancer.example")
	fixture.requireStatus(t, http.StatusForbidden, "POST /write", "Host: page.example", "Origin: http://page.example")
}

func BenchmarkCheckRequest(b *testing.B) {
	fixture := newAccessFixture(b)
	request := httptest.NewRequest(http.MethodPost, "/write", nil)
	request.Header.Set("Authorization", "Token "+fixture.createSecret(b, security.Admin))
	b.ReportAllocs()
	for b.Loop() {
		if refusal := fixture.checkRequest(request, route{role: roleWrite}); refusal != nil {
			b.Fatal(refusal.message)
		}
	}
}

func TestUnauthorizedResponseOffersBasicExceptToBrowsers(t *testing.T) {
	for header, expected := range map[string]string{
		"Accept":         `Basic realm="sensorlog", Bearer realm="sensorlog"`,
		"Sec-Fetch-Mode": `Bearer realm="sensorlog"`,
	} {
		request := httptest.NewRequest(http.MethodGet, "/metrics", nil)
		request.Header.Set(header, "value")
		response := httptest.NewRecorder()
		sendRefusal(response, request, &accessRefusal{status: http.StatusUnauthorized})
		if actual := strings.Join(response.Header().Values("WWW-Authenticate"), ", "); actual != expected {
			t.Errorf("with the header %s: challenges = %s, expected %s", header, actual, expected)
		}
	}
}

func TestRefusedWriteOfTelegrafIsNotJSON(t *testing.T) {
	for userAgent, isJSON := range map[string]bool{"Telegraf/1.39.3 Go/1.26": false, "curl/8": true} {
		for _, status := range []int{http.StatusUnauthorized, http.StatusForbidden} {
			request := httptest.NewRequest(http.MethodPost, "/write?db=wind", nil)
			request.Header.Set("User-Agent", userAgent)
			response := httptest.NewRecorder()
			sendRefusal(response, request, &accessRefusal{status, "code", "the cause"})
			if response.Code != status || json.Valid(response.Body.Bytes()) != isJSON || !strings.Contains(response.Body.String(), "the cause") {
				t.Errorf("%s got status %d and %q, expected status %d and the cause, as JSON: %t", userAgent, response.Code, response.Body, status, isJSON)
			}
		}
	}
}
