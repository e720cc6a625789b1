package httpapi

import (
	"net/http"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/retention"
)

var confirmations = map[string]bool{"": false, "false": false, "true": true}

func registerRetentionRoutes(routes *routeTable, service *retention.Service) {
	routes.add("GET /api/v1/retention", roleRead, func(response http.ResponseWriter, request *http.Request) {
		writeJSON(response, http.StatusOK, service.Describe(request.Context()))
	})
	routes.add("POST /api/v1/retention", roleAdmin, func(response http.ResponseWriter, request *http.Request) {
		parameters := newReadParameters(request)
		isConfirmed := parameters.parseConfirmation("readings", "rollups")
		readings, rollups := parameters.parsePeriod("readings"), parameters.parsePeriod("rollups")
		if parameters.err != nil {
			writeQueryError(response, parameters.err)
			return
		}
		status, err := service.Update(request.Context(), readings, rollups, isConfirmed)
		writeResult(response, status, err)
	})
	routes.add("POST /api/v1/delete", roleAdmin, func(response http.ResponseWriter, request *http.Request) {
		parameters := newReadParameters(request)
		isConfirmed := parameters.parseConfirmation("match[]", "start", "end")
		deletion := retention.Deletion{Selectors: parameters.form["match[]"], Range: parameters.parseRequest().Range}
		var result struct {
			*retention.Preview
			Applied bool `json:"applied"`
		}
		err := parameters.err
		if err == nil && isConfirmed {
			result.Applied, err = true, service.Delete(deletion)
		} else if err == nil {
			result.Preview = &retention.Preview{}
			*result.Preview, err = service.PreviewDeletion(request.Context(), deletion)
		}
		if err != nil {
			writeQueryError(response, err)
			return
		}
		writeJSON(response, http.StatusOK, result)
	})
}

// parseConfirmation returns the parameter confirm. It refuses unknown, empty and
// repeated parameters, because ignoring one could remove more data than was meant.
func (p *readParameters) parseConfirmation(otherNames ...string) bool {
	for name, values := range p.form {
		switch {
		case name != "confirm" && !slices.Contains(otherNames, name):
			p.fail("parameter %.50q is unknown, expected confirm or one of %q", name, otherNames)
		case slices.Contains(values, ""):
			p.fail("%s is empty, expected a value or no such parameter", name)
		case len(values) > 1 && name != "match[]":
			p.fail("%s occurs %d times, expected once", name, len(values))
		}
	}
	return parseChoice(p, "confirm", confirmations, "true or false")
}

// parsePeriod returns nil if the parameter is missing.
func (p *readParameters) parsePeriod(name string) *retention.Period {
	if !p.form.Has(name) {
		return nil
	}
	var period retention.Period
	if err := period.UnmarshalText([]byte(p.get(name))); err != nil {
		p.fail("%s: %v", name, err)
	}
	return &period
}
