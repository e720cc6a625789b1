package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var selectorParser = parser.NewParser(parser.Options{})

// ParseSelectors parses Prometheus series selectors.
func ParseSelectors(texts []string) ([][]*labels.Matcher, error) {
	totalBytes := 0
	for _, text := range texts {
		totalBytes += len(text)
	}
	if len(texts) > MaxSelectors || totalBytes > MaxSelectorBytes {
		return nil, fmt.Errorf("%w: %d selectors of %d bytes exceed the limit of %d selectors and %d bytes",
			ErrInvalid, len(texts), totalBytes, MaxSelectors, MaxSelectorBytes)
	}
	selectors := make([][]*labels.Matcher, len(texts))
	var patterns RegexpMeter
	for index, text := range texts {
		selectors[index] = parsePlainSelector(text)
		if selectors[index] != nil {
			continue
		}
		if err := patterns.AddExpression(text); err != nil {
			return nil, err
		}
		matchers, err := selectorParser.ParseMetricSelector(text)
		if err != nil {
			return nil, fmt.Errorf("%w: selector %.200q: %w", ErrInvalid, text, err)
		}
		selectors[index] = matchers
	}
	return selectors, nil
}

// parsePlainSelector parses the selectors that dashboards send, at a tenth of the cost of Prometheus's parser:
// {name="value",...} without spaces, escapes or regular expressions. It returns nil for any other text.
func parsePlainSelector(text string) []*labels.Matcher {
	name, rest := cutIdentifier(text)
	rest, isOpened := strings.CutPrefix(rest, "{")
	if !isOpened || name != "" && !isPlainMetricName(name) {
		return nil
	}
	stored := make([]labels.Matcher, 0, strings.Count(rest, "=")+1)
	for isClosed := false; !isClosed; {
		var label, value string
		var isFound bool
		label, rest = cutIdentifier(rest)
		rest, isFound = strings.CutPrefix(rest, `="`)
		if label == "" || !isFound {
			return nil
		}
		value, rest, isFound = strings.Cut(rest, `"`)
		if !isFound || strings.ContainsFunc(value, func(character rune) bool { return character < ' ' || character > '~' || character == '\\' }) {
			return nil
		}
		stored = append(stored, labels.Matcher{Type: labels.MatchEqual, Name: label, Value: value})
		isClosed = rest == "}"
		rest, isFound = strings.CutPrefix(rest, ",")
		if !isClosed && !isFound {
			return nil
		}
	}
	if name != "" {
		stored = append(stored, labels.Matcher{Type: labels.MatchEqual, Name: row.FieldLabel, Value: name})
	}
	matchers := make([]*labels.Matcher, len(stored))
	for index := range stored {
		matchers[index] = &stored[index]
	}
	return matchers
}

// isPlainMetricName excludes the keywords of PromQL, some of which are not valid there.
func isPlainMetricName(name string) bool {
	return !slices.ContainsFunc(keywords, func(keyword string) bool { return strings.EqualFold(keyword, name) })
}

var keywords = parser.Keywords()

// cutIdentifier splits off the leading letters, digits and underscores, unless text starts with a digit.
func cutIdentifier(text string) (identifier, rest string) {
	end := 0
	for ; end < len(text); end++ {
		character := text[end]
		if (character|0x20)-'a' >= 26 && character != '_' && (end == 0 || character-'0' >= 10) {
			break
		}
	}
	return text[:end], text[end:]
}
