package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/cluster/security"
	"github.com/juniper-grid/sensorlog/internal/sys/webguard"
)

// refusedUploadTimeout bounds how long the body of a refused request is read.
const refusedUploadTimeout = 2 * time.Second

// accessControl decides whether a request may reach its route.
type accessControl struct {
	tokens *security.TokenStore
	logger *slog.Logger // Receives the audit log.
	// isLoopback says that the listener accepts local connections only.
	isLoopback bool
	// hostNames holds the lowercase names under which the node is known to be reached.
	hostNames []string
}

// accessRefusal is the response to a request that may not reach its route.
type accessRefusal struct {
	status        int
	code, message string
}

// buildHandler serves routes, each behind the check of its role.
func (a *accessControl) buildHandler(routes *routeTable) http.Handler {
	mux := http.NewServeMux()
	// A pattern without wildcards is more specific than any other that matches, and a map finds it sooner than mux.
	exactRoutes := map[methodAndPath]route{}
	for _, route := range routes.routes {
		handler := func(response http.ResponseWriter, request *http.Request) {
			if route.role != rolePublic && webguard.IsFromBrowser(request) {
				webguard.HideResponse(response.Header())
			}
			startTime := time.Now()
			limited, cancel := applyQueryTimeout(request, route)
			defer cancel()
			permitted, refusal := a.authorizeRequest(limited, route)
			if refusal != nil {
				sendRefusal(response, request, refusal)
				return
			}
			if time.Since(startTime) >= minAccessDelay {
				request = limited
			}
			request = attachAccessDelay(request, time.Since(startTime))
			if permitted != nil {
				request = request.WithContext(scope.NewContext(request.Context(), permitted))
			}
			if route.role == roleAdmin {
				request = a.attachAuditLogger(request)
				if secret := findSecret(request); secret != "" || !security.IsMember(request.TLS) {
					request = request.WithContext(security.WithAuthor(request.Context(), secret))
				}
			}
			if route.role != rolePublic && request.ContentLength != 0 {
				request.Body = &authorizedBody{request.Body, a, request, route}
			}
			route.handler(response, request)
		}
		mux.HandleFunc(route.pattern, handler)
		method, path, hasMethod := strings.Cut(route.pattern, " ")
		if hasMethod && !strings.Contains(path, "{") && !strings.HasSuffix(path, "/") {
			checked := route
			checked.handler = handler
			exactRoutes[methodAndPath{method, path}] = checked
		}
	}
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		exact, isFound := exactRoutes[methodAndPath{request.Method, request.URL.Path}]
		if !isFound || request.URL.RawPath != "" {
			mux.ServeHTTP(response, request)
			return
		}
		request.Pattern = exact.pattern
		exact.handler(response, request)
	})
}

type methodAndPath struct{ method, path string }

func (a *accessControl) checkRequest(request *http.Request, target route) *accessRefusal {
	_, refusal := a.authorizeRequest(request, target)
	return refusal
}

// authorizeRequest returns the scope of a request that may reach target, which is nil if it has all series.
func (a *accessControl) authorizeRequest(request *http.Request, target route) (*scope.Scope, *accessRefusal) {
	accepted := target.role
	if accepted == rolePublic {
		return nil, nil
	}
	if a.isForbiddenOrigin(request, target) {
		return nil, &accessRefusal{http.StatusForbidden, "forbidden", "a web page of another origin may not write or administer, and may read only with a token of its own"}
	}
	startTime := time.Now()
	if err := a.confirmTokens(request, target); err != nil && !a.tokens.IsRequired() {
		return nil, &accessRefusal{http.StatusServiceUnavailable, "unavailable", err.Error()}
	}
	if !a.tokens.IsRequired() {
		return nil, a.checkHost(request)
	}
	secret := findSecret(request)
	if secret == "" {
		if security.IsMember(request.TLS) {
			return nil, nil
		}
		return nil, &accessRefusal{http.StatusUnauthorized, "unauthorized", "the request has no token; pass --token, or the header Authorization: Bearer TOKEN"}
	}
	ctx, cancel := limitAccessDelay(request.Context(), time.Since(startTime))
	defer cancel()
	roles, permitted, err := a.tokens.Authenticate(ctx, secret)
	switch {
	case errors.Is(err, security.ErrInvalidToken):
		return nil, &accessRefusal{http.StatusUnauthorized, "unauthorized", err.Error()}
	case err != nil:
		return nil, a.refuseUncheckedToken(request, target, err)
	case !roles.Grants(accepted):
		return nil, &accessRefusal{http.StatusForbidden, "forbidden", fmt.Sprintf("the token has the role %s, expected %s", roles, accepted)}
	case permitted != nil && !target.appliesScope():
		return nil, &accessRefusal{http.StatusForbidden, "forbidden", "the token has a scope, and this endpoint describes all series; expected a token without one"}
	}
	return permitted, nil
}

