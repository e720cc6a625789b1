//go:build linux

package importexport

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestBackfillContinuesSeriesWithoutMeasurement(t *testing.T) {
	f := startFixture(t)
	f.writeFile("export.csv", "__name__,turbine,timestamp,value,type\npower,t1,1700000000000000000,1.5,float\n")
	f.runCommand("import", "export.csv")
	f.writeFile("backfill.csv", "time,turbine,power\n1600000000,t1,2.5\n")
	f.requireFailure(`give --measurement ""`, "import", "backfill.csv")
	f.runCommand("import", "--measurement", "", "backfill.csv")
	f.requireCount(`power{_measurement=""}`, 2)
}

func TestImportOutlastsFailuresAndListsRejectedRows(t *testing.T) {
	f := startFixture(t, "--series-limit", "1")
	f.writeFile("m.csv", "time,turbine,power,wind\n1700000000,t1,1.5,\n1700000600,t1,,2.5\n")
	f.requireFailure("same command resumes", "import", "--url", startFailingProxy(f, "0"), "--timeout", "3s", "--rejected", "rejected.txt", "m.csv")
	f.requireFailure("Wrote 1 readings in 1 series", "import", "--rejected", "rejected.txt", "m.csv")
	if listed, err := os.ReadFile(filepath.Join(f.directory, "rejected.txt")); !strings.HasPrefix(string(listed), "m.csv:3: ") {
		t.Errorf("the rejected rows are %q, %v; expected line 3", listed, err)
	}

	const failureCount = 9 // More than one read of the client attempts.
	var readCount atomic.Int32
	proxyURL := startProxy(f, func(request *http.Request) int {
		if request.URL.Path == "/api/v1/latest" && readCount.Add(1) <= failureCount {
			return http.StatusServiceUnavailable
		}
		return 0
	})
	f.writeFile("m.csv", "time,turbine,power\n1700001200,t1,3.5\n")
	f.runCommand("import", "--url", proxyURL, "m.csv")
	f.requireCount("power", 2)
}

func TestExportRefusesExpiredRange(t *testing.T) {
	f := startFixture(t)
	now := time.Now()
	f.writeFile("m.lp", fmt.Sprintf("m v=1 %d\nm v=2 %d\n", now.AddDate(0, 0, -8).UnixNano(), now.UnixNano()))
	f.runCommand("import", "m.lp")
	f.runCommand("export", "v", "--start", "now-9d")
	f.runCommand("retention", "set", "--readings", "5d", "--confirm")
	f.cluster.WaitUntil("the export fails", func() error {
		if output, _ := f.newCommand("export", "v", "--start", "now-9d").CombinedOutput(); !strings.Contains(string(output), "retention has removed") {
			return fmt.Errorf("the output is %q", output)
		}
		return nil
	})
	f.runCommand("export", "v", "--start", "now-2d")
	f.runCommand("export", "v")
}

func TestInterruptedRestartAdvisesToResumeWithoutIt(t *testing.T) {
	f := startFixture(t)
	f.writeFile("m.csv", "time,turbine,power\n1700000000,t1,1.5\n")
	f.requireFailure("without --restart resumes", "import", "--restart", "--url", startFailingProxy(f, "0"), "--timeout", "3s", "m.csv")
	f.requireOutput("Resuming", "import", "m.csv")
}
