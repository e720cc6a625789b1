package reader

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
)

func TestFileThatChangesBetweenPassesIsAnError(t *testing.T) {
	const text = "time,power,wind\n1704067200,1.5,7.5\n1704067800,2.5,8.5\n"
	var table bytes.Buffer
	if err := parquet.Write(&table, []struct {
		Time  int64
		Power float64
	}{{1704067200, 1.5}}); err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		before, after string
		isAccepted    bool
	}{
		"appended":          {text, text + "1704068400,3.5,9.5\n", true},
		"emptied":           {text, "", false},
		"without a row":     {text, strings.TrimSuffix(text, "1704067800,2.5,8.5\n"), false},
		"other columns":     {text, strings.Replace(text, "power,wind", "wind,power", 1), false},
		"compressed":        {compressGzip(text), compressGzip(text + text), false},
		"rewritten Parquet": {table.String(), table.String() + "PAR1", false},
	} {
		opened, err := openContent(t, test.before, Options{Growing: true})
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if err := os.WriteFile(opened.Path(), []byte(test.after), 0o600); err != nil {
			t.Fatal(err)
		}
		err = opened.VisitBlocks(t.Context(), nil, func(*Block) error { return nil })
		if test.isAccepted != (err == nil) || err != nil && !strings.Contains(err.Error(), errFileChanged.Error()) {
			t.Errorf("%s: the error is %v, expected acceptance %v", name, err, test.isAccepted)
		}
	}
}
