package main

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
)

func TestStatusNamesTheDiskThatIsFullFirst(t *testing.T) {
	status := clusterstatus.Status{Nodes: []clusterstatus.NodeStatus{{Name: "n1"}}}
	if lines := describeStorage(status); lines != "" {
		t.Errorf("a cluster without tiering or a forecast has the lines %q", lines)
	}
	status.Nodes = append(status.Nodes,
		clusterstatus.NodeStatus{Name: "n2", StorageReport: observation.StorageReport{SecondsUntilFull: 86400, TieredBytes: 1 << 30, TieringBacklogBytes: 1 << 20}},
		clusterstatus.NodeStatus{Name: "n3", StorageReport: observation.StorageReport{SecondsUntilFull: 5 * 3600, TieringBacklogBytes: 1 << 20}})
	const expected = "\nThe object store has 1.0 GiB; the backlog is 2.0 MiB on all replicas.\n\nAt the rate of the last hour, the disk of n3 is full first, in 5 hours.\n"
	if lines := describeStorage(status); lines != expected {
		t.Errorf("the lines are %q, expected %q", lines, expected)
	}
}
