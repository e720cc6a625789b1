package format

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func encodeChangeSample() []byte {
	var page changepage.Encoder
	page.SetSource(row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: `t"1`}}))
	page.AppendRow("\x01a\x01b", row.AppendRow(nil, 7, 2e9, row.Field{Index: 1, Value: row.FloatValue(1.5)}, row.Field{Index: 0, Value: row.UintValue(math.MaxUint64)}))
	values := []row.Value{row.IntValue(-3), row.BoolValue(true), row.StringValue([]byte("x")), row.FloatValue(math.Inf(1))}
	page.AppendReadings("c", []int64{-1, 1e9, 2e9, 3e9}, func(index int) row.Value { return values[index] })
	page.SetSource(nil)
	page.AppendDeletion("a", row.TimeRange{Min: 1e9 + 1, Max: 3e9 - 1}, row.AllTime)
	page.AppendChanged("a", []int64{4e9})
	page.AppendExpiry("a", 7e9)
	page.AppendFloors(6e9, 5e9)
	page.AppendCursor("position")
	return page.TakePage()
}

func collectBytes(dst *bytes.Buffer) func([]byte) error {
	return func(data []byte) error {
		_, err := dst.Write(data)
		return err
	}
}

func TestChangesAsJSON(t *testing.T) {
	var output bytes.Buffer
	err := NewChangePrinter(1e9, collectBytes(&output)).WritePage(encodeChangeSample())
	const expected = `{"type":"readings","labels":{"__name__":"b","turbine":"t\"1"},"timestamps":[2],"values":[1.5]}
{"type":"readings","labels":{"__name__":"a","turbine":"t\"1"},"timestamps":[2],"values":[18446744073709551615]}
{"type":"readings","labels":{"__name__":"c","turbine":"t\"1"},"timestamps":[-1,1,2,3],"values":[-3,true,"x","+Inf"]}
{"type":"deletion","labels":{"__name__":"a"},"start":2,"end":3}
{"type":"changed","labels":{"__name__":"a"},"timestamps":[4]}
{"type":"expiry","labels":{"__name__":"a"},"end":7}
{"type":"floor","readings":6,"rollups":5}
{"type":"cursor","cursor":"position"}
`
	if err != nil || output.String() != expected {
		t.Fatalf("the output is\n%s\nwith error %v, expected\n%s", &output, err, expected)
	}
}

func TestUnboundedDeletionIsNotScaled(t *testing.T) {
	var page changepage.Encoder
	page.SetSource(nil)
	page.AppendDeletion("a", row.AllTime, row.AllTime)
	var output bytes.Buffer
	err := NewChangePrinter(1e9, collectBytes(&output)).WritePage(page.TakePage())
	const expected = `{"type":"deletion","labels":{"__name__":"a"},"start":-9223372036854775808,"end":9223372036854775807}` + "\n"
	if err != nil || output.String() != expected {
		t.Fatalf("the output is %s with error %v, expected %s", &output, err, expected)
	}
}

func TestUnboundedDeletionInArrowIsNotNaT(t *testing.T) {
	var page changepage.Encoder
	page.SetSource(nil)
	page.AppendDeletion("a", row.AllTime, row.AllTime)
	var output bytes.Buffer
	writer := NewChangeArrowWriter(1, collectBytes(&output))
	if err := errors.Join(writer.WritePage(page.TakePage()), writer.Finish()); err != nil {
		t.Fatal(err)
	}
	reader, err := ipc.NewReader(&output)
	if err != nil || !reader.Next() {
		t.Fatalf("the stream has no batch, with error %v", err)
	}
	starts := reader.RecordBatch().Column(reader.Schema().FieldIndices("timestamp")[0]).(*array.Timestamp)
	if start := starts.Value(0); start != math.MinInt64+1 {
		t.Fatalf("the deletion starts at %d, expected %d", start, math.MinInt64+1)
	}
}

// TestChangesAsArrow repeats the sample until a page needs several batches, each with other dictionaries.
func TestChangesAsArrow(t *testing.T) {
	const repeatCount = 1000
	var output bytes.Buffer
	writer := NewChangeArrowWriter(1e9, collectBytes(&output))
	if err := writer.WritePage(bytes.Repeat(encodeChangeSample(), repeatCount)); err != nil {
		t.Fatal(err)
	}
	if err := writer.Finish(); err != nil {
		t.Fatal(err)
	}
	reader, err := ipc.NewReader(&output)
	if err != nil {
		t.Fatal(err)
	}
	var rows []string
	for reader.Next() {
		batch := reader.RecordBatch()
		for index := range int(batch.NumRows()) {
			var cells []string
			for column, values := range batch.Columns() {
				if values.IsValid(index) {
					cells = append(cells, fmt.Sprint(batch.ColumnName(column), "=", strings.TrimPrefix(values.ValueStr(index), "1970-01-01T00:00:")))
				}
			}
			rows = append(rows, strings.Join(cells, " "))
		}
	}
	const labels = ` labels={"turbine":"t\"1"} timestamp=`
	expected := slices.Repeat([]string{
		"type=readings __name__=b" + labels + "02Z value_float=1.5", "type=readings __name__=a" + labels + "02Z value_uint=18446744073709551615",
		"type=readings __name__=c" + labels + "1969-12-31T23:59:59Z value_int=-3", "type=readings __name__=c" + labels + "01Z value_bool=true",
		"type=readings __name__=c" + labels + "02Z value_string=x", "type=readings __name__=c" + labels + "03Z value_float=+Inf",
		"type=deletion __name__=a labels={} timestamp=02Z end=03Z", "type=changed __name__=a labels={} timestamp=04Z",
		"type=expiry __name__=a labels={} end=07Z", "type=floor timestamp=05Z end=06Z", "type=cursor value_string=position",
	}, repeatCount)
	if reader.Err() != nil || !slices.Equal(rows, expected) {
		t.Fatalf("%d rows with error %v start with\n%s\nexpected %d:\n%s", len(rows), reader.Err(), strings.Join(rows[:min(len(rows), 10)], "\n"), len(expected), strings.Join(expected[:10], "\n"))
	}
}

// FuzzChangePage requires that no page makes the decoder, which the Go client shares, panic.
func FuzzChangePage(f *testing.F) {
	f.Add(encodeChangeSample())
	f.Fuzz(func(_ *testing.T, page []byte) {
		_ = new(changepage.Decoder).VisitEvents(page, func(*changepage.Event) error { return nil })
	})
}
