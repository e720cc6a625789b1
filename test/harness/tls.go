package harness

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/cluster/security"
)

// issueCertificate creates an authority, and one certificate that all nodes share.
func (c *Cluster) issueCertificate() {
	c.t.Helper()
	outputDirectory := filepath.Join(c.directory, "certificates")
	if output, err := exec.Command(c.binary, "certificates", "--output-dir", outputDirectory, c.host).CombinedOutput(); err != nil {
		c.t.Fatalf("sensorlog certificates: %v: %s", err, output)
	}
	c.tlsDirectory = filepath.Join(outputDirectory, c.host)
	authority, err := os.ReadFile(filepath.Join(c.tlsDirectory, "ca.pem"))
	c.requireNoError(err)
	c.Credentials.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
	c.Credentials.TLS.RootCAs.AppendCertsFromPEM(authority)
}

func (c *Cluster) createToken() {
	c.t.Helper()
	output, err := c.Nodes[0].Run("token", "create", "--role", "admin", "--tls-dir", c.tlsDirectory)
	c.requireNoError(err)
	c.Credentials.Token = strings.TrimSpace(output)
	c.client = c.Credentials.NewClient(requestTimeout)
}

// CreateScopedToken returns a token that reads and writes the series of selector, or "" if the cluster has no tokens or does not run the current release.
// It returns once every node has saved it.
func (c *Cluster) CreateScopedToken(selector string) string {
	c.t.Helper()
	if c.Credentials.Token == "" || c.options.Binary != "" {
		return ""
	}
	var secrets [2]string
	for index := range secrets {
		output, err := c.Nodes[0].Run("token", "create", "--role", "read,write", "--match", selector)
		c.requireNoError(err)
		secrets[index] = strings.TrimSpace(output)
	}
	// A node confirms a revocation after it has saved all earlier changes.
	_, err := c.Nodes[0].Run("token", "revoke", security.ComputeTokenID(secrets[1]))
	c.requireNoError(err)
	return secrets[0]
}
