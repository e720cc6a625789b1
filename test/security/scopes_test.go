package security

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// scopeFixture is a cluster that requires tokens.
type scopeFixture struct {
	*fixture
	admin string
}

func startClusterWithAdmin(t *testing.T, options harness.Options) *scopeFixture {
	f := &fixture{Cluster: harness.Start(t, options), t: t, client: newClient(nil)}
	return &scopeFixture{f, f.runUntilSuccess(f.Nodes[0], "token", "create", "--role", "admin")}
}

func (f *scopeFixture) createScopedToken(selectors ...string) string {
	arguments := []string{"token", "create", "--role", "read,write", "--token", f.admin}
	for _, selector := range selectors {
		arguments = append(arguments, "--match", selector)
	}
	return f.runUntilSuccess(f.Nodes[0], arguments...)
}

// sendRequest repeats a request until it gets another status than 503. headers alternates names and values.
func (f *scopeFixture) sendRequest(node *harness.Node, token, call, body string, headers ...string) (status int, text string) {
	method, path, _ := strings.Cut(call, " ")
	f.WaitUntil(call+" is answered", func() error {
		request, err := http.NewRequest(method, node.URL+path, strings.NewReader(body))
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+token)
		for pair := range slices.Chunk(headers, 2) {
			request.Header.Set(pair[0], pair[1])
		}
		response, err := f.client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		if status, text = response.StatusCode, string(content); status == http.StatusServiceUnavailable {
			return errors.New(text)
		}
		return err
	})
	return status, text
}

// requireAnswer sends a request to the first node, and returns the body of its answer.
func (f *scopeFixture) requireAnswer(expected int, token, call, body string, headers ...string) string {
	f.t.Helper()
	status, text := f.sendRequest(f.Nodes[0], token, call, body, headers...)
	if status != expected {
		f.t.Fatalf("%s with %.200q: status %d, expected %d: %.300s", call, body, status, expected, text)
	}
	return text
}

// describeState returns all readings and the size of the directory.
func (f *scopeFixture) describeState() string {
	lines := strings.Split(f.requireAnswer(http.StatusOK, f.admin, "GET /api/v1/readings?format=line&"+matchAll, ""), "\n")
	slices.Sort(lines)
	_, directory := f.sendRequest(f.Nodes[0], f.admin, "GET /api/v1/directory", "") // A cluster of one shard has none.
	return strings.Join(lines, "\n") + directory
}

var matchAll = encodeParameters("match[]", `{__name__=~".+"}`)

func encodeParameters(pairs ...string) string {
	values := url.Values{}
	for pair := range slices.Chunk(pairs, 2) {
		values.Add(pair[0], pair[1])
	}
	return values.Encode()
}

func encodeMessage(t *testing.T, message interface{ Marshal() ([]byte, error) }) string {
	encoded, err := message.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return string(snappy.Encode(nil, encoded))
}

func listScopedReads(t *testing.T) map[string]string {
	const times = "&start=1700000000&end=1700000600"
	power := encodeParameters("match[]", "power") + times
	bodiesByCall := map[string]string{"POST /api/v1/read": encodeMessage(t, &prompb.ReadRequest{Queries: []*prompb.Query{{
		EndTimestampMs: 1800000000000, Matchers: []*prompb.LabelMatcher{{Type: prompb.LabelMatcher_EQ, Name: "__name__", Value: "power"}},
	}}})}
	for _, path := range []string{
		"readings?format=csv&" + matchAll, "latest?" + power, "gaps?max_gap=1s&" + power, "aggregate?functions=sum&group_by=&step=1m&" + power,
		"readings?format=csv&layout=wide&" + matchAll, "readings?format=arrow&layout=wide&" + matchAll,
		"aggregate?functions=p50&group_by=&" + power, "aggregate?functions=sum&bin_by=hidden_rate&bin_width=1&" + power,
		"aggregate?functions=sum&order_by=-sum&limit=1&" + power, "readings?" + encodeParameters("where", "hidden_rate > 0") + "&" + power,
		"readings?" + encodeParameters("where", "hidden_price > 0") + "&" + power, "states?end_field=hidden_end&match[]=status" + times,
		"readings?max_series=1&" + power, "series?" + matchAll, "labels", "label/farm/values", "label/__name__/values", "label/farm/values?" + times,
		"query?time=1700000100&query=sum(power)", "query_range?step=60&query=sum(avg_over_time(power[1m]))" + times,
	} {
		bodiesByCall["GET /api/v1/"+path] = ""
	}
	for _, statement := range []string{
		"SHOW DATABASES", "SHOW MEASUREMENTS", "SHOW SERIES", "SHOW TAG KEYS", "SHOW FIELD KEYS", "SHOW TAG VALUES WITH KEY = farm", "SHOW RETENTION POLICIES",
		"SELECT * FROM turbine", "SELECT sum(power) FROM /.*/ GROUP BY *", "SELECT power FROM turbine WHERE hidden_tag = absent",
	} {
		bodiesByCall["GET /query?"+encodeParameters("q", statement, "db", "default")] = ""
	}
	return bodiesByCall
}

