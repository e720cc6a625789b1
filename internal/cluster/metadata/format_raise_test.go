package metadata

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// An earlier release must find no copy that it can read.
func TestRaisedFormatIsSavedOnAFullDisk(t *testing.T) {
	machines := newTestMachines(t, 1)
	machine := machines[0]
	machine.open()
	first := newMap("cluster", []Node{machine.config.Self}, 1, "turbine")
	first.FormatVersion = topology.MinimumFormat
	first.encode()
	if err := machine.agent.adoptLocked(first); err != nil {
		t.Fatal(err)
	}
	machine.disk.SetCapacity(machine.disk.UsedBytes())
	installChange(machines, func(next *Map) { next.FormatVersion = topology.NewestFormat })
	if err := machine.agent.saver.flush(t.Context()); err == nil {
		t.Fatal("the map was saved on a full disk")
	}
	machine.requireStoredFormat(topology.NewestFormat)
}
