package httpapi

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/api/http1"
	"github.com/juniper-grid/sensorlog/internal/cluster/security"
)

// auditLoggerKey is the context key of a *slog.Logger that names the client of an admin request.
type auditLoggerKey struct{}

// attachAuditLogger identifies the client of an authorized request before it can revoke its own token.
func (a *accessControl) attachAuditLogger(request *http.Request) *http.Request {
	logger := a.logger.With("client", request.RemoteAddr)
	if forwarded := request.Header.Get("X-Forwarded-For"); forwarded != "" {
		logger = logger.With("forwarded_for", forwarded)
	}
	switch token := a.tokens.FindToken(findSecret(request)); {
	case token != nil:
		logger = logger.With("token_id", token.ID, "token_description", token.Description)
	case security.IsMember(request.TLS):
		logger = logger.With("certificate", request.TLS.VerifiedChains[0][0].Subject.CommonName)
	}
	return request.WithContext(context.WithValue(request.Context(), auditLoggerKey{}, logger))
}

// isAudited reports whether an admin request, whose form is parsed, may change the cluster.
func isAudited(request *http.Request) bool {
	isPreview := strings.HasPrefix(request.URL.Path, "/api/v1/delete") && request.Form.Get("confirm") != "true"
	isShardRead := strings.HasPrefix(request.URL.Path, "/api/v1/shards/") // A backup or a verification.
	return request.Method != http.MethodGet && !isPreview && !isShardRead
}

// serveAudited logs a change before it runs, so that a crash cannot hide it, and again with its status.
func serveAudited(response http.ResponseWriter, request *http.Request, handler http.HandlerFunc) {
	logger, isAdmin := request.Context().Value(auditLoggerKey{}).(*slog.Logger)
	if !isAdmin || !isAudited(request) {
		handler(response, request)
		return
	}
	parameters := maps.Clone(request.Form)
	for _, name := range credentialParameters {
		delete(parameters, name)
	}
	delete(parameters, "nonce") // It has about 30 bytes per shard, and says nothing about the change.
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		for _, value := range parameters[name] {
			pairs = append(pairs, name+"="+value)
		}
	}
	logger = logger.With("request", security.RedactSecrets(request.Method+" "+request.URL.Path), "parameters", security.RedactSecrets(strings.Join(pairs, " ")))
	logger.Warn("audit: change requested")
	recorder := &statusRecorder{ResponseWriter: response, status: http.StatusOK}
	ctx, cancel := http1.WithDisconnectCheck(request.Context())
	defer cancel()
	if err := ctx.Err(); err != nil { // A client that has left may have made later changes through another node.
		writeQueryError(recorder, err)
	} else {
		handler(recorder, request.WithContext(ctx))
	}
	if created := response.Header().Get("Location"); created != "" {
		logger = logger.With("created", created)
	}
	logger.Warn("audit: change answered", "status", recorder.status)
}

type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (r *statusRecorder) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

// Unwrap serves http.ResponseController.
func (r *statusRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }
