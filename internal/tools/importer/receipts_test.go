package importer

import (
	"strings"
	"testing"
)

func TestReceiptMatchesCompressedAndExtendedFiles(t *testing.T) {
	const imported = "time,power\n1704067200,1.5\n1704067800,2.5"
	original, err := openContent(t, imported, Options{})
	if err != nil {
		t.Fatal(err)
	}
	_, _, name, err := matchReceipts(original.input, nil)
	if err != nil {
		t.Fatal(err)
	}
	const extended = imported + "\n1704068400,3.5\n"
	for _, content := range []string{compressGzip(imported), extended, compressGzip(extended)} {
		current, err := openContent(t, content, Options{})
		if err != nil {
			t.Fatal(err)
		}
		importedBytes, _, _, err := matchReceipts(current.input, []string{name})
		if err != nil || importedBytes != int64(len(imported)) {
			t.Fatalf("%q: %d bytes match and the error is %v, expected %d", content, importedBytes, err, len(imported))
		}
		if line, err := (&job{Config: &Config{}}).findLastImportedLine(current, importedBytes); line != 3 {
			t.Errorf("%q: the last imported line is %d, %v; expected 3", content, line, err)
		}
	}
	edited, err := openContent(t, strings.Replace(extended, "1.5", "9.5", 1), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if importedBytes, _, _, err := matchReceipts(edited.input, []string{name}); importedBytes != 0 || err != nil {
		t.Errorf("%d bytes of an edited file match and the error is %v, expected none", importedBytes, err)
	}
}
