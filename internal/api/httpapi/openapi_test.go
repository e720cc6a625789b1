package httpapi

import (
	"encoding/json"
	"fmt"
	"mime"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
)

type documentedOperation struct {
	*openapi3.Operation
	path  *openapi3.PathItem
	roles []string
}

// formatOperationKey converts a pattern of http.ServeMux to "METHOD path" as in the OpenAPI description.
func formatOperationKey(pattern string) string {
	if strings.HasSuffix(pattern, "/") {
		return pattern + "{name}"
	}
	return strings.TrimSuffix(pattern, "{$}")
}

func loadDocumentedOperations(t *testing.T) map[string]documentedOperation {
	document, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	if err == nil {
		err = document.Validate(t.Context())
	}
	if err != nil {
		t.Fatalf("docs/openapi.yaml: %v", err)
	}
	operations := map[string]documentedOperation{}
	for name, path := range document.Paths.Map() {
		for method, operation := range path.Operations() {
			documented := documentedOperation{Operation: operation, path: path}
			roles, _ := operation.Extensions["x-roles"].([]any)
			for _, role := range roles {
				documented.roles = append(documented.roles, fmt.Sprint(role))
			}
			operations[method+" "+name] = documented
		}
	}
	return operations
}

func TestResponsesMatchTheOpenAPIDescription(t *testing.T) {
	operations, mux := loadDocumentedOperations(t), http.NewServeMux()
	for _, route := range (&Server{node: startSingleNode(t)}).buildRoutes().routes {
		mux.Handle(route.pattern, route.handler)
	}
	const lines = "turbine power=1.5,state=\"run\" 1\nturbine power=2.5 900\n"
	for _, test := range []struct {
		call, body string
		status     int
	}{
		{"POST /api/v1/tokens?roles=admin&description=operator", "", http.StatusOK},
		{"POST /api/v1/tokens?roles=root", "", http.StatusBadRequest},
		{"POST /api/v1/tokens?roles=read&sha256=" + strings.Repeat("a", 64), "", http.StatusOK},
		{"POST /api/v1/tokens?roles=read&sha256=slt_secret", "", http.StatusBadRequest},
		{"POST /api/v1/tokens?roles=read&precondition=cluster.0.0.request", "", http.StatusBadRequest},
		{"POST /api/v1/tokens/1/rotate?overlap=1h", "", http.StatusConflict},
		{"GET /api/v1/tokens", "", http.StatusOK},
		{"GET /api/v1/rejected_lines", "", http.StatusOK},
		{"POST /write?db=wind&precision=s", lines + "invalid", http.StatusBadRequest},
		{"POST /api/v2/write?bucket=wind&precision=s", lines, http.StatusNoContent},
		{"GET /api/v1/rejected_lines", "", http.StatusOK},
		{"GET /api/v1/write_binary", "", http.StatusOK},
		{"GET /api/v1/readings?match[]=power&match[]=state&start=0&end=1000&consistency=follower", "", http.StatusOK},
		{"GET /api/v1/readings?match[]=power&format=csv", "", http.StatusOK},
		{"GET /api/v1/readings?match[]=power&format=line", "", http.StatusOK},
		{"GET /api/v1/readings?match[]=power&format=parquet", "", http.StatusOK},
		{"GET /api/v1/latest?match[]=power&silent_for=1h", "", http.StatusOK},
		{"GET /api/v1/aggregate?match[]=power&step=10m&functions=max,integral&max_gap=1m&group_by=", "", http.StatusOK},
		{"GET /api/v1/gaps?match[]=power&start=0&max_gap=1m", "", http.StatusOK},
		{"GET /api/v1/query?query=power&time=2", "", http.StatusOK},
		{"GET /api/v1/query?query=(", "", http.StatusBadRequest},
		{"POST /api/v1/read?consistency=follower&timeout=1m&max_series=9", "\x00", http.StatusOK},
		{"POST /api/v1/read", "\x02\x04\x10\x01", http.StatusOK}, // It accepts STREAMED_XOR_CHUNKS.
		{"POST /api/v1/read", "power", http.StatusBadRequest},
		{"GET /api/v1/label/_bucket/values", "", http.StatusOK},
		{"GET /api/v1/cluster", "", http.StatusOK},
		{"POST /api/v1/nodes/n1/drain", "", http.StatusConflict},
		{"GET /ready", "", http.StatusOK},
	} {
		method, target, _ := strings.Cut(test.call, " ")
		request, response := httptest.NewRequest(method, target, strings.NewReader(test.body)), httptest.NewRecorder()
		mux.ServeHTTP(response, request)
		if response.Code != test.status {
			t.Errorf("%s: status %d, expected %d: %s", test.call, response.Code, test.status, response.Body)
		} else if err := operations[formatOperationKey(request.Pattern)].checkExchange(request, response); err != nil {
			t.Errorf("%s: %v", test.call, err)
		}
	}
}

func (o documentedOperation) checkExchange(request *http.Request, response *httptest.ResponseRecorder) error {
	for name := range request.URL.Query() {
		if o.Parameters.GetByInAndName("query", name) == nil && o.path.Parameters.GetByInAndName("query", name) == nil {
			return fmt.Errorf("parameter %s is not documented", name)
		}
	}
	documented := o.Responses.Status(response.Code)
	if documented == nil && response.Code >= http.StatusBadRequest {
		documented = o.Responses.Default()
	}
	if documented == nil {
		return fmt.Errorf("status %d is not documented", response.Code)
	}
	if response.Body.Len() == 0 && len(documented.Value.Content) == 0 {
		return nil
	}
	mediaType, _, _ := mime.ParseMediaType(response.Header().Get("Content-Type"))
	content := documented.Value.Content.Get(mediaType)
	if content == nil {
		return fmt.Errorf("media type %q is not documented", mediaType)
	}
	if content.Schema == nil {
		return nil
	}
	var body any
	if err := json.Unmarshal(response.Body.Bytes(), &body); err != nil {
		return err
	}
	return content.Schema.Value.VisitJSON(body)
}
