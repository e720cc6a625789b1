//go:build linux

package importexport

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// Only a later import cancels the batch, as in TestAnotherImportCancelsTheBatchOfAKilledImport.
func TestKnownIssueDelayedBatchOfAKilledImportUndoesAWrite(t *testing.T) {
	f := startFixture(t)
	f.writeFile("a.csv", "time,turbine,power\n1700000000,t1,1.5\n")
	proxy := startDelayingProxy(f)
	killed := proxy.startImport(f, nil, "import", "--measurement", "scada", "a.csv")
	if err := killed.Process.Kill(); err != nil || killed.Wait() == nil {
		t.Fatalf("the import was not killed: %v", err)
	}
	writeLines(f, "scada,turbine=t1 power=9.5 1700000000000000000")
	requirePowerValues(f, "[9.5]")
	proxy.release()
	var result error
	if actual := f.readReadings("power")[0].Value; actual != 9.5 {
		result = fmt.Errorf("the reading is %v, expected 9.5, which was written after the import had ended", actual)
	}
	knownissue.AllowFailure(t, result) // On a stalled machine, the batch can get 503.
}
