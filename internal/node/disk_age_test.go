package node

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
)

// Each case starts from a data directory and a witness as release 0.6.0 leaves them, followed by an upload.
func TestOnlyADiskThatHasStayedOnItsMachineIsOlderThanAnUpload(t *testing.T) {
	t.Parallel()
	stored := &clustermap.Map{ClusterID: "cluster", Nodes: []clustermap.Node{{ID: 1, Host: "first"}}}
	storeWitness := func(config *Config) error {
		witness, err := openWitness(config.WitnessDirectory, stored.ClusterID, 1)
		if err != nil {
			return err
		}
		witness.Store(1, 1)
		return witness.Close()
	}
	removeWitness := func(config *Config) error {
		config.WitnessDirectory = t.TempDir()
		return nil
	}
	cases := []struct {
		name         string
		isOlder      bool
		changeConfig func(*Config) error
		config       Config
	}{
		{name: "an upgrade", isOlder: true, changeConfig: func(config *Config) error {
			return os.WriteFile(filepath.Join(config.DataDirectory, replicaDirectoryName, "segment"), nil, 0o600)
		}},
		{name: "a reboot after the upgrade", isOlder: true, changeConfig: func(config *Config) error {
			loadDiskSeconds(*config, stored, 1)
			return removeWitness(config)
		}},
		{name: "a snapshot on another machine", changeConfig: removeWitness},
		{name: "a snapshot under another host", changeConfig: func(config *Config) error {
			config.Host = "second"
			return nil
		}},
		{name: "a snapshot from after the upgrade under another path", changeConfig: func(config *Config) error {
			loadDiskSeconds(*config, stored, 1)
			previous := config.DataDirectory
			config.DataDirectory = filepath.Join(t.TempDir(), "snapshot")
			return os.Rename(previous, config.DataDirectory)
		}},
		{name: "a second pass of a copy that preserves times", changeConfig: func(config *Config) error {
			path := filepath.Join(config.DataDirectory, replicaDirectoryName, "stub")
			return errors.Join(os.WriteFile(path, nil, 0o600), os.Chtimes(path, time.Time{}, time.Now().Add(-time.Second)))
		}},
		{name: "a second pass of another copy", changeConfig: func(config *Config) error {
			path := filepath.Join(config.DataDirectory, lockFileName)
			return errors.Join(os.WriteFile(path+".new", nil, 0o600), os.Rename(path+".new", path))
		}},
	}
	for index := range cases {
		config := &cases[index].config
		*config = Config{Host: "first", DataDirectory: t.TempDir(), WitnessDirectory: t.TempDir()}
		if err := errors.Join(storeWitness(config), os.Mkdir(filepath.Join(config.DataDirectory, replicaDirectoryName), 0o700),
			os.WriteFile(filepath.Join(config.DataDirectory, lockFileName), nil, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	hasCreationTimes := findLastCopySeconds(cases[0].config.DataDirectory) != math.MaxInt64
	uploadSeconds := time.Now().Unix()
	time.Sleep(1100 * time.Millisecond)
	for _, test := range cases {
		if err := test.changeConfig(&test.config); err != nil {
			t.Fatal(err)
		}
		for start := range 2 { // The first start writes the witness.
			if seconds := loadDiskSeconds(test.config, stored, 1); (seconds <= uploadSeconds) != (test.isOlder && hasCreationTimes) {
				t.Errorf("start %d after %s: the disk has the time %d, and the upload %d", start, test.name, seconds, uploadSeconds)
			}
			if err := storeWitness(&test.config); err != nil {
				t.Fatal(err)
			}
		}
	}
}
