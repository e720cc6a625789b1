package lifecycle_test

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/replication/wal/waltest"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

const shardCount = 6

// buildNodeFlags returns the flags with which server or restore runs as node.
func buildNodeFlags(t *testing.T, cluster *harness.Cluster, node *harness.Node) []string {
	var seeds []string
	for _, seed := range cluster.Nodes {
		seeds = append(seeds, seed.PeerAddress)
	}
	return []string{
		"--name", node.Name, "--data-dir", node.DataDirectory, "--witness-dir", waltest.MakeWitnessDirectory(t), "--memory-limit", "512MiB",
		"--http-address", strings.TrimPrefix(node.URL, "http://"), "--peer-address", node.PeerAddress, "--seeds", strings.Join(seeds, ","),
	}
}

// startRestore runs sensorlog restore as node, until the returned function kills it.
func startRestore(t *testing.T, cluster *harness.Cluster, node *harness.Node, arguments ...string) (kill func()) {
	t.Helper()
	command := exec.Command(harness.Binary(t), slices.Concat([]string{"restore"}, arguments, buildNodeFlags(t, cluster, node))...)
	command.Stderr, command.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	kill = sync.OnceFunc(func() {
		_ = command.Process.Kill() // The process may have exited.
		_ = command.Wait()         // It reports the signal.
	})
	t.Cleanup(kill)
	return kill
}

func waitUntilAllReady(cluster *harness.Cluster) {
	for _, node := range cluster.Nodes {
		cluster.WaitUntil(node.Name+" is ready", node.CheckReady)
	}
}

var digestPattern = regexp.MustCompile(`shard (\d+) at index \d+:\n  \S+ (.*)`)

// readDigests requires equal replicas, and returns each shard's digest.
func readDigests(t *testing.T, node *harness.Node) map[string]string {
	t.Helper()
	digests := map[string]string{}
	for _, match := range digestPattern.FindAllStringSubmatch(requireOutput(t, node, "the same data", "verify", "--verbose"), -1) {
		digests[match[1]] = match[2]
	}
	if len(digests) != shardCount {
		t.Fatalf("digests = %v, expected %d", digests, shardCount)
	}
	return digests
}

func requireDigests(t *testing.T, node *harness.Node, expected map[string]string) {
	t.Helper()
	if actual := readDigests(t, node); !maps.Equal(actual, expected) {
		t.Fatalf("digests = %v, expected %v", actual, expected)
	}
}

