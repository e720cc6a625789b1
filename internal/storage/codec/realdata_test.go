package codec

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// realFile describes a file of SENSORLOG_TEST_DATA.
type realFile struct {
	name            string
	separator       rune
	headerLineCount int
	timeLayout      string
	hasSourceColumn bool // Before the time column.
}

// realTable holds the rows of one source, in time order.
type realTable struct {
	timestamps []int64
	cells      [][]string // By row, without the source and time columns.
}

func readRealTables(t *testing.T, path string, file realFile) (tables []realTable) {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	reader := csv.NewReader(bytes.NewReader(bytes.SplitN(content, []byte("\n"), file.headerLineCount+1)[file.headerLineCount]))
	reader.Comma = file.separator
	records, err := reader.ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	if file.hasSourceColumn {
		slices.SortStableFunc(records, func(a, b []string) int { return strings.Compare(a[0], b[0]) })
	}
	for index, record := range records {
		if index == 0 || file.hasSourceColumn && record[0] != records[index-1][0] {
			tables = append(tables, realTable{})
		}
		if file.hasSourceColumn {
			record = record[1:]
		}
		timestamp, err := time.Parse(file.timeLayout, record[0])
		if err != nil {
			t.Fatal(err)
		}
		table := &tables[len(tables)-1]
		table.timestamps, table.cells = append(table.timestamps, timestamp.UnixNano()), append(table.cells, record[1:])
	}
	return tables
}

func parseCell(cell string) (value row.Value, isPresent bool) {
	if number, err := strconv.ParseFloat(cell, 64); err == nil {
		return row.FloatValue(number), true
	}
	return row.StringValue([]byte(cell)), cell != "" && cell != "-"
}

// measureBlocks returns the size of table in blocks of blockRows, with two bytes for the length of each.
func measureBlocks(t *testing.T, table realTable, blockRows int) (byteCount, readingCount int) {
	t.Helper()
	encoder := Encoder{Effort: Compact}
	for start := 0; start < len(table.cells); start += blockRows {
		end := min(start+blockRows, len(table.cells))
		byteCount += 2 + requireTimestampRoundTrip(t, &encoder, table.timestamps[start:end])
		for field := range table.cells[0] {
			var column Column
			var positions []uint16
			for position, cells := range table.cells[start:end] {
				if value, isPresent := parseCell(cells[field]); isPresent {
					column.Append(value)
					positions = append(positions, uint16(position))
				}
			}
			block, _ := requireRoundTrip(t, &encoder, new(Decoder), &column)
			byteCount += 2 + len(encoder.AppendPresence(block, MakeBitmap(nil, positions, end-start), len(positions), end-start))
			readingCount += column.Len()
		}
	}
	return byteCount, readingCount
}

// measureParquetColumn returns the least size of the pages of one optional column, among the encodings.
func measureParquetColumn(t *testing.T, leaf parquet.Node, values []parquet.Value) (byteCount int) {
	t.Helper()
	nodes := []parquet.Node{parquet.Encoded(leaf, &parquet.Plain), parquet.Encoded(leaf, &parquet.RLEDictionary)}
	switch leaf.Type().Kind() {
	case parquet.Double:
		nodes = append(nodes, parquet.Encoded(leaf, &parquet.ByteStreamSplit))
	case parquet.Int64:
		nodes = append(nodes, parquet.Encoded(leaf, &parquet.DeltaBinaryPacked))
	default:
		nodes = append(nodes, parquet.Encoded(leaf, &parquet.DeltaByteArray))
	}
	rows := make([]parquet.Row, len(values))
	for index, value := range values {
		rows[index] = (parquet.Row{value.Level(0, 1, 0)})
		if value.IsNull() {
			rows[index][0] = value.Level(0, 0, 0)
		}
	}
	var sizes []int
	for _, node := range nodes {
		var output bytes.Buffer
		schema := parquet.NewSchema("table", parquet.Group{"value": parquet.Optional(node)})
		writer := parquet.NewWriter(&output, schema, parquet.Compression(&zstd.Codec{Level: zstd.SpeedBetterCompression}))
		if _, err := writer.WriteRows(rows); err != nil {
			t.Fatal(err)
		}
		if err := writer.Close(); err != nil {
			t.Fatal(err)
		}
		file, err := parquet.OpenFile(bytes.NewReader(output.Bytes()), int64(output.Len()))
		if err != nil {
			t.Fatal(err)
		}
		sizes = append(sizes, int(file.Metadata().RowGroups[0].Columns[0].MetaData.TotalCompressedSize))
	}
	return slices.Min(sizes)
}

// measureParquet returns the size of tables as one Parquet row group, without its footer and a source column.
func measureParquet(t *testing.T, tables []realTable) int {
	t.Helper()
	var timestamps []parquet.Value
	fields := make([][]parquet.Value, len(tables[0].cells[0]))
	leaves := slices.Repeat([]parquet.Node{parquet.Leaf(parquet.DoubleType)}, len(fields))
	for _, table := range tables {
		for index, cells := range table.cells {
			timestamps = append(timestamps, parquet.Int64Value(table.timestamps[index]))
			for field, cell := range cells {
				var converted parquet.Value
				if value, isPresent := parseCell(cell); isPresent && value.Kind == row.KindString {
					converted, leaves[field] = parquet.ByteArrayValue(value.Text), parquet.String()
				} else if isPresent {
					converted = parquet.DoubleValue(value.Float64())
				}
				fields[field] = append(fields[field], converted)
			}
		}
	}
	byteCount := measureParquetColumn(t, parquet.Int(64), timestamps)
	for field, values := range fields {
		byteCount += measureParquetColumn(t, leaves[field], values)
	}
	return byteCount
}

func TestRealFilesAreSmallerThanParquet(t *testing.T) {
	directory := os.Getenv("SENSORLOG_TEST_DATA")
	if directory == "" {
		t.Skip("SENSORLOG_TEST_DATA does not name the directory of the real sensor files")
	}
	for _, file := range []realFile{
		{"lahauteborne_2014_spring.csv", ',', 1, time.RFC3339, true},
		{"kelmarsh1_status_2020.csv", ',', 10, time.DateTime, false},
		{"metmast_campbell_toa5.csv", ',', 4, time.DateTime, false},
		{"metmast_windographer.txt", '\t', 13, "02/01/2006 15:04:05", false},
	} {
		tables := readRealTables(t, filepath.Join(directory, file.name), file)
		parquetBytes := measureParquet(t, tables)
		report := fmt.Sprintf("%s: Parquet %d bytes", file.name, parquetBytes)
		for _, blockRows := range []int{1024, 4096, MaxBlockValues} {
			var byteCount, readingCount int
			for _, table := range tables {
				tableBytes, tableReadings := measureBlocks(t, table, blockRows)
				byteCount, readingCount = byteCount+tableBytes, readingCount+tableReadings
			}
			report += fmt.Sprintf("; %d rows: %d (%.2f per reading)", blockRows, byteCount, float64(byteCount)/float64(readingCount))
			if blockRows >= 4096 && byteCount >= parquetBytes {
				t.Errorf("%s: blocks of %d rows take %d bytes, expected fewer than Parquet's %d", file.name, blockRows, byteCount, parquetBytes)
			}
		}
		t.Log(report)
	}
}
