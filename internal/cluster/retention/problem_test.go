package retention

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
)

func TestProblemLastsUntilTheClocksAreConfirmed(t *testing.T) {
	future := noon.Add(20 * day)
	for name, test := range map[string]struct {
		clocks   []time.Time
		expected observation.Severity
	}{
		"correct clocks":        {[]time.Time{noon, noon, noon}, ""},
		"one wrong clock":       {[]time.Time{future, noon, noon}, ""},
		"unreachable nodes":     {[]time.Time{noon, {}, {}}, ""},
		"no agreement":          {[]time.Time{noon, noon.Add(day), future}, observation.SeverityWarning},
		"a long shutdown":       {[]time.Time{future, future, future}, observation.SeverityWarning},
		"one node, for hours":   {[]time.Time{noon.Add(5 * time.Hour)}, observation.SeverityNotice},
		"one node, for 20 days": {[]time.Time{future}, observation.SeverityWarning},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, len(test.clocks))
				c.setPeriod(t, 10)
				requireSeverity := func(expected observation.Severity) {
					t.Helper()
					ctx, cancel := context.WithTimeout(t.Context(), logInterval+time.Second)
					defer cancel()
					c.service.Run(ctx)
					if actual := c.service.GetProblem(); actual.Severity != expected {
						t.Fatalf("the problem is %+v, expected the severity %q", actual, expected)
					}
				}
				c.clocks = test.clocks
				requireSeverity(test.expected)
				c.clocks = slices.Repeat(c.clocks[:1], len(c.clocks))
				c.update(t, Change{}, true)
				requireSeverity("")
			})
		})
	}
}
