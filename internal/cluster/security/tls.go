package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
)

// memberName is in the certificate of every node. Nodes verify it instead of a
// host name, so that a node can change its address without a new certificate.
const memberName = "member.sensorlog.invalid"

// LoadCertificatePool reads the certificates of a PEM file.
func LoadCertificatePool(path string) (*x509.CertPool, error) {
	certificates, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}

// LoadMemberConfig reads a node's directory from IssueCertificates. The result
// serves both ends of a connection that only members of the cluster can take part in.
func LoadMemberConfig(directory string) (*tls.Config, error) {
	authorities, err := LoadCertificatePool(filepath.Join(directory, AuthorityCertificateFile))
	if err != nil {
		return nil, err
	}
	certificatePath := filepath.Join(directory, nodeCertificateFile)
	certificate, err := tls.LoadX509KeyPair(certificatePath, filepath.Join(directory, nodeKeyFile))
	if err == nil {
		_, err = certificate.Leaf.Verify(x509.VerifyOptions{Roots: authorities, DNSName: memberName})
	}
	if err != nil {
		return nil, fmt.Errorf("node certificate %s: %w", certificatePath, err)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS13,
		RootCAs: authorities, ServerName: memberName,
		ClientCAs: authorities, ClientAuth: tls.RequireAndVerifyClientCert,
	}, nil
}

// BuildListenerConfig returns the configuration of the HTTP listener. Only a client
// that asks for memberName is asked for a certificate, so browsers show no prompt.
func BuildListenerConfig(member *tls.Config, certificate tls.Certificate) *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{certificate},
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if hello.ServerName == memberName {
				return member, nil
			}
			return nil, nil
		},
	}
}

// IsMember reports whether the client of a connection presented a node's certificate. state may be nil.
func IsMember(state *tls.ConnectionState) bool { return state != nil && len(state.VerifiedChains) > 0 }
