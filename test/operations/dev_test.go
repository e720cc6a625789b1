package operations_test

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/wal/waltest"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestDevLeavesNoProcess(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			command := exec.CommandContext(t.Context(), harness.Binary(t), "dev", "--turbines", "20", "--shards", "4", "--memory-limit", "256MiB",
				"--data-dir", t.TempDir(), "--witness-dir", waltest.MakeWitnessDirectory(t), "--address", fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256)))
			command.Stderr = os.Stderr
			output, err := command.StdoutPipe()
			if err == nil {
				err = command.Start()
			}
			if err != nil {
				t.Fatal(err)
			}
			defer time.AfterFunc(harness.Timeout, func() { _ = command.Process.Kill() }).Stop()
			var processIDs []string
			isLoaded := false
			loadPattern := regexp.MustCompile(`3/3 nodes up, 4/4 shards have a leader, [1-9]\d* series, [1-9]\d* readings/s`)
			for lines := bufio.NewScanner(output); !isLoaded && lines.Scan(); {
				if _, processID, found := strings.Cut(lines.Text(), " pid "); found {
					processIDs = append(processIDs, processID)
				}
				isLoaded = loadPattern.MatchString(lines.Text())
			}
			if !isLoaded || len(processIDs) != 3 {
				t.Fatalf("dev printed process IDs %v, and a status line with load: %t", processIDs, isLoaded)
			}
			if err := command.Process.Signal(signal); err != nil {
				t.Fatal(err)
			}
			if err := command.Wait(); err != nil && signal == syscall.SIGINT {
				t.Errorf("dev ended with %v", err)
			}
			deadline := time.Now().Add(harness.Timeout)
			for _, processID := range processIDs {
				// The command line of an ended process is empty or absent.
				for commandLine := []byte{0}; len(commandLine) > 0; time.Sleep(10 * time.Millisecond) {
					commandLine, _ = os.ReadFile("/proc/" + processID + "/cmdline")
					if time.Now().After(deadline) {
						t.Fatalf("process %s is still running", processID)
					}
				}
			}
		})
	}
}
