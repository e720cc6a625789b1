package store

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Below format 7 a leader knows only its own disk, so a member's list looks like that of a copy.
func TestNoListIsNamedForRemovalBeforeTheFormatRises(t *testing.T) {
	t.Parallel()
	r := newTieredReplica(t)
	r.format, r.diskSeconds = new(topology.ClusterFormat), r.now.Unix()
	r.format.Raise(topology.Format6)
	r = r.copyDisk(1)
	r.writeDays(0, 1, "t1")
	r.runPastGracePeriod()
	r.diskSeconds = r.now.Unix()
	r = r.copyDisk(2)
	var log strings.Builder
	r.versions.Logger = slog.New(slog.NewTextHandler(&log, nil))
	for _, format := range []topology.FormatVersion{topology.Format6, topology.Format7} {
		r.format.Raise(format)
		r.runPastGracePeriod()
		if isNamed := strings.Contains(log.String(), "remove that file"); isNamed != (format == topology.Format7) {
			t.Errorf("at format %d the log is %q, expected a list to be named only at format 7", format, log.String())
		}
	}
}
