package security

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

var cursorLine = regexp.MustCompile(`^\{"type":"cursor","cursor":"([\w-]+)"\}$`)

// requireEvents requires an answer of the change feed that ends with a cursor, and returns that.
func requireEvents(t *testing.T, answer string, expected ...string) (cursor string) {
	t.Helper()
	lines := strings.Split(strings.TrimSpace(answer), "\n")
	last := cursorLine.FindStringSubmatch(lines[len(lines)-1])
	if events := slices.DeleteFunc(slices.Clone(lines), cursorLine.MatchString); last == nil || !slices.Equal(events, expected) {
		t.Fatalf("the answer is\n%s\nexpected these events and then a cursor:\n%s", answer, strings.Join(expected, "\n"))
	}
	return last[1]
}

// followFeed returns an answer with follow=true after its first cursor.
func (f *scopeFixture) followFeed(node *harness.Node, token, selector string) io.Reader {
	response, err := f.client.Get(node.URL + "/api/v1/changes?cursor=now&follow=true&p=" + token + "&match[]=" + selector)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { response.Body.Close() })
	body := bufio.NewReader(response.Body)
	line, _ := body.ReadString('\n')
	requireEvents(f.t, line)
	return body
}

func requireAbortedFeed(t *testing.T, body io.Reader, cause string) {
	t.Helper()
	rest, err := io.ReadAll(body)
	if text := string(rest); !errors.Is(err, io.ErrUnexpectedEOF) || strings.Contains(text, "readings") || !strings.Contains(text, `{"type":"error"`) || !strings.Contains(text, cause) {
		t.Fatalf("the answer ended with %v after\n%s\nexpected no readings, an error event with %q, and an abort", err, text, cause)
	}
}

func TestChangeFeedKeepsToItsToken(t *testing.T) {
	f := startClusterWithAdmin(t, harness.Options{Nodes: 1, Shards: 4})
	node, token := f.Nodes[0], f.createScopedToken(`{__name__=~"power|state",farm="f1"}`)
	readFeed := func(parameters string) string {
		return f.requireAnswer(http.StatusOK, token, "GET /api/v1/changes?"+matchAll+"&"+parameters, "")
	}
	start := requireEvents(t, readFeed("cursor=now"))
	f.requireAnswer(http.StatusNoContent, f.admin, "POST /write?precision=s",
		"m,farm=f1,turbine=t1 power=1.5,hidden=2,state=\"a\\\"b\" 1700000060\nm,farm=hidden,turbine=t2 power=3 1700000060")
	const power, state = `"labels":{"__name__":"power","_measurement":"m","farm":"f1","turbine":"t1"}`, `"labels":{"__name__":"state","_measurement":"m","farm":"f1","turbine":"t1"}`
	written := requireEvents(t, readFeed("precision=s&cursor="+start),
		`{"type":"readings",`+power+`,"timestamps":[1700000060],"values":[1.5]}`, `{"type":"readings",`+state+`,"timestamps":[1700000060],"values":["a\"b"]}`)
	if compact := readFeed("format=compact&cursor=" + start); strings.Contains(compact, "hidden") || !strings.Contains(compact, "power") {
		t.Errorf("the compact answer is %q, expected power and no hidden name", compact)
	}

	if stream := readFeed("format=arrow&cursor=" + start); strings.Contains(stream, "hidden") || !strings.Contains(stream, "power") || !strings.HasSuffix(stream, "\xff\xff\xff\xff\x00\x00\x00\x00") {
		t.Errorf("the Arrow stream is %q, expected power, no hidden name, and the end marker", stream)
	}

	// The second run of the command continues from its file.
	arguments := []string{"changes", "power", "--token", token, "--cursor", "snapshot", "--step", "1d", "--precision", "s", "--cursor-file", filepath.Join(t.TempDir(), "cursor")}
	requireEvents(t, f.runCommand(node, arguments...), `{"type":"changed",`+power+`,"timestamps":[1699920000]}`)
	if saved, err := os.ReadFile(arguments[len(arguments)-1]); err != nil || len(saved) < len(start) {
		t.Errorf("the cursor file has %q with the error %v, expected a cursor", saved, err)
	}
	f.requireAnswer(http.StatusOK, f.admin, "POST /api/v1/delete?confirm=true&start=1700000000&end=1700092800&match[]=hidden&match[]=power", "")
	requireEvents(t, f.runCommand(node, arguments...), `{"type":"changed",`+power+`,"timestamps":[1699920000,1700006400]}`)
	requireEvents(t, readFeed("cursor="+written), `{"type":"deletion",`+power+`,"start":1700000000000000000,"end":1700092800000000000}`)

	for _, parameters := range []string{"", "cursor=" + start[1:], "cursor=now&follow=yes", "cursor=now&format=csv", "cursor=now&start=0", "cursor=now&offset=1h"} {
		f.requireAnswer(http.StatusBadRequest, token, "GET /api/v1/changes?"+matchAll+"&"+parameters, "")
	}

	revoked, stopped := f.followFeed(node, token, "power"), f.followFeed(node, f.admin, "state")
	f.runUntilSuccess(node, "token", "revoke", computeTokenID(token), "--token", f.admin)
	f.requireAnswer(http.StatusNoContent, f.admin, "POST /write", "m,farm=f1,turbine=t1 power=9 1")
	requireAbortedFeed(t, revoked, "token")
	node.Stop()
	requireAbortedFeed(t, stopped, "the node is stopping")
}

func TestFloorEventOmitsTheKeptSelectorsOfOtherScopes(t *testing.T) {
	f := startClusterWithAdmin(t, harness.Options{Nodes: 1, Shards: 2})
	token := f.createScopedToken(`{farm="f1"}`)
	f.requireAnswer(http.StatusNoContent, f.admin, "POST /write", "m,farm=f1,turbine=t1 own_event=1\nm,farm=hidden,turbine=t2 event=1")
	f.runUntilSuccess(f.Nodes[0], "retention", "set", "--readings", "5d", "--rollups", "1y", "--keep", "own_event", "--keep", `{farm="hidden"}`, "--confirm", "--token", f.admin)
	readFeed := func(token string) string {
		return f.requireAnswer(http.StatusOK, token, "GET /api/v1/changes?cursor=snapshot&"+matchAll, "")
	}
	f.WaitUntil("the admin's floor event has both selectors", func() error {
		if answer := readFeed(f.admin); !regexp.MustCompile(`"keep":\["own_event",.*hidden`).MatchString(answer) {
			return errors.New(answer)
		}
		return nil
	})
	if answer := readFeed(token); strings.Contains(answer, "hidden") || !strings.Contains(answer, `"keep":["own_event"]`) {
		t.Fatalf("the answer is\n%s\nexpected only the selector own_event", answer)
	}
}
