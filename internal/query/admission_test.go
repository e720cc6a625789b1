package query

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

func TestQueuedEvaluationIsRefusedAfterThirtySeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &Service{budget: resources.NewBudget(admission.NewQueue(4), memory.NewBudget(64<<20))}
		finished := make(chan error)
		go func() { finished <- service.RunEvaluation(t.Context(), func() { time.Sleep(time.Hour) }) }()
		synctest.Wait()
		start := time.Now()
		err := service.RunEvaluation(t.Context(), func() {})
		if waited := time.Since(start); !errors.Is(err, plan.ErrOverloaded) || waited != 30*time.Second {
			t.Errorf("error = %v after %v, expected %v after 30 s", err, waited, plan.ErrOverloaded)
		}
		if err := <-finished; err != nil {
			t.Error(err)
		}
	})
}
