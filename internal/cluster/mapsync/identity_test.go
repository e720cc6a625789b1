package mapsync

import (
	"errors"
	"io/fs"
	"reflect"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestIdentitySurvivesDamageToEitherFile(t *testing.T) {
	expected := identity{node: 2, clusterMap: placementtest.NewMap(3, 1, 1, 4)}
	encoded := expected.encode()
	for _, damagedName := range []string{identityFileName, mapFileName} {
		for offset := range encoded {
			fileSystem := memfs.New()
			damaged := slices.Clone(encoded)
			damaged[offset] ^= 0x10
			err := errors.Join(fileSystem.MkdirAll("/data"), expected.write(fileSystem, "/data", identityFileName),
				expected.write(fileSystem, "/data", mapFileName), vfs.WriteFileAtomically(fileSystem, "/data/"+damagedName, damaged))
			if err != nil {
				t.Fatal(err)
			}
			actual, err := loadIdentity(fileSystem, "/data")
			if err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("byte %d of %s flipped: identity = %+v, error %v", offset, damagedName, actual, err)
			}
			if repaired, _ := vfs.ReadFile(fileSystem, "/data/"+damagedName); !slices.Equal(repaired, encoded) {
				t.Fatalf("%s was not rewritten", damagedName)
			}
		}
	}
}

func TestDamagedIdentityIsNotTakenForAnEmptyDirectory(t *testing.T) {
	fileSystem := memfs.New()
	err := errors.Join(fileSystem.MkdirAll("/data"), vfs.WriteFileAtomically(fileSystem, "/data/identity", []byte("damaged bytes")))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := loadIdentity(fileSystem, "/data"); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("error = %v, expected a report of damage", err)
	}
}

func FuzzDecodeMap(f *testing.F) {
	f.Add(placementtest.NewMap(3, 1, 1, 2).Encoded())
	f.Add(identity{node: 1, clusterMap: placementtest.NewMap(1, 1, 1, 1)}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = decodeIdentity(encoded)
		if m, err := clustermap.Decode(encoded); err == nil && len(m.Placement()) != m.ShardCount+1 {
			t.Fatalf("accepted a map with %d groups for %d shards", len(m.Placement()), m.ShardCount)
		}
	})
}

// The older copy of the identity must not let a node open data that it cannot read.
func TestDirectoryOfNewerFormatIsRefused(t *testing.T) {
	directory := t.TempDir()
	for name, version := range map[string]topology.FormatVersion{identityFileName: topology.Format5, mapFileName: topology.NewestFormat + 1} {
		clusterMap := placement.BuildFirstMap("cluster", []clustermap.Node{{Name: "a"}}, 1, "turbine")
		clusterMap.FormatVersion = version
		clusterMap.Encode()
		err := (identity{node: 1, clusterMap: clusterMap}).write(vfs.OS, directory, name)
		if err != nil {
			t.Fatal(err)
		}
	}
	_, err := loadIdentity(vfs.OS, directory)
	if _, isNewer := errors.AsType[*clustermap.NewerFormatError](err); !isNewer {
		t.Fatalf("error = %v, expected one about the format version", err)
	}
}
