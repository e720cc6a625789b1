// Package values_test checks on real processes that whatever the write API accepts can be read back.
package values_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

var (
	seedCount = flag.Int("seeds", 3, "number of seeds; each three cover all shapes of lines")
	client    = apiclient.New(harness.Timeout)
)

type request struct{ endpoint, format, layout string }

var allRequests = []request{
	{"readings", "json", "long"}, {"readings", "csv", "long"}, {"readings", "line", "long"}, {"readings", "parquet", "long"}, {"readings", "arrow", "long"},
	{"latest", "json", "long"}, {"latest", "csv", "long"}, {"latest", "line", "long"}, {"latest", "parquet", "long"}, {"latest", "arrow", "long"},
	{"latest", "compact", "long"}, {"readings", "csv", "wide"}, {"readings", "parquet", "wide"}, {"readings", "arrow", "wide"},
}

// wideLayoutTurbines omits the turbine "widest", whose fields exceed the limits of that layout.
var wideLayoutTurbines = []string{"extreme", "names", "sparse", "changing", "strings", "largest"}

// scenario is one seed's cluster, which has one shard.
type scenario struct {
	generator
	t       *testing.T
	seed    int
	cluster *harness.Cluster
	// queryRandom is apart from the generator's, so that the data of a seed does not depend on the queries.
	queryRandom *rand.Rand
}

func (s *scenario) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scenario) runCommand(arguments ...string) {
	s.t.Helper()
	if output, err := s.cluster.Nodes[0].Run(arguments...); err != nil {
		s.t.Fatalf("sensorlog %v printed %q and failed with %v, expected success", arguments, output, err)
	}
}

func (s *scenario) write(body []byte) {
	var result apiclient.WriteResult
	request := apiclient.WriteRequest{Body: body, BatchID: fmt.Sprint(rand.Uint64())}
	s.cluster.WaitUntil("the write has a final result", func() error {
		if result = client.Write(s.cluster.Nodes[0].URL, request); result.Status == http.StatusServiceUnavailable {
			return errors.New(result.Message)
		}
		return nil
	})
	if result.Status != http.StatusNoContent {
		s.t.Fatalf("a write of %d bytes got status %d and %.500s, expected 204", len(body), result.Status, result.Message)
	}
}

func (s *scenario) writeRound() {
	for _, body := range s.generateRequests(s.seed) {
		s.write(body)
	}
}

// writeFiller writes at least readingCount readings in one request, which ends a segment. Each call overwrites those of the earlier ones.
func (s *scenario) writeFiller(readingCount int) {
	var fields []string
	for index := range 500 {
		fields = append(fields, fmt.Sprintf("f%d=1", index))
	}
	line := "filler,turbine=filler " + strings.Join(fields, ",")
	var body []byte
	for second := range 10 + readingCount/len(fields) {
		body = fmt.Appendf(body, "%s %d\n", line, baseTimestamp+int64(second)*1e9)
	}
	s.write(body)
}

// segmentFile is a segment of the replica in directory.
type segmentFile struct {
	directory string
	hash      [16]byte
}

// isListed reports whether the replica still uses the segment. The file stays for longer if a peer has downloaded it.
func (f segmentFile) isListed() bool {
	manifest, _ := os.ReadFile(filepath.Join(f.directory, "MANIFEST")) // It is replaced atomically.
	return bytes.Contains(manifest, f.hash[:])
}

func (s *scenario) listSegments(node *harness.Node) (segments []segmentFile) {
	s.cluster.WaitUntil(node.Name+" has flushed", func() error {
		if sizeBytes := node.ReadMetric("sensorlog_memtable_bytes"); sizeBytes > 16<<10 {
			return fmt.Errorf("its memtables have %v bytes", sizeBytes)
		}
		paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "replicas/shards/*/*.segment")) // The pattern is valid.
		for _, path := range paths {
			content, _ := os.ReadFile(path) // A merge may have removed it.
			if current := (segmentFile{filepath.Dir(path), xxh3.Hash128(content).Bytes()}); current.isListed() {
				segments = append(segments, current)
			}
		}
		if segments == nil {
			return fmt.Errorf("its manifest lists none of %v", paths)
		}
		return nil
	})
	return segments
}

// mergeAllSegments writes fillers until merges have replaced every present segment of nodes.
func (s *scenario) mergeAllSegments(nodes ...*harness.Node) {
	s.runCommand("backup", s.t.TempDir()) // It flushes.
	var segments []segmentFile
	for _, node := range nodes {
		segments = append(segments, s.listSegments(node)...)
	}
	// Segments merge once enough follow them, and one of those has a quarter of their readings, and of a sixteenth of their bytes.
	weight := len(s.expected)
	for _, value := range s.expected {
		text, _ := value.(string)
		weight += len(text) / 16
	}
	attemptCount := 0
	s.cluster.WaitUntil("the segments are merged", func() error {
		if segments = slices.DeleteFunc(segments, func(current segmentFile) bool { return !current.isListed() }); len(segments) == 0 {
			return nil
		}
		for _, node := range nodes { // Further segments would merge first.
			if node.ReadMetric("sensorlog_merge_backlog") > 0 {
				return fmt.Errorf("%s is merging", node.Name)
			}
		}
		for range 8 {
			s.writeFiller(0)
		}
		attemptCount++
		s.writeFiller(weight * min(attemptCount, 4) / 3)
		return fmt.Errorf("%d are left", len(segments))
	})
}

