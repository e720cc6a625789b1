package system

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

const (
	tieredBytesMetric = "sensorlog_tiering_remote_bytes"
	// tieringGrace lets the leaders delete replaced objects during the faults.
	tieringGrace = "30s"
)

// startTiering turns tiering on for writes of any age, and uploads them every few seconds until stop.
func startTiering(t *testing.T, cluster *harness.Cluster, objects *harness.ObjectStore) (stop func()) {
	objects.Start(t, cluster)
	runUntilSuccess(cluster, cluster.Nodes[0], "tiering", "set", harness.TieringURL, "--after", "0s", "--grace", tieringGrace)
	ctx, cancel := context.WithCancel(t.Context())
	var runner sync.WaitGroup
	nodes := cluster.Nodes[:3:3]
	runner.Go(func() {
		for ctx.Err() == nil {
			cluster.Credentials.NewClient(5*time.Second).PostForm(nodes[rand.IntN(len(nodes))].URL+"/api/v1/tiering/run", nil) // The node may be down.
			select {
			case <-ctx.Done():
			case <-time.After(5 * time.Second):
			}
		}
	})
	stop = func() {
		cancel()
		runner.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// listObjectFaults returns episodes in which the object store misbehaves. A second fault of the episode overlaps them.
func listObjectFaults(objects *harness.ObjectStore) (listed []fault) {
	for _, faults := range []harness.ObjectFaults{{Stall: 1}, {Failure: 1}, {Throttling: 0.2, Failure: 0.1, Truncation: 0.3, Stall: 0.02}} {
		listed = append(listed, fault{name: fmt.Sprintf("object store %+v beside", faults), inject: func(*schedule, *harness.Node) {
			objects.SetFaults(faults)
			time.Sleep(3 * time.Second)
		}})
	}
	return listed
}

// requireTieredData moves all readings to the object store, so that the final checks read them from there.
func requireTieredData(t *testing.T, cluster *harness.Cluster, objects *harness.ObjectStore) {
	t.Helper()
	var tieredBytes float64
	for _, node := range cluster.Nodes {
		tieredBytes += node.ReadMetric(tieredBytesMetric)
	}
	if tieredBytes == 0 {
		t.Error("nothing was tiered during the faults")
	}
	if t.Logf("%d segment objects were deleted", objects.CountDeletedSegments()); objects.CountDeletedSegments() == 0 {
		t.Error("no object was deleted during the faults")
	}
	output, err := cluster.Nodes[0].Run("tiering", "run")
	if t.Log(output); err != nil {
		t.Fatal(err)
	}
}

// formatNoiseText returns the value of one reading, which compresses to no less than noiseTextBytes.
func formatNoiseText(batch, turbine, line int) string {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(batch, turbine, line))
	noise := make([]byte, noiseTextBytes)
	_, _ = rand.NewChaCha8(seed).Read(noise) // It never fails.
	return base64.StdEncoding.EncodeToString(noise)
}

const noiseTextBytes = 1500

// Nobody runs tiering run: the disks' size alone makes the uploads due.
func TestTieringLetsSmallDisksTakeTenTimesTheirSize(t *testing.T) {
	runInParallel(t)
	const diskBytes, turbines, linesPerTurbine = 48 << 20, 8, 32
	const batchCount = 10*diskBytes/(turbines*linesPerTurbine*noiseTextBytes) + 1
	objects := harness.NewObjectStore(t)
	cluster := harness.New(t, harness.Options{Shards: 2, MemoryLimit: "256MiB", Flags: []string{"--seal-size", "1MiB", "--locality-key="}, Environment: objects.Environment()})
	for _, node := range cluster.Nodes {
		mountDisk(t, node, diskBytes)
	}
	cluster.StartStoppedNodes()
	objects.Start(t, cluster)
	cluster.WaitUntilReady()
	writer, victim := cluster.Nodes[0], cluster.Nodes[2]
	runUntilSuccess(cluster, writer, "tiering", "set", harness.TieringURL, "--after", "0s")

	faultsByTenth := map[int]func(){
		1: func() { objects.SetFaults(harness.ObjectFaults{Throttling: 0.05, Failure: 0.05, Truncation: 0.1}) },
		3: func() { objects.SetFaults(harness.ObjectFaults{}); victim.Kill() },
		4: func() { victim.Start() },
		6: func() { // The disks fill, and writes resume by themselves.
			objects.SetFaults(harness.ObjectFaults{Failure: 1})
			time.AfterFunc(5*time.Second, func() { objects.SetFaults(harness.ObjectFaults{}) })
		},
		8: func() {
			victim.Kill()
			requireNoError(t, os.RemoveAll(filepath.Join(victim.DataDirectory, "replicas")))
			victim.Start()
		},
	}
	for batch := range batchCount {
		if inject := faultsByTenth[batch/(batchCount/10)]; inject != nil && batch%(batchCount/10) == 0 {
			inject()
		}
		var body strings.Builder
		for index := range turbines * linesPerTurbine {
			turbine, line := index%turbines, index/turbines
			fmt.Fprintf(&body, "noise,turbine=t%d text=%q %d\n", turbine, formatNoiseText(batch, turbine, line), (1700000000+int64(batch*linesPerTurbine+line))*1e9)
		}
		writeUntilAcknowledged(cluster, writer, fmt.Sprint(batch), body.String())
		if batch%20 == 0 {
			if latest, err := client.ReadLatest(writer.URL, apiclient.Query{Selector: `text{turbine="t0"}`}); err == nil &&
				(len(latest) != 1 || latest[0].Value != formatNoiseText(batch, 0, linesPerTurbine-1)) {
				t.Fatalf("after batch %d, the latest readings are %.200v", batch, latest)
			}
		}
	}
	waitUntilFullyReplicated(cluster)
	for turbine := range turbines {
		var readings []apiclient.Reading
		cluster.WaitUntil("the emptied node answers", func() (err error) {
			readings, err = client.ReadReadings(victim.URL, apiclient.Query{Selector: fmt.Sprintf(`text{turbine="t%d"}`, turbine), IsFollower: true})
			return err
		})
		if len(readings) != batchCount*linesPerTurbine {
			t.Fatalf("turbine %d has %d readings, expected %d", turbine, len(readings), batchCount*linesPerTurbine)
		}
		for index, reading := range readings {
			if reading.Value != formatNoiseText(index/linesPerTurbine, turbine, index%linesPerTurbine) {
				t.Fatalf("reading %d of turbine %d is %.100v", index, turbine, reading)
			}
		}
	}
	for _, command := range []string{"tiering", "verify"} {
		output, err := writer.Run(command)
		if t.Log(output); err != nil {
			t.Error(err)
		}
	}
}
