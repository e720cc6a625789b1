package reader

import (
	"bytes"
	"encoding/binary"
	"os"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquetformat "github.com/parquet-go/parquet-go/format"
)

func encodeRows[Row any](t testing.TB, rows ...Row) string {
	var buffer bytes.Buffer
	if err := parquet.Write(&buffer, rows); err != nil {
		t.Fatal(err)
	}
	return buffer.String()
}

func TestParquetDecimalsKeepIdentifiersApart(t *testing.T) {
	type reading struct {
		Time   int64    `parquet:"time,timestamp(millisecond)"`
		Device [16]byte `parquet:"device_id,decimal(0:38)"`
		Card   [16]byte `parquet:"card,decimal(0:38)"`
	}
	encode := func(high, low uint64) [16]byte {
		return [16]byte(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, high), low))
	}
	first := encode(0, 8944500102198304826)
	content := encodeRows(t, reading{1709287200000, first, first}, reading{1709287200000, encode(0, 8944500102198304827), encode(1, 1)})
	requireRows(t, content, Options{}, "{device_id=8944500102198304826} card=8944500102198304826i 2024-03-01T10:00:00Z\n"+
		`{device_id=8944500102198304827} card="18446744073709551617" 2024-03-01T10:00:00Z`)
}

func TestParquetTimestampFieldsAreNanoseconds(t *testing.T) {
	type reading struct {
		Time         int64 `parquet:"time,timestamp(millisecond)"`
		Milliseconds int64 `parquet:"a,timestamp(millisecond)"`
		Microseconds int64 `parquet:"b,timestamp(microsecond)"`
		Nanoseconds  int64 `parquet:"c,timestamp(nanosecond)"`
		Distant      int64 `parquet:"d,timestamp(millisecond)"`
	}
	requireRows(t, encodeRows(t, reading{1709287200000, 1709287100e3, 1709287100e6, 1709287100e9, 253402214400e3}), Options{TimeColumns: []string{"time"}, Tags: []string{""}},
		`{} a=1709287100000000000i,b=1709287100000000000i,c=1709287100000000000i,d="9999-12-31T00:00:00Z" 2024-03-01T10:00:00Z`)
}

func TestRejectedParquetTimestampIsNamedWithItsCause(t *testing.T) {
	type reading struct {
		Time  int64   `parquet:"time,timestamp(millisecond:local)"`
		Power float64 `parquet:"power"`
	}
	requireRows(t, encodeRows(t, reading{1729992600e3, 1.5}, reading{1729996200e3, 2.5}, reading{253402214400e3, 3.5}), Options{TimeZone: "Europe/Berlin"},
		`{} power=1.5 2024-10-26T23:30:00Z
rejected 2: time "2024-10-27 02:30:00": `+errRepeatedTime.Error()+`
rejected 3: time "9999-12-31T00:00:00Z": `+errTimeRange.Error())
}

// truncateEmptyPages gives the pages without values no compressed bytes at all, as parquet-java does.
func truncateEmptyPages(t *testing.T, content []byte) (truncatedCount int) {
	opened, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		t.Fatal(err)
	}
	for _, group := range opened.Metadata().RowGroups {
		for _, chunk := range group.Columns {
			var header parquetformat.PageHeader
			page := content[chunk.MetaData.DataPageOffset:]
			if err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(bytes.NewReader(page))).Decode(&header); err != nil {
				t.Fatal(err)
			}
			details := &header.DataPageHeaderV2.V
			if !header.DataPageHeaderV2.Valid || details.NumNulls != details.NumValues {
				continue
			}
			header.CompressedPageSize = details.DefinitionLevelsByteLength
			encoded, err := thrift.Marshal(new(thrift.CompactProtocol), &header)
			if err != nil {
				t.Fatal(err)
			}
			copy(page, encoded)
			truncatedCount++
		}
	}
	return truncatedCount
}

