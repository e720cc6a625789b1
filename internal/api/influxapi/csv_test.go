package influxapi

import "testing"

func TestCSVHasNoFormulas(t *testing.T) {
	var writer Writer
	writer.beginCSVSeries(&seriesHeader{name: "=1+1", columns: []string{"@a", "b"}, tagKeys: []string{"+k"}, tagValues: []string{"v;=2"}})
	writer.writeCSVRow(0, []value{{kind: kindString, text: " =3"}, {kind: kindInteger, bits: 1<<64 - 4}})
	if actual, expected := string(writer.buffer), "name,tags,'@a,b\n'=1+1,\"'+k=v;\\=2\",' =3,-4\n"; actual != expected {
		t.Errorf("the CSV is %q, expected %q", actual, expected)
	}
}
