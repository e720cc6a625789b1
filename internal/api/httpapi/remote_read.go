package httpapi

import (
	"net/http"

	"github.com/juniper-grid/sensorlog/internal/api/promapi"
	"github.com/juniper-grid/sensorlog/internal/query"
)

// serveRemoteRead does not use serveAnswer: the request is not a form, and the protocol has its own compression.
func (a prometheusAPI) serveRemoteRead(response http.ResponseWriter, request *http.Request, ticket *query.Ticket) {
	read, err := promapi.DecodeRemoteRead(request.Body, ticket)
	if err != nil {
		writeQueryError(response, err)
		return
	}
	parameters := &prometheusParameters{newReadParameters(request)}
	options := parameters.parseOptions()
	if parameters.err != nil {
		writeQueryError(response, parameters.err)
		return
	}
	answer := &answerStream{response: response, request: request, contentType: "application/x-protobuf", contentEncoding: "snappy"}
	defer answer.spool.Close()
	if read.IsChunked {
		answer.contentType, answer.contentEncoding = "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse", ""
	}
	sink := func(data []byte, isLast bool) error { return answer.writePiece(data, query.PieceFlags{IsLast: isLast}) }
	if err := read.Execute(request.Context(), a.service, ticket, options, sink); err != nil {
		answer.fail(err)
	}
}
