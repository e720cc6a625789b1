package system

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/load"
)

var (
	numberPattern = regexp.MustCompile(`[0-9a-f]*[0-9][0-9a-f]*`)

	// Each damage gets an offset within the part of the file that is not zero padding.
	damages = map[string]func(path string, content []byte, offset int) error{
		"flip": func(path string, content []byte, offset int) error {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			_, err = file.WriteAt([]byte{content[offset] ^ 0x10}, int64(offset))
			return errors.Join(err, file.Close())
		},
		"truncate": func(path string, _ []byte, offset int) error { return os.Truncate(path, int64(offset)) },
		"delete":   func(path string, _ []byte, _ int) error { return os.Remove(path) },
	}
)

// damageTest damages the files of one shard's preferred leader, which holds a finished load.
type damageTest struct {
	*workload
	random   *rand.Rand
	finished *load.Load
	shardID  uint32
	target   *harness.Node
}

func startDamageTest(t *testing.T) *damageTest {
	runInParallel(t)
	cluster := harness.Start(t, newSingleShardOptions())
	finished := load.Start(load.Options{URLs: cluster.URLs(), Seed: 1, Fields: 5})
	t.Cleanup(finished.Abort)
	waitForIncrease(cluster, cluster.Nodes[0], flushBytesMetric, 300e3)
	requireNoError(t, finished.Finish(harness.Timeout))
	test := &damageTest{
		workload: startWorkload(t, cluster, load.Options{Seed: 2}),
		random:   rand.New(rand.NewPCG(uint64(readIntegerSetting(t, "SENSORLOG_TEST_SEED", 1)), 0)),
		finished: finished,
		shardID:  findBusiestShard(t, cluster),
	}
	test.target = cluster.FindLeader(test.shardID)
	// All of the finished load is in segments, so even a follower read may not lack any of it.
	for _, node := range cluster.Nodes {
		waitForIncrease(cluster, node, flushBytesMetric, 200e3)
	}
	test.background.Pause()
	return test
}

// listFilesByKind groups the target's files by their paths with numbers replaced.
// Of the shard directories it includes only the loaded one.
func (d *damageTest) listFilesByKind() map[string][]string {
	files := map[string][]string{}
	requireNoError(d.t, fs.WalkDir(os.DirFS(d.target.DataDirectory), ".", func(path string, entry fs.DirEntry, err error) error {
		isOtherShard := strings.Contains(path, "shards/") && !strings.Contains(path, fmt.Sprintf("shards/%d-", d.shardID))
		if err == nil && !entry.IsDir() && !isOtherShard && !strings.Contains(path, "quarantine") && !strings.HasSuffix(path, ".tmp") {
			kind := numberPattern.ReplaceAllString(path, "N")
			files[kind] = append(files[kind], filepath.Join(d.target.DataDirectory, path))
		}
		return err
	}))
	return files
}

func (d *damageTest) damageFile(path, damage string) {
	content, err := os.ReadFile(path)
	requireNoError(d.t, err)
	usedBytes := len(bytes.TrimRight(content, "\x00"))
	if usedBytes == 0 && damage != "delete" {
		return
	}
	offset := d.random.IntN(max(1, usedBytes))
	d.t.Logf("%s %s at offset %d of %d", damage, strings.TrimPrefix(path, d.target.DataDirectory), offset, len(content))
	requireNoError(d.t, damages[damage](path, content, offset))
}

// waitForRepair requires that the target gives no wrong answer, and in the end holds an intact copy.
func (d *damageTest) waitForRepair() {
	d.cluster.WaitUntil(d.target.Name+" is repaired", func() error {
		for _, isFollower := range []bool{true, false} {
			if err := d.finished.Verify(d.target.URL, isFollower); errors.Is(err, apiclient.ErrUnavailable) {
				return err
			} else if err != nil {
				d.t.Fatalf("wrong answer: %v", err)
			}
		}
		output, err := d.target.Run("verify", "--shard", fmt.Sprint(d.shardID))
		if err != nil {
			return fmt.Errorf("%w\n%s", err, output)
		}
		return nil
	})
	d.cluster.WaitUntilCaughtUp()
}

