package influxapi

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// markTags finds no series with that tag, and then asks every shard whether the name is a field.
func TestKnownIssueShowWithoutAMatchNeedsEveryShard(t *testing.T) {
	var plansAllTurbines atomic.Bool
	f := newFixture(t, querytest.Options{WrapRouter: func(base query.Router) query.Router { return recordingRouter{base, &plansAllTurbines} }})
	f.writeReading("a", "v", 1, row.IntValue(1))
	checkPlan := func(turbine string) error {
		plansAllTurbines.Store(false)
		text := fmt.Sprintf("SHOW SERIES WHERE turbine = '%s'", turbine)
		if _, err := f.execute(t, Request{Text: text}, Format{}); err != nil {
			t.Fatal(err)
		}
		if plansAllTurbines.Load() {
			return fmt.Errorf("%s has planned all turbines, expected only the named one", text)
		}
		return nil
	}
	if err := checkPlan("a"); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, checkPlan("unknown"))
}
