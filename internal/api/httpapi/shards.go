package httpapi

import (
	"fmt"
	"net/http"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/cluster/mapupdate"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
)

func registerShardRoutes(routes *routeTable, agent *metadata.Agent) {
	routes.addMapChange("POST /api/v1/shards", []string{"count", "from"}, func(response http.ResponseWriter, request *http.Request) {
		count, countErr := strconv.Atoi(request.FormValue("count"))
		previousCount, previousErr := strconv.Atoi(request.FormValue("from"))
		if countErr != nil || previousErr != nil || count < 1 {
			writeError(response, http.StatusBadRequest, "invalid", fmt.Sprintf(
				"count is %.50q and from is %.50q, expected the number of shards to add, at least 1, and the present number", request.FormValue("count"), request.FormValue("from")))
			return
		}
		err := agent.Updates.AddShards(request.Context(), mapupdate.ShardAddition{Count: count, PreviousCount: previousCount})
		writeResult(response, map[string]any{"shard_count": previousCount + count, "map_version": agent.Map().Version}, err)
	})
}
