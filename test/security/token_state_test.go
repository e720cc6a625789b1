package security

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestTokenOfAPausedNodeGetsNo401AfterAForcedRecovery(t *testing.T) {
	// With 6 nodes, the single shard is on n1 to n3, and the metadata group on n4 to n6.
	f := startClusterWithAdmin(t, harness.Options{Nodes: 6, Shards: 1})
	survivor := f.Nodes[3]
	survivor.Kill()
	token := f.createScopedToken("power")
	for _, node := range f.Nodes[4:] {
		node.WipeDisk()
	}
	holders := f.Nodes[:3]
	for _, node := range holders {
		node.PauseAndWait()
	}
	survivor.Start()
	f.WaitUntil("the listing names the metadata group", func() error {
		if output, err := survivor.Run("node", "force-recovery", "--token", f.admin); !strings.Contains(output, "keeps the log of") {
			return fmt.Errorf("the output is %q: %w", output, err)
		}
		return nil
	})
	_, _ = survivor.Run("node", "force-recovery", "--confirm", "--token", f.admin) // It fails for the data shard, which has no running node.
	f.waitForStatus(survivor, "GET /api/v1/tokens", f.admin, http.StatusOK)
	f.requireStatus(survivor, scopedCall, token, http.StatusServiceUnavailable)

	for _, node := range holders {
		node.Resume()
	}
	f.StartStoppedNodes()
	if status, text := f.sendRequest(survivor, token, scopedCall, ""); status != http.StatusOK {
		t.Fatalf("the token gets %d, expected 200: %s", status, text)
	}
	f.waitForStatus(survivor, scopedCall, "slt_unknown", http.StatusUnauthorized)
}

func TestBodyThatFollowsARevocationIsRefused(t *testing.T) {
	f := startClusterWithAdmin(t, harness.Options{Nodes: 1, Shards: 1})
	node := f.Nodes[0]
	f.requireAnswer(http.StatusNoContent, f.admin, "POST /write", "wtg,turbine=t1 power=1 1700000000000000000")
	for path, body := range map[string]string{"/api/v1/delete": "match[]=power&start=0&end=1800000000&confirm=true", "/write": "wtg,turbine=t1 power=2 1700000000000000000"} {
		token := f.runUntilSuccess(node, "token", "create", "--role", "admin", "--token", f.admin)
		connection, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		reader := bufio.NewReader(connection)
		exchange := func(text string, expected int) {
			if _, err := connection.Write([]byte(text)); err != nil {
				t.Fatal(err)
			}
			response, err := http.ReadResponse(reader, nil)
			if err != nil {
				t.Fatal(err)
			}
			response.Body.Close()
			if response.StatusCode != expected {
				t.Fatalf("%s: status %d, expected %d", path, response.StatusCode, expected)
			}
		}
		exchange(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\n"+
			"Content-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n\r\n", path, token, len(body)), http.StatusContinue)
		f.runUntilSuccess(node, "token", "revoke", computeTokenID(token), "--token", f.admin)
		exchange(body, http.StatusUnauthorized)
		connection.Close()
	}
	if text := f.requireAnswer(http.StatusOK, f.admin, "GET /api/v1/readings?match[]=power&format=line", ""); !strings.Contains(text, "power=1 ") {
		t.Errorf("the readings are %q, expected the first one", text)
	}
}
