package httpapi

import (
	"errors"
	"io"
	"net/http"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
)

// authorizedBody is a request body that checks the request's token again at its end, which may follow the header by
// minutes. If the token has been revoked meanwhile, Read returns a bodyRefusalError instead of io.EOF.
// Every handler reads the whole body before it acts.
type authorizedBody struct {
	io.ReadCloser
	access  *accessControl
	request *http.Request
	target  route
}

func (b *authorizedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if errors.Is(err, io.EOF) {
		if refusal := b.access.reauthorizeRequest(b.request, b.target); refusal != nil {
			return count, bodyRefusalError{refusal}
		}
	}
	return count, err
}

type bodyRefusalError struct{ refusal *accessRefusal }

func (e bodyRefusalError) Error() string { return e.refusal.message }

// reauthorizeRequest refuses an admitted request unless its token still grants target, with the same scope.
func (a *accessControl) reauthorizeRequest(request *http.Request, target route) *accessRefusal {
	permitted, refusal := a.authorizeRequest(request, target)
	if refusal == nil && permitted.Key() != scope.FromContext(request.Context()).Key() {
		return &accessRefusal{http.StatusServiceUnavailable, "unavailable", "the scope of the token has changed since the request"}
	}
	return refusal
}

// sendBodyRefusal answers and returns true if the authorizedBody behind the request's uploadReader has refused it.
func sendBodyRefusal(response http.ResponseWriter, request *http.Request) (isRefused bool) {
	reader, isUpload := request.Body.(*uploadReader)
	if !isUpload {
		return false
	}
	failure, isRefused := errors.AsType[bodyRefusalError](reader.err)
	if isRefused {
		sendRefusal(response, request, failure.refusal)
	}
	return isRefused
}
