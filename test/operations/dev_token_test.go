package operations_test

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/wal/waltest"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestFirstTokenStopsOnlyTheGeneratorOfDev(t *testing.T) {
	address := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256))
	command := exec.CommandContext(t.Context(), harness.Binary(t), "dev", "--nodes", "1", "--turbines", "20", "--shards", "4", "--memory-limit", "256MiB",
		"--data-dir", t.TempDir(), "--witness-dir", waltest.MakeWitnessDirectory(t), "--address", address)
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(harness.Timeout, func() { _ = command.Process.Kill() }).Stop()
	defer func() {
		_ = command.Process.Signal(syscall.SIGINT) // Wait reports an earlier exit.
		if err := command.Wait(); err != nil {
			t.Errorf("dev ended with %v", err)
		}
	}()
	lines := bufio.NewScanner(output)
	waitForLine := func(text string) {
		t.Helper()
		for lines.Scan() {
			if strings.Contains(lines.Text(), text) {
				return
			}
		}
		t.Fatalf("dev printed no line with %q", text)
	}
	runCommand := func(arguments ...string) string {
		t.Helper()
		printed, err := exec.CommandContext(t.Context(), harness.Binary(t), append(arguments, "--url", "http://"+address+":8086")...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, printed)
		}
		return string(printed)
	}
	waitForLine("readings/s")
	secret := regexp.MustCompile(`slt_\w+`).FindString(runCommand("token", "create", "--role", "admin"))
	waitForLine("The generator has stopped")
	runCommand("status", "--token", secret)
}
