package promapi

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// TestExpiredReadingsNeverGivePartialAnswer requires the answer of the engine on all readings, or a refusal.
func TestExpiredReadingsNeverGivePartialAnswer(t *testing.T) {
	f := newFixture(t, 1)
	f.buildModel()
	f.cluster.ApplyEverywhere(store.EncodeRetention(f.origin.Add(3*day).UnixNano(), math.MinInt64))
	f.cluster.Compact()
	engine := NewEngine(f.cluster.Services[0])
	for _, expression := range []string{
		`increase(speed[3d])`, `sum(rate(speed[3d]))`, `quantile_over_time(0.5, speed[3d])`, `first_over_time(speed[3d])`,
		`avg_over_time(speed[3d:1h])`, `avg_over_time(speed[3d:1h] @ end())`, `max_over_time(rate(speed[1h])[3d:1h])`,
		`speed[3d]`, `speed offset 2d`, `avg(speed offset 2d)`, `absent_over_time(speed[1d] offset 2d)`,
		`double_exponential_smoothing(speed[3d], 0.5, 0.5)`,
	} {
		for _, step := range []time.Duration{0, time.Hour} {
			if step > 0 && expression == `speed[3d]` {
				continue
			}
			start := f.origin.Add(4 * day)
			request := Request{Expression: expression, Start: start, End: start.Add(2 * time.Hour), Step: step, AcceptsSourceVector: true}
			if !errors.Is(executeRequest(t, engine, request).Err, query.ErrInvalid) {
				request.AcceptsSourceVector = false
				f.compareRequest(t, request)
			}
		}
	}
	if f.compareRequest(t, Request{Expression: `increase(speed[1d])`, Start: f.origin.Add(4 * day)}) == 0 {
		t.Error("a window above the readings floor has no points")
	}
}
