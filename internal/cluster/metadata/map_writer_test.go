package metadata

import (
	"errors"
	"maps"
	"testing"
)

func TestQueuedChangesShareOneVersion(t *testing.T) {
	for _, commitErr := range []error{nil, errors.New("outcome unknown")} {
		current := newTestMap(3, 1, 1, 1)
		var written []*Map
		writer := mapWriter{loadMap: func() *Map { return current }, commitMap: func(next *Map) error {
			written = append(written, next)
			return commitErr
		}}
		swap := func(key, value string) func(*Map) error {
			return func(next *Map) error { return swapRecord(next, recordSwap{Key: key, Next: value}) }
		}
		invalid := &queuedChange{apply: func(next *Map) error {
			next.Groups = nil
			return nil
		}}
		conflicting := &queuedChange{apply: swap("a", "2")}
		writer.queue = []*queuedChange{{apply: swap("a", "1")}, invalid, conflicting}
		err := writer.update(swap("b", "3"))
		if !errors.Is(err, commitErr) || invalid.err == nil || errors.Is(conflicting.err, errRecordConflict) != (commitErr == nil) {
			t.Fatalf("with commit error %v, the changes gave %v, %v and %v", commitErr, invalid.err, conflicting.err, err)
		}
		expected := map[string]string{"a": "1", "b": "3"}
		if len(written) != 1 || written[0].Version != current.Version+1 || !maps.Equal(written[0].Records, expected) {
			t.Fatalf("wrote %+v, expected one map with records %v", written, expected)
		}
		_ = writer.update(swap("c", "4"))
		if written[1].Version != current.Version+2 {
			t.Fatalf("the next write has version %d, expected %d", written[1].Version, current.Version+2)
		}
	}
}
