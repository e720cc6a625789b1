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

// The limits force many partitions and extents.
func TestSpilledDuplicateSearchMatchesModel(t *testing.T) {
	const rowCount = 3000
	random := rand.New(rand.NewPCG(2, 0))
	var contents [2]strings.Builder
	type modelValue struct{ rowIndex, value int }
	latest := map[string]modelValue{}
	var changedLines []int64
	for rowIndex := range rowCount {
		field, timestamp, value := random.IntN(3), random.IntN(500), random.IntN(2)
		fmt.Fprintf(&contents[2*rowIndex/rowCount], "m u%d=1,v%d=\"%0300d\" %d\n", rowIndex, field, value, timestamp)
		key := fmt.Sprint(field, timestamp)
		if previous, found := latest[key]; found && previous.value != value {
			changedLines = append(changedLines, int64(rowIndex+1))
		}
		latest[key] = modelValue{rowIndex, value}
	}
	expected := slices.Repeat([]bool{false, true}, rowCount)
	for _, final := range latest {
		expected[2*final.rowIndex+1] = false
	}
	paths := []string{writeFile(t, contents[0].String()), writeFile(t, contents[1].String())}
	files, err := reader.OpenFiles(t.Context(), paths, &reader.Options{}, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.CloseFiles(files)
	dryRun := newJob(&Config{}, files)
	finder := dryRun.duplicates
	defer finder.overwritten.discardRecords()
	finder.partitionLimit, finder.occurrences.bufferLimit, finder.overwritten.bufferLimit = 100, 10_000, 1000
	if err := dryRun.surveyFiles(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	var actual []bool
	err = dryRun.visitAllBlocks(t.Context(), func(fileIndex int, b *reader.Block) error {
		mask := newReadingMask(b)
		err := finder.markOverwritten(fileIndex, b, mask)
		for index := range int(b.ReadingCount) {
			actual = append(actual, mask.contains(index))
		}
		return err
	})
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("the overwritten readings differ from the model; the error is %v", err)
	}
	var exampleLines []int64
	for _, example := range dryRun.summary.Overwriting.Examples {
		exampleLines = append(exampleLines, example.Line)
	}
	if count := dryRun.summary.Overwriting.Count; count != int64(len(changedLines)) || !slices.Equal(exampleLines, changedLines[:maxExamples]) {
		t.Errorf("%d rows overwrite, first %v; expected %d, first %v", count, exampleLines, len(changedLines), changedLines[:maxExamples])
	}
}
