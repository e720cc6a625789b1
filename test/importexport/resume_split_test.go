package importexport

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

// The first file needs smaller batches, and so does the request for the routes of its turbines. The batch of the third fails.
func TestResumedImportAppliesNoDividedBatchTwice(t *testing.T) {
	const rowCount, start = 6000, 1700000000
	f := startFixture(t)
	var content strings.Builder
	content.WriteString("time,turbine,power\n")
	for index := range rowCount {
		fmt.Fprintf(&content, "%d,t%d,1\n", start+index/2000, index%2000)
	}
	f.writeFile("large.csv", content.String())
	f.writeFile("small.csv", fmt.Sprintf("time,turbine,wind\n%d,t0,1\n", start))
	f.writeFile("last.csv", fmt.Sprintf("time,turbine,pitch\n%d,t0,1\n", start+100))
	buildArguments := func(limitBytes int64, failsLast bool) (arguments []string) {
		url := startProxy(f, func(request *http.Request) int {
			switch {
			case request.ContentLength > limitBytes:
				return http.StatusRequestEntityTooLarge
			case failsLast && strings.Contains(request.Header.Get("Idempotency-Key"), "-2-"):
				return http.StatusServiceUnavailable
			}
			return 0
		})
		return []string{"import", "--url", url, "--measurement", "m", "--tags", "turbine", "large.csv", "small.csv", "last.csv"}
	}
	interrupted := f.newCommand(buildArguments(30_000, true)...)
	if err := interrupted.Start(); err != nil {
		t.Fatal(err)
	}
	f.cluster.WaitUntil("the first two files are stored", func() error {
		if count := len(f.readReadings(`{__name__=~"power|wind"}`)); count != rowCount+1 {
			return fmt.Errorf("%d readings", count)
		}
		return nil
	})
	if err := interrupted.Process.Kill(); err != nil || interrupted.Wait() == nil {
		t.Fatalf("the import was not interrupted: %v", err)
	}
	corrections := fmt.Sprintf("m,turbine=t0 power=2,wind=2 %d000000000\n", start)
	if result := f.api.Write(f.cluster.Nodes[0].URL, apiclient.WriteRequest{Body: []byte(corrections)}); result.Status != http.StatusNoContent {
		t.Fatalf("writing the corrections: %+v", result)
	}
	f.requireOutput("Resuming", buildArguments(10_000, false)...)
	for _, name := range []string{"power", "wind"} {
		if actual := f.readReadings(name + `{turbine="t0"}`)[0].Value; actual != 2.0 {
			t.Errorf("%s = %v, expected the correction 2", name, actual)
		}
	}
	f.requireCount("power", rowCount)
	f.requireCount("pitch", 1)
}
