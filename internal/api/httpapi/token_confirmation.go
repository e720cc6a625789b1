package httpapi

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/security"
)

// recoveryPatterns are the routes with which the operator diagnoses and recovers a node whose peers are gone.
var recoveryPatterns = []string{
	"GET /api/v1/cluster", "GET /metrics", "POST /api/v1/nodes/{name}/vouch", "POST /api/v1/vouch", "POST /api/v1/force-recovery",
}

// confirmTokens brings the node's tokens as far up to date as target needs. After an error, the node may have missed the first token.
func (a *accessControl) confirmTokens(request *http.Request, target route) error {
	if security.IsMember(request.TLS) {
		return nil
	}
	if target.role != roleAdmin && a.tokens.CheckConfirmed() == nil {
		a.tokens.ConfirmAfterPause(request.Context())
		return nil
	}
	isRecovery := slices.Contains(recoveryPatterns, target.pattern)
	// Such a client also reaches the peer address, which no token protects.
	isExempt := isRecovery && a.isLocalClient(request)
	var err error
	if target.role == roleAdmin {
		err = a.tokens.ConfirmRecently(request.Context())
	} else if !isExempt {
		err = a.tokens.Confirm(request.Context())
	}
	switch {
	case err == nil || isExempt:
		return nil
	case isRecovery:
		return fmt.Errorf("%w; start another node, or send this request from the node's own machine, without a proxy", err)
	}
	return err
}

// isLocalClient reports whether the request comes from the node's own machine, and not through a proxy.
func (a *accessControl) isLocalClient(request *http.Request) bool {
	isForwarded := slices.ContainsFunc([]string{"Forwarded", "X-Forwarded-For", "X-Real-Ip", "Via"}, func(name string) bool { return request.Header[name] != nil })
	client, err := netip.ParseAddrPort(request.RemoteAddr)
	return !isForwarded && err == nil && (client.Addr().IsLoopback() || client.Addr().Unmap() == a.listenAddress)
}
