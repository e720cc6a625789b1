package security

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clock"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// newStoreWithPeerClocks returns the store of a node whose clock differs from those of the metadata group by offsets.
func (g *fakeGroup) newStoreWithPeerClocks(offsets ...time.Duration) *TokenStore {
	store := g.newStore(true)
	store.AttachClock(clock.New(clock.Config{
		ListNodes: func() []topology.NodeID { return []topology.NodeID{0, 1, 2}[:len(offsets)] },
		GetNodeID: func() topology.NodeID { return 3 },
		Read: func(_ context.Context, node topology.NodeID) (time.Time, error) {
			return time.Now().Add(offsets[node]), nil
		},
	}))
	return store
}

func TestOverlapFollowsTheMajorityOfClocks(t *testing.T) {
	for _, offset := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			group := &fakeGroup{}
			store := group.newStoreWithPeerClocks(offset, offset, 0)
			old := createToken(t, store, Write)
			if _, err := store.Rotate(t.Context(), old.ID, time.Hour, ""); err != nil {
				t.Fatal(err)
			}
			time.Sleep(59 * time.Minute)
			createToken(t, store, Read)
			restarted := group.newStoreWithPeerClocks(offset, offset, 0)
			createToken(t, restarted, Read)
			requireRoles(t, store, old.Secret, Write)
			requireRoles(t, restarted, old.Secret, Write)
			if record, _ := decodeRecord(group.record); time.Until(record.findToken(old.ID).ExpiresAt).Round(time.Minute) != offset+time.Minute {
				t.Errorf("with an offset of %v, the record is %s at %v", offset, group.record, time.Now())
			}
			time.Sleep(2 * time.Minute)
			requireRoles(t, store, old.Secret, 0)
		})
	}
}

func TestClocksWithoutAMajorityNeitherStartNorEndAnOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &fakeGroup{}
		store := group.newStore(true)
		old := createToken(t, store, Write)
		if _, err := store.Rotate(t.Context(), old.ID, time.Minute, ""); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Minute)
		other, undecided := createToken(t, group.newStoreWithPeerClocks(0, -time.Hour), Write), group.newStoreWithPeerClocks(0, -time.Hour)
		if _, _, err := undecided.Authenticate(t.Context(), old.Secret); err == nil || errors.Is(err, ErrInvalidToken) {
			t.Errorf("Authenticate returned %v, expected a temporary error", err)
		}
		if _, err := undecided.Rotate(t.Context(), other.ID, time.Hour, ""); err == nil {
			t.Error("a rotation with an overlap succeeded")
		}
		if _, err := undecided.Rotate(t.Context(), other.ID, 0, ""); err != nil {
			t.Errorf("a rotation without an overlap failed: %v", err)
		}
	})
}
