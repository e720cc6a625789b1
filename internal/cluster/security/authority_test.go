package security

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func issueNode(t *testing.T, directory string, validity time.Duration, hosts ...string) string {
	t.Helper()
	paths, err := IssueCertificates(directory, [][]string{hosts}, validity)
	if err != nil {
		t.Fatal(err)
	}
	return paths[0]
}

func TestLaterNodesShareTheAuthority(t *testing.T) {
	directory := t.TempDir()
	firstPath := issueNode(t, directory, time.Hour, "n1.example.com", "10.0.0.1")
	first, firstErr := LoadMemberConfig(firstPath)
	second, secondErr := LoadMemberConfig(issueNode(t, directory, time.Hour, "*.example.com"))
	if firstErr != nil || secondErr != nil || !first.RootCAs.Equal(second.RootCAs) {
		t.Fatalf("errors %v and %v, expected none and one authority", firstErr, secondErr)
	}
	for host, expected := range map[string]bool{"n1.example.com": true, "10.0.0.1": true, "127.0.0.1": true, "n2.example.com": false} {
		if err := first.Certificates[0].Leaf.VerifyHostname(host); (err == nil) != expected {
			t.Errorf("VerifyHostname(%q) = %v, expected validity %t", host, err, expected)
		}
	}
	for _, path := range []string{filepath.Join(directory, AuthorityKeyFile), filepath.Join(firstPath, nodeKeyFile)} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v; expected mode 0600", path, info, err)
		}
	}
	// A node's directory has the authority's certificate without its key.
	if _, err := IssueCertificates(firstPath, [][]string{{"n3"}}, time.Hour); err == nil || !strings.Contains(err.Error(), AuthorityKeyFile) {
		t.Errorf("issuing without the key returned %v, expected an error that names it", err)
	}
}

func TestInvalidHostWritesNothing(t *testing.T) {
	for _, host := range []string{"", "..", "../n1", "n1:8086", "https://n1"} {
		directory := t.TempDir()
		_, err := IssueCertificates(directory, [][]string{{"n0"}, {host}}, time.Hour)
		if entries, _ := os.ReadDir(directory); err == nil || len(entries) > 0 {
			t.Errorf("host %q: error %v and %d files, expected an error and none", host, err, len(entries))
		}
	}
}

func TestExpiredCertificateIsRefused(t *testing.T) {
	if _, err := LoadMemberConfig(issueNode(t, t.TempDir(), -time.Hour, "n1")); err == nil || !strings.Contains(err.Error(), "expired") {
		t.Fatalf("LoadMemberConfig returned %v, expected an error about the expiry", err)
	}
}