// selectExpected returns the readings that the answer to subject must have, and the selector for them. An empty turbine selects all.
func (s *scenario) selectExpected(subject request, turbine string) (map[readingKey]any, string) {
	expected, selector := maps.Clone(s.expected), `{_measurement="m"}`
	if turbine != "" {
		maps.DeleteFunc(expected, func(key readingKey, _ any) bool { return key.turbine != turbine })
		selector = fmt.Sprintf(`{turbine=%q}`, turbine)
	}
	if subject.endpoint == "latest" {
		newest, now := map[seriesKey]int64{}, time.Now().UnixNano()
		for key := range expected {
			if timestamp, exists := newest[key.seriesKey]; key.timestamp < now && (!exists || key.timestamp > timestamp) {
				newest[key.seriesKey] = key.timestamp
			}
		}
		maps.DeleteFunc(expected, func(key readingKey, _ any) bool {
			timestamp, exists := newest[key.seriesKey]
			return !exists || key.timestamp != timestamp
		})
	}
	return expected, selector
}

// requireAnswer reads from the node's own replica.
func (s *scenario) requireAnswer(stage string, node *harness.Node, subject request, turbine string) {
	description := fmt.Sprintf("after %s, %v on %s", stage, subject, node.Name)
	missing, selector := s.selectExpected(subject, turbine)
	parameters := url.Values{"match[]": {selector}, "format": {subject.format}, "layout": {subject.layout}, "consistency": {"follower"}}
	var body []byte
	var err error
	s.cluster.WaitUntil(description+" is available", func() error {
		if body, err = client.Get(node.URL + "/api/v1/" + subject.endpoint + "?" + parameters.Encode()); errors.Is(err, apiclient.ErrUnavailable) {
			return err
		}
		return nil
	})
	s.requireNoError(err)
	formatKey := func(key readingKey) string {
		return fmt.Sprintf("%.40q of %s at %d", key.field, key.turbine, key.timestamp)
	}
	err = decoders[subject.format](body, func(key readingKey, value any) {
		if !areValuesEqual(value, missing[key]) {
			s.t.Fatalf("%s: %s is %.200s, expected %.200s (nil is absent or repeated)", description, formatKey(key), apiclient.FormatValue(value), apiclient.FormatValue(missing[key]))
		}
		delete(missing, key)
	})
	if err != nil {
		s.t.Fatalf("%s: %.500v", description, err)
	}
	for key := range missing {
		s.t.Fatalf("%s: %d readings are missing, such as %s", description, len(missing), formatKey(key))
	}
}

// requireAnswers sends requests to each node, or if there are none, a random one to each endpoint.
func (s *scenario) requireAnswers(stage string, nodes []*harness.Node, requests ...request) {
	if requests == nil {
		requests = []request{pickRandom(s.queryRandom, allRequests[:5]...), pickRandom(s.queryRandom, allRequests[5:11]...)}
	}
	for _, node := range nodes {
		for _, subject := range requests {
			if subject.layout == "long" {
				s.requireAnswer(stage, node, subject, "")
				continue
			}
			for _, turbine := range wideLayoutTurbines { // Together they would have millions of empty cells.
				s.requireAnswer(stage, node, subject, turbine)
			}
		}
	}
	s.t.Logf("the answers after %s are right", stage)
}

func (s *scenario) restartAndCatchUp(node *harness.Node) {
	node.Start()
	s.cluster.WaitUntilReady()
	s.cluster.WaitUntilCaughtUp()
	if node.ReadMetric(`sensorlog_segments_created_total{kind="install"`) == 0 {
		s.t.Fatalf("%s has installed no segment, expected some", node.Name)
	}
}

func (s *scenario) run() {
	s.cluster = harness.Start(s.t, harness.Options{Nodes: 3, Shards: 1, Flags: []string{"--seal-size", "4KiB"}})
	nodes := s.cluster.Nodes
	s.writeRound()
	s.cluster.WaitUntilCaughtUp()
	s.requireAnswers("the first writes", nodes[:1])

	nodes[2].Stop()
	s.mergeAllSegments(nodes[:2]...)
	s.writeRound()
	s.mergeAllSegments(nodes[:2]...)
	s.mergeAllSegments(nodes[:2]...)
	s.restartAndCatchUp(nodes[2])
	s.requireAnswers("three merges and a catch-up", nodes[1:])

	s.runCommand("tiering", "set", "file://"+s.t.TempDir(), "--after", "0s")
	s.runCommand("tiering", "run")
	nodes[1].WipeDisk()
	s.restartAndCatchUp(nodes[1])
	s.requireAnswers("tiering and a catch-up", nodes, allRequests...)
	s.runCommand("verify")

	backup := s.t.TempDir()
	s.runCommand("backup", backup)
	s.cluster.KillAll()
	s.cluster = harness.Start(s.t, harness.Options{Nodes: 1, Shards: 1, Backup: backup})
	s.requireAnswers("a restore", s.cluster.Nodes)
	s.writeRound()
	s.requireAnswers("writes to the restored cluster", s.cluster.Nodes)
}

func TestAcceptedWritesSurviveMergesTieringCatchUpAndARestore(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := &scenario{t: t, seed: seed, queryRandom: rand.New(rand.NewPCG(uint64(seed), 1))}
			s.generator = generator{random: rand.New(rand.NewPCG(uint64(seed), 0)), expected: map[readingKey]any{}}
			s.run()
		})
	}
}