// isForbiddenOrigin reports whether a web page of another origin has caused a request that it may not send.
// It may not even read, since the status and the duration of a query depend on the data, unless it has supplied a token itself.
// The browser adds Basic credentials and certificates on its own.
func (a *accessControl) isForbiddenOrigin(request *http.Request, target route) bool {
	if target.role&roleRead == 0 {
		return webguard.IsCrossOrigin(request)
	}
	if !webguard.IsMarkedCrossOrigin(request) {
		return false
	}
	_, _, isBasic := request.BasicAuth()
	return !a.tokens.IsRequired() || isBasic || findSecret(request) == ""
}

// checkHost stops DNS rebinding, where a page's own host name comes to resolve to
// this node. A listener on another address has names that the node does not know,
// so there the check covers only what a browser may have sent.
func (a *accessControl) checkHost(request *http.Request) *accessRefusal {
	host := webguard.ExtractHostName(request.Host)
	if webguard.UsesLoopbackAlias(request) {
		return &accessRefusal{http.StatusForbidden, "forbidden", fmt.Sprintf("the Host header is %.64q; from a browser, a node without tokens expects localhost instead", host)}
	}
	if !a.isLoopback && !webguard.MayBeRebound(request) {
		return nil
	}
	if _, err := netip.ParseAddr(host); err == nil || host == "" || host == "localhost" || slices.Contains(a.hostNames, host) {
		return nil
	}
	return &accessRefusal{http.StatusForbidden, "forbidden", fmt.Sprintf(
		"the Host header is %.64q; a node without tokens expects an IP address, localhost, or the host of --advertise-http-address", host)}
}

// findSecret returns the token of a request, in any form that InfluxDB and Prometheus clients send.
func findSecret(request *http.Request) string {
	scheme, credentials, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	switch {
	case strings.EqualFold(scheme, "Bearer"), strings.EqualFold(scheme, "Token"):
		// InfluxDB 1.8 defines the form "Token user:password".
		return strings.TrimSpace(credentials[strings.LastIndexByte(credentials, ':')+1:])
	case strings.EqualFold(scheme, "Basic"):
		user, password, _ := request.BasicAuth()
		return cmp.Or(password, user)
	}
	return request.URL.Query().Get("p")
}

func sendRefusal(response http.ResponseWriter, request *http.Request, refusal *accessRefusal) {
	// A client that waits for 100 Continue sends no body. Only a test recorder or a closed connection refuses a deadline.
	if request.ContentLength != 0 && request.Header.Get("Expect") == "" {
		_ = http.NewResponseController(response).SetReadDeadline(time.Now().Add(refusedUploadTimeout))
		discardBody(request)
	}
	switch refusal.status {
	case http.StatusServiceUnavailable:
		writeRejection(response, refusal.message)
		return
	case http.StatusUnauthorized:
		// wget and collectd send credentials only after a Basic challenge. A browser, which
		// sends Sec-Fetch-Mode, would cover the console's token form with a dialog of its own.
		if request.Header["Sec-Fetch-Mode"] == nil {
			response.Header().Add("WWW-Authenticate", `Basic realm="sensorlog"`)
		}
		response.Header().Add("WWW-Authenticate", `Bearer realm="sensorlog"`)
	}
	if needsTextRefusal(request) {
		http.Error(response, refusal.message, refusal.status)
		return
	}
	writeError(response, refusal.status, refusal.code, refusal.message)
}

// needsTextRefusal recognizes Telegraf's influxdb output, which discards its batch on a 4xx with a JSON body, and keeps it if the body is text.
func needsTextRefusal(request *http.Request) bool {
	return request.URL.Path == "/write" && isTelegraf(request)
}

func isTelegraf(request *http.Request) bool {
	return strings.HasPrefix(request.UserAgent(), "Telegraf")
}

// writeRejection sends a 503 for a request that had no effect.
func writeRejection(response http.ResponseWriter, message string) {
	writeJSON(response, http.StatusServiceUnavailable, map[string]string{
		"status": "error", "errorType": "unavailable", "error": message, "code": "unavailable", "message": message, "outcome": "rejected",
	})
}
