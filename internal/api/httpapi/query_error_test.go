package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query"
)

func TestTemporaryFailureOfAnEvaluationGets503(t *testing.T) {
	for cause, expected := range map[error]int{
		context.Canceled: http.StatusServiceUnavailable,
		fmt.Errorf("lookup: %w", context.DeadlineExceeded): http.StatusServiceUnavailable,
		query.ErrOverloaded:                  http.StatusServiceUnavailable,
		query.ErrUnavailable:                 http.StatusServiceUnavailable,
		errors.New("found duplicate series"): http.StatusUnprocessableEntity,
	} {
		response := httptest.NewRecorder()
		writeQueryError(response, &evaluationError{cause})
		if response.Code != expected {
			t.Errorf("%v: status %d, expected %d", cause, response.Code, expected)
		}
	}
}
