package httpapi

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
)

// recoveryPatterns are the routes with which the operator diagnoses and recovers a node whose peers are gone.
var recoveryPatterns = []string{
	"GET /api/v1/cluster", "GET /metrics", "POST /api/v1/nodes/{name}/vouch", "POST /api/v1/vouch", "POST /api/v1/force-recovery",
}

// confirmTokens returns an error if the node may have missed the first token, unless the request is exempt.
func (a *accessControl) confirmTokens(request *http.Request, target route) error {
	if a.tokens.IsConfirmed() {
		return nil
	}
	isRecovery := slices.Contains(recoveryPatterns, target.pattern)
	if isRecovery && isLocalClient(request) { // Such a client also reaches the peer address, which no token protects.
		return nil
	}
	err := a.tokens.Confirm(request.Context())
	if err != nil && isRecovery {
		return fmt.Errorf("%w; %s", err, recoveryAdvice)
	}
	return err
}

const recoveryAdvice = "start another node, or send this request from the node's own machine, without a proxy"

// refuseUncheckedToken answers a request whose token the node cannot check for cause. It returns nil for
// the operator on the node's machine, who may recover it with an admin token that its disk has.
func (a *accessControl) refuseUncheckedToken(request *http.Request, target route, cause error) *accessRefusal {
	message := cause.Error()
	if token := a.tokens.FindToken(findSecret(request)); token != nil && token.Roles.Grants(roleAdmin) && slices.Contains(recoveryPatterns, target.pattern) {
		if isLocalClient(request) {
			return nil
		}
		message += "; " + recoveryAdvice
	}
	return &accessRefusal{http.StatusServiceUnavailable, "unavailable", message}
}

// isLocalClient reports whether the request comes from the node's own machine, and not through a proxy.
func isLocalClient(request *http.Request) bool {
	isForwarded := slices.ContainsFunc([]string{"Forwarded", "X-Forwarded-For", "X-Real-Ip", "Via"}, func(name string) bool { return request.Header[name] != nil })
	client, err := netip.ParseAddrPort(request.RemoteAddr)
	// The listener's address may be a wildcard, so only the connection has the address that the client has dialed.
	local, _ := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return !isForwarded && err == nil && (client.Addr().IsLoopback() || client.Addr().Unmap() == local.AddrPort().Addr().Unmap())
}
