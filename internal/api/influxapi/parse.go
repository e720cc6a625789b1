package influxapi

import (
	"encoding/json"
	"strings"

	"github.com/influxdata/influxql"

	"github.com/juniper-grid/sensorlog/internal/query"
)

// The limits of a query. They bound the recursion of the parser, and the library's rewrites, which take quadratic time.
const (
	MaxQueryBytes       = 256 << 10
	maxParenthesisCount = 5000
	maxNodeCount        = 10_000
	maxSubqueryDepth    = 8
	// syntaxBytesPerByte estimates the memory of the syntax tree and its compiled form, for each byte of the text.
	syntaxBytesPerByte = 64
)

func parseStatements(ticket *query.Ticket, request Request) (influxql.Statements, error) {
	sizeBytes := len(request.Text) + len(request.Parameters)
	if count := strings.Count(request.Text, "("); sizeBytes > MaxQueryBytes || count > maxParenthesisCount {
		return nil, newInvalidError("the query has %d bytes and %d pairs of parentheses, expected at most %d and %d", sizeBytes, count, MaxQueryBytes, maxParenthesisCount)
	}
	var parameters map[string]any
	if request.Parameters != "" {
		decoder := json.NewDecoder(strings.NewReader(request.Parameters))
		decoder.UseNumber()
		if err := decoder.Decode(&parameters); err != nil {
			return nil, newInvalidError("error parsing query parameters: %v", err)
		}
	}
	patternBytes, err := measurePatterns(request.Text, parameters)
	if err == nil {
		err = ticket.ChargeBuffers(patternBytes + sizeBytes*syntaxBytesPerByte + 2*pieceBytes)
	}
	if err != nil {
		return nil, err
	}
	parser := influxql.NewParser(strings.NewReader(request.Text))
	parser.SetParams(parameters)
	parsed, err := parser.ParseQuery()
	if err != nil {
		return nil, newInvalidError("error parsing query: %.500v", err)
	}
	nodeCount := 0
	influxql.WalkFunc(parsed, func(influxql.Node) { nodeCount++ })
	if nodeCount > maxNodeCount {
		return nil, newInvalidError("the query has %d terms, expected at most %d; list tag values in a regular expression", nodeCount, maxNodeCount)
	}
	return parsed.Statements, nil
}

// measurePatterns returns the memory of compiling the regular expressions of a query, or an error if they are too large.
// Only the parser, which compiles them, can tell them from divisions, so all text between two slashes counts.
func measurePatterns(text string, parameters map[string]any) (int, error) {
	var meter query.RegexpMeter
	segments := strings.Split(strings.ReplaceAll(text, `\/`, "_"), "/")
	patterns := segments[1:max(1, len(segments)-1)]
	for name, parameter := range parameters {
		if bound, isRegex := influxql.BindValue(parameter).(influxql.RegexValue); isRegex {
			for range strings.Count(text, name) {
				if err := meter.AddPattern(string(bound)); err != nil {
					return 0, err
				}
			}
		}
	}
	for _, pattern := range patterns {
		if err := meter.AddPattern(pattern); err != nil {
			return 0, err
		}
	}
	return meter.MemoryBytes(), nil
}
