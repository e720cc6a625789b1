package replica

import (
	"math"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// encodeCopies returns a batch of the Go client with 2 rows, and a copy that omits the second.
func encodeCopies(hasCompleteOmissions bool) (whole, trimmed []byte) {
	whole = encodeMixedBatch(row.BatchHeader{HasID: true, Untrusted: true, Key: row.BatchKey{ID: 1, Content: 1}, HasCompleteOmissions: hasCompleteOmissions})
	keptBytes := len(encodeNamedBatch("power"))
	omissions := row.Omissions{Fingerprints: row.Fingerprints{}.AppendRow(whole[keptBytes:]), RequiredFloor: math.MinInt64}
	return whole, row.AppendOmissions(slices.Clone(whole[:keptBytes]), omissions)
}

func TestTrimmedCopyLearnsTheOmissionsOfAPendingEntry(t *testing.T) {
	whole, trimmed := encodeCopies(true)
	for expected, pendingCommand := range map[bool][]byte{true: whole, false: trimmed} {
		m := newHostMesh(t)
		m.isolateLeader()
		m.startCommand(originNode, pendingCommand)
		part := m.startCommand(originNode, trimmed)
		m.runTicks(1)
		if part.Outcome != Unknown {
			t.Fatalf("outcome is %d before the first copy has committed", part.Outcome)
		}
		m.releaseFrames()
		m.runTicks(ElectionTicks)
		if isStored := part.HasStoredOmission(0, 0); part.Outcome != Committed || isStored != expected || m.appliedCount != 1 {
			t.Errorf("outcome = %d, isStored = %t, appliedCount = %d, expected %d, %t, 1", part.Outcome, isStored, m.appliedCount, Committed, expected)
		}
	}
}

// retryAfterUpgrade commits the command of an earlier release, and reports whether a trimmed copy is told that its omitted row is stored.
func retryAfterUpgrade(t *testing.T, command []byte) (isStored bool) {
	m := newHostMesh(t)
	first := m.startCommand(originNode, command)
	m.runTicks(HeartbeatTicks)
	_, trimmed := encodeCopies(true)
	retry := m.startCommand(originNode, trimmed)
	m.runTicks(HeartbeatTicks)
	if first.Outcome != Committed || retry.Outcome != Committed {
		t.Fatalf("outcomes are %d and %d, expected %d for both", first.Outcome, retry.Outcome, Committed)
	}
	return retry.HasStoredOmission(0, 0)
}

// A batch from before format version 5 has the same records whether or not a limit trimmed it, so neither counts as complete.
func TestRowOfABatchFromBeforeFormat5IsNotReportedAsStored(t *testing.T) {
	whole, trimmed := encodeCopies(false)
	for name, command := range map[string][]byte{"whole": whole, "trimmed": row.RemoveOmissions(trimmed)} {
		if retryAfterUpgrade(t, command) {
			t.Errorf("the retry of the %s batch was told that the refused row is stored", name)
		}
	}
}
