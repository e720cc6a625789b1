package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/retention"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
)

// deletionCountTimeout bounds how long a confirmed deletion waits for the count of what it removes.
const deletionCountTimeout = 10 * time.Second

func registerRetentionRoutes(routes *routeTable, service *retention.Service, queries *query.Service) {
	routes.addNative("GET /api/v1/retention", roleRead, []string{"match[]", "start", "end", "consistency"}, func(response http.ResponseWriter, request *http.Request) {
		if err := checkReadingsRetained(request, service, queries); err != nil {
			writeQueryError(response, err)
			return
		}
		status, err := restrictRetention(request.Context(), service.Describe(request.Context()), queries)
		writeResult(response, status, err)
	})
	routes.addMapChange("POST /api/v1/retention", []string{"readings", "rollups", "directions", "keep", "confirm"}, func(response http.ResponseWriter, request *http.Request) {
		parameters := newReadParameters(request)
		isConfirmed := parameters.parseConfirmation()
		change := retention.Change{
			Readings: parameters.parsePeriod("readings"), Rollups: parameters.parsePeriod("rollups"), Directions: parameters.parseDirections(),
			Keep: parameters.parseKeep(),
		}
		if parameters.err != nil {
			writeQueryError(response, parameters.err)
			return
		}
		status, err := service.Update(request.Context(), change, isConfirmed)
		if err == nil && !status.Applied {
			status = service.AddKindsWithoutRollups(request.Context(), status)
		}
		writeResult(response, status, err)
	})
	routes.addNative("POST /api/v1/delete", roleAdmin, []string{"match[]", "start", "end", "nonce", "confirm"}, func(response http.ResponseWriter, request *http.Request) {
		parameters := newReadParameters(request)
		isConfirmed := parameters.parseConfirmation()
		deletion, nonce := parameters.parseDeletion()
		if parameters.err == nil && (strings.HasPrefix(parameters.get("start"), "now") || strings.HasPrefix(parameters.get("end"), "now")) {
			parameters.err = service.ConfirmClock(request.Context(), parameters.now)
		}
		if parameters.err != nil {
			writeQueryError(response, parameters.err)
			return
		}
		result, err := runDeletion(request.Context(), service, deletion, nonce, isConfirmed)
		writeDeletionResult(response, result, err)
	})
	routes.addNative("POST /api/v1/delete/nonce", roleAdmin, []string{"match[]", "start", "end", "nonce"}, func(response http.ResponseWriter, request *http.Request) {
		parameters := newReadParameters(request)
		parameters.refuseEmptyValues()
		deletion, previous := parameters.parseDeletion()
		if parameters.err != nil {
			writeQueryError(response, parameters.err)
			return
		}
		nonce, err := service.IssueNonce(deletion, previous)
		writeDeletionResult(response, map[string]string{"nonce": nonce.String()}, err)
	})
}

// checkReadingsRetained fails if the request has selectors, and retention has removed readings of their series within its range.
func checkReadingsRetained(request *http.Request, service *retention.Service, queries *query.Service) error {
	parameters := newQueryParameters(request, queries)
	if !parameters.form.Has("match[]") && !parameters.form.Has("start") && !parameters.form.Has("end") {
		return parameters.err
	}
	read := parameters.parseRequest()
	switch {
	case parameters.err != nil:
		return parameters.err
	case read.Range.Min < service.WriteFloor():
		return fmt.Errorf("%w: retention has removed the readings before %s", query.ErrInvalid, time.Unix(0, service.WriteFloor()).UTC().Format(time.RFC3339))
	}
	floors, _ := service.LoadSettings()
	read.NeedsWholeRange = true // This node may have missed a rise of a floor.
	return queries.CheckReadingsRetained(request.Context(), read, floors)
}

func writeDeletionResult(response http.ResponseWriter, result any, err error) {
	switch {
	case errors.Is(err, retention.ErrStaleNonce):
		writeError(response, http.StatusPreconditionFailed, "stale_nonce", err.Error())
	case err != nil:
		writeQueryError(response, err)
	default:
		writeJSON(response, http.StatusOK, result)
	}
}

// deletionResult has the counts of the data that matched just before the deletion.
type deletionResult struct {
	*retention.Preview
	Applied bool   `json:"applied"`
	Warning string `json:"warning,omitempty"` // Why there are no counts.
}

