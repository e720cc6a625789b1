package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"strconv"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
	"github.com/juniper-grid/sensorlog/internal/cluster/recovery"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/cluster/security"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/node"
)

// registerReadyRoutes must share a table with the API's routes, so that a node never reports readiness before it serves them.
func registerReadyRoutes(routes *routeTable, n *node.Node) {
	handleReady := func(response http.ResponseWriter, request *http.Request) {
		writeResult(response, map[string]string{"status": "ready"}, n.CheckReady(request.Context()))
	}
	routes.add("GET /ready", rolePublic, handleReady)
	routes.add("OPTIONS /ready", rolePublic, handleReady) // The default method of haproxy's health check.
}

// registerDiagnosticRoutes adds the routes that work before the node has started.
func registerDiagnosticRoutes(routes *routeTable, n *node.Node) {
	routes.add("GET /metrics", roleRead, promhttp.HandlerFor(n.Registry, promhttp.HandlerOpts{}).ServeHTTP)
	routes.add("GET /debug/pprof/", roleAdmin, pprof.Index)
	routes.add("GET /debug/pprof/profile", roleAdmin, pprof.Profile)
	routes.add("GET /debug/pprof/trace", roleAdmin, pprof.Trace)
}

// registerClusterRoutes adds the routes that show and change the cluster.
func registerClusterRoutes(routes *routeTable, agent *metadata.Agent, tokens *security.TokenStore) {
	// Writers use the status to send each batch to its leader.
	routes.addNative("GET /api/v1/cluster", roleRead|roleWrite, nil, func(response http.ResponseWriter, request *http.Request) {
		status := agent.Status.Collect(request.Context())
		status.RequiresTokens = tokens.IsRequired()
		if scope.FromContext(request.Context()) != nil {
			status = restrictStatus(status)
		}
		writeJSON(response, http.StatusOK, status)
	})
	registerPreconditionRoute(routes, agent)
	for action, state := range map[string]clustermap.NodeState{
		"drain": clustermap.NodeDraining, "remove": clustermap.NodeLeaving, "activate": clustermap.NodeActive,
	} {
		routes.addMapChange("POST /api/v1/nodes/{name}/"+action, nil, func(response http.ResponseWriter, request *http.Request) {
			err := agent.Updates.SetNodeState(request.Context(), request.PathValue("name"), state)
			writeResult(response, map[string]any{"state": state, "map_version": agent.Map().Version}, err)
		})
	}
	routes.addNative("POST /api/v1/nodes/{name}/vouch", roleAdmin, []string{"process_id", "confirm"}, func(response http.ResponseWriter, request *http.Request) {
		result, err := agent.Recovery.Vouch(request.Context(), request.PathValue("name"), request.FormValue("confirm") == "true", request.Form["process_id"])
		writeResult(response, result, err)
	})
	routes.addNative("POST /api/v1/vouch", roleAdmin, []string{"process_id", "confirm"}, func(response http.ResponseWriter, request *http.Request) {
		result, err := agent.Recovery.VouchAll(request.Context(), request.FormValue("confirm") == "true", request.Form["process_id"])
		writeResult(response, result, err)
	})
	routes.addNative("POST /api/v1/force-recovery", roleAdmin, []string{"confirm", "listing"}, func(response http.ResponseWriter, request *http.Request) {
		var listing []recovery.ForcedRecovery
		if request.Form.Has("listing") {
			if err := json.Unmarshal([]byte(request.FormValue("listing")), &listing); err != nil {
				writeError(response, http.StatusBadRequest, "invalid", "parameter listing is not the shards of an earlier response: "+err.Error())
				return
			}
		}
		isConfirmed := request.FormValue("confirm") == "true"
		if isConfirmed && tokens.MayHaveMissedFirstToken(request.Context(), findSecret(request)) {
			writeError(response, http.StatusConflict, "conflict", "nothing was changed: the request has a token, but the surviving cluster map has none, "+
				"so the recovered cluster would admit everyone. Keep clients away from the nodes, repeat the command without a token, and then create new tokens")
			return
		}
		result, err := agent.Recovery.ForceRecovery(request.Context(), isConfirmed, listing)
		writeResult(response, result, err)
	})
	routes.addNative("POST /api/v1/shards/{id}/verify", roleAdmin, nil, func(response http.ResponseWriter, request *http.Request) {
		shard, err := strconv.ParseUint(request.PathValue("id"), 10, 32)
		if err != nil {
			writeError(response, http.StatusBadRequest, "invalid", fmt.Sprintf("shard ID %q is not a number", request.PathValue("id")))
			return
		}
		result, err := agent.Replicas.VerifyShard(request.Context(), topology.ShardID(shard))
		writeResult(response, result, err)
	})
}

// writeResult sends result, or 409 for a refusal, or 503 for any other error.
func writeResult(response http.ResponseWriter, result any, err error) {
	if _, isRefusal := errors.AsType[*rpc.RefusalError](err); isRefusal {
		writeError(response, http.StatusConflict, "conflict", err.Error())
	} else if errors.Is(err, security.ErrInvalidToken) {
		writeError(response, http.StatusUnauthorized, "unauthorized", err.Error())
	} else if err != nil {
		writeError(response, http.StatusServiceUnavailable, "unavailable", err.Error())
	} else {
		writeJSON(response, http.StatusOK, result)
	}
}