// selectExpectedStatus returns 400 for an analysis of listScopedReads whose other sensor is hidden, as for one that does not exist.
func selectExpectedStatus(call string) int {
	if strings.Contains(call, "/api/v1/") && strings.Contains(call, "hidden_") {
		return http.StatusBadRequest
	}
	return http.StatusOK
}

// sortCharacters makes answers comparable whose series have no defined order.
func sortCharacters(text string) string {
	characters := []byte(text)
	slices.Sort(characters)
	return string(characters)
}

func TestScopedReaderSeesTheClusterAsIfItHadNoOtherSeries(t *testing.T) {
	f := startClusterWithAdmin(t, harness.Options{})
	token := f.createScopedToken(`power{farm="f1"}`, `{__name__=~"status|wind",farm=~"f[1]"}`)
	f.requireAnswer(http.StatusNoContent, f.admin, "POST /write?precision=s", "turbine,farm=f1,turbine=t1 power=1,status=3i 1700000060\n")
	reads, expected := listScopedReads(t), map[string]string{}
	for call, body := range reads {
		expected[call] = f.requireAnswer(selectExpectedStatus(call), f.admin, call, body)
	}
	f.requireAnswer(http.StatusNoContent, f.admin, "POST /write?precision=s", `turbine,farm=f1,turbine=t1 hidden_rate=5,hidden_end=1700000070000000000i 1700000060
hidden,farm=f1,turbine=t1 hidden_price=5 1700000060
turbine,farm=hidden_farm,turbine=t2,hidden_tag=x power=20,status=4i 1700000060`)
	f.requireAnswer(http.StatusNoContent, f.admin, "POST /write?precision=s&db=hidden", "turbine,farm=hidden_farm,turbine=t3 power=30 1700000060")
	f.runUntilSuccess(f.Nodes[0], "retention", "set", "--directions", `{farm="hidden_farm"}`, "--directions", `wind_vane{farm="f1"}`, "--token", f.admin)
	f.requireAnswer(http.StatusBadRequest, f.admin, "POST /write", "turbine,farm=hidden_farm power=")

	for call, body := range reads {
		// The admin's requests fill the caches, and arrive together with those of the token.
		var readers sync.WaitGroup
		for index := range 12 {
			readers.Go(func() {
				node := f.Nodes[index%3]
				if index < 6 {
					f.sendRequest(node, f.admin, call, body)
				} else if status, actual := f.sendRequest(node, token, call, body); status != selectExpectedStatus(call) || sortCharacters(actual) != sortCharacters(expected[call]) {
					t.Errorf("%s: status %d and\n%s\nexpected\n%s", call, status, actual, expected[call])
				}
			})
		}
		readers.Wait()
	}
	f.requireAnswer(http.StatusBadRequest, token, "GET /api/v1/readings", "")
	f.requireAnswer(http.StatusBadRequest, token, "POST /write", "turbine,farm=f1 power=")
	for path, text := range map[string]string{"rejected_lines": "farm=f1", "retention": "direction_names", "cluster": `"series_count":null`} {
		if answer := f.requireAnswer(http.StatusOK, token, "GET /api/v1/"+path, ""); strings.Contains(answer, "hidden") || !strings.Contains(answer, text) {
			t.Errorf("%s is %s, expected %s and no hidden name", path, answer, text)
		}
	}
	for _, call := range []string{"GET /metrics", "GET /api/v1/directory", "GET /api/v1/tokens", "POST /api/v1/delete?confirm=true&" + matchAll} {
		f.requireAnswer(http.StatusForbidden, token, call, "")
	}
	exported := filepath.Join(t.TempDir(), "all.csv")
	f.runCommand(f.Nodes[1], "export", "--token", token, "-o", exported, `{__name__!=""}`)
	if content, err := os.ReadFile(exported); err != nil || bytes.Contains(content, []byte("hidden")) || !bytes.Contains(content, []byte("t1")) {
		t.Errorf("the export is %q with the error %v, expected the series of t1 only", content, err)
	}
}

