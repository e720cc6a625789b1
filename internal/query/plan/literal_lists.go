package plan

import (
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"
)

// minFactoredLiterals is the length from which a list with escapes is factored. The directory finds the shards of a shorter one in its text.
const minFactoredLiterals = 4096

// SimplifyLiteralLists returns a selector or a PromQL expression with the same meaning as text, whose long lists of
// literals are cheap to compile. Grafana sends the values of a variable as (a|b|c), and Prometheus
// keeps a list as a set only if it has neither parentheses nor escapes.
func SimplifyLiteralLists(text string) string {
	if len(text) <= maxUnparsedBytes || len(text) > MaxSelectorBytes || !strings.Contains(text, "|") {
		return text
	}
	var simplified strings.Builder
	copiedBytes := 0
	for item := range listMatcherPatterns(text) {
		pattern, _ := strutil.Unquote(item.Val) // An invalid string is left to the parser.
		literals := splitLiterals(pattern)
		if len(pattern) <= maxUnparsedBytes || literals == nil {
			continue
		}
		if !slices.ContainsFunc(literals, func(literal string) bool { return regexp.QuoteMeta(literal) != literal }) {
			pattern = strings.Join(literals, "|")
		} else if len(literals) >= minFactoredLiterals {
			slices.Sort(literals)
			pattern = factorLiterals(slices.Compact(literals))
		}
		// strconv.Quote keeps U+FFFD, which the lexer of Prometheus accepts only as an escape.
		if quoted := strings.ReplaceAll(strconv.Quote(pattern), "\ufffd", `\ufffd`); len(quoted) < len(item.Val) {
			// The spaces keep the positions in error messages.
			simplified.WriteString(text[copiedBytes:item.Pos] + quoted + strings.Repeat(" ", len(item.Val)-len(quoted)))
			copiedBytes = int(item.Pos) + len(item.Val)
		}
	}
	return simplified.String() + text[copiedBytes:]
}

// listMatcherPatterns yields the string after each =~ and !~ of text, up to its first syntax error.
func listMatcherPatterns(text string) iter.Seq[parser.Item] {
	return func(yield func(parser.Item) bool) {
		lexer := parser.Lex(text)
		var item parser.Item
		for isPattern := false; ; isPattern = item.Typ == parser.EQL_REGEX || item.Typ == parser.NEQ_REGEX || isPattern && item.Typ == parser.COMMENT {
			lexer.NextItem(&item)
			if item.Typ == parser.EOF || item.Typ == parser.ERROR || isPattern && item.Typ == parser.STRING && !yield(item) {
				return
			}
		}
	}
}

// splitLiterals returns the unescaped values of a|b, (a|b) or ^(a|b)$, and nil for any other pattern.
func splitLiterals(pattern string) (literals []string) {
	for _, ends := range [...][2]string{{"^(", ")$"}, {"(", ")"}} {
		if strings.HasPrefix(pattern, ends[0]) && strings.HasSuffix(pattern, ends[1]) {
			pattern = pattern[len(ends[0]) : len(pattern)-len(ends[1])]
			break
		}
	}
	if !utf8.ValidString(pattern) {
		return nil
	}
	const operators = `\.+*?()|[]{}^$`
	var literal []byte
	for index := 0; index < len(pattern); index++ {
		switch character := pattern[index]; {
		case character == '|':
			literals, literal = append(literals, string(literal)), literal[:0]
		case character == '\\' && index+1 < len(pattern) && strings.IndexByte(operators+`-/'"`, pattern[index+1]) >= 0:
			index++
			literal = append(literal, pattern[index])
		case strings.IndexByte(operators, character) >= 0:
			return nil
		default:
			literal = append(literal, character)
		}
	}
	return append(literals, string(literal))
}

// factorLiterals returns a pattern for the distinct, ascending literals, in which those with a common prefix share it.
func factorLiterals(literals []string) string {
	first, last := literals[0], literals[len(literals)-1]
	if len(literals) == 1 {
		return regexp.QuoteMeta(first)
	}
	prefixBytes := 0
	for prefixBytes < len(first) && first[prefixBytes] == last[prefixBytes] {
		prefixBytes++
	}
	for !utf8.RuneStart(last[prefixBytes]) {
		prefixBytes--
	}
	for index := range literals {
		literals[index] = literals[index][prefixBytes:]
	}
	var branches []string
	for len(literals) > 0 {
		_, runeBytes := utf8.DecodeRuneInString(literals[0])
		count := 1
		for runeBytes > 0 && count < len(literals) && strings.HasPrefix(literals[count], literals[0][:runeBytes]) {
			count++
		}
		branches = append(branches, factorLiterals(literals[:count]))
		literals = literals[count:]
	}
	return regexp.QuoteMeta(first[:prefixBytes]) + "(?:" + strings.Join(branches, "|") + ")"
}
