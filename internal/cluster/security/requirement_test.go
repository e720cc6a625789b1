package security

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
)

// agentWithPeer reaches one other node, whose map has peerRecords.
type agentWithPeer struct {
	fakeAgent
	peerRecords map[string]string
}

func (a *agentWithPeer) ReadMap(ctx context.Context, level mapsync.ReadLevel) (*clustermap.Map, error) {
	if level != mapsync.NodeQuorum {
		return a.fakeAgent.ReadMap(ctx, level)
	}
	current := &clustermap.Map{Records: a.peerRecords}
	a.observe(current)
	return current, nil
}

func TestPeerConfirmsOnlyWithoutAnAnnouncement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for announcement, expected := range map[string]bool{"": true, "true": false} {
			store := NewTokenStore(&agentWithPeer{fakeAgent{group: &fakeGroup{isDown: true}}, map[string]string{announcementKey: announcement}}, false)
			if err := store.Confirm(t.Context()); (err == nil) != expected {
				t.Errorf("announcement %q: Confirm returned %v, expected success %t", announcement, err, expected)
			}
		}
		time.Sleep(time.Second)
	})
}

func TestNodeWithAnAnnouncementAsksBeforeEachRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &fakeGroup{}
		lagging := &agentWithPeer{fakeAgent{group: group}, map[string]string{announcementKey: "true"}}
		store := NewTokenStore(lagging, false)
		if err := store.Confirm(t.Context()); err != nil || store.IsRequired() {
			t.Fatalf("Confirm returned %v with IsRequired %t, expected nil and false", err, store.IsRequired())
		}
		lagging.observe(&clustermap.Map{Records: lagging.peerRecords})
		createToken(t, group.newStore(false), Admin)
		if err := store.Confirm(t.Context()); err != nil || !store.IsRequired() {
			t.Fatalf("Confirm returned %v with IsRequired %t, expected nil and true", err, store.IsRequired())
		}
	})
}

func TestTokenChangeChecksItsAuthorAgainstTheCommittedTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &fakeGroup{}
		store := group.newStore(false)
		revoked, err := store.Create(WithAuthor(t.Context(), ""), Admin, "", "")
		if err != nil {
			t.Fatal(err)
		}
		admin, writer := createToken(t, store, Admin), createToken(t, store, Write)
		if _, err := store.Revoke(WithAuthor(t.Context(), revoked.Secret), revoked.ID); err != nil {
			t.Fatal(err)
		}
		for name, secret := range map[string]string{"no token": "", "a revoked token": revoked.Secret, "a write token": writer.Secret} {
			lagging, ctx := group.newStore(false), WithAuthor(t.Context(), secret)
			_, createErr := lagging.Create(ctx, Admin, "", "")
			_, rotateErr := lagging.Rotate(ctx, admin.ID, 0, "")
			_, listErr := lagging.List(ctx)
			_, revokeErr := lagging.Revoke(ctx, writer.ID)
			for _, err := range []error{createErr, rotateErr, listErr, revokeErr} {
				if !errors.Is(err, ErrInvalidToken) {
					t.Errorf("with %s: error %v, expected ErrInvalidToken", name, err)
				}
			}
		}
	})
}

func TestNodeThatIsCutOffAfterTheAnnouncementAdmitsNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isolated := &agentWithPeer{fakeAgent: fakeAgent{group: &fakeGroup{isDown: true}}}
		store := NewTokenStore(isolated, false)
		if err := store.Confirm(t.Context()); err != nil {
			t.Fatal(err)
		}
		isolated.peerRecords = map[string]string{announcementKey: "true"}
		isolated.observe(&clustermap.Map{Records: isolated.peerRecords})
		createToken(t, NewTokenStore(&agentWithPausedPeer{fakeAgent{group: &fakeGroup{}}, 2}, false), Admin)
		if err := store.Confirm(t.Context()); err == nil {
			t.Error("Confirm returned nil after the creation of the first token, expected an error")
		}
	})
}

// agentWithPausedPeer fails ReplicateMap after successCount calls.
type agentWithPausedPeer struct {
	fakeAgent
	successCount int
}

func (a *agentWithPausedPeer) ReplicateMap(context.Context) []string {
	if a.successCount--; a.successCount < 0 {
		return []string{"n3"}
	}
	return nil
}

// The command recognizes a definite failure by the prefix of its message.
func TestFirstTokenFailsDefinitelyOnlyBeforeItsAnnouncement(t *testing.T) {
	for successCount, isDefinite := range []bool{true, false} {
		store := NewTokenStore(&agentWithPausedPeer{fakeAgent{group: &fakeGroup{}}, successCount}, false)
		if _, err := store.Create(t.Context(), Admin, "", ""); err == nil || store.IsRequired() ||
			strings.HasPrefix(err.Error(), "nothing was changed:") != isDefinite {
			t.Errorf("successCount %d: Create returned %v, expected a failure that is definite: %t", successCount, err, isDefinite)
		}
	}
}
