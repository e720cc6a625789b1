package httpapi

import (
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/backup"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/node"
)

func registerBackupRoutes(routes *routeTable, n *node.Node) {
	routes.addNative("POST /api/v1/shards/{id}/backup", roleAdmin, []string{"cluster_id", "format_version", "locality_key", "present", "upload"}, func(response http.ResponseWriter, request *http.Request) {
		parameters := newReadParameters(request)
		shardCount := n.Agent.Map().ShardCount
		shard, err := strconv.Atoi(request.PathValue("id"))
		if err != nil || shard < 0 || shard >= shardCount {
			parameters.fail("shard ID is %.50q, expected 0 to %d", request.PathValue("id"), shardCount-1)
		}
		if expected, actual := parameters.get("cluster_id"), n.Agent.Map().ClusterID; expected != "" && expected != actual {
			parameters.fail("this node belongs to cluster %s, not %.50q", actual, expected)
		}
		// A client that ignores the locality key would write a backup whose restore looks for turbines by hash.
		if actual, expected := parameters.get("locality_key"), n.Agent.Map().LocalityKey; actual != expected {
			parameters.fail("locality_key is %.50q, expected %q; use the sensorlog command of the cluster's release", actual, expected)
		}
		// The manifest of an older command would let its release restore files that it cannot read.
		supported, _ := strconv.Atoi(parameters.get("format_version"))
		if format := n.Agent.Format().Version(); supported < int(format) {
			parameters.fail("format_version is %d, expected at least %d; repeat the backup with the sensorlog command of the cluster's release", supported, format)
		}
		var present []backup.Hash
		for digits := range strings.FieldsSeq(parameters.get("present")) {
			var hash backup.Hash
			if err := hash.UnmarshalText([]byte(digits)); err != nil {
				parameters.fail("present: %v", err)
			}
			present = append(present, hash)
		}
		var upload *backup.Upload
		contentType := "application/x-tar"
		if encoded := parameters.get("upload"); encoded != "" {
			contentType = "application/json"
			if err := json.Unmarshal([]byte(encoded), &upload); err != nil {
				parameters.fail("upload: %v", err)
			}
		}
		if err = parameters.err; err == nil {
			response.Header().Set("Content-Type", contentType)
			err = backup.StreamResponse(response, func(dst io.Writer) error {
				return n.Backups.WriteShard(request.Context(), dst, topology.ShardID(shard), present, upload)
			})
		}
		if err != nil {
			writeQueryError(response, err)
		}
	})
}
