package system

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/dashboard"
	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/history"
)

var backupNamePattern = regexp.MustCompile(`\d{6}-\w+`)

// backups takes incremental backups in the background, and checks them as reads of the workloads.
type backups struct {
	*workload
	dashboards *dashboard.Workload
	directory  string
	running    sync.WaitGroup
	taken      []*backup
}

type backup struct {
	name                        string
	interval                    history.Interval
	firstVersions, lastVersions dashboard.Versions
	err                         error
}

// newBackups uses a temporary directory, or a new prefix in the bucket that SENSORLOG_TEST_BUCKET names.
func newBackups(w *workload, dashboards *dashboard.Workload) *backups {
	created := &backups{workload: w, dashboards: dashboards, directory: w.t.TempDir()}
	if bucketURL := os.Getenv("SENSORLOG_TEST_BUCKET"); bucketURL != "" {
		created.directory = bucketURL + "/" + rand.Text()
	}
	w.t.Cleanup(created.running.Wait)
	return created
}

// startBackup repeats the command until it succeeds, since a fault may outlast its own retries.
func (b *backups) startBackup() {
	b.running.Wait()
	current, node, urls := &backup{}, b.cluster.Nodes[0], strings.Join(b.cluster.URLs(), ",")
	b.taken = append(b.taken, current)
	b.running.Go(func() {
		for deadline := time.Now().Add(2 * harness.Timeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			current.interval.Call, current.firstVersions = b.recorder.Now(), b.dashboards.GetAcknowledgedVersions()
			output, err := node.Run("backup", b.directory, "--url", urls)
			current.interval.Return, current.lastVersions = b.recorder.Now(), b.dashboards.GetSentVersions()
			current.name, current.err = backupNamePattern.FindString(output), err
			if err == nil {
				return
			}
		}
	})
}

// verifyRestores must precede the end of the recorded workload. With hasTiering, the last backup is restored to stubs and objects.
func (b *backups) verifyRestores(hasTiering bool) {
	b.running.Wait()
	for index, current := range b.taken {
		requireNoError(b.t, current.err)
		b.t.Logf("backup %s was taken during %v", current.name, current.interval)
		flags := []string{"--backup", current.name}
		if hasTiering && index == len(b.taken)-1 {
			flags = append(flags, "--tiering", "file://"+b.t.TempDir())
		}
		restored := harness.Start(b.t, harness.Options{Nodes: 1, Shards: newCompactingOptions().Shards, Backup: b.directory, Flags: flags})
		reader := client
		if b.cluster.Credentials.Token != "" { // The restored cluster then requires tokens too.
			secret, err := os.ReadFile(filepath.Join(restored.Nodes[0].DataDirectory, "admin-token"))
			requireNoError(b.t, err)
			reader = apiclient.Credentials{Token: strings.TrimSpace(string(secret))}.NewClient(10 * time.Second)
		}
		requireNoError(b.t, b.recorder.RecordCopy(reader, restored.Nodes[0].URL, current.interval))
		requireNoError(b.t, b.dashboards.VerifyCopy(reader, restored.Nodes[0].URL, current.firstVersions, current.lastVersions))
		restored.KillAll()
	}
}
