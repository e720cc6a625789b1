package importer

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

func TestFileNamesNeitherMergeNorSplitSensors(t *testing.T) {
	t.Chdir(t.TempDir())
	const content = "time,p\n2024-03-01T10:00Z,1\n"
	for _, test := range []struct {
		paths    string
		options  reader.Options
		expected string
	}{
		{"turbine=a/data_0.csv turbine=b/data_0.csv", reader.Options{}, "2 readings, 2 series"},
		{"turbine=a/year=2023/data_0.csv turbine=a/year=2024/data_1.csv", reader.Options{Measurement: "m"}, "1 readings, 1 series"},
		{"turbine=a/data_0.csv turbine=a/data_1.csv", reader.Options{}, "give --measurement"},
		{"line=1/data.csv line=2/data.csv", reader.Options{}, `give --tags "line"`},
		{"line=1/data.csv line=2/data.csv", reader.Options{Tags: []string{"line"}, Rename: map[string]string{"line": "turbine"}}, "2 readings, 2 series"},
		{"line=1/data.csv", reader.Options{Ignore: []string{"line"}}, "1 readings, 1 series"},
		{"oct.csv oct_corrected.csv", reader.Options{}, "give --measurement"},
		{"oct.csv oct_corrected.csv", reader.Options{Measurement: "m"}, "1 readings, 1 series"},
		{"north/data.csv south/data.csv", reader.Options{}, "give --measurement"},
	} {
		for path := range strings.FieldsSeq(test.paths) {
			if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
				t.Fatal(err)
			}
			if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if actual := summarizeFiles(t, test.options, strings.Fields(test.paths)...); !strings.Contains(actual, test.expected) {
			t.Errorf("%s: actual %s, expected %s", test.paths, actual, test.expected)
		}
	}
	asTag := writeFile(t, "time,turbine,power\n2024-03-01T10:00Z,T1,1\n")
	asField := writeFile(t, "time,turbine\n2024-03-02T10:00Z,T1\n")
	if actual := summarizeFiles(t, reader.Options{Measurement: "m"}, asTag, asField); !strings.Contains(actual, "a tag in only one") {
		t.Errorf("a column with two roles gave %s", actual)
	}
}
func summarizeFiles(t *testing.T, options reader.Options, paths ...string) string {
	summary, err := Run(t.Context(), Config{Paths: paths, Options: options, Log: io.Discard})
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%d readings, %d series, %d rejected",
		summary.ReadingCount-summary.ChangedCount-summary.RepeatedCount, summary.SeriesCount, summary.Rejected.Count)
}
