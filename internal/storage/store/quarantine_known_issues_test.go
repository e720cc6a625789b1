package store

import (
	"errors"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// The replica has quarantined its only final rollups, and no peer is left to replace them. Its log's epoch decides whether they return.
func TestKnownIssueQuarantinedRollupsStayUnreadableInALaterEpoch(t *testing.T) {
	t.Parallel()
	checkReadable := func(applied Position) error {
		survivor := newSurvivor(t, true)
		requireNoError(t, errors.Join(survivor.DropRollupsAfter(1), survivor.RestoreRollups(applied), survivor.TruncateRollups(t.Context(), applied)))
		snapshot := survivor.Snapshot()
		defer snapshot.Release()
		err := survivor.expected.checkAll(snapshot)
		if err != nil && !errors.Is(err, ErrCorruption) {
			t.Fatalf("a query returned %v, expected success or ErrCorruption", err)
		}
		return err
	}
	requireNoError(t, checkReadable(makePosition(1)))
	knownissue.ExpectFailure(t, checkReadable(Position{Index: 1, Term: consensus.NewEpochTerm(1, 1)}))
}
