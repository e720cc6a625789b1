// Package knownissue marks tests of open bugs as expected to fail. docs/known-issues.md lists them.
//
// Such a test is named TestKnownIssue..., checks its setup with t.Fatal as usual, and passes the result of
// checking the promise to this package:
//
//	knownissue.ExpectFailure(t, checkSeriesIsGone(store))
//
// With SENSORLOG_TEST_KNOWN_ISSUES=fail, a broken promise fails the test, as it will once the mark is removed.
package knownissue

import (
	"os"
	"testing"
)

// ExpectFailure takes the result of a check that an open bug fails in every run. A nil result fails the
// test, so that the fix removes the mark.
func ExpectFailure(t testing.TB, result error) {
	t.Helper()
	if result == nil && !isStrict() {
		t.Error("the check passed, expected a failure; if the bug is fixed, assert the result and remove the known issue from docs/known-issues.md")
	}
	AllowFailure(t, result)
}

// AllowFailure takes the result of a check that an open bug fails only in some runs, depending on timing.
func AllowFailure(t testing.TB, result error) {
	t.Helper()
	switch {
	case result == nil:
	case isStrict():
		t.Error(result)
	default:
		t.Logf("expected failure: %v", result)
	}
}

func isStrict() bool { return os.Getenv("SENSORLOG_TEST_KNOWN_ISSUES") == "fail" }
