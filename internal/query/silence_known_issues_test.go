package query_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// The last reading of both series is an expired string within the period. decideMissingFields takes a series with any number for numeric.
func TestKnownIssueSilentSeriesIncludeOneWhoseLastStringHasExpired(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	key := querytest.MakeKey("turbine", "t0")
	cluster.Write(key, origin, row.NamedField{Name: "mixed", Value: row.IntValue(1)})
	for _, name := range []string{"text", "mixed"} {
		cluster.Write(key, origin+2*day, row.NamedField{Name: name, Value: row.StringValue([]byte("run"))})
	}
	checkNotSilent := func(name string) error {
		request, actual := makeRequest(t, name), map[string][]string{}
		request.Range.Max = origin + 4*day
		if err := cluster.Services[0].Silent(t.Context(), request, origin+day, collectLatest(t, actual)); err != nil && !strings.Contains(err.Error(), "so it is unknown whether") {
			t.Fatal(err)
		}
		if len(actual) > 0 {
			return fmt.Errorf("the silent series are %v, expected none or a refusal", actual)
		}
		return nil
	}
	if err := checkNotSilent("mixed"); err != nil {
		t.Fatal(err)
	}
	cluster.Compact()
	cluster.ApplyEverywhere(store.EncodeRetention(origin+3*day, origin))
	if err := checkNotSilent("text"); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, checkNotSilent("mixed"))
}
