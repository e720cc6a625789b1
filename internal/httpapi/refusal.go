package httpapi

import (
	"bytes"
	"encoding/json"

	"github.com/juniper-grid/sensorlog/internal/http1"
	"github.com/juniper-grid/sensorlog/internal/query"
)

// isQueryPath reports whether path is that of a frequent query. All others are refused by their handlers.
func isQueryPath(path []byte) bool {
	name, isAPI := bytes.CutPrefix(path, []byte("/api/v1/"))
	switch string(name) {
	case "readings", "latest", "gaps", "aggregate", "query", "query_range", "series", "labels":
		return isAPI
	}
	return false
}

// newQueryRefuser refuses the excess of queries before their headers are parsed, with the body that admitQuery would send.
func newQueryRefuser(service *query.Service) http1.Refuser {
	body, _ := json.Marshal(describeError("unavailable", query.ErrQueueFull.Error())) // It accepts any strings.
	response := http1.FormatRefusal(append(body, '\n'))
	return func(path []byte) []byte {
		if isQueryPath(path) && service.CheckQueue() != nil {
			return response
		}
		return nil
	}
}
