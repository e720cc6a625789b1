package query_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// RestrictRequest copies a request's selectors once for each selector of the scope that it cannot merge, and refuses a product above 4 MiB.
func TestKnownIssueLargeQueryWithUnmergeableScopeIsRefused(t *testing.T) {
	var selectors []string
	for index := range 100 {
		selectors = append(selectors, fmt.Sprintf(`{farm="f%d",turbine="t%d"}`, index, index))
	}
	ctx := scope.NewContext(t.Context(), scope.New(makeRequest(t, selectors...).Selectors))
	_, err := query.RestrictRequest(ctx, makeRequest(t, `power{turbine="`+strings.Repeat("t", 50_000)+`"}`))
	knownissue.ExpectFailure(t, err)
}
