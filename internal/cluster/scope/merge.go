package scope

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
)

// MergeSelectors returns a scope with the same series, in which selectors that differ only in the value of one
// equality matcher are one selector with a list of the values. Its Key differs, so it is only for Restrict.
func (s *Scope) MergeSelectors() *Scope {
	if merged := s.merged.Load(); merged != nil {
		return merged
	}
	selectors := s.selectors
	for index := 0; slices.ContainsFunc(selectors, func(matchers []*labels.Matcher) bool { return index < len(matchers) }); index++ {
		selectors = mergeMatchersAt(selectors, index)
	}
	merged := &Scope{selectors: selectors, key: string(AppendSelectors(nil, selectors)), hasFieldMatchers: s.hasFieldMatchers}
	s.merged.Store(merged)
	return merged
}

// mergeMatchersAt merges the selectors that differ only in the value of their matcher at index. It modifies none of them.
func mergeMatchersAt(selectors [][]*labels.Matcher, index int) (merged [][]*labels.Matcher) {
	groupIndexes := map[string]int{}
	var groups [][][]*labels.Matcher
	for _, matchers := range selectors {
		if index >= len(matchers) || !isListable(matchers[index]) {
			merged = append(merged, matchers)
			continue
		}
		template := slices.Clone(matchers)
		template[index] = &labels.Matcher{Name: matchers[index].Name}
		key := string(AppendSelectors(nil, [][]*labels.Matcher{template}))
		if _, found := groupIndexes[key]; !found {
			groupIndexes[key], groups = len(groups), append(groups, nil)
		}
		groups[groupIndexes[key]] = append(groups[groupIndexes[key]], matchers)
	}
	for _, group := range groups {
		matchers := slices.Clone(group[0])
		if len(group) > 1 {
			literals := make([]string, len(group))
			for memberIndex, member := range group {
				literals[memberIndex] = regexp.QuoteMeta(member[index].Value)
			}
			matchers[index] = labels.MustNewMatcher(labels.MatchRegexp, matchers[index].Name, strings.Join(literals, "|"))
		}
		merged = append(merged, matchers)
	}
	return merged
}

// isListable reports whether a literal in a regular expression is equivalent to matcher.
// A pattern cannot have invalid UTF-8, and its utf8.RuneError would match any. ContainsRune finds both.
func isListable(matcher *labels.Matcher) bool {
	return matcher.Type == labels.MatchEqual && matcher.Value != "" && !strings.ContainsRune(matcher.Value, utf8.RuneError)
}
