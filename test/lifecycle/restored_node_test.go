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

// The first backups of two clusters have the same number, and the same name if they start in the same second.
func TestRestoreOfAnotherLocationIsRefusedOnARestoredNode(t *testing.T) {
	source := harness.Start(t, harness.Options{Nodes: 1, Shards: shardCount})
	directory, otherDirectory, copiedDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	requireWrite(t, source, source.Nodes[0], buildDay("power", 2))
	name, _, _ := strings.Cut(requireOutput(t, source.Nodes[0], "000001-", "backup", directory), ":")
	expected := readDigests(t, source.Nodes[0])
	requireWrite(t, source, source.Nodes[0], buildDay("power", 3))
	otherName, _, _ := strings.Cut(requireOutput(t, source.Nodes[0], "000001-", "backup", otherDirectory), ":")
	if err := os.CopyFS(copiedDirectory, os.DirFS(directory)); err != nil {
		t.Fatal(err)
	}
	cluster := harness.New(t, harness.Options{Nodes: 1, Shards: shardCount})
	node := cluster.Nodes[0]
	requireStart := func(location string) {
		t.Helper()
		kill := startRestore(t, cluster, node, location)
		waitUntilAllReady(cluster)
		requireDigests(t, node, expected)
		kill()
	}
	requireStart(directory)
	for _, manifestName := range []string{"000001-20200101T000000Z", name} {
		if err := os.Rename(filepath.Join(otherDirectory, otherName+".backup"), filepath.Join(otherDirectory, manifestName+".backup")); err != nil {
			t.Fatal(err)
		}
		otherName = manifestName
		requireFailure(t, node, "empty data director", append([]string{"restore", otherDirectory}, buildNodeFlags(t, cluster, node)...)...)
	}
	requireStart(copiedDirectory)
	if err := os.RemoveAll(copiedDirectory); err != nil {
		t.Fatal(err)
	}
	requireStart(copiedDirectory + "/")
}

func TestForcedRecoveryGivesUpAFounderBeforeTheFirstElection(t *testing.T) {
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
	for _, node := range nodes[:2] {
		startRestore(t, cluster, node, directory)
	}
	requireFailure(t, nodes[2], "became a member", append([]string{"restore", damagedDirectory}, buildNodeFlags(t, cluster, nodes[2])...)...)
	for _, node := range nodes[:2] {
		waitUntilStarted(cluster, node)
	}
	cluster.WaitUntil("the groups are recovered", func() error {
		// The founder may have exited before its first call, and then a confirmation needs a listing. A listing exits with an error.
		_, _ = nodes[0].Run("node", "force-recovery")
		_, err := nodes[0].Run("node", "force-recovery", "--confirm")
		return err
	})
	cluster.WaitUntil("the survivor has all readings", func() error {
		readings, err := client.ReadReadings(nodes[0].URL, apiclient.Query{Selector: "power"})
		if err == nil && len(readings) != turbineCount*readingsPerDay {
			t.Fatalf("the restored cluster has %d readings, expected %d", len(readings), turbineCount*readingsPerDay)
		}
		return err
	})
}

func TestLostTokenOfARestoredClusterIsReplacedWithCertificates(t *testing.T) {
	source := harness.Start(t, harness.Options{Nodes: 1, Shards: 1})
	directory, certificateDirectory := t.TempDir(), filepath.Join(t.TempDir(), "certificates")
	oldSecret := regexp.MustCompile(`slt_\w+`).FindString(requireOutput(t, source.Nodes[0], "slt_", "token", "create", "--role", "admin"))
	requireOutput(t, source.Nodes[0], "000001-", "backup", directory, "--token", oldSecret)
	cluster := harness.New(t, harness.Options{Nodes: 1, Shards: 1})
	node := cluster.Nodes[0]
	kill := startRestore(t, cluster, node, directory)
	waitUntilAllReady(cluster)
	kill()
	if err := os.Remove(filepath.Join(node.DataDirectory, "admin-token")); err != nil {
		t.Fatal(err)
	}
	host, _, _ := strings.Cut(node.PeerAddress, ":")
	requireOutput(t, node, "", "certificates", host, "--output-dir", certificateDirectory)
	tlsDirectory := filepath.Join(certificateDirectory, host)
	startRestore(t, cluster, node, directory, "--tls-dir", tlsDirectory)
	cluster.WaitUntil("a new admin token is created", func() error {
		_, err := node.Run("token", "create", "--role", "admin", "--tls-dir", tlsDirectory, "--url", strings.Replace(node.URL, "http:", "https:", 1))
		return err
	})
}
