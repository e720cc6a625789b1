package httpapi

import (
	"encoding/json"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/api/http1"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/query"
)

func newRefusal(body any, isLast bool) *http1.Refusal {
	text, _ := json.Marshal(body) // It accepts any strings.
	return http1.NewRefusal(append(text, '\n'), isLast)
}

// newRefuser refuses the excess of frequent requests before their headers are parsed, with the bodies that their handlers would send.
// All others are refused by their handlers.
func newRefuser(service *query.Service, writer *ingest.Writer) http1.Refuser {
	checks := map[string]func(bodyBytes int) *http1.Refusal{}
	for _, name := range []string{"readings", "latest", "gaps", "aggregate", "query", "query_range", "series", "labels"} {
		checks["/api/v1/"+name] = newQueryCheck(service)
	}
	for _, path := range []string{"/write", "/api/v2/write", "/api/v3/write_lp"} {
		checks[path] = newWriteCheck(writer, ingest.LineProtocol)
	}
	checks["/api/v1/write"] = newWriteCheck(writer, ingest.RemoteWrite)
	checks[binarywrite.Path] = newWriteCheck(writer, ingest.Binary)
	return func(path []byte, bodyBytes int) *http1.Refusal {
		if check := checks[string(path)]; check != nil {
			return check(bodyBytes)
		}
		return nil
	}
}

func newQueryCheck(service *query.Service) func(bodyBytes int) *http1.Refusal {
	refusal := newRefusal(describeError("unavailable", query.ErrQueueFull.Error()), false)
	return func(int) *http1.Refusal {
		if service.RefusesQuery() {
			return refusal
		}
		return nil
	}
}

func newWriteCheck(writer *ingest.Writer, protocol ingest.Protocol) func(bodyBytes int) *http1.Refusal {
	message := ingest.ErrQueueFull.Message
	body := writeErrorBody{Error: message, Code: writeFailures[ingest.Rejected].code, Message: message, Outcome: ingest.Rejected.String()}
	ordinary := newRefusal(body, false)
	congested := newRefusal(body, true)
	checkQueue := writer.NewQueueCheck(protocol)
	return func(bodyBytes int) *http1.Refusal {
		switch isRefused, isCongested := checkQueue(int64(bodyBytes)); {
		case !isRefused:
			return nil
		case isCongested:
			return congested
		}
		return ordinary
	}
}