func encodeRemoteWrite(t *testing.T, farms ...string) string {
	var request prompb.WriteRequest
	for _, farm := range farms {
		request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
			Labels: []prompb.Label{{Name: "__name__", Value: "power"}, {Name: "farm", Value: farm}}, Samples: []prompb.Sample{{Value: float64(len(farms)), Timestamp: 1}},
		})
	}
	return encodeMessage(t, &request)
}

// writeWithClient writes one reading of each "farm/turbine/field" as one batch.
func writeWithClient(t *testing.T, writer *client.Client, value float64, series ...string) error {
	var batch client.Batch
	for _, text := range series {
		names := strings.Split(text, "/")
		source, err := client.NewSource("", "turbine", map[string]string{"farm": names[0], "turbine": names[1]})
		if err = errors.Join(err, batch.Add(source, time.Unix(1, 0), client.Float(names[2], value))); err != nil {
			t.Fatal(err)
		}
	}
	return writer.Write(t.Context(), &batch)
}

func (f *scopeFixture) openClient(address, token string) *client.Client {
	writer, err := client.New(client.Config{URLs: []string{address}, Token: token, DisableRouting: true})
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = writer.Close() })
	return writer
}

func requireForbidden(t *testing.T, err error) {
	t.Helper()
	if refusal, isRefused := errors.AsType[*client.StatusError](err); !isRefused || refusal.StatusCode != http.StatusForbidden {
		t.Fatalf("the error is %v, expected status 403", err)
	}
}

func TestWriteOutsideTheScopeStoresNothing(t *testing.T) {
	t.Run("with a directory", func(t *testing.T) { checkWritesOutsideTheScope(t, harness.Options{}) })
	t.Run("without a directory", func(t *testing.T) { checkWritesOutsideTheScope(t, harness.Options{Flags: []string{"--locality-key="}}) })
}

