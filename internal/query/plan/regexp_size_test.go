package plan_test

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/plan"
)

func formatRegexpSelector(pattern string) string { return fmt.Sprintf("{turbine=~%q}", pattern) }

func listTurbineNames(count int) string {
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprintf("t%05d", index)
	}
	return strings.Join(names, "|")
}

func TestRealisticRegexpsAreAccepted(t *testing.T) {
	for _, pattern := range []string{listTurbineNames(100_000), "(" + listTurbineNames(30_000) + ")", `(?i)wind_.*|\pL+[0-9]{1,5}`} {
		if _, err := plan.ParseSelectors([]string{formatRegexpSelector(pattern)}); err != nil {
			t.Errorf("%.40q: %v", pattern, err)
		}
	}
}

// Each selector doubles until it is refused, which must happen before it takes much memory.
func TestRegexpsAreRefusedBeforeTheyExpand(t *testing.T) {
	for _, piece := range []string{"[a-z]{1000}", "(.*a){500}", `\pL`, `\pL{400}`, "a*", "(a|b.)", "x{0,999}", `(?i:[B-\x{1E942}])`} {
		for _, isSplit := range []bool{false, true} {
			var err error
			for count := 1; err == nil; count *= 2 {
				selector := formatRegexpSelector(strings.Repeat(piece, count))
				if isSplit {
					selector = "{" + strings.Repeat("turbine!~ # comment\n`"+piece+"`,", count) + "}"
				}
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				_, err = plan.ParseSelectors([]string{selector})
				runtime.ReadMemStats(&after)
				if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 256<<20 {
					t.Fatalf("%d times %q allocated %d bytes", count, piece, allocatedBytes)
				}
			}
			if !errors.Is(err, plan.ErrInvalid) || !strings.Contains(err.Error(), "limit of") {
				t.Errorf("%q: error = %.200v, expected one that names a limit", piece, err)
			}
		}
	}
}

func TestRegexpEstimateCoversTheAllocations(t *testing.T) {
	for _, pattern := range []string{
		strings.Repeat("[a-z]{1000}", 30), strings.Repeat(`\pL`, 500), "(" + listTurbineNames(20_000) + ")", "[a-p][a-p]" + strings.Repeat("x", 100_000),
	} {
		var meter plan.RegexpMeter
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := plan.ParseSelectors([]string{formatRegexpSelector(pattern)})
		runtime.ReadMemStats(&after)
		if err = errors.Join(err, meter.AddMatcher(pattern)); err != nil || after.TotalAlloc-before.TotalAlloc > uint64(meter.MemoryBytes()) {
			t.Errorf("%.20q allocated %d bytes with the error %v, expected at most %d", pattern, after.TotalAlloc-before.TotalAlloc, err, meter.MemoryBytes())
		}
	}
}
