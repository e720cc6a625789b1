package importer

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

func writeFile(t testing.TB, content string) string {
	path := filepath.Join(t.TempDir(), "m.csv")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// The file spans several chunks, most of its newlines are quoted, and only its last row shows the date order.
func TestLargeFileMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var content strings.Builder
	content.WriteString("time,turbine,power,note\n")
	latest := map[[2]int]int{}
	var changedCount, repeatedCount, lastLine int64
	const rowCount = 120000
	for index := range rowCount {
		turbine, second, power := random.IntN(20), index/2, random.IntN(3)
		if random.IntN(20) == 0 {
			second = random.IntN(second + 1)
		}
		if previous, found := latest[[2]int{turbine, second}]; found && previous == power {
			repeatedCount += 2
		} else if found {
			changedCount, repeatedCount = changedCount+1, repeatedCount+1
		}
		latest[[2]int{turbine, second}], lastLine = power, int64(4+3*index)
		fmt.Fprintf(&content, "01/02/2024 %s,T%d,%d,\"a\n\"\"b\"\",\nc\"\n", time.Unix(int64(second), 0).UTC().Format(time.TimeOnly), turbine, power)
	}
	content.WriteString("13/02/2024 00:00:00,T0,x,\n")
	var log strings.Builder
	summary, err := Run(t.Context(), Config{Paths: []string{writeFile(t, content.String())}, Options: reader.Options{TimeZone: "UTC"}, Log: &log})
	if err != nil {
		t.Fatal(err)
	}
	actual := []int64{summary.RowCount, summary.ReadingCount, summary.ChangedCount, summary.RepeatedCount, summary.Rejected.Count, summary.Rejected.Examples[0].Line}
	if expected := []int64{rowCount, 2 * rowCount, changedCount, repeatedCount, 1, lastLine + 1}; !slices.Equal(actual, expected) {
		t.Errorf("the counts are %v, expected %v", actual, expected)
	}
	if !strings.Contains(log.String(), "date order dmy") {
		t.Errorf("the layout is %s, expected the date order dmy", log.String())
	}
}

func TestDuplicateSearchReportsItsLimit(t *testing.T) {
	files, err := reader.OpenFiles(t.Context(), []string{writeFile(t, "m v=1 1\nm v=2 9\nm v=3 1\nm v=4 2\nm v=5 9\n")}, &reader.Options{}, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.CloseFiles(files)
	dryRun := newJob(&Config{}, files)
	dryRun.duplicates.candidateLimit = 2 * (candidateRowWeight + 1)
	if err := dryRun.surveyFiles(t.Context(), true); err != nil || dryRun.summary.ChangedCount != 1 || dryRun.summary.UncheckedCount != 1 {
		t.Errorf("actual %+v, %v; expected 1 changed and 1 unchecked reading", dryRun.summary, err)
	}
}
