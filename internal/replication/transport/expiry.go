package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"time"
)

// A handshake checks certificates only once. A connection that outlived one would let its node keep leading, although
// no other node can open a connection to it.
var errCertificateExpired = errors.New("a certificate of the connection has expired")

// certificateExpiry is the end of the first certificate that a connection depends on. The zero value never expires.
type certificateExpiry struct {
	notAfter time.Time
	now      func() time.Time
}

// findExpiry includes the local certificate, which a peer of an earlier release does not check again. state is nil without TLS.
func (transport *Transport) findExpiry(state *tls.ConnectionState) (expiry certificateExpiry) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return expiry
	}
	config := transport.config.TLS
	certificates := slices.Clone(state.VerifiedChains[0])
	if len(config.Certificates) > 0 && config.Certificates[0].Leaf != nil {
		certificates = append(certificates, config.Certificates[0].Leaf)
	}
	expiry.notAfter = slices.MinFunc(certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	if expiry.now = config.Time; expiry.now == nil {
		expiry.now = time.Now
	}
	return expiry
}

func (transport *Transport) findSocketExpiry(socket net.Conn) certificateExpiry {
	if encrypted, isEncrypted := socket.(*tls.Conn); isEncrypted {
		return transport.findExpiry(new(encrypted.ConnectionState()))
	}
	return certificateExpiry{}
}

func (expiry certificateExpiry) hasPassed() bool {
	return expiry.now != nil && expiry.now().After(expiry.notAfter)
}

// IsPeerCertificateExpired reports whether err is from a handshake with a node whose certificate is not valid at this time.
func IsPeerCertificateExpired(err error) bool {
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	return isInvalid && invalid.Reason == x509.Expired
}
