package security

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
)

// The limits of a scope.
const (
	maxScopeSelectors = 100
	maxScopeBytes     = 4096
)

// ParseScope returns the scope of a token's selectors.
func ParseScope(texts []string) (*scope.Scope, error) {
	sizeBytes := 0
	for _, text := range texts {
		sizeBytes += len(text)
	}
	if len(texts) == 0 || len(texts) > maxScopeSelectors || sizeBytes > maxScopeBytes {
		return nil, refusef("the scope has %d selectors of %d bytes, expected 1 to %d, of at most %d bytes", len(texts), sizeBytes, maxScopeSelectors, maxScopeBytes)
	}
	selectors, err := plan.ParseSelectors(texts)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(selectors, func(matchers []*labels.Matcher) bool { return len(matchers) == 0 }); index >= 0 {
		return nil, refusef("selector %q has no matcher, expected one such as {farm=\"f003\"}", texts[index])
	}
	return scope.New(selectors), nil
}

// scopedState is the state of one scoped token. It only advances: to an earlier expiry, and finally to revoked.
// So states can be merged any number of times, and a copy never undoes a revocation.
type scopedState struct {
	storedToken
	// IsRevoked means that only the ID is set.
	IsRevoked bool `json:"revoked,omitempty"`
}

func newRevocation(id string) scopedState {
	return scopedState{storedToken: storedToken{Token: Token{ID: id}}, IsRevoked: true}
}

func (s *scopedState) isValid(now time.Time) bool { return !s.IsRevoked && !s.isExpired(now) }

// estimateBytes returns the memory of the token in a scopedTable.
func (t *Token) estimateBytes() int64 {
	const entryBytes, selectorBytes = 500, 32
	sizeBytes := entryBytes + len(t.Description)
	for _, text := range t.Match {
		sizeBytes += selectorBytes + len(text)
	}
	return int64(sizeBytes)
}

// scopedEntry is an element of a scopedTable. Its state is immutable.
type scopedEntry struct {
	scopedState
	parsed atomic.Pointer[scope.Scope] // Set at the first use, since a node serves few of the tokens.
}

func (e *scopedEntry) loadScope() (parsed *scope.Scope, err error) {
	if parsed = e.parsed.Load(); parsed == nil {
		parsed, err = ParseScope(e.Match)
		e.parsed.Store(parsed)
	}
	return parsed, err
}

// scopedTable holds scoped tokens by ID. It is safe for concurrent use.
type scopedTable struct {
	mutex   sync.RWMutex
	entries map[string]*scopedEntry
	// changeCount counts the merged states that have changed entries.
	changeCount atomic.Uint64
	// sizeBytes is the memory of all entries, also of expired and revoked ones.
	sizeBytes atomic.Int64
}

func (t *scopedTable) findEntry(id string) *scopedEntry {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.entries[id]
}

func (t *scopedTable) countEntries() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.entries)
}

func (t *scopedTable) listEntries() []*scopedEntry {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.AppendSeq(make([]*scopedEntry, 0, len(t.entries)), maps.Values(t.entries))
}

// mergeState reports whether state has changed the table. Of two definitions with one ID, the first stays.
func (t *scopedTable) mergeState(state scopedState) (isChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch known := t.entries[state.ID]; {
	case known == nil:
	case known.IsRevoked:
		return false
	case state.IsRevoked:
	case state.ExpiresAt.IsZero() || !known.ExpiresAt.IsZero() && !state.ExpiresAt.Before(known.ExpiresAt):
		return false
	default:
		expiry := state.ExpiresAt
		state = known.scopedState
		state.ExpiresAt = expiry
	}
	if t.entries == nil {
		t.entries = map[string]*scopedEntry{}
	}
	if known := t.entries[state.ID]; known != nil {
		t.sizeBytes.Add(-known.estimateBytes())
	}
	t.sizeBytes.Add(state.estimateBytes())
	t.entries[state.ID] = &scopedEntry{scopedState: state}
	t.changeCount.Add(1)
	return true
}
