package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/cluster/security"
)

// serverTLSFlags are the credentials of a node.
type serverTLSFlags struct {
	TLSDir          string `group:"Security" name:"tls-dir" type:"existingdir" placeholder:"DIR" help:"This node's directory from sensorlog certificates. Turns on mutual TLS between nodes, and TLS and tokens for clients."`
	HTTPCertificate string `group:"Security" type:"existingfile" placeholder:"FILE" help:"PEM certificate chain to show to clients instead of the one in --tls-dir."`
	HTTPKey         string `group:"Security" type:"existingfile" placeholder:"FILE" help:"PEM key of --http-certificate."`
	Insecure        bool   `group:"Security" help:"Allow non-loopback addresses without TLS and tokens."`
}

// loadTLSConfigs returns the configurations of the two listeners: nil without --tls-dir.
func (f serverTLSFlags) loadTLSConfigs() (peerConfig, httpConfig *tls.Config, err error) {
	hasOwnCertificate := f.HTTPCertificate != "" || f.HTTPKey != ""
	if hasOwnCertificate && (f.HTTPCertificate == "" || f.HTTPKey == "" || f.TLSDir == "") {
		return nil, nil, errors.New("--http-certificate and --http-key need each other, and --tls-dir")
	}
	if f.TLSDir == "" {
		return nil, nil, nil
	}
	peerConfig, err = security.LoadMemberConfig(f.TLSDir)
	if err != nil {
		return nil, nil, fmt.Errorf("--tls-dir: %w", err)
	}
	certificate := peerConfig.Certificates[0]
	if hasOwnCertificate {
		certificate, err = tls.LoadX509KeyPair(f.HTTPCertificate, f.HTTPKey)
		if err != nil {
			return nil, nil, fmt.Errorf("--http-certificate %s with --http-key %s: %w", f.HTTPCertificate, f.HTTPKey, err)
		}
	}
	return peerConfig, security.BuildListenerConfig(peerConfig, certificate), nil
}

// loadTLSConfig returns the configuration for https URLs: nil, the default, without --ca-file or --tls-dir.
func (f clientFlags) loadTLSConfig() (*tls.Config, error) {
	if f.CAFile == "" && f.TLSDir == "" {
		return nil, nil
	}
	for _, url := range f.URL {
		if !strings.HasPrefix(url, "https://") {
			return nil, fmt.Errorf("--url is %s, expected https:// with --ca-file or --tls-dir", url)
		}
	}
	if f.TLSDir != "" {
		return security.LoadMemberConfig(f.TLSDir)
	}
	authorities, err := security.LoadCertificatePool(f.CAFile)
	return &tls.Config{RootCAs: authorities}, err
}
