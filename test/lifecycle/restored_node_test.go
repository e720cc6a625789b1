package lifecycle_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestRestoreOfAClusterWithTokensIsNotOpen(t *testing.T) {
	source := harness.Start(t, harness.Options{Nodes: 1, Shards: shardCount})
	directory := t.TempDir()
	oldSecret := regexp.MustCompile(`slt_\w+`).FindString(requireOutput(t, source.Nodes[0], "slt_", "token", "create", "--role", "admin"))
	requireOutput(t, source.Nodes[0], "000001-", "backup", directory, "--url", strings.Replace(source.Nodes[0].URL, "//", "//user:"+oldSecret+"@", 1))

	cluster := harness.New(t, harness.Options{Shards: shardCount})
	for _, node := range cluster.Nodes {
		startRestore(t, cluster, node, directory)
	}
	waitUntilAllReady(cluster)
	var secrets []string
	for _, node := range cluster.Nodes {
		if result := apiclient.New(harness.Timeout).Write(node.URL, apiclient.WriteRequest{Body: []byte("m v=1")}); result.Status != http.StatusUnauthorized {
			t.Errorf("a write to %s without a token gave %+v, expected status 401", node.Name, result)
		}
		if secret, err := os.ReadFile(filepath.Join(node.DataDirectory, "admin-token")); err == nil {
			secrets = append(secrets, strings.TrimSpace(string(secret)))
		}
	}
	if len(secrets) != 1 {
		t.Fatalf("%d nodes have an admin token, expected 1", len(secrets))
	}
	requireOutput(t, cluster.Nodes[2], "created by restore", "token", "list", "--token", secrets[0])
	requireFailure(t, cluster.Nodes[2], "unknown", "token", "list", "--token", oldSecret)
}

func TestRestoredNodeStartsWithoutItsBackup(t *testing.T) {
	source := harness.Start(t, harness.Options{Nodes: 1, Shards: shardCount})
	directory := filepath.Join(t.TempDir(), "backups")
	requireWrite(t, source, source.Nodes[0], buildDay("power", 2))
	name, _, _ := strings.Cut(requireOutput(t, source.Nodes[0], "000001-", "backup", directory), ":")
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: shardCount, Backup: directory, Flags: []string{"--backup", name}})
	node := cluster.Nodes[0]
	node.Stop()
	if err := os.RemoveAll(directory); err != nil {
		t.Fatal(err)
	}
	node.Start()
	cluster.WaitUntilReady()
	requireDigests(t, node, readDigests(t, source.Nodes[0]))
}

// With the backup's files, the disk would not count as empty, and an operator could vouch for it.
func TestRestoreLeavesAReplacedDiskEmpty(t *testing.T) {
	source := harness.Start(t, harness.Options{Nodes: 1, Shards: 1})
	directory := t.TempDir()
	requireWrite(t, source, source.Nodes[0], buildDay("power", 2))
	requireOutput(t, source.Nodes[0], "000001-", "backup", directory)
	cluster := harness.Start(t, harness.Options{Shards: 1, Backup: directory})
	replaced := cluster.Nodes[0]
	cluster.KillAll()
	cluster.Nodes[2].Start() // It cannot lead alone, so it sends no segments.
	replaced.WipeDisk()
	replaced.Start()
	waitUntilStarted(cluster, replaced)
	if files := listSegmentFiles(replaced.DataDirectory); len(files) > 0 {
		t.Fatalf("the replaced disk has the segments %v, expected none while its shard has no leader", files)
	}
}

func waitUntilStarted(cluster *harness.Cluster, node *harness.Node) {
	cluster.WaitUntil("the node has started", func() error {
		response, err := http.Get(node.URL + "/ping")
		if err == nil {
			response.Body.Close()
			if response.StatusCode != http.StatusNoContent {
				err = fmt.Errorf("status %d", response.StatusCode)
			}
		}
		return err
	})
}

// The remaining founder has never voted, which proves that its shard has had no leader.
func TestRestoreResumesOnTwoEmptiedDirectories(t *testing.T) {
	source := harness.Start(t, harness.Options{Nodes: 1, Shards: shardCount})
	directory, damagedDirectory := t.TempDir(), t.TempDir()
	requireWrite(t, source, source.Nodes[0], buildDay("power", 2))
	requireOutput(t, source.Nodes[0], "000001-", "backup", directory)
	if err := os.CopyFS(damagedDirectory, os.DirFS(directory)); err != nil {
		t.Fatal(err)
	}
	for path := range listSegmentFiles(damagedDirectory) {
		flipByte(t, path)
	}
	cluster := harness.New(t, harness.Options{Shards: shardCount})
	nodes := slices.SortedFunc(slices.Values(cluster.Nodes), func(first, second *harness.Node) int { return strings.Compare(first.PeerAddress, second.PeerAddress) })
	startRestore(t, cluster, nodes[0], directory)
	var failures sync.WaitGroup
	for _, node := range nodes[1:] {
		arguments := append([]string{"restore", damagedDirectory}, buildNodeFlags(t, cluster, node)...)
		failures.Go(func() {
			if _, err := node.Run(arguments...); err == nil || !strings.Contains(err.Error(), "became a member") {
				t.Errorf("%s: error = %v, expected a failure after the node has joined", node.Name, err)
			}
		})
	}
	failures.Wait()
	for _, node := range nodes[1:] {
		node.WipeDisk()
		startRestore(t, cluster, node, directory)
	}
	waitUntilAllReady(cluster)
	cluster.WaitUntil("every node has the restored segments", func() error {
		_, err := nodes[0].Run("verify", "--url", nodes[0].URL)
		return err
	})
	requireDigests(t, nodes[1], readDigests(t, source.Nodes[0]))
}

func TestRestoreRestartsAfterANewerBackup(t *testing.T) {
	source := harness.Start(t, harness.Options{Nodes: 1, Shards: shardCount})
	directory := t.TempDir()
	requireWrite(t, source, source.Nodes[0], buildDay("power", 2))
	requireOutput(t, source.Nodes[0], "000001-", "backup", directory)
	expected := readDigests(t, source.Nodes[0])
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: shardCount, Backup: directory})
	cluster.Nodes[0].Stop()
	requireWrite(t, source, source.Nodes[0], buildDay("power", 3))
	requireOutput(t, source.Nodes[0], "000002-", "backup", directory)
	cluster.Nodes[0].Start()
	cluster.WaitUntilReady()
	requireDigests(t, cluster.Nodes[0], expected)
}
