package httpapi

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/console"
	"github.com/juniper-grid/sensorlog/internal/api/http1"
	"github.com/juniper-grid/sensorlog/internal/node"
	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/poller"
	"github.com/juniper-grid/sensorlog/internal/sys/webguard"
)

// Server is a node's HTTP listener. Until Activate, it serves only the diagnostic
// routes and answers 503 to all else, so that clients keep their batches.
type Server struct {
	node                     *node.Node
	access                   *accessControl
	slowWriters, slowReaders *slowClients
	textCache                *format.TextCache
	server                   *http1.Server
	handler                  atomic.Pointer[http.Handler]
	failure                  chan error
	// stopping ends with the first Shutdown.
	stopping context.Context
	stop     context.CancelFunc
}

// Serve starts serving n, which need not be started, on a TCP listener.
func Serve(listener net.Listener, n *node.Node, config node.Config) *Server {
	s := &Server{node: n, failure: make(chan error, 1), access: &accessControl{
		tokens: n.Tokens, logger: config.Logger, isLoopback: listener.Addr().(*net.TCPAddr).IP.IsLoopback(),
		hostNames: []string{webguard.ExtractHostName(config.HTTPAddress), webguard.ExtractHostName(config.AdvertisedHTTPAddress)},
	}}
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.slowWriters = newSlowClients(config.Memory, memory.Writes)
	s.slowReaders = newSlowClients(config.Memory, memory.Queries)
	s.textCache = format.NewTextCache(config.Memory, n.Registry)
	listener = poller.NewListener(listener, poller.Deferrable)
	if config.HTTPTLS != nil {
		listener = transport.NewTLSListener(listener, config.HTTPTLS)
	}
	s.server = http1.NewServer(listener, &http.Server{
		Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			// A base URL with a trailing slash gives "//write". ServeMux would redirect it, and clients discard a redirected batch.
			if strings.HasPrefix(request.URL.Path, "//") {
				request.URL.Path = path.Clean(request.URL.Path)
				request.URL.RawPath = ""
			}
			(*s.handler.Load()).ServeHTTP(response, request)
		}),
		ReadHeaderTimeout: 30 * time.Second,
		IdleTimeout:       10 * time.Minute,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
	}, config.Memory)
	routes := &routeTable{}
	registerDiagnosticRoutes(routes, n)
	routes.add("/", rolePublic, func(response http.ResponseWriter, _ *http.Request) {
		writeRejection(response, n.Agent.Member.WaitReason())
	})
	s.handler.Store(new(s.buildHandler(routes)))
	go func() {
		if err := s.server.Serve(); !errors.Is(err, http.ErrServerClosed) {
			s.failure <- err
		}
	}()
	return s
}

// Activate serves all routes. The node must be started.
func (s *Server) Activate() {
	s.handler.Store(new(addClusterHeader(s.node.Writer.Cluster(), s.buildHandler(s.buildRoutes()))))
	s.server.SetRefuser(newRefuser(s.node.Queries, s.node.Writer))
}

func (s *Server) buildRoutes() *routeTable {
	routes := &routeTable{}
	registerReadyRoutes(routes, s.node)
	registerDiagnosticRoutes(routes, s.node)
	registerClusterRoutes(routes, s.node.Agent, s.node.Tokens)
	registerDirectoryRoutes(routes, s.node.Router)
	registerShardRoutes(routes, s.node.Agent)
	registerTokenRoutes(routes, s.node.Tokens)
	registerRetentionRoutes(routes, s.node.Retention, s.node.Queries)
	registerTieringRoutes(routes, s.node.Tiering)
	registerBackupRoutes(routes, s.node)
	registerWriteRoutes(routes, s.node.Writer)
	registerReadRoutes(routes, s.node.Queries, s.textCache, s.node.Retention.ReadingsFloor)
	registerChangesRoutes(routes, &changesHandler{service: s.node.Queries, clusterID: s.node.Writer.Cluster().ID, stopping: s.stopping, access: s.access})
	registerPrometheusRoutes(routes, s.node.Queries, s.node.Retention)
	registerInfluxQLRoutes(routes, s.node.Queries, s.node.Retention, s.access.checkRequest)
	routes.add("GET /{$}", rolePublic, console.ServeFile)
	routes.add("GET /static/", rolePublic, console.ServeFile)
	return routes
}

func (s *Server) buildHandler(routes *routeTable) http.Handler {
	for index, current := range routes.routes {
		if current.role == roleWrite {
			routes.routes[index].handler = s.slowWriters.guardWrite(current.handler)
		} else if current.role != rolePublic {
			routes.routes[index].handler = addNodeHeader(s.node.Agent.Local.Self.Name, s.slowReaders.guardRead(current.handler))
		}
	}
	return s.access.buildHandler(routes)
}

// Shutdown stops accepting connections, and lets running requests finish until ctx ends.
func (s *Server) Shutdown(ctx context.Context) {
	s.stop()
	s.server.Shutdown(ctx)
}

// Failure delivers the error that ends the listener before Shutdown, if any.
func (s *Server) Failure() <-chan error { return s.failure }
