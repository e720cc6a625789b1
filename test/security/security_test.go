package security

import (
	"crypto/tls"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/security"
	"github.com/juniper-grid/sensorlog/test/harness"
)

const (
	writeCall   = "POST /api/v2/write"
	metricsCall = "GET /metrics"
)

func TestClientCommandsWithTokenAndCAFile(t *testing.T) {
	f := startSecureCluster(t, harness.Options{})
	node, directory := f.Nodes[0], t.TempDir()
	tokens := map[string]string{}
	for _, role := range []string{"admin", "read", "write", "read,write"} {
		tokens[role] = f.createToken(node, role)
	}
	inputPath := filepath.Join(directory, "input.lp")
	if err := os.WriteFile(inputPath, []byte("site,turbine=t1 power=1523.4 1700000000000000000\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	const benchArguments = "bench --turbines 10 --warm-up 1s --duration 1s --dashboards 2 --quiet"
	for _, test := range []struct{ role, arguments, expectedOutput string }{
		{"write", "import --on-conflict overwrite --state-directory " + directory + " " + inputPath, ""},
		{"read", `query power{_measurement="site"}`, "1523.4"},
		{"read", `export power{_measurement="site"}`, "1523.4"},
		{"read", "status", "n3"},
		{"read", "node list", "n3"},
		{"admin", "node activate n2", ""},
		{"admin", "verify", "8"},
		{"read", "retention", "forever"},
		{"admin", "retention set --rollups forever", "forever"},
		{"admin", `delete power{_measurement="site"} --confirm`, ""},
		{"admin", "backup " + filepath.Join(directory, "backups"), ""},
		{"admin", "token list", "write-client"},
		{"write", "generate --send --turbines 10 --duration 1s --bucket generated", ""},
		{"read,write", benchArguments + " --bucket line", "CPU"},
		{"read,write", benchArguments + " --bucket binary --protocol binary", "CPU"},
	} {
		arguments := append(strings.Fields(test.arguments), "--ca-file", f.caFile)
		if output := f.runCommand(node, append(arguments, "--token", tokens[test.role])...); !strings.Contains(output, test.expectedOutput) {
			t.Errorf("%s printed %q, expected %q in it", test.arguments, output, test.expectedOutput)
		}
		_, err := node.Run(arguments...)
		requireError(t, err, "the request has no token")
	}
	_, err := node.Run("node", "drain", "n2", "--ca-file", f.caFile, "--token", tokens["read,write"])
	requireError(t, err, "expected admin")
	_, err = node.Run("status", "--token", tokens["admin"])
	requireError(t, err, "unknown authority")

	f.requireStatus(node, "POST /write?precision=invalid&p="+tokens["write"], "", http.StatusBadRequest)
	for _, node := range f.Nodes {
		node.Stop()
		if strings.Contains(node.ReadLog(), "slt_") || strings.Contains(node.ReadLog(), "PRIVATE KEY") {
			t.Errorf("the log of %s contains a secret:\n%s", node.Name, node.ReadLog())
		}
	}
}

func TestRotationAndRevocationReachEveryNode(t *testing.T) {
	f := startSecureCluster(t, harness.Options{})
	runTokenCommand := func(arguments ...string) string {
		return f.runCommand(f.Nodes[0], append(append([]string{"token"}, arguments...), "--tls-dir", f.tlsDirectory)...)
	}
	findPermanentID := func() string {
		return regexp.MustCompile(`(?m)^(\w+) .* never `).FindStringSubmatch(runTokenCommand("list"))[1]
	}
	first := f.createToken(f.Nodes[0], "write")
	firstID := findPermanentID()
	second := runTokenCommand("rotate", firstID)
	for _, node := range f.Nodes {
		f.requireStatus(node, writeCall, first, http.StatusNoContent)
		f.requireStatus(node, writeCall, second, http.StatusNoContent)
	}
	runTokenCommand("revoke", firstID)
	third := runTokenCommand("rotate", findPermanentID(), "--overlap", "1s")
	for _, node := range f.Nodes {
		f.waitForStatus(node, writeCall, first, http.StatusUnauthorized)
		f.waitForStatus(node, writeCall, second, http.StatusUnauthorized)
		f.requireStatus(node, writeCall, third, http.StatusNoContent)
	}
}

func TestNodeThatCannotCheckATokenAnswers503(t *testing.T) {
	f := startSecureCluster(t, harness.Options{})
	lagging := f.Nodes[2]
	known := f.createToken(lagging, "read")
	lagging.Kill()
	unseen := f.createToken(f.Nodes[0], "write")
	f.KillAll()

	lagging.Start()
	f.waitForStatus(lagging, "GET /api/v1/cluster", known, http.StatusOK)
	f.requireStatus(lagging, writeCall, unseen, http.StatusServiceUnavailable)
	f.requireStatus(lagging, metricsCall, unseen, http.StatusServiceUnavailable)
	f.requireStatus(lagging, writeCall, "", http.StatusUnauthorized)
	f.runCommand(lagging, "status", "--tls-dir", f.tlsDirectory)

	lagging.WipeDisk()
	lagging.Start()
	f.waitForStatus(lagging, "GET /ready", "", http.StatusServiceUnavailable)
	f.requireStatus(lagging, writeCall, unseen, http.StatusServiceUnavailable)
	f.requireStatus(lagging, metricsCall, known, http.StatusServiceUnavailable)
	f.requireStatus(lagging, metricsCall, "", http.StatusUnauthorized)

	f.StartStoppedNodes()
	f.WaitUntil("the write succeeds", func() error {
		err := f.checkStatus(lagging, writeCall, unseen, http.StatusNoContent)
		if err != nil && !strings.Contains(err.Error(), "status 503") {
			t.Fatal(err)
		}
		return err
	})
}

func TestOnlyMembersPassMutualTLS(t *testing.T) {
	f := startSecureCluster(t, harness.Options{})
	member, memberErr := security.LoadMemberConfig(f.tlsDirectory)
	otherDirectory := issueCertificates(t, "other")
	other, otherErr := security.LoadMemberConfig(otherDirectory)
	if err := errors.Join(memberErr, otherErr); err != nil {
		t.Fatal(err)
	}
	for name, certificate := range map[string]*tls.Certificate{"member": &member.Certificates[0], "other": &other.Certificates[0], "none": {}} {
		config := member.Clone()
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }
		for _, url := range []string{"https://" + f.Nodes[0].PeerAddress + "/", f.Nodes[0].URL + "/api/v1/tokens"} {
			response, err := newClient(config).Get(url)
			if err == nil {
				response.Body.Close()
			}
			if (err == nil) != (name == "member") {
				t.Errorf("GET %s with certificate %q returned error %v", url, name, err)
			}
		}
	}

	joining := f.NewNode()
	f.startNode(joining, otherDirectory)
	f.WaitUntil("the node reports the certificate error", func() error {
		if !strings.Contains(joining.ReadLog(), "unknown authority") {
			return errors.New(joining.ReadLog())
		}
		return nil
	})
	joining.Kill()
	f.startNode(joining, f.tlsDirectory)
	f.waitForStatus(joining, "GET /ready", "", http.StatusOK)

	// Clients get another authority's certificate, while members still get the cluster's.
	joining.Kill()
	joining.Flags = append(joining.Flags,
		"--http-certificate", filepath.Join(otherDirectory, "node.pem"), "--http-key", filepath.Join(otherDirectory, "node-key.pem"))
	joining.Start()
	f.client = newClient(&tls.Config{RootCAs: other.RootCAs, ServerName: "other"})
	f.waitForStatus(joining, "GET /ready", "", http.StatusOK)
	f.requireStatus(joining, writeCall, f.createToken(joining, "write"), http.StatusNoContent)
}

func TestLoopbackClusterWithoutTLS(t *testing.T) {
	f := &fixture{Cluster: harness.Start(t, harness.Options{}), t: t, client: newClient(nil)}
	node := f.Nodes[0]
	for url, expected := range map[string]int{
		node.URL + "/write": http.StatusForbidden, "http://" + node.PeerAddress + "/cluster/v1/hello": http.StatusMisdirectedRequest,
	} {
		// A browser sends this request after DNS rebinding.
		request, err := http.NewRequest(http.MethodPost, url, nil)
		if err != nil {
			t.Fatal(err)
		}
		request.Host, request.Header = "page.example", http.Header{"Origin": {"http://page.example"}, "Sensorlog-Version": {"1"}}
		request.Header.Set("Sensorlog-Supported-Version", "255")
		response, err := f.client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != expected {
			t.Errorf("POST %s: status %d, expected %d", url, response.StatusCode, expected)
		}
	}

	f.requireStatus(node, writeCall, "placeholder", http.StatusNoContent)
	admin := f.runCommand(node, "token", "create", "--role", "admin")
	for _, node := range f.Nodes {
		f.waitForStatus(node, writeCall, "placeholder", http.StatusUnauthorized)
		f.requireStatus(node, writeCall, admin, http.StatusNoContent)
	}
}
