package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

const (
	// minAbortedWait is how long a request may wait for its client even while memory is short.
	minAbortedWait = 2 * time.Second
	// pressureCheckInterval lets the aborted requests release their memory before more follow.
	pressureCheckInterval = 500 * time.Millisecond
	// maxFormBytes bounds the body of every request that is not a write. It is the limit of http.Request.ParseForm.
	maxFormBytes = 10 << 20
	// formCopyFactor is the memory per byte of a form, as received and as parsed.
	formCopyFactor = 4
	// The first formChunkBytes are part of the connection's memory, so queries cannot keep out a panel or an administrator.
	formChunkBytes = 8 << 10
)

// slowClients lists the requests that hold memory of one class while they wait for their client to send or to receive.
// Once half of the class is in use, new requests abort the longest waits, so that slow clients cannot keep others out.
type slowClients struct {
	budget *memory.Budget
	class  memory.Class

	mutex     sync.Mutex
	waits     map[*clientWait]struct{}
	nextCheck time.Time
}

// clientWait is one upload, or one write of an answer.
type clientWait struct {
	start time.Time
	abort func()
}

func newSlowClients(budget *memory.Budget, class memory.Class) *slowClients {
	return &slowClients{budget: budget, class: class, waits: map[*clientWait]struct{}{}}
}

func (s *slowClients) beginWait(wait *clientWait) {
	wait.start = time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waits[wait] = struct{}{}
}

func (s *slowClients) endWait(wait *clientWait) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.waits, wait)
}

// abortIfMemoryIsShort aborts the older half of the long waits. A single one, such as a large upload, is never aborted.
func (s *slowClients) abortIfMemoryIsShort() {
	if s.budget.UsedBytes(s.class) < s.budget.LimitBytes(s.class)/2 {
		return
	}
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Before(s.nextCheck) {
		return
	}
	s.nextCheck = now.Add(pressureCheckInterval)
	waits := slices.DeleteFunc(slices.Collect(maps.Keys(s.waits)), func(wait *clientWait) bool { return now.Sub(wait.start) < minAbortedWait })
	slices.SortFunc(waits, func(a, b *clientWait) int { return a.start.Compare(b.start) })
	for _, wait := range waits[:len(waits)/2] {
		wait.abort()
		delete(s.waits, wait)
	}
}

// trackUpload gives the request a body with timeouts, which counts as a wait until its end or until endWait.
func (s *slowClients) trackUpload(response http.ResponseWriter, request *http.Request) *uploadReader {
	reader := newUploadReader(response, request.Body, uploadStallTimeout)
	reader.owner = s
	reader.wait.abort = reader.abort
	s.beginWait(&reader.wait)
	request.Body = reader
	return reader
}

// guardWrite wraps the handler of a write route.
func (s *slowClients) guardWrite(handler http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		s.abortIfMemoryIsShort()
		defer s.trackUpload(response, request).endWait()
		handler(response, request)
	}
}

// guardRead wraps the handler of any other route. It receives and charges the body before the handler runs.
func (s *slowClients) guardRead(handler http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		s.abortIfMemoryIsShort()
		if request.ContentLength != 0 {
			reserved := s.budget.NewReservation(s.class)
			defer reserved.Release()
			if err := s.receiveForm(response, request, &reserved); err != nil {
				if !sendBodyRefusal(response, request) {
					writeQueryError(response, err)
				}
				return
			}
		}
		handler(&trackedResponse{ResponseWriter: response, owner: s}, request)
	}
}

func (s *slowClients) receiveForm(response http.ResponseWriter, request *http.Request, reserved *memory.Reservation) error {
	reader := s.trackUpload(response, request)
	defer reader.endWait()
	var form bytes.Buffer
	for {
		chunkBytes := int64(max(formChunkBytes, form.Len()/4))
		if form.Len() > 0 {
			if err := reserved.Grow(formCopyFactor * chunkBytes); err != nil {
				return fmt.Errorf("%w: %w", query.ErrOverloaded, err)
			}
		}
		_, err := io.CopyN(&form, reader, chunkBytes)
		switch {
		case form.Len() > maxFormBytes:
			return fmt.Errorf("%w: the request body exceeds the limit of %d bytes", query.ErrInvalid, maxFormBytes)
		case errors.Is(err, io.EOF):
			request.Body = io.NopCloser(&form)
			// net/http takes an expired read deadline for a disconnect. Only a test recorder or a closed connection refuses this.
			_ = reader.controller.SetReadDeadline(time.Time{})
			return nil
		case err != nil:
			return fmt.Errorf("the request body is incomplete: %w", err)
		}
	}
}

// trackedResponse counts each write as a wait.
type trackedResponse struct {
	http.ResponseWriter
	owner *slowClients
	wait  clientWait
}

func (r *trackedResponse) Write(data []byte) (int, error) {
	if r.wait.abort == nil {
		r.wait.abort = func() { _ = http.NewResponseController(r.ResponseWriter).SetWriteDeadline(time.Unix(1, 0)) } // It fails only once closed.
	}
	r.owner.beginWait(&r.wait)
	defer r.owner.endWait(&r.wait)
	return r.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (r *trackedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }
