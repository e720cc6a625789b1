// Package scope defines the set of series to which a token is limited. Its methods accept a nil *Scope, which has all series.
package scope

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// Scope is an immutable union of selectors.
type Scope struct {
	selectors        [][]*labels.Matcher
	key              string
	hasFieldMatchers bool
	merged           atomic.Pointer[Scope] // The result of MergeSelectors.
}

// New returns the scope of selectors, which it sorts and retains.
func New(selectors [][]*labels.Matcher) *Scope {
	compareMatchers := func(first, second *labels.Matcher) int {
		return cmp.Or(cmp.Compare(first.Name, second.Name), cmp.Compare(first.Type, second.Type), cmp.Compare(first.Value, second.Value))
	}
	s := &Scope{selectors: selectors}
	for _, matchers := range selectors {
		slices.SortFunc(matchers, compareMatchers)
		s.hasFieldMatchers = s.hasFieldMatchers || slices.ContainsFunc(matchers, isFieldMatcher)
	}
	slices.SortFunc(selectors, func(first, second []*labels.Matcher) int { return slices.CompareFunc(first, second, compareMatchers) })
	s.key = string(AppendSelectors(nil, selectors))
	return s
}

func isFieldMatcher(matcher *labels.Matcher) bool { return matcher.Name == row.FieldLabel }

// Key returns the encoding of s, which is empty for nil. It does not depend on the order of selectors and matchers.
// Stored batch IDs are derived from it, so it must never change.
func (s *Scope) Key() string {
	if s == nil {
		return ""
	}
	return s.key
}

// Selectors returns the selectors of s, which must not be modified. For nil, that is one selector without matchers.
func (s *Scope) Selectors() [][]*labels.Matcher {
	if s == nil {
		return [][]*labels.Matcher{nil}
	}
	return s.selectors
}

// HasFieldMatchers reports whether s may contain only some of the series of a source.
func (s *Scope) HasFieldMatchers() bool { return s != nil && s.hasFieldMatchers }

// Restrict returns selectors for the series that are in s and match one of selectors. An empty list means all series.
func (s *Scope) Restrict(selectors [][]*labels.Matcher) [][]*labels.Matcher {
	if s == nil {
		return selectors
	} else if len(selectors) == 0 {
		return slices.Clip(s.selectors)
	}
	restricted := make([][]*labels.Matcher, 0, len(selectors)*len(s.selectors))
	for _, requested := range selectors {
		for _, permitted := range s.selectors {
			restricted = append(restricted, slices.Concat(requested, permitted))
		}
	}
	return restricted
}

// ContainsSeries reports whether s has the series of a source key and a field name.
func (s *Scope) ContainsSeries(sourceKey []byte, field string) bool {
	return s == nil || s.matchSeries(sourceKey, field, true)
}

// OverlapsSource reports whether the labels of a source key satisfy a selector of s, apart from its matchers of the field name.
func (s *Scope) OverlapsSource(sourceKey []byte) bool {
	return s == nil || s.matchSeries(sourceKey, "", false)
}

// ContainsSeriesByTag is ContainsSeries without the selectors that have only matchers of the field name, and so match every source.
func (s *Scope) ContainsSeriesByTag(sourceKey []byte, field string) bool {
	return s == nil || slices.ContainsFunc(s.selectors, func(matchers []*labels.Matcher) bool {
		hasTagMatcher := slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool { return !isFieldMatcher(matcher) })
		return hasTagMatcher && matchSelector(matchers, sourceKey, field, true)
	})
}

func (s *Scope) matchSeries(sourceKey []byte, field string, checksField bool) bool {
	return slices.ContainsFunc(s.selectors, func(matchers []*labels.Matcher) bool { return matchSelector(matchers, sourceKey, field, checksField) })
}

func matchSelector(matchers []*labels.Matcher, sourceKey []byte, field string, checksField bool) bool {
	isViolated := func(matcher *labels.Matcher) bool {
		if isFieldMatcher(matcher) {
			return checksField && !matcher.Matches(field)
		}
		value := row.FindLabel(sourceKey, matcher.Name)
		return !matcher.Matches(unsafe.String(unsafe.SliceData(value), len(value)))
	}
	return !slices.ContainsFunc(matchers, isViolated)
}

// FindFarmKey returns the tag that names a turbine's farm. A cluster without a directory has no locality key, and uses its default.
func FindFarmKey(layout sharding.Layout) string { return cmp.Or(layout.LocalityKey, "farm") }

type contextKey struct{}

// NewContext returns the context of a request whose token has the scope s.
func NewContext(ctx context.Context, s *Scope) context.Context {
	return context.WithValue(ctx, contextKey{}, s)
}

// FromContext returns the scope of a request, or nil if it has none.
func FromContext(ctx context.Context) *Scope {
	s, _ := ctx.Value(contextKey{}).(*Scope)
	return s
}

// AppendSelectors appends the encoding of selectors.
func AppendSelectors(dst []byte, selectors [][]*labels.Matcher) []byte {
	dst = wire.AppendUvarints(dst, uint64(len(selectors)))
	for _, matchers := range selectors {
		dst = wire.AppendUvarints(dst, uint64(len(matchers)))
		for _, matcher := range matchers {
			dst = wire.AppendStrings(append(dst, byte(matcher.Type)), matcher.Name, matcher.Value)
		}
	}
	return dst
}

// DecodeSelectors reverses AppendSelectors. The result is valid only if decoder has not failed.
// Equal regular expressions, which Restrict repeats, are compiled once and share a matcher.
func DecodeSelectors(decoder *wire.Decoder) (selectors [][]*labels.Matcher) {
	type matcherKey struct {
		matchType   labels.MatchType
		name, value string
	}
	compiled := map[matcherKey]*labels.Matcher{}
	for range decoder.Count() {
		var matchers []*labels.Matcher
		for range decoder.Count() {
			key := matcherKey{labels.MatchType(decoder.Byte()), string(decoder.Bytes()), string(decoder.Bytes())}
			matcher := compiled[key]
			if matcher == nil {
				var err error
				if matcher, err = labels.NewMatcher(key.matchType, key.name, key.value); err != nil || key.matchType > labels.MatchNotRegexp {
					decoder.Fail()
				} else if key.matchType >= labels.MatchRegexp {
					compiled[key] = matcher
				}
			}
			matchers = append(matchers, matcher)
		}
		selectors = append(selectors, matchers)
	}
	return selectors
}

// maxDecodedScopes is the size at which decodedScopes starts anew.
const maxDecodedScopes = 1 << 16

// decodedScopes saves compiling the regular expressions of a scope for each write.
var decodedScopes struct {
	mutex sync.Mutex
	byKey map[string]*Scope
}

// Decode reverses Scope.Key.
func Decode(key string) (*Scope, error) {
	if key == "" {
		return nil, nil
	}
	decodedScopes.mutex.Lock()
	s := decodedScopes.byKey[key]
	decodedScopes.mutex.Unlock()
	if s != nil {
		return s, nil
	}
	decoder := wire.NewDecoder([]byte(key))
	selectors := DecodeSelectors(&decoder)
	if decoder.Err() != nil || decoder.Len() > 0 || len(selectors) == 0 {
		return nil, fmt.Errorf("%w: expected the selectors of a scope", wire.ErrMalformed)
	}
	s = New(selectors)
	decodedScopes.mutex.Lock()
	defer decodedScopes.mutex.Unlock()
	if decodedScopes.byKey == nil || len(decodedScopes.byKey) >= maxDecodedScopes {
		decodedScopes.byKey = map[string]*Scope{}
	}
	decodedScopes.byKey[s.key] = s
	return s, nil
}
