package httpapi

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/console"
	"github.com/juniper-grid/sensorlog/internal/node"
)

// Server is a node's HTTP listener. Until Activate, it serves only the health
// routes and answers 503 to all else, so that clients keep their batches.
type Server struct {
	node    *node.Node
	server  *http.Server
	handler atomic.Pointer[http.Handler]
	failure chan error
}

// Serve starts serving n, which need not be started, on listener.
func Serve(listener net.Listener, n *node.Node, logger *slog.Logger) *Server {
	s := &Server{node: n, failure: make(chan error, 1)}
	s.server = &http.Server{
		Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			(*s.handler.Load()).ServeHTTP(response, request)
		}),
		ReadHeaderTimeout: 30 * time.Second,
		IdleTimeout:       10 * time.Minute,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	routes := &routeTable{}
	registerHealthRoutes(routes, n)
	routes.add("/", rolePublic, func(response http.ResponseWriter, _ *http.Request) {
		message := n.Agent.WaitReason()
		writeJSON(response, http.StatusServiceUnavailable, map[string]string{
			"status": "error", "errorType": "unavailable", "error": message, "code": "unavailable", "message": message, "outcome": "rejected",
		})
	})
	s.setRoutes(routes)
	go func() {
		if err := s.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			s.failure <- err
		}
	}()
	return s
}

// Activate serves all routes. The node must be started.
func (s *Server) Activate() {
	routes := &routeTable{}
	registerHealthRoutes(routes, s.node)
	registerClusterRoutes(routes, s.node.Agent)
	registerWriteRoutes(routes, s.node.Writer)
	registerReadRoutes(routes, s.node.Queries)
	registerPrometheusRoutes(routes, s.node.Queries)
	routes.add("GET /{$}", rolePublic, console.ServeFile)
	routes.add("GET /static/", rolePublic, console.ServeFile)
	s.setRoutes(routes)
}

func (s *Server) setRoutes(routes *routeTable) {
	mux := http.NewServeMux()
	crossOrigin := http.NewCrossOriginProtection()
	for _, route := range routes.routes {
		var handler http.Handler = route.handler
		if route.role == roleWrite || route.role == roleAdmin {
			handler = crossOrigin.Handler(handler)
		}
		mux.Handle(route.pattern, handler)
	}
	s.handler.Store(new(http.Handler(mux)))
}

// Shutdown stops accepting connections, and lets running requests finish until ctx ends.
func (s *Server) Shutdown(ctx context.Context) {
	if err := s.server.Shutdown(ctx); err != nil {
		s.server.Close()
	}
}

// Failure delivers the error that ends the listener before Shutdown, if any.
func (s *Server) Failure() <-chan error { return s.failure }
