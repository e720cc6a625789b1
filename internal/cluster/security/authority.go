package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// The files of an authority's directory, and of a node's.
const (
	AuthorityCertificateFile = "ca.pem"
	AuthorityKeyFile         = "ca-key.pem"
	nodeCertificateFile      = "node.pem"
	nodeKeyFile              = "node-key.pem"
)

const (
	authorityValidity = 30 * 365 * 24 * time.Hour
	// clockSkewAllowance makes a new certificate valid on a machine whose clock is behind.
	clockSkewAllowance = 24 * time.Hour
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_][A-Za-z0-9_-]*(\.[A-Za-z0-9_-]+)*$`)

// IssueCertificates writes one subdirectory of directory per element of nodes, and
// returns their paths. An element lists the host names and IP addresses under which
// clients reach that node; the first names the subdirectory. The certificate authority
// in directory is created if there is none, and is never replaced.
func IssueCertificates(directory string, nodes [][]string, validity time.Duration) ([]string, error) {
	templates := make([]*x509.Certificate, len(nodes))
	for index, hosts := range nodes {
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: hosts[0]}, NotAfter: time.Now().Add(validity),
			KeyUsage:    x509.KeyUsageDigitalSignature,
			ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
			DNSNames:    []string{memberName, "localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
		}
		for _, host := range hosts {
			if ip := net.ParseIP(host); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else if hostNamePattern.MatchString(host) {
				template.DNSNames = append(template.DNSNames, host)
			} else {
				return nil, fmt.Errorf("host is %q, expected a host name or an IP address, without a scheme or port", host)
			}
		}
		templates[index] = template
	}
	authority, err := openAuthority(directory)
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, template := range templates {
		path := filepath.Join(directory, strings.Replace(template.Subject.CommonName, "*", "wildcard", 1))
		if err := issueCertificate(template, &authority, path, nodeCertificateFile, nodeKeyFile); err != nil {
			return nil, err
		}
		if err := writePEM(filepath.Join(path, AuthorityCertificateFile), "CERTIFICATE", authority.Leaf.Raw, 0o644); err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	return paths, nil
}

func openAuthority(directory string) (tls.Certificate, error) {
	certificatePath := filepath.Join(directory, AuthorityCertificateFile)
	keyPath := filepath.Join(directory, AuthorityKeyFile)
	_, certificateErr := os.Stat(certificatePath)
	_, keyErr := os.Stat(keyPath)
	if errors.Is(certificateErr, fs.ErrNotExist) && errors.Is(keyErr, fs.ErrNotExist) {
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: "sensorlog authority " + rand.Text()[:8]}, NotAfter: time.Now().Add(authorityValidity),
			KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true,
		}
		if err := issueCertificate(template, nil, directory, AuthorityCertificateFile, AuthorityKeyFile); err != nil {
			return tls.Certificate{}, err
		}
	}
	authority, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return authority, fmt.Errorf("certificate authority in %s: %w", directory, err)
	}
	return authority, nil
}

// issueCertificate writes a new key and its certificate. A nil issuer makes it self-signed.
func issueCertificate(template *x509.Certificate, issuer *tls.Certificate, directory, certificateFile, keyFile string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-clockSkewAllowance)
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certificateErr, keyErr, createDirectory(directory)); err != nil {
		return err
	}
	if err := writePEM(filepath.Join(directory, keyFile), "PRIVATE KEY", encodedKey, 0o600); err != nil {
		return err
	}
	return writePEM(filepath.Join(directory, certificateFile), "CERTIFICATE", certificate, 0o644)
}

// createDirectory durably creates directory and its parents.
func createDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(directory))
	if err := createDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(parent)
}

// fileSystem lets a test observe the syncs.
var fileSystem = vfs.OS

// writePEM durably replaces the file at path.
func writePEM(path, blockType string, content []byte, permissions fs.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	if err = errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: content}), file.Chmod(permissions), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}