func checkWritesOutsideTheScope(t *testing.T, options harness.Options) {
	f := startClusterWithAdmin(t, options)
	farmToken, fieldToken := f.createScopedToken(`{farm="f1"}`), f.createScopedToken(`power{farm="f1"}`)
	const own, other = "turbine,farm=f1,turbine=t1 power=1,pitch=1 1000000000\n", "turbine,farm=f2,turbine=t2 power=1 1000000000\n"
	for range 2 { // The node then has each spelling in its cache.
		f.requireAnswer(http.StatusNoContent, f.admin, "POST /write", own+other)
		f.requireAnswer(http.StatusNoContent, f.admin, "POST /api/v1/write", encodeRemoteWrite(t, "f2"))
		f.requireAnswer(http.StatusNoContent, farmToken, "POST /write", own)
		f.requireAnswer(http.StatusNoContent, farmToken, "POST /api/v1/write", encodeRemoteWrite(t, "f1"))
		f.requireAnswer(http.StatusNoContent, fieldToken, "POST /write", "turbine,farm=f1,turbine=t1 power=1 1000000000")
	}
	before := f.describeState()
	const permitted = "turbine,farm=f1,turbine=t1 power=9 2\nturbine,farm=f1,turbine=new power=9 2\n"
	for _, path := range []string{"/write", "/api/v2/write", "/api/v3/write_lp?precision=ns"} {
		for _, line := range []string{other, "turbine,farm=f1,turbine=t2 power=9 2", "turbine,turbine=t1 power=9 2", other + "malformed value="} {
			f.requireAnswer(http.StatusForbidden, farmToken, "POST "+path, permitted+line)
		}
		f.requireAnswer(http.StatusForbidden, fieldToken, "POST "+path, permitted+own)
	}
	f.requireAnswer(http.StatusForbidden, farmToken, "POST /api/v1/write", encodeRemoteWrite(t, "f1", "f2"))
	writer := f.openClient(f.Nodes[1].URL, fieldToken)
	for _, series := range []string{"f2/t2/power", "f2/new/power", "f1/t2/power", "f1/t1/pitch"} {
		requireForbidden(t, writeWithClient(t, writer, 9, "f1/t1/power", series))
	}

	// A proxy replaces the token of a client that has cached the IDs of series outside the new scope.
	var proxyToken atomic.Pointer[string]
	target, _ := url.Parse(f.Nodes[2].URL)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		request.Out.Header.Set("Authorization", "Bearer "+*proxyToken.Load())
	}})
	defer proxy.Close()
	for token, series := range map[string]string{farmToken: "f2/t2/power", fieldToken: "f1/t1/pitch"} {
		proxyToken.Store(&f.admin)
		writer = f.openClient(proxy.URL, "")
		if err := writeWithClient(t, writer, 1, series); err != nil {
			t.Fatal(err)
		}
		proxyToken.Store(&token)
		requireForbidden(t, writeWithClient(t, writer, 9, series))
	}
	if after := f.describeState(); after != before {
		t.Fatalf("the state is\n%s\nexpected\n%s", after, before)
	}

	if text := f.requireAnswer(http.StatusBadRequest, farmToken, "POST /write", own+"malformed value="); !strings.Contains(text, "partial write") {
		t.Fatalf("a malformed line gets %s, expected a partial write", text)
	}
	if text := f.requireAnswer(http.StatusForbidden, farmToken, "POST /write", other, "User-Agent", "Telegraf/1.39"); json.Valid([]byte(text)) {
		t.Fatalf("Telegraf gets %s, expected plain text, on which it keeps its batch", text)
	}
	// A turbine may get a source with its own farm, and move within a scope.
	f.requireAnswer(http.StatusNoContent, f.createScopedToken(`{_bucket="vibration"}`), "POST /write?db=vibration", other)
	f.requireAnswer(http.StatusNoContent, f.createScopedToken(`{farm=~"f2|f3"}`), "POST /write", "turbine,farm=f3,turbine=t2 power=1 1")
	writer = f.openClient(f.Nodes[1].URL, fieldToken)
	for value := range 3 {
		if err := writeWithClient(t, writer, float64(70+value), "f1/t1/power", "f1/new/power"); err != nil {
			t.Fatal(err)
		}
	}
	if state := f.describeState(); strings.Count(state, "power=72") != 2 {
		t.Fatalf("the state is\n%s\nexpected the client's last value in two series", state)
	}
}

func TestEachScopeHasItsOwnBatchIDs(t *testing.T) {
	f := startClusterWithAdmin(t, harness.Options{Nodes: 1, Shards: 1})
	first, second := f.createScopedToken(`{farm="f1",site=""}`), f.createScopedToken(`{farm="f2"}`)
	write := func(expected int, token, line string) {
		t.Helper()
		f.requireAnswer(expected, token, "POST /write", line, "Idempotency-Key", "batch-1")
	}
	write(http.StatusNoContent, first, "turbine,farm=f1 power=1 1")
	write(http.StatusNoContent, second, "turbine,farm=f2 power=2 1")
	write(http.StatusNoContent, f.admin, "turbine,farm=f3 power=3 1")
	f.requireAnswer(http.StatusNoContent, f.admin, "POST /write", "turbine,farm=f1 power=4 1")
	sameScope := f.createScopedToken(`{site="", farm="f1"}`)
	write(http.StatusNoContent, sameScope, "turbine,farm=f1 power=1 1")
	write(http.StatusUnprocessableEntity, sameScope, "turbine,farm=f1 power=5 1")
	if state := f.describeState(); !strings.Contains(state, "f1 power=4 1\nturbine,farm=f2 power=2 1\nturbine,farm=f3 power=3 1") {
		t.Fatalf("the state is\n%s\nexpected the values 4, 2 and 3", state)
	}
}

const scopedCall = "GET /api/v1/rejected_lines" // It needs no shard.

