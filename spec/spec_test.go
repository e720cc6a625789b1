// Package spec runs the Spin models of the log, of membership change, of restarts, of shutdown tokens and of splits within small bounds.
package spec

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

var statesPattern = regexp.MustCompile(`(\d+) states, stored`)

// checkModel runs an exhaustive search and returns its report. arguments are the model's name and preprocessor definitions.
func checkModel(t *testing.T, arguments string) string {
	t.Helper()
	for _, tool := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("%s is not installed", tool)
		}
	}
	t.Parallel()
	// The copy lets the test cache see the model's files.
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS(".")); err != nil {
		t.Fatal(err)
	}
	command := exec.Command("sh", append([]string{"check.sh"}, strings.Fields(arguments)...)...)
	command.Dir = directory
	report, err := command.CombinedOutput()
	if !statesPattern.Match(report) {
		t.Fatalf("check.sh %s: %v\n%s", arguments, err, report)
	}
	return string(report)
}

func TestModelsHoldWithinSmallBounds(t *testing.T) {
	for _, arguments := range []string{
		"log MAX_INDEX=2 MAX_FAULTS=0",
		"log MAX_INDEX=1 COMPACTION=0",
		"log MAX_INDEX=1 COMPACTION=0 FOUNDING=1 FAULT_KINDS=EMPTY_DISK+TWO_EMPTY_DISKS+THREE_EMPTY_DISKS",
		"log MAX_INDEX=1 FAULT_KINDS=RESTART",
		"membership JOINT=2",
		"membership MAX_TERM=2 MAX_ENTRIES=3 MIN_VOTERS=3 JOINT=2",
		"membership MIN_VOTERS=3 JOINT=2 SKIP_PLACEMENT", // One move needs no placement.
		"restart MOVES=1 VOUCHES=1",
		"restart TOKENS=1 VOUCHES=1 CHECK_AVAILABILITY",
		"restart DEMOTION=1 VOUCHES=1",
		"restart TWO_LOSSES=1 FAULTY_COUNT=2 MAX_STARTS=2",
		"tokens VOTER_COUNT=4 MAX_CHANGES=3 CHECK_AVAILABILITY",
		"tokens VOTER_COUNT=3 MAX_CHANGES=3 JOINT=1 CHECK_AVAILABILITY",
		"tokens VOTER_COUNT=5 CHECK_AVAILABILITY",
		"split",
		"tiering",
	} {
		t.Run(arguments, func(t *testing.T) {
			report := checkModel(t, arguments)
			if !strings.Contains(report, "errors: 0") || strings.Contains(report, "Search not completed") || strings.Contains(report, "depth too small") {
				t.Fatal(report)
			}
			t.Log(statesPattern.FindString(report))
		})
	}
}

