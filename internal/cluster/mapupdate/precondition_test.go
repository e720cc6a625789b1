package mapupdate

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
)

func newAdminChange(t *testing.T, current *clustermap.Map, requestID, subject string) *adminChange {
	log, err := decodeAdminLog(current)
	if err != nil {
		t.Fatal(err)
	}
	return &adminChange{Precondition{current.ClusterID, current.Epoch(), log.ChangeCount, requestID}, subject}
}

func TestAdminChangeAppliesOnceAndNotAfterALaterOne(t *testing.T) {
	commit := func(current *clustermap.Map, requestID, subject string) {
		if err := newAdminChange(t, current, requestID, subject).appendToLog(current); err != nil {
			t.Fatal(err)
		}
	}
	commitOthers := func(current *clustermap.Map, count int) {
		for index := range count {
			commit(current, fmt.Sprint(index), "another subject")
		}
	}
	for name, test := range map[string]struct {
		intervene func(current *clustermap.Map)
		expected  string // A part of the error, or empty.
	}{
		"no other change":                   {func(*clustermap.Map) {}, ""},
		"as many other subjects as the log": {func(m *clustermap.Map) { commitOthers(m, maxAdminLogEntries) }, ""},
		"more other subjects than the log":  {func(m *clustermap.Map) { commitOthers(m, maxAdminLogEntries+1) }, "not among the last"},
		"a change of the subject":           {func(m *clustermap.Map) { commit(m, "later", "subject"); commitOthers(m, 1) }, "another request has changed subject"},
		"a copy":                            {func(m *clustermap.Map) { commit(m, "delayed", "subject") }, errAlreadyApplied.Error()},
		"a copy, and a later change":        {func(m *clustermap.Map) { commit(m, "delayed", "subject"); commit(m, "later", "subject") }, errAlreadyApplied.Error()},
		"a copy that has left the log":      {func(m *clustermap.Map) { commit(m, "delayed", "subject"); commitOthers(m, maxAdminLogEntries) }, "not among the last"},
		"a forced recovery":                 {func(m *clustermap.Map) { m.Version = 1 << clustermap.EpochVersionShift }, "forced recovery"},
		"a rolled-back log":                 {func(m *clustermap.Map) { m.Records = nil }, "not among the last"},
		"another cluster":                   {func(m *clustermap.Map) { m.ClusterID = "other" }, "is of cluster"},
	} {
		current := &clustermap.Map{ClusterID: "cluster", Version: 1}
		commit(current, "earlier", "subject")
		delayed := newAdminChange(t, current, "delayed", "subject")
		test.intervene(current)
		err := delayed.appendToLog(current)
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: actual error %v, expected %q", name, err, test.expected)
		}
		if err != nil && !rpc.IsRefusal(err) && !errors.Is(err, errAlreadyApplied) {
			t.Errorf("%s: error %v is not a refusal", name, err)
		}
	}
}
