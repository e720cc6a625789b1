package plan

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"

	"github.com/prometheus/prometheus/util/strutil"
)

// Compiling a regular expression cannot be interrupted, and a few bytes can expand to megabytes. So patterns
// are measured first, in units of one literal character, with their counted repetitions expanded.
const (
	// MaxRegexpSize bounds the regular expressions of one request.
	MaxRegexpSize = 1 << 18
	// regexpUnitBytes is the memory that compiling takes per unit.
	regexpUnitBytes = 576
	// An operator costs more than a literal, since it is evaluated for every character of a label value.
	operatorSize = 16
	// A Unicode class has up to 700 ranges, and folding the case of a wide range takes a millisecond.
	unicodeClassSize, foldedRangeSize = 128, 1024
	// A plain pattern of up to maxUnparsedBytes is not worth parsing twice.
	maxUnparsedBytes = 128
)

var caseFoldingFlag = regexp.MustCompile(`\(\?[a-zA-Z]*i`)

// RegexpMeter sums the sizes of a request's regular expressions. After an error they must not be compiled.
type RegexpMeter struct {
	size int
	// expandedSize counts the text again of patterns that Prometheus may expand into up to 256 strings.
	expandedSize int
}

// MemoryBytes estimates the memory of compiling them.
func (m *RegexpMeter) MemoryBytes() int { return (m.size + m.expandedSize) * regexpUnitBytes }

// AddExpression adds the matchers of a selector or a PromQL expression. It ignores syntax errors, which the parser reports.
func (m *RegexpMeter) AddExpression(text string) error {
	if !strings.Contains(text, "~") {
		return nil
	}
	for item := range listMatcherPatterns(text) {
		pattern, _ := strutil.Unquote(item.Val) // An invalid string is never compiled.
		if err := m.AddMatcher(pattern); err != nil {
			return err
		}
	}
	return nil
}

// AddMatcher adds the pattern of a label matcher.
func (m *RegexpMeter) AddMatcher(pattern string) error {
	const operators = `\.+*?()[]{}^$`
	if !strings.ContainsAny(pattern, operators) { // Prometheus keeps a list of literals as a set.
		return m.addSize(len(pattern) / 8)
	}
	if strings.ContainsAny(strings.Trim(pattern, "()"), operators) {
		m.expandedSize += len(pattern)
	}
	return m.AddPattern(pattern)
}

// AddPattern adds a pattern that package regexp compiles.
func (m *RegexpMeter) AddPattern(pattern string) error {
	textSize := len(pattern) + unicodeClassSize*(strings.Count(pattern, `\p`)+strings.Count(pattern, `\P`))
	hasWideCharacter := strings.Contains(pattern, `\x`) || strings.ContainsFunc(pattern, func(character rune) bool { return character >= 0x800 })
	if hasWideCharacter && caseFoldingFlag.MatchString(pattern) {
		textSize += foldedRangeSize * strings.Count(pattern, "-")
	}
	if len(pattern) <= maxUnparsedBytes && !strings.Contains(pattern, "{") {
		return m.addSize(textSize + operatorSize*(strings.Count(pattern, "*")+strings.Count(pattern, "+")+strings.Count(pattern, "?")))
	}
	if err := m.addSize(textSize); err != nil { // This bounds the cost of parsing.
		return err
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl|syntax.DotNL)
	if err != nil {
		return nil //nolint:nilerr // The compiler reports it.
	}
	return m.addSize(max(0, measureRegexp(parsed)-textSize))
}

func (m *RegexpMeter) addSize(size int) error {
	m.size += size
	if m.size > MaxRegexpSize {
		return fmt.Errorf("%w: the regular expressions exceed the limit of %d characters, where an operator counts as %d and x{n} as n times x; a plain list such as a|b|c counts an eighth",
			ErrInvalid, MaxRegexpSize, operatorSize)
	}
	return nil
}

// measureRegexp returns the size of node, up to just above MaxRegexpSize.
func measureRegexp(node *syntax.Regexp) int {
	size := 0
	for _, child := range node.Sub {
		size += measureRegexp(child)
	}
	switch node.Op {
	case syntax.OpLiteral:
		size = len(node.Rune)
	case syntax.OpCharClass:
		size = 1 + len(node.Rune)/8
	case syntax.OpConcat, syntax.OpAlternate:
	case syntax.OpRepeat:
		size = max(1, node.Min, node.Max)*size + max(1, node.Max-node.Min)*operatorSize
	default:
		size += operatorSize
	}
	return min(size, MaxRegexpSize+1)
}
