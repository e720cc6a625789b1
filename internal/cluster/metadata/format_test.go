package metadata

import (
	"errors"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

func TestFormatIsRaisedOnceEveryNodeSupportsIt(t *testing.T) {
	upgraded := &nodeReport{SupportedFormat: topology.Format6}
	old := &nodeReport{SupportedFormat: topology.Format5}
	for name, test := range map[string]struct {
		initial, expected topology.FormatVersion
		secondReport      *nodeReport
	}{
		"all upgraded":     {topology.Format5, topology.Format6, upgraded},
		"one old":          {topology.Format5, topology.Format5, old},
		"one unreachable":  {topology.Format5, topology.Format5, nil},
		"a future release": {topology.Format5, topology.Format6, &nodeReport{SupportedFormat: topology.NewestFormat + 1}},
	} {
		next := newMap("cluster", []Node{{Name: "a"}, {Name: "b"}}, 1, "turbine")
		next.FormatVersion = test.initial
		isRaised := raiseFormat(next, newObservation(next, map[topology.NodeID]*nodeReport{1: upgraded, 2: test.secondReport}))
		if next.FormatVersion != test.expected || isRaised != (test.expected != test.initial) {
			t.Errorf("%s: version = %d and isRaised = %t, expected version %d", name, next.FormatVersion, isRaised, test.expected)
		}
	}
}

// The older copy of the identity must not let a node open data that it cannot read.
func TestDirectoryOfNewerFormatIsRefused(t *testing.T) {
	directory := t.TempDir()
	for name, version := range map[string]topology.FormatVersion{identityFileName: topology.Format5, mapFileName: topology.NewestFormat + 1} {
		clusterMap := newMap("cluster", []Node{{Name: "a"}}, 1, "turbine")
		clusterMap.FormatVersion = version
		clusterMap.encode()
		err := (identity{1, clusterMap}).write(vfs.OS, directory, name)
		if err != nil {
			t.Fatal(err)
		}
	}
	_, err := loadIdentity(vfs.OS, directory)
	if _, isNewer := errors.AsType[*newerFormatError](err); !isNewer {
		t.Fatalf("error = %v, expected one about the format version", err)
	}
}
