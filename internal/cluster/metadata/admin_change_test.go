package metadata

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func newAdminChange(t *testing.T, current *Map, requestID, subject string) *adminChange {
	log, err := current.decodeAdminLog()
	if err != nil {
		t.Fatal(err)
	}
	return &adminChange{Precondition{current.ClusterID, current.Epoch(), log.ChangeCount, requestID}, subject}
}

func TestAdminChangeAppliesOnceAndNotAfterALaterOne(t *testing.T) {
	commit := func(current *Map, requestID, subject string) {
		if err := newAdminChange(t, current, requestID, subject).appendToLog(current); err != nil {
			t.Fatal(err)
		}
	}
	commitOthers := func(current *Map, count int) {
		for index := range count {
			commit(current, fmt.Sprint(index), "another subject")
		}
	}
	for name, test := range map[string]struct {
		intervene func(current *Map)
		expected  string // A part of the error, or empty.
	}{
		"no other change":                   {func(*Map) {}, ""},
		"as many other subjects as the log": {func(m *Map) { commitOthers(m, maxAdminLogEntries) }, ""},
		"more other subjects than the log":  {func(m *Map) { commitOthers(m, maxAdminLogEntries+1) }, "not among the last"},
		"a change of the subject":           {func(m *Map) { commit(m, "later", "subject"); commitOthers(m, 1) }, "another request has changed subject"},
		"a copy":                            {func(m *Map) { commit(m, "delayed", "subject") }, errAlreadyApplied.Error()},
		"a copy, and a later change":        {func(m *Map) { commit(m, "delayed", "subject"); commit(m, "later", "subject") }, errAlreadyApplied.Error()},
		"a copy that has left the log":      {func(m *Map) { commit(m, "delayed", "subject"); commitOthers(m, maxAdminLogEntries) }, "not among the last"},
		"a forced recovery":                 {func(m *Map) { m.Version = 1 << epochVersionShift }, "forced recovery"},
		"a rolled-back log":                 {func(m *Map) { m.Records = nil }, "not among the last"},
		"another cluster":                   {func(m *Map) { m.ClusterID = "other" }, "is of cluster"},
	} {
		current := &Map{ClusterID: "cluster", Version: 1}
		commit(current, "earlier", "subject")
		delayed := newAdminChange(t, current, "delayed", "subject")
		test.intervene(current)
		err := delayed.appendToLog(current)
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: actual error %v, expected %q", name, err, test.expected)
		}
		if err != nil && !isRefusal(err) && !errors.Is(err, errAlreadyApplied) {
			t.Errorf("%s: error %v is not a refusal", name, err)
		}
	}
}