func flipByte(t *testing.T, path string) {
	t.Helper()
	contents, err := os.ReadFile(path)
	if err == nil {
		contents[len(contents)/3] ^= 1
		err = os.WriteFile(path, contents, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestRestoreIntoAnotherSize(t *testing.T) {
	source := harness.Start(t, harness.Options{Shards: shardCount, Flags: smallSegments})
	node, directory := source.Nodes[0], t.TempDir()
	for _, age := range []int{20, 3, 2} {
		requireWrite(t, source, node, buildDay("power", age))
	}
	requireOutput(t, node, "Deleted", "delete", `power{turbine="t3"}`, "--confirm")
	requireOutput(t, node, "", "retention", "set", "--readings", formatPeriod(10), "--confirm")
	requireOutput(t, node, "000001-", "backup", directory)
	requireWrite(t, source, node, apiclient.WriteRequest{Body: buildLine("power", 7, 2)})
	requireOutput(t, node, "000002-", "backup", directory)
	expectedDigests, expectedCount := readDigests(t, node), countAggregated(t, node, "power")
	source.KillAll()

	for _, nodeCount := range []int{1, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			cluster := harness.New(t, harness.Options{Nodes: nodeCount, Shards: shardCount})
			var kills []func()
			for _, restored := range cluster.Nodes {
				kills = append(kills, startRestore(t, cluster, restored, directory))
			}
			waitUntilAllReady(cluster)
			node := cluster.Nodes[0]
			requireDigests(t, node, expectedDigests)
			if actual := countAggregated(t, node, "power"); actual != expectedCount {
				t.Fatalf("aggregates count %d readings, expected %d", actual, expectedCount)
			}
			// Applying these batches again would undo the correction and the deletion.
			requireWrite(t, cluster, node, buildDay("power", 2))
			requireWrite(t, cluster, node, buildDay("power", 3))
			requireDigests(t, node, expectedDigests)
			requireOutput(t, node, "forever, from "+formatMidnight(10)[:10], "retention")
			requireExpiredLine(t, cluster, node, "new_field", 11, 10)

			// The nodes continue under sensorlog server, and an emptied one receives the restored segments.
			laterDigests := readDigests(t, node)
			for _, kill := range kills {
				kill()
			}
			if nodeCount > 1 {
				node.WipeDisk()
			}
			cluster.StartStoppedNodes()
			cluster.WaitUntilReady()
			cluster.WaitUntilCaughtUp()
			requireDigests(t, node, laterDigests)
		})
	}
}

func TestBackupUnderLoadAndFailureHoldsAcknowledgedPrefix(t *testing.T) {
	source := harness.Start(t, harness.Options{Shards: shardCount, Flags: smallSegments})
	node, directory := source.Nodes[0], t.TempDir()
	const batchLimit = 20000
	var acknowledgedCount atomic.Int64
	var isStopped atomic.Bool
	var writer sync.WaitGroup
	stopWriter := func() { isStopped.Store(true); writer.Wait() }
	t.Cleanup(stopWriter)
	writer.Go(func() {
		for sequence := int64(0); sequence < batchLimit && !isStopped.Load(); sequence = acknowledgedCount.Load() {
			request := apiclient.WriteRequest{BatchID: fmt.Sprint(sequence)}
			for turbine := range turbineCount {
				request.Body = fmt.Appendf(request.Body, "turbine,turbine=t%d sequence=%di %d\n", turbine, sequence, sequence)
			}
			if client.Write(node.URL, request).Status == http.StatusNoContent {
				acknowledgedCount.Add(1)
			}
		}
	})
	source.WaitUntil("batches are acknowledged", func() error {
		if count := acknowledgedCount.Load(); count < 100 {
			return fmt.Errorf("%d batches", count)
		}
		return nil
	})
	expectedCount := acknowledgedCount.Load()
	source.Nodes[1].Kill()
	requireOutput(t, node, "000001-", "backup", directory, "--url", strings.Join(source.URLs(), ","))
	stopWriter()
	source.KillAll()

	cluster := harness.New(t, harness.Options{Nodes: 1, Shards: shardCount})
	startRestore(t, cluster, cluster.Nodes[0], directory)
	waitUntilAllReady(cluster)
	counts := map[string]int64{}
	for _, reading := range readLocally(cluster, cluster.Nodes[0], "sequence") {
		turbine := reading.Tags["turbine"]
		if reading.Value != counts[turbine] {
			t.Fatalf("turbine %s has value %v after %d readings, expected no gap", turbine, reading.Value, counts[turbine])
		}
		counts[turbine]++
	}
	if len(counts) != turbineCount || slices.Min(slices.Collect(maps.Values(counts))) < expectedCount {
		t.Fatalf("reading counts = %v, expected at least %d for each of %d turbines", counts, expectedCount, turbineCount)
	}
}

func TestDamagedBackupAndFailedRestore(t *testing.T) {
	source := harness.Start(t, harness.Options{Nodes: 1, Shards: shardCount, Flags: smallSegments})
	node, directory := source.Nodes[0], t.TempDir()
	requireWrite(t, source, node, buildDay("power", 2))
	requireOutput(t, node, "000001-", "backup", directory)
	requireOutput(t, node, "copied 0 B", "backup", directory)
	requireOutput(t, node, "every file is intact", "backup", "verify", directory)
	sizes := listSegmentFiles(directory)
	damaged := slices.MaxFunc(slices.Collect(maps.Keys(sizes)), func(left, right string) int { return int(sizes[left] - sizes[right]) })
	flipByte(t, damaged)
	requireFailure(t, node, filepath.Base(damaged), "backup", "verify", directory)

	cluster := harness.New(t, harness.Options{Nodes: 1, Shards: shardCount})
	restored := cluster.Nodes[0]
	flags := buildNodeFlags(t, cluster, restored)
	requireFailure(t, restored, "cannot change", append([]string{"restore", directory, "--shards", "7"}, flags...)...)
	requireFailure(t, restored, filepath.Base(damaged), append([]string{"restore", directory}, flags...)...)
	requireFailure(t, restored, "incomplete restore", append([]string{"server"}, flags...)...)

	// The next backup replaces the damaged file, which repairs the earlier backups too.
	thirdName, _, _ := strings.Cut(requireOutput(t, node, "Removed 000001-", "backup", directory, "--keep", "2"), ":")
	requireOutput(t, node, "000003-", "backup", "list", directory)
	requireFailure(t, restored, "was not created from backup 000003-", append([]string{"restore", directory, "--backup", thirdName}, flags...)...)
	requireFailure(t, restored, "give its backup with --backup 00000", append([]string{"restore", directory, "--backup", thirdName}, flags...)...)
	startRestore(t, cluster, restored, directory)
	waitUntilAllReady(cluster)
	requireDigests(t, restored, readDigests(t, node))

	node.Stop()
	requireFailure(t, node, "a restore needs new nodes", append([]string{"restore", directory}, buildNodeFlags(t, source, node)...)...)

	// A founder that lacks the backup would start its shards empty.
	mixed := harness.New(t, harness.Options{Nodes: 2, Shards: shardCount})
	startRestore(t, mixed, mixed.Nodes[0], directory)
	mixed.Nodes[1].Start()
	mixed.WaitUntil("formation is refused", func() error {
		if reasons := fmt.Sprint(mixed.Nodes[0].CheckReady(), mixed.Nodes[1].CheckReady()); !strings.Contains(reasons, "do not restore the same backup") {
			return fmt.Errorf("reasons are %s", reasons)
		}
		return nil
	})
}