// Apache Arrow's Go library wrote the files.
func TestParquetOfOtherWriters(t *testing.T) {
	const powerRows = "{} power=1.5 2024-03-01T10:00:00Z\n{} power=-2.5 2024-03-01T10:00:01Z"
	for name, expected := range map[string]string{
		"float16":     powerRows,
		"null_column": powerRows,
		"empty_pages": "{} power=1.5 2024-03-01T10:00:00Z\n{} power=-2.5,wind=7 2024-03-01T10:00:01Z",
	} {
		content, err := os.ReadFile("testdata/" + name + ".parquet")
		if err != nil {
			t.Fatal(err)
		}
		if name == "empty_pages" && truncateEmptyPages(t, content) == 0 {
			t.Fatal("empty_pages.parquet has no empty page")
		}
		requireRows(t, string(content), Options{}, expected)
	}
}

func TestDamagedParquetPageSizeIsRefusedBeforeItIsAllocated(t *testing.T) {
	type reading struct {
		Time  int64   `parquet:"time,timestamp(millisecond),snappy"`
		Power float64 `parquet:"power"`
	}
	rows := make([]reading, 100)
	for index := range rows {
		rows[index].Time = 1709287200000 + int64(index)
	}
	intact := encodeRows(t, rows...)
	for name, damage := range map[string]func(*parquetformat.PageHeader) (body []byte){
		"compressed size":   func(header *parquetformat.PageHeader) []byte { header.CompressedPageSize = 1 << 30; return nil },
		"uncompressed size": func(header *parquetformat.PageHeader) []byte { header.UncompressedPageSize = 1 << 30; return nil },
		"value count": func(header *parquetformat.PageHeader) []byte {
			header.DataPageHeaderV2.V.NumValues = 1 << 27
			return nil
		},
		"snappy size": func(*parquetformat.PageHeader) []byte { return binary.AppendUvarint(nil, 1<<30) },
	} {
		if actual := parseContent(t, damageFirstPage(t, intact, damage), Options{}); !strings.Contains(actual, "a page declares") {
			t.Errorf("%s: the result is %.200q, expected a refusal of the page's size", name, actual)
		}
	}
}

// damageFirstPage gives the first data page no checksum, as most writers do, and overwrites the start of its body with the result of damage.
func damageFirstPage(t *testing.T, intact string, damage func(header *parquetformat.PageHeader) (body []byte)) string {
	var header parquetformat.PageHeader
	content := []byte(intact)
	opened, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		t.Fatal(err)
	}
	page := content[opened.Metadata().RowGroups[0].Columns[0].MetaData.DataPageOffset:]
	if err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(bytes.NewReader(page))).Decode(&header); err != nil {
		t.Fatal(err)
	}
	header.CRC = 0
	body := damage(&header)
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), &header)
	if err != nil {
		t.Fatal(err)
	}
	copy(page, append(encoded, body...))
	return string(content)
}

func TestDamagedParquetStatisticsAreRefusedBeforeTheyAreAllocated(t *testing.T) {
	type reading struct {
		Time  int64   `parquet:"time,timestamp(millisecond)"`
		Power float64 `parquet:"power"`
	}
	const milliseconds = 1709287200000
	content := []byte(encodeRows(t, reading{milliseconds, 1.5}))
	statistic := bytes.Index(content, binary.LittleEndian.AppendUint64([]byte{8}, milliseconds))
	copy(content[statistic:], binary.AppendUvarint(nil, 1<<30))
	if actual := parseContent(t, string(content), Options{}); !strings.Contains(actual, "a page declares") {
		t.Errorf("the result is %.200q, expected a refusal of the statistic's size", actual)
	}
}

// The library takes every error of LZ4 for a buffer that is too small, and doubles that without a limit.
func TestDamagedLZ4PageIsRefused(t *testing.T) {
	type reading struct {
		Time  int64    `parquet:"time,timestamp(millisecond),lz4"`
		Power *float64 `parquet:"power,optional,lz4"`
		Wind  *float64 `parquet:"wind,optional,lz4"`
	}
	intact := encodeRows(t, reading{Time: 1709287200000, Power: new(1.5)})
	requireRows(t, intact, Options{}, "{} power=1.5 2024-03-01T10:00:00Z")
	// A match at offset 9 precedes the start of the output.
	damaged := damageFirstPage(t, intact, func(*parquetformat.PageHeader) []byte { return []byte{0, 9, 0} })
	if actual := parseContent(t, damaged, Options{}); !strings.Contains(actual, "the Parquet file is damaged") {
		t.Errorf("the result is %.200q, expected a refusal of the page", actual)
	}
}