func TestBrokenVariantsYieldCounterexamples(t *testing.T) {
	for variant, bounds := range map[string]string{
		"LIST_UNVERIFIED":               "tiering",
		"LIST_IN_LATER_TERM":            "tiering",
		"INSTALL_WITHOUT_FINALS":        "tiering",
		"DELETE_BESIDE_PENDING_LISTING": "tiering",
		"IGNORE_MEMBER_STUBS":           "tiering",
		"IGNORE_MEMBER_INDEX":           "tiering",
		"COMPACT_UNCOMMITTED":           "log MAX_FAULTS=0 MAX_TERM=3",
		"TRUST_OLD_DISK":                "log MAX_INDEX=1 COMPACTION=0 FAULT_KINDS=OLD_DISK",
		"DROP_BEFORE_SWITCH":            "log MAX_INDEX=1 FAULT_KINDS=RESTART",
		"SKIP_FLUSH_BELOW_SEGMENT":      "log MAX_FAULTS=0",
		"TRUST_STALE_WITNESS":           "log MAX_INDEX=1 COMPACTION=0 FAULT_KINDS=STALE_WITNESS",
		"VOTE_BELOW_REPORTS":            "log MAX_INDEX=1 COMPACTION=0 FAULT_KINDS=EMPTY_DISK",
		"COMMIT_BEFORE_OWN_SYNC":        "log MAX_INDEX=1 COMPACTION=0 MAX_FAULTS=2 FAULT_KINDS=RESTART+EMPTY_DISK",
		"IGNORE_INCARNATION":            "log MAX_INDEX=1 COMPACTION=0 MAX_FAULTS=2 FAULT_KINDS=EMPTY_DISK MAX_DELAYED=1",
		"RECOVER_EMPTY_MAJORITY":        "log MAX_INDEX=1 COMPACTION=0 FOUNDING=1 FAULT_KINDS=TWO_EMPTY_DISKS",
		"FOUND_AGAIN":                   "log MAX_INDEX=1 COMPACTION=0 FOUNDING=1 FAULT_KINDS=THREE_EMPTY_DISKS",
		"ELECT_FIRST_BY_MAJORITY":       "log MAX_INDEX=1 COMPACTION=0 FOUNDING=1 FAULT_KINDS=EMPTY_DISK",
		"REMOVE_WHILE_VOTER_LAGS":       "membership REPLICA_COUNT=5 MAX_ENTRIES=7 MIN_VOTERS=3",
		"SKIP_PLACEMENT":                "membership REPLICA_COUNT=5 MAX_ENTRIES=7 MIN_VOTERS=3",
		"AWAIT_VOTERS_ONLY":             "membership MAX_TERM=2 MAX_ENTRIES=4 MIN_VOTERS=3",
		"AWAIT_COMMITTED_ONLY":          "membership MAX_TERM=2 MAX_ENTRIES=4 MIN_VOTERS=3",
		"COUNT_ONLY_NEW_VOTERS":         "membership JOINT=1 MAX_ENTRIES=4 MIN_VOTERS=3",
		"CHANGE_ANY_VOTER_WHILE_JOINT":  "membership JOINT=1 MAX_ENTRIES=4 MIN_VOTERS=3",
		"OMIT_MEMBER_LINEAGES":          "restart MOVES=1 SKIP_READS",
		"VOUCH_ON_ANY_MACHINE":          "restart VOUCHES=1 SKIP_READS",
		"VOUCH_WITHOUT_REPORT":          "restart VOUCHES=1 SKIP_READS",
		"READ_UNCONFIRMED":              "restart",
		"WITNESS_ON_VOLUME":             "restart SKIP_READS",
		"IGNORE_PROVEN_LOSS":            "restart TWO_LOSSES=1 FAULTY_COUNT=2 MAX_STARTS=1",
		"WITNESS_SKIPS_HOLDER":          "restart TOKENS=1",
		"POLL_KEEPS_TOKEN":              "restart TOKENS=1",
		"RESTART_KEEPS_LINEAGE":         "restart TOKENS=1",
		"VOUCH_BYPASSES_HOLDER":         "restart TOKENS=1 VOUCHES=1",
		"CHECK_AVAILABILITY":            "restart DEMOTION=1",
		"REDEEM_WITH_HOLDER_ALONE":      "tokens",
		"REDEEM_FROM_REMOVED_HOLDER":    "tokens",
		"DROP_OLD_TIMELINES":            "split FORCED_VERSIONS=0",
		"IGNORE_EARLIER_EPOCH":          "split",
		"CONTINUE_TIMELINE":             "split",
		"PREFER_HIGHER_VERSION":         "split",
		"BREAK_TIES_BY_CLOCK":           "split",
		"TRUST_LAST_VERSION":            "split",
		"ADMIT_ANY_TIMELINE":            "split",
	} {
		t.Run(variant, func(t *testing.T) {
			if report := checkModel(t, bounds+" "+variant); !strings.Contains(report, "assertion violated") {
				t.Fatalf("expected a violated assertion:\n%s", report)
			}
		})
	}
}
