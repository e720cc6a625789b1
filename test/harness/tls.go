package harness

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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