func TestScopedTokensAreRotatedAndRevokedOnEveryNode(t *testing.T) {
	f := startClusterWithAdmin(t, harness.Options{Shards: 1})
	for parameters, expected := range map[string]string{
		"roles=admin&match[]=power": "admin", "roles=read&match[]=": "selector", "roles=read&match[]={}": "selector", "roles=read&match[]={farm": "selector",
	} {
		if text := f.requireAnswer(http.StatusBadRequest, f.admin, "POST /api/v1/tokens?"+parameters, ""); !strings.Contains(text, expected) {
			t.Errorf("%s gets %s, expected a message with %q", parameters, text, expected)
		}
	}
	_, err := f.Nodes[0].Run("token", "create", "--role", "read", "--match", "", "--token", f.admin)
	requireError(t, err, "selector")

	revoked, overlapping, expiring := f.createScopedToken("power"), f.createScopedToken("power"), f.createScopedToken("power")
	rotate := func(token, overlap string) string {
		return f.runUntilSuccess(f.Nodes[1], "token", "rotate", computeTokenID(token), "--overlap", overlap, "--token", f.admin)
	}
	valid := []string{overlapping, rotate(overlapping, "1d"), rotate(expiring, "1s"), rotate(revoked, "0")}
	for _, node := range f.Nodes {
		f.waitForStatus(node, scopedCall, expiring, http.StatusUnauthorized)
		if status, _ := f.sendRequest(node, revoked, scopedCall, ""); status != http.StatusUnauthorized {
			t.Fatalf("the revoked token gets %d on %s, expected 401", status, node.Name)
		}
	}
	var list struct{ Tokens []struct{ Match []string } }
	if err := json.Unmarshal([]byte(f.requireAnswer(http.StatusOK, f.admin, "GET /api/v1/tokens", "")), &list); err != nil || fmt.Sprint(list) != "{[{[]} {[power]} {[power]} {[power]} {[power]}]}" {
		t.Fatalf("the list is %v with the error %v, expected the admin token and four scoped ones", list, err)
	}

	// A node checks them from its own disk, and one with an empty disk fetches them.
	f.KillAll()
	f.Nodes[0].Start()
	for _, token := range valid {
		f.waitForStatus(f.Nodes[0], scopedCall, token, http.StatusOK)
		f.requireStatus(f.Nodes[0], "GET /metrics", token, http.StatusForbidden)
	}
	f.requireStatus(f.Nodes[0], scopedCall, revoked, http.StatusServiceUnavailable)
	f.Nodes[2].WipeDisk()
	f.StartStoppedNodes()
	if status, text := f.sendRequest(f.Nodes[2], valid[3], scopedCall, ""); status != http.StatusOK {
		t.Fatalf("the node with an empty disk answers %d, expected 200: %s", status, text)
	}
}

func TestForcedRecoveryKeepsTheScopedTokensOfSurvivingNodes(t *testing.T) {
	f := startClusterWithAdmin(t, harness.Options{Shards: 1})
	revoked := f.createScopedToken("power")
	survivor := f.Nodes[0]
	survivor.Stop()
	diskCopy := survivor.CopyDisk()
	survivor.Start()
	kept := f.createScopedToken("power")
	f.runUntilSuccess(survivor, "token", "revoke", computeTokenID(revoked), "--token", f.admin)
	f.KillAll()
	// The survivor's replica of the metadata group lacks both changes, and its copy of the tokens has them.
	path := filepath.Join(survivor.DataDirectory, "scoped-tokens")
	content, err := os.ReadFile(path)
	survivor.RestoreDisk(diskCopy)
	if err = errors.Join(err, os.WriteFile(path, content, 0o600)); err != nil {
		t.Fatal(err)
	}
	f.listRecoveryFromFirstNode(f.admin)
	f.runUntilSuccess(survivor, "node", "force-recovery", "--confirm", "--token", f.admin)
	f.requireAnswer(http.StatusOK, f.admin, "GET /api/v1/tokens", "")

	survivor.Stop()
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	survivor.Start()
	f.requireAnswer(http.StatusOK, kept, scopedCall, "")
	f.requireAnswer(http.StatusUnauthorized, revoked, scopedCall, "")
}
