package golden

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

const (
	// The product of these counts exceeds what one round of the change feed sends of a source.
	longRowCount, longFieldCount = 5000, 30

	longSelector = `{turbine="long"}`
)

// replicatedNodeNames are the subdirectories of a replicated archive. n4 has replaced n3.
var replicatedNodeNames = []string{"n1", "n2", "n4"}

// retry is a batch with an ID, and the answer that each of its retries must get.
type retry struct {
	BatchID      string `json:"batch_id"`
	Body         string `json:"body"`
	Status       int    `json:"status"`
	InvalidLines []int  `json:"invalid_lines,omitempty"`
	// MessagePart is a substring of the response body.
	MessagePart string `json:"message_part,omitempty"`
}

func (r retry) requireAnswer(t *testing.T, baseURL string) {
	t.Helper()
	result := client.Write(baseURL, apiclient.WriteRequest{Body: []byte(r.Body), BatchID: r.BatchID})
	if result.Status != r.Status || !slices.Equal(result.InvalidLines, r.InvalidLines) || !strings.Contains(result.Message, r.MessagePart) {
		t.Fatalf("batch %q: %+v, expected status %d, invalid lines %v and %q", r.BatchID, result, r.Status, r.InvalidLines, r.MessagePart)
	}
}

// feedPage is what the change feed sends between two cursors.
type feedPage struct {
	timestamps []int64
	cursor     string
}

// readLongPages returns the pages with readings of longSelector that follow cursor.
func readLongPages(t *testing.T, baseURL, cursor string) (pages []feedPage) {
	t.Helper()
	body, err := client.Get(baseURL + "/api/v1/changes?" + url.Values{"match[]": {longSelector}, "cursor": {cursor}}.Encode())
	requireNoError(t, err)
	var timestamps []int64
	for line := range bytes.Lines(body) {
		var event struct {
			Timestamps []int64
			Cursor     string
		}
		requireNoError(t, json.Unmarshal(line, &event))
		if timestamps = append(timestamps, event.Timestamps...); event.Cursor != "" && len(timestamps) > 0 {
			pages, timestamps = append(pages, feedPage{timestamps, event.Cursor}), nil
		}
	}
	return pages
}

// requireCursorContinues checks that the stored cursor, which is within a source, gives exactly the source's remaining readings.
func (e expectation) requireCursorContinues(t *testing.T, baseURL string) {
	t.Helper()
	index := int64(e.CursorReadingCount)
	for _, page := range readLongPages(t, baseURL, e.Cursor) {
		for _, timestamp := range page.timestamps {
			if expected := (firstSecond + index%longRowCount) * 1e9; timestamp != expected {
				t.Fatalf("the change feed sends the timestamp %d, expected %d", timestamp, expected)
			}
			index++
		}
	}
	if index != longRowCount*longFieldCount {
		t.Fatalf("the change feed ends after %d readings, expected %d", index, longRowCount*longFieldCount)
	}
}

// requireRetriesChangeNothing sends each retry without a scope, so that only the shared key identifies a scoped batch.
func (e expectation) requireRetriesChangeNothing(t *testing.T, baseURL string) {
	t.Helper()
	e.requireReadings(t, baseURL)
	if len(e.Retries) == 0 {
		t.Fatal("the expectation has no retries")
	}
	for _, retry := range e.Retries {
		retry.requireAnswer(t, baseURL)
	}
	e.requireReadings(t, baseURL)
}

// requireJointMembership searches the write-ahead log of a stopped node for a membership entry with an outgoing voter.
func requireJointMembership(t *testing.T, node *harness.Node) {
	t.Helper()
	const membershipKind = 3
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "replicas", "wal", "*"))
	requireNoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		for offset := range len(content) - 3 {
			// An entry is its kind, its term and its length in bytes, then the data.
			if content[offset] != membershipKind {
				continue
			}
			_, termSize := binary.Uvarint(content[offset+1:])
			data := content[offset+1+max(termSize, 0):]
			if length, lengthSize := binary.Uvarint(data); lengthSize > 0 && length <= uint64(len(data)-lengthSize) {
				membership := consensus.UnmarshalMembership(data[lengthSize:][:length])
				if len(membership.Voters) == 4 && membership.IsVoter(membership.Outgoing) {
					return
				}
			}
		}
	}
	t.Fatalf("the %d files of the write-ahead log of %s have no joint membership", len(paths), node.Name)
}

// requireRestoredTokens checks the record tokens-restored in the stored map of a stopped node.
func requireRestoredTokens(t *testing.T, node *harness.Node) {
	t.Helper()
	const headerBytes = 8
	content, err := os.ReadFile(filepath.Join(node.DataDirectory, "cluster-map"))
	requireNoError(t, err)
	stored, err := clustermap.Decode(content[headerBytes:])
	requireNoError(t, err)
	if actual := stored.Records["tokens-restored"]; stored.Epoch() == 0 || actual != fmt.Sprint(stored.Epoch()) {
		t.Fatalf("the record tokens-restored is %q in epoch %d, expected that epoch and a forced recovery", actual, stored.Epoch())
	}
}

func waitForSuccess(cluster *harness.Cluster, node *harness.Node, arguments ...string) {
	cluster.WaitUntil(fmt.Sprintf("%q succeeds", arguments[0]), func() error {
		_, err := node.Run(arguments...)
		return err
	})
}

func TestReplicatedDataDirectoriesOpen(t *testing.T) {
	if *replicatedArchivePath != "" {
		t.Run("generate", generateReplicatedArchives)
	}
	forEachArchive(t, "replicated-directory-*.tar.gz", func(t *testing.T, archive string) {
		cluster := harness.New(t, harness.Options{Nodes: 2, Shards: 1})
		cluster.NewNode()
		cluster.NewNode()
		directory := filepath.Dir(cluster.Nodes[0].DataDirectory)
		expected := extractArchive(t, archive, directory)
		requireJointMembership(t, cluster.Nodes[0])
		requireRestoredTokens(t, cluster.Nodes[0])
		for range 2 {
			for _, name := range replicatedNodeNames {
				cluster.Node(name).Start()
			}
			cluster.WaitUntilReady()
			node := cluster.Node("n4")
			expected.requireCursorContinues(t, addToken(node.URL, expected.ScopedToken))
			expected.requireRetriesChangeNothing(t, addToken(node.URL, expected.Token))
			waitForSuccess(cluster, node, "verify", "--token", expected.Token)
			for _, name := range replicatedNodeNames {
				cluster.Node(name).Stop()
			}
		}
	})
}

func TestReplicatedBackupsRestore(t *testing.T) {
	forEachArchive(t, "replicated-backup-*.tar.gz", func(t *testing.T, archive string) {
		directory := t.TempDir()
		expected := extractArchive(t, archive, directory)
		node := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Backup: directory}).Nodes[0]
		content, err := os.ReadFile(filepath.Join(node.DataDirectory, "admin-token"))
		requireNoError(t, err)
		adminToken := strings.TrimSpace(string(content))
		expected.requireRetriesChangeNothing(t, addToken(node.URL, adminToken))
		runCommand(t, node, "verify", "--token", adminToken)
	})
}
