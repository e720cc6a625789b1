package security

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
)

// agentWithPeer reaches one other node, whose map has peerRecords.
type agentWithPeer struct {
	fakeAgent
	peerRecords map[string]string
}

func (a *agentWithPeer) CompareMaps(context.Context) error {
	a.observe(&metadata.Map{Records: a.peerRecords})
	return nil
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

func TestAdminRequestLearnsOfAMissedFirstToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &fakeGroup{}
		lagging := group.newStore(false)
		if err := lagging.Confirm(t.Context()); err != nil {
			t.Fatal(err)
		}
		createToken(t, group.newStore(false), Admin)
		time.Sleep(recentConfirmationAge)
		if err := lagging.ConfirmRecently(t.Context()); err != nil || !lagging.IsRequired() {
			t.Fatalf("ConfirmRecently returned %v with IsRequired %t, expected nil and true", err, lagging.IsRequired())
		}
	})
}

func TestTokenChangeChecksItsAuthorAgainstTheCommittedTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &fakeGroup{}
		store := group.newStore(false)
		revoked, err := store.Create(WithAuthor(t.Context(), ""), Admin, "")
		if err != nil {
			t.Fatal(err)
		}
		admin, writer := createToken(t, store, Admin), createToken(t, store, Write)
		if err := store.Revoke(WithAuthor(t.Context(), revoked.Secret), revoked.ID); err != nil {
			t.Fatal(err)
		}
		for name, secret := range map[string]string{"no token": "", "a revoked token": revoked.Secret, "a write token": writer.Secret} {
			lagging, ctx := group.newStore(false), WithAuthor(t.Context(), secret)
			_, createErr := lagging.Create(ctx, Admin, "")
			_, rotateErr := lagging.Rotate(ctx, admin.ID, 0)
			_, listErr := lagging.List(ctx)
			for _, err := range []error{createErr, rotateErr, listErr, lagging.Revoke(ctx, writer.ID)} {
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
		isolated.observe(&metadata.Map{Records: isolated.peerRecords})
		createToken(t, NewTokenStore(&agentWithLostPeer{fakeAgent{group: &fakeGroup{}}}, false), Admin)
		if err := store.Confirm(t.Context()); err == nil {
			t.Error("Confirm returned nil after the creation of the first token, expected an error")
		}
	})
}

// agentWithLostPeer replicates the announcement, but not the token.
type agentWithLostPeer struct{ fakeAgent }

func (a *agentWithLostPeer) ReplicateMap(context.Context) error {
	if a.group.record != "" {
		return errors.New("a node does not answer")
	}
	return nil
}

// agentWithPausedPeer fails ReplicateMap after successCount calls.
type agentWithPausedPeer struct {
	fakeAgent
	successCount int
}

func (a *agentWithPausedPeer) ReplicateMap(context.Context) error {
	if a.successCount--; a.successCount < 0 {
		return errors.New("a node does not answer")
	}
	return nil
}

// The command recognizes a definite failure by the prefix of its message.
func TestFirstTokenFailsDefinitelyOnlyBeforeItsAnnouncement(t *testing.T) {
	for successCount, isDefinite := range []bool{true, false} {
		store := NewTokenStore(&agentWithPausedPeer{fakeAgent{group: &fakeGroup{}}, successCount}, false)
		if _, err := store.Create(t.Context(), Admin, ""); err == nil || strings.HasPrefix(err.Error(), "nothing was changed:") != isDefinite {
			t.Errorf("successCount %d: Create returned %v, expected a failure that is definite: %t", successCount, err, isDefinite)
		}
	}
}
