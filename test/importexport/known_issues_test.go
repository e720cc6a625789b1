package importexport

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// A complete file without a final line break has the same bytes as the truncated one.
func TestKnownIssueTruncatedNameLeavesAReading(t *testing.T) {
	f := startFixture(t)
	const truncated = "time,power,turbine\n1700000000,1.5,t1\n1700000600,2.5,t1"
	for _, content := range []string{truncated, truncated + "2\n"} {
		f.writeFile("m.csv", content)
		f.runCommand("import", "m.csv")
	}
	f.requireCount(`power{turbine="t12"}`, 1)
	var err error
	if actual := len(f.readReadings(`power{turbine="t1"}`)); actual != 1 {
		err = fmt.Errorf("t1 has %d readings, expected 1", actual)
	}
	knownissue.ExpectFailure(t, err)
}

// Many programs omit the trailing zeros of a fraction, so the truncated file is also a valid one.
func TestKnownIssueTruncatedFractionLeavesAReading(t *testing.T) {
	f := startFixture(t)
	const truncated = "turbine,power,time\nt1,1.5,1700000000.5\nt1,2.5,1700000600.1"
	for _, content := range []string{truncated, truncated + "25\n"} {
		f.writeFile("m.csv", content)
		f.runCommand("import", "m.csv")
	}
	var err error
	if actual := len(f.readReadings("power")); actual != 2 {
		err = fmt.Errorf("t1 has %d readings, expected 2", actual)
	}
	knownissue.ExpectFailure(t, err)
}
