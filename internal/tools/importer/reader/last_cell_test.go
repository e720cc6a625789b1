package reader

import (
	"fmt"
	"strings"
	"testing"
)

func TestLastCellIsRejectedOnlyIfItsColumnShowsACut(t *testing.T) {
	quarters := ""
	for index := range minFixedFractionValues {
		quarters += fmt.Sprintf("%d.25 ", index)
	}
	fractions := strings.Repeat("18.37 17.5 ", minAlwaysFractionalRows/2)
	for cells, isCut := range map[string]bool{
		"1820.5 18": true, "1820.5 1834.": true, "1820.50 1834.2": true, quarters + "1.2": true, strings.Repeat("1820 ", 20) + "19": true,
		"Running Running Run": true, "12 12 1": true,
		"1820.5 1834.5": false, "1820.5 7 18": false, "1.25 2.5": false, "1820 18": false, "Running Running Stop": false, "Run Running Running Run": false,
		"1820.5 183": true, "1820.0 1834": true, "0.50 0": true, "1820.5 0": false, "1820.50 0": false, "12.98 13.02 13": false,
		strings.Repeat("13.02 ", 24) + "13": false, strings.Repeat("13.02 ", 24) + "13.1": false,
		strings.Repeat("1500 ", 20) + "0": false, strings.Repeat("1500 ", 20) + "13": false,
		fractions + "18": true, fractions + "0": false, fractions + "18.3": false, "18 " + fractions + "17": false,
		"1820.5 NaN": false, `1820.5 "18"`: false, "18": false,
	} {
		for _, start := range []string{"time,status", "#datatype dateTime,field\ntime,status"} {
			content := start
			for _, cell := range strings.Fields(cells) {
				content += "\n2024-01-31T10:00:00Z," + cell
			}
			for _, suffix := range []string{"", "\n"} {
				actual := parseContent(t, content+suffix, Options{Measurement: "m"})
				if strings.Contains(actual, errCutCell.Error()) != (isCut && suffix == "") || strings.Contains(actual, "error: ") {
					t.Errorf("%q: actual\n%s", content+suffix, actual)
				}
			}
		}
	}
}

func TestLastValueOfALongTableIsComparedWithItsOwnSignal(t *testing.T) {
	const start = "time,signal,value\n1704067200,power,1820.5\n1704067200,starts,17\n"
	checkLayoutCases(t, []layoutCase{
		{name: "an integer", content: start + "1704067800,starts,18", expected: "starts=18"},
		{name: "a cut fraction", content: start + "1704067800,power,18", expected: "rejected 4: the last cell may be cut"},
	})
}
