package replicaops

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

func TestOnlyAProvenPrefixOfTheKeptLogIsRedundant(t *testing.T) {
	fence := Request{Term: consensus.NewEpochTerm(4, 1), KeptLogEnd: consensus.Position{Index: 9, Term: 3}}
	for name, test := range map[string]struct {
		lastIndex             topology.LogIndex
		lastTerm              topology.Term
		isFenced, hasLostData bool
		epoch                 uint32
		expected              bool
	}{
		"ordinary move":         {9, 3, false, false, 0, true},
		"move in a later epoch": {12, fence.Term, false, false, 4, true},
		"later epoch than map":  {12, fence.Term, false, false, 0, false},
		"unreachable":           {9, 3, false, false, 4, false},
		"equal log":             {9, 3, true, false, 4, true},
		"shorter log":           {7, 3, true, false, 4, true},
		"longer log":            {10, 3, true, false, 4, false},
		"other leader":          {7, 2, true, false, 4, false},
		"quarantined files":     {7, 3, true, true, 4, false},
		"another recovery":      {9, 3, true, false, 5, false},
	} {
		var record redundancyRecord
		status := replica.Status{ID: 1, LastIndex: test.lastIndex, LastTerm: test.lastTerm, HasLostData: test.hasLostData}
		if test.isFenced {
			record.recordFence(status, fence)
		}
		if actual := record.isRedundant(status, test.epoch); actual != test.expected {
			t.Errorf("%s: isRedundant = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestOldDiskIsRedundantThroughTheKeptLog(t *testing.T) {
	keptTerm := consensus.NewEpochTerm(1, 1000) + 3
	fence := Request{Term: consensus.NewEpochTerm(4, 1), KeptLogEnd: consensus.Position{Index: 9, Term: keptTerm}, KeptCommitIndex: 7}
	for name, test := range map[string]struct {
		lastIndex   topology.LogIndex
		lastTerm    topology.Term
		hasDiverged bool
		expected    topology.LogIndex
	}{
		"same leader":                {8, keptTerm, false, 8},
		"earlier leader":             {7, keptTerm - 1, false, 7},
		"beyond the commit index":    {8, keptTerm - 1, false, 0},
		"later leader":               {7, keptTerm + 1, false, 0},
		"earlier epoch":              {7, 3, false, 0},
		"other recovery of an epoch": {7, consensus.NewEpochTerm(1, 1), false, 0},
		"diverged":                   {7, keptTerm - 1, true, 0},
	} {
		var record redundancyRecord
		status := replica.Status{ID: 1, LastIndex: test.lastIndex, LastTerm: test.lastTerm, HasLostData: true, HasDiverged: test.hasDiverged}
		record.recordFence(status, fence)
		if actual := record.findRedundantIndex(status, 4); actual != test.expected {
			t.Errorf("%s: findRedundantIndex = %d, expected %d", name, actual, test.expected)
		}
		if actual := record.findRedundantIndex(status, 5); actual != 0 {
			t.Errorf("%s: findRedundantIndex = %d after another recovery, expected 0", name, actual)
		}
	}
}

// A recovery may be abandoned, and the next one to the same epoch keep a shorter log.
func TestLaterFenceWithoutAProofEndsTheRedundancy(t *testing.T) {
	var record redundancyRecord
	status := replica.Status{ID: 1, LastIndex: 7, LastTerm: 3}
	for _, kept := range []consensus.Position{{Index: 9, Term: 3}, {Index: 5, Term: 3}} {
		record.recordFence(status, Request{Term: consensus.NewEpochTerm(4, 1), KeptLogEnd: kept})
		if actual, expected := record.isRedundant(status, 4), kept.Index >= status.LastIndex; actual != expected {
			t.Errorf("beside a kept log through %d, isRedundant = %t, expected %t", kept.Index, actual, expected)
		}
	}
}
