package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/format"
)

const (
	changesPath = "/api/v1/changes"
	// subscriberBufferBytes is the memory of a subscription between its rounds.
	subscriberBufferBytes, arrowSubscriberBufferBytes = 512 << 10, 1280 << 10
)

var (
	changesParameters    = []string{"match[]", "cursor", "follow", "step", "offset", "time_zone", "max_gap", "end_field", "format", "precision"}
	booleanChoices       = map[string]bool{"": false, "false": false, "true": true}
	changesTypesByFormat = map[string]string{
		"": format.ChangesContentType, "json": format.ChangesContentType, "arrow": format.ArrowContentType, format.CompactName: changepage.ContentType,
	}

	errNodeStopping = fmt.Errorf("%w: the node is stopping; continue from the last cursor on another one", query.ErrUnavailable)
)

// changesHandler serves the change feed.
type changesHandler struct {
	service   *query.Service
	clusterID string
	// stopping ends once the node stops. A subscription would otherwise delay that.
	stopping context.Context
	access   *accessControl
}

func registerChangesRoutes(routes *routeTable, handler *changesHandler) {
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		routes.addNative(method+" "+changesPath, roleRead, changesParameters, admitQuery(handler.service, handler.serveChanges))
	}
}

func (h *changesHandler) serveChanges(response http.ResponseWriter, request *http.Request, ticket *query.Ticket) {
	answer := &changesAnswer{answerStream: answerStream{response: response, request: request}}
	defer answer.spool.Close()
	subscription, err := h.parseSubscription(answer, ticket)
	if err != nil {
		writeQueryError(response, err)
		return
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	defer context.AfterFunc(h.stopping, func() { cancel(errNodeStopping) })()
	err = h.service.Changes(ctx, subscription, func(page []byte, isCursor bool) error {
		if err := h.checkAccess(request); err != nil {
			return err
		}
		return answer.writePage(page, isCursor)
	})
	if err == nil && answer.writer != nil {
		err = answer.writer.Finish()
	}
	if err == nil {
		err = answer.writePiece(nil, query.PieceFlags{IsLast: true})
	}
	if err == nil {
		return
	}
	if answer.hasStarted {
		var last changepage.Encoder
		last.AppendError(err.Error())
		if answer.writePage(last.TakePage(), true) != nil || errors.Is(err, errNodeStopping) {
			panic(http.ErrAbortHandler) // Subscribers come and go, so this is not worth a line in the log.
		}
	} else if errors.Is(err, query.ErrCursorGone) {
		writeError(response, http.StatusGone, "gone", err.Error())
		return
	}
	answer.fail(err)
}

// checkAccess runs between the snapshot of a page and its sending. An answer can last for months,
// in which its token may be revoked or expire, or the cluster may get its first one.
func (h *changesHandler) checkAccess(request *http.Request) error {
	if refusal := h.access.reauthorizeRequest(request, route{pattern: request.Pattern, role: roleRead}); refusal != nil {
		return errors.New(refusal.message)
	}
	return nil
}

// parseSubscription also selects the format of answer.
func (h *changesHandler) parseSubscription(answer *changesAnswer, ticket *query.Ticket) (query.Subscription, error) {
	parameters := newReadParameters(answer.request)
	if err := parameters.preparePatterns(ticket); err != nil {
		return query.Subscription{}, err
	}
	subscription := query.Subscription{
		Selectors: parameters.parseRequest().Selectors, Cursor: parameters.get("cursor"), ClusterID: h.clusterID,
		Follows: parseChoice(parameters, "follow", booleanChoices, "true or false"), Bucketing: parameters.parseBucketing(),
		MaxGap: int64(parameters.parseDuration("max_gap")), EndField: parameters.get("end_field"),
	}
	answer.isEndless = subscription.Follows
	precision := parameters.parsePrecision()
	answer.contentType = parseChoice(parameters, "format", changesTypesByFormat, "json, arrow or compact")
	bufferBytes := subscriberBufferBytes
	switch {
	case parameters.err != nil:
	case answer.contentType == format.ChangesContentType:
		answer.writer = format.NewChangePrinter(precision, answer.writeBytes)
	case answer.contentType == format.ArrowContentType:
		answer.writer, bufferBytes = format.NewChangeArrowWriter(precision, answer.writeBytes), arrowSubscriberBufferBytes
	case precision != 1:
		parameters.fail("precision is %.50q, but format=compact always has nanoseconds", parameters.get("precision"))
	}
	if subscription.Cursor == "" {
		parameters.fail("cursor is missing, expected %s, %s for all stored data first, or the cursor of an earlier answer", query.CursorNow, query.CursorSnapshot)
	}
	if parameters.err != nil {
		return subscription, parameters.err
	}
	return subscription, ticket.ChargeSubscription(bufferBytes)
}

// changesAnswer is the body of a subscription.
type changesAnswer struct {
	answerStream
	isEndless bool
	writer    format.ChangeWriter // Nil for format=compact.
	frame     []byte
}

func (a *changesAnswer) writePage(page []byte, mustFlush bool) (err error) {
	if a.writer != nil {
		err = a.writer.WritePage(page)
	} else {
		a.frame = changepage.AppendFramedPage(a.frame[:0], page)
		err = a.writeBytes(a.frame)
	}
	if err != nil || !mustFlush || !a.hasStarted {
		return err
	}
	return http.NewResponseController(a.response).Flush()
}

// writeBytes does not spool an endless answer for HTTP/1.0, since no client can take a part of it for the whole.
func (a *changesAnswer) writeBytes(data []byte) error {
	if !a.isEndless {
		return a.writePiece(data, query.PieceFlags{})
	}
	if !a.hasStarted {
		a.response.Header().Set("X-Accel-Buffering", "no") // nginx would otherwise hold the events back.
	}
	_, err := a.Write(data)
	return err
}
