package httpapi

import (
	"errors"
	"fmt"
	"mime"
	"net/http"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/query"
)

var (
	// credentialParameters carry a token in the form of InfluxDB 1, on any route.
	credentialParameters = []string{"u", "p"}
	// listParameters may be repeated.
	listParameters = []string{"match[]", "directions", "keep", "functions", "group_by", "where", "process_id"}
)

// addNative adds a route of the native API, which refuses all parameters but the named ones. The routes
// of InfluxDB and Prometheus use add, because their clients send parameters that do not concern this server.
func (table *routeTable) addNative(pattern string, required role, parameterNames []string, handler http.HandlerFunc) {
	table.add(pattern, required, func(response http.ResponseWriter, request *http.Request) {
		if err := checkParameters(request, parameterNames); err != nil {
			writeQueryError(response, fmt.Errorf("%w: %w", query.ErrInvalid, err))
			return
		}
		serveAudited(response, request, handler)
	})
}

// checkParameters parses the form of request, and reports whatever a handler of the named parameters would ignore.
func checkParameters(request *http.Request, names []string) error {
	if request.ContentLength != 0 || request.Method == http.MethodPost {
		mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")) // An invalid type is not that of a form.
		switch isForm := request.Method == http.MethodPost && mediaType == "application/x-www-form-urlencoded"; {
		case isForm && mayHaveUnframedBody(request):
			return errors.New(unframedBodyMessage)
		case !isForm && request.ContentLength != 0:
			return fmt.Errorf("the request is a %s with a body of type %.50q, expected parameters in the URL, or a POST of application/x-www-form-urlencoded",
				request.Method, mediaType)
		}
	}
	if err := request.ParseForm(); err != nil {
		return err
	}
	for name, values := range request.Form {
		switch {
		case slices.Contains(credentialParameters, name):
		case len(names) == 0:
			return fmt.Errorf("parameter %.50q is unknown, expected none", name)
		case !slices.Contains(names, name):
			return fmt.Errorf("parameter %.50q is unknown, expected one of %s", name, strings.Join(names, ", "))
		case len(values) > 1 && !slices.Contains(listParameters, name):
			return fmt.Errorf("%s occurs %d times, expected once", name, len(values))
		case name == "confirm" && values[0] != "true" && values[0] != "false":
			return fmt.Errorf("confirm is %.50q, expected true or false", values[0])
		}
	}
	return nil
}