// runDeletion applies a confirmed deletion even if counting fails: it may be what relieves an overloaded cluster.
func runDeletion(ctx context.Context, service *retention.Service, deletion retention.Deletion, nonce *retention.Nonce, isConfirmed bool) (deletionResult, error) {
	if !isConfirmed {
		preview, err := service.PreviewDeletion(ctx, deletion)
		return deletionResult{Preview: &preview}, err
	}
	countContext, cancel := context.WithTimeout(ctx, deletionCountTimeout)
	defer cancel()
	preview, countErr := service.PreviewDeletion(countContext, deletion)
	if ctx.Err() != nil { // A client that has left must not lose what it writes next.
		return deletionResult{}, ctx.Err()
	}
	isRepeated, err := service.Delete(ctx, deletion, nonce)
	if isRepeated {
		countErr = errors.New("an earlier copy of the request had already deleted some or all of it")
	}
	if countErr != nil {
		return deletionResult{Applied: true, Warning: "the deleted data could not be counted: " + countErr.Error()}, err
	}
	return deletionResult{Preview: &preview, Applied: true}, err
}

// parseDeletion refuses an edge outside the range of timestamps. A query takes that for no bound, but it is usually in another unit.
func (p *readParameters) parseDeletion() (deletion retention.Deletion, nonce *retention.Nonce) {
	for _, name := range []string{"start", "end"} {
		if edge, isGiven := p.parseTime(name); isGiven && !time.Unix(0, edge.UnixNano()).Equal(edge) {
			p.fail("%s %.50q is outside the years 1678 to 2262; a number means Unix seconds, and an omitted edge is unbounded", name, p.get(name))
		}
		// Programs may use small timestamps, and do not send a date without its day.
		if text := p.get(name); len(text) >= len("20060102") {
			if err := RefuseCompactDate(name, text, p.now); err != nil {
				p.fail("%v", err)
			}
		}
	}
	if p.form.Has("nonce") {
		var err error
		if nonce, err = retention.ParseNonce(p.get("nonce")); err != nil {
			p.fail("%v", err)
		}
	}
	text := url.Values{"match[]": p.form["match[]"], "start": p.form["start"], "end": p.form["end"]}.Encode()
	return retention.Deletion{Selectors: p.form["match[]"], Range: p.parseRequest().Range, Parameters: text}, nonce
}

// parseConfirmation returns the parameter confirm, after refuseEmptyValues.
func (p *readParameters) parseConfirmation() bool {
	p.refuseEmptyValues()
	return p.get("confirm") == "true"
}

// refuseEmptyValues fails for an empty parameter, because ignoring one could remove more data than was meant.
func (p *readParameters) refuseEmptyValues() {
	for name, values := range p.form {
		if slices.Contains(values, "") {
			p.fail("%s is empty, expected a value or no such parameter", name)
		}
	}
}

// parsePeriod returns nil if the parameter is missing.
func (p *readParameters) parsePeriod(name string) *retention.Period {
	if !p.form.Has(name) {
		return nil
	}
	var period retention.Period
	err := period.UnmarshalText([]byte(p.get(name)))
	if err == nil {
		err = period.CheckWholeDays()
	}
	if err != nil {
		p.fail("%s: %v", name, err)
	}
	return &period
}

// parseDirections returns nil if the parameter is missing. The sole value "none" declares no selector.
func (p *readParameters) parseDirections() *store.Directions {
	selectors, isPresent := p.form["directions"]
	if !isPresent {
		return nil
	}
	if slices.Equal(selectors, []string{"none"}) {
		selectors = nil
	}
	directions, err := store.NewDirections(selectors)
	if err != nil {
		p.fail("directions: %v", err)
	}
	return &directions
}

// parseKeep returns nil if the parameter is missing. The sole value "none" keeps no series.
func (p *readParameters) parseKeep() *[]string {
	selectors, isPresent := p.form["keep"]
	switch {
	case !isPresent:
		return nil
	case slices.Equal(selectors, []string{"none"}):
		return new([]string)
	case slices.Contains(selectors, "none"):
		p.fail(`keep is none beside other selectors; for a field of that name, use {__name__="none"}`)
	}
	if _, err := keep.ParseSelectors(selectors); err != nil {
		p.fail("keep: %v", err)
	}
	return new(slices.Compact(slices.Sorted(slices.Values(selectors))))
}
