package security

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestResumedNodeAsksForTokensBeforeItAdmitsARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &fakeGroup{}
		paused := group.newStore(false)
		if err := paused.Confirm(t.Context()); err != nil {
			t.Fatal(err)
		}
		paused.recordActivity()
		createToken(t, group.newStore(false), Admin)
		paused.ConfirmAfterPause(t.Context())
		if paused.IsRequired() {
			t.Fatal("a running node has asked other nodes for a request")
		}
		time.Sleep(2 * minPause) // Run is not running, as in a stopped process.
		paused.ConfirmAfterPause(t.Context())
		if !paused.IsRequired() {
			t.Fatal("IsRequired is false after a pause, expected that the node has learned of the token")
		}
	})
}
