package reader

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestPartitionWithoutAValueNeedsAFlag(t *testing.T) {
	for value, listedTag := range map[string]string{"NULL": "NULL", "N%2FA": "N/A", "__HIVE_DEFAULT_PARTITION__": "", "": ""} {
		in, columns := &input{path: "/data/turbine=" + value + "/part-0.csv"}, &sample{names: []string{"time", "power"}}
		if _, _, err := applyPartitions(in, columns, Options{}); err == nil || !strings.Contains(err.Error(), `--ignore "turbine"`) {
			t.Errorf("turbine=%s: error = %v, expected one that names --ignore", value, err)
		}
		for _, test := range []struct {
			options  Options
			expected string
		}{
			{Options{Tags: []string{"turbine"}}, listedTag}, {Options{Ignore: []string{"turbine"}}, ""}, {Options{AddTags: map[string]string{"turbine": "t1"}}, "t1"},
		} {
			if applied, _, err := applyPartitions(in, columns, test.options); err != nil || applied.AddTags["turbine"] != test.expected {
				t.Errorf("turbine=%s with %+v gave %+v and %v, expected the tag value %q", value, test.options, applied, err, test.expected)
			}
		}
	}
}

func TestPartitionAdviceKeepsDetectedTags(t *testing.T) {
	path := filepath.Join(t.TempDir(), "line=1", "data.csv")
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("time,turbine,power\n1704067200,t1,1.5\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if actual := summarizeFiles(t, Options{}, path); !strings.Contains(actual, `give --tags "turbine,line"`) {
		t.Errorf("actual %s, expected both tags", actual)
	}
}

func TestDirectoriesChangeNoLabelSilently(t *testing.T) {
	const export = "__name__,timestamp,value,type\npower,1700000000000000000,1.5,float\n"
	for _, test := range []layoutCase{
		{content: export, expected: `give --ignore "host"`},
		{content: export, options: Options{Ignore: []string{"host"}}, expected: "1 readings"},
		{content: export, options: Options{AddTags: map[string]string{"host": "a"}}, expected: "1 readings"},
		{content: "time,power\n1704067200,1.5\n", options: Options{AddTags: map[string]string{"host": "b"}}, expected: "--add-tag does not apply"},
	} {
		path := filepath.Join(t.TempDir(), "host=a", "data.csv")
		if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(test.content), 0o600)); err != nil {
			t.Fatal(err)
		}
		if actual := summarizeFiles(t, test.options, path); !strings.Contains(actual, test.expected) {
			t.Errorf("%q with %+v: actual %s, expected %s", test.content, test.options, actual, test.expected)
		}
	}
}
