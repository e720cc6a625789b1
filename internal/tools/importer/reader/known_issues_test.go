package reader

import (
	"fmt"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// The file is cut within its last value, 18.37. In a column of varying widths, a whole file can end with the same bytes.
func TestKnownIssueCutCellWithoutEvidenceIsStored(t *testing.T) {
	const content = "time,power\n2024-01-31T10:00:00Z,18.37\n2024-01-31T10:10:00Z,17.5\n2024-01-31T10:20:00Z,18.3"
	if actual := parseContent(t, content+"7\n", Options{Measurement: "m"}); strings.Count(actual, "power") != 3 {
		t.Fatalf("the whole file gave\n%s\nexpected 3 readings", actual)
	}
	var result error
	if actual := parseContent(t, content, Options{Measurement: "m"}); strings.Count(actual, "power") == 3 && !strings.Contains(actual, errCutCell.Error()) {
		result = fmt.Errorf("the cut file gave\n%s\nexpected no reading for its last row", actual)
	}
	knownissue.ExpectFailure(t, result)
}
