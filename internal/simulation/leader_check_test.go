package simulation

import "testing"

// In this seed, a sole voter cannot write after a restart, and leads without an entry of its term.
func TestReadOnlyLeaderHoldsAllCommittedEntries(t *testing.T) {
	if _, err := Run(934565, nil); err != nil {
		t.Fatal(err)
	}
}