// finishAndVerifyAlone also reads from the target while its peers are down, so that it must use its own files.
func (d *damageTest) finishAndVerifyAlone() {
	d.finishAndVerify()
	for _, node := range d.cluster.Others(d.target) {
		node.Kill()
	}
	requireNoError(d.t, d.finished.Verify(d.target.URL, true))
	requireNoError(d.t, d.background.Verify(d.target.URL, true))
}

func TestEachKindOfFileIsRepaired(t *testing.T) {
	t.Parallel()
	for damage := range damages {
		t.Run(damage, func(t *testing.T) {
			d := startDamageTest(t)
			d.target.Kill()
			kinds := slices.Sorted(maps.Keys(d.listFilesByKind()))
			if len(kinds) < 5 {
				t.Fatalf("file kinds = %v, expected at least identity, cluster map, WAL, manifest and segment", kinds)
			}
			for _, kind := range kinds {
				d.recordFault(damage+" "+kind, func() {
					d.target.Kill()
					if paths := d.listFilesByKind()[kind]; len(paths) > 0 { // A recycled WAL file may not exist at this moment.
						d.damageFile(paths[d.random.IntN(len(paths))], damage)
					}
					d.target.Start()
					d.waitForRepair()
				})
			}
			d.finishAndVerifyAlone()
		})
	}
}

func TestSegmentsDamagedUnderARunningLeaderAreRepaired(t *testing.T) {
	d := startDamageTest(t)
	for _, damage := range slices.Sorted(maps.Keys(damages)) {
		d.recordFault(damage+" every segment", func() {
			damagedCount := 0
			d.target.PauseAndWait() // Otherwise a merge could remove a listed file.
			for kind, paths := range d.listFilesByKind() {
				for _, path := range paths {
					if strings.HasSuffix(kind, ".segment") {
						d.damageFile(path, damage)
						damagedCount++
					}
				}
			}
			d.target.Resume()
			if damagedCount == 0 {
				t.Fatal("the shard has no segment file")
			}
			d.waitForRepair()
			// A deleted file stays readable while it is open, and damage may hide behind the block cache.
			d.target.Restart()
			d.waitForRepair()
		})
	}
	d.finishAndVerifyAlone()
}

func TestVerifyNamesTheDeletionThatRepairsASoleReplica(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1})
	node := cluster.Nodes[0]
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 10 {
		writeUntilAcknowledged(cluster, node, fmt.Sprint(index), string(formatNoise(random)))
	}
	_, err := node.Run("backup", t.TempDir()) // It flushes the memtable.
	requireNoError(t, err)
	node.Stop()
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "replicas", "shards", "0-*", "*.segment"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("the segments are %v with error %v, expected at least one", paths, err)
	}
	content, err := os.ReadFile(paths[0])
	requireNoError(t, err)
	content[len(content)/8] ^= 1 // That is within the first of the four sources.
	requireNoError(t, os.WriteFile(paths[0], content, 0o600))
	node.Start()
	cluster.WaitUntilReady()

	output, err := node.Run("verify")
	match := regexp.MustCompile(`sensorlog delete '(\S+)' --start (\S+) --end (\S+Z)`).FindStringSubmatch(fmt.Sprint(output, err))
	if err == nil || match == nil {
		t.Fatalf("verify printed %q with error %v, expected a deletion of one source", output, err)
	}
	_, err = node.Run("delete", match[1], "--start", match[2], "--end", match[3], "--confirm")
	requireNoError(t, err)
	cluster.WaitUntil("a backup succeeds", func() error {
		_, err := node.Run("backup", t.TempDir())
		return err
	})
	if readings, err := client.ReadReadings(node.URL, apiclient.Query{Selector: "v0"}); err != nil || len(readings) != 1500 {
		t.Fatalf("the query returned %d readings with error %v, expected the 1500 of the other sources", len(readings), err)
	}
}
