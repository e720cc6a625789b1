package format

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// tableBlockRows is the number of rows that are sorted and aligned together.
const tableBlockRows = 100_000

// RenderTable converts a CSV result with nanosecond timestamps to an aligned
// table for a terminal, with times in location. It sorts the series by their labels unless isOrdered, and returns the number of rows.
func RenderTable(destination io.Writer, source io.Reader, location *time.Location, isOrdered bool) (rowCount int, err error) {
	reader := csv.NewReader(source)
	header, err := reader.Read()
	if err != nil {
		return 0, fmt.Errorf("reading the result's header: %w", err)
	}
	labelCount := slices.Index(header, "timestamp")
	if labelCount < 0 {
		labelCount = slices.Index(header, binColumn)
	}
	if labelCount < 0 {
		return 0, fmt.Errorf("the result's header %.200q has no column timestamp", header)
	}
	for isComplete := false; !isComplete; {
		var records [][]string
		for len(records) < tableBlockRows && !isComplete {
			record, err := reader.Read()
			isComplete = errors.Is(err, io.EOF)
			if err == nil {
				records = append(records, record)
			} else if !isComplete {
				return rowCount, fmt.Errorf("the result is incomplete: %w", err)
			}
		}
		if len(records) == 0 {
			break
		}
		if !isOrdered {
			slices.SortStableFunc(records, func(a, b []string) int { return slices.Compare(a[:labelCount], b[:labelCount]) })
		}
		table := tabwriter.NewWriter(destination, 0, 0, 2, ' ', 0)
		for _, record := range slices.Insert(records, 0, slices.Clone(header)) {
			for column, cell := range record {
				record[column] = renderCell(header[column], cell, location)
			}
			fmt.Fprintln(table, strings.Join(record, "\t"))
		}
		if err := table.Flush(); err != nil {
			return rowCount, err
		}
		rowCount += len(records)
	}
	return rowCount, nil
}

func renderCell(column, cell string, location *time.Location) string {
	if column == "timestamp" || column == "end" {
		if timestamp, err := strconv.ParseInt(cell, 10, 64); err == nil {
			return time.Unix(0, timestamp).In(location).Format(time.RFC3339Nano)
		}
	}
	cell = UnguardText(cell)
	if cell == "" {
		return "-"
	}
	if strings.ContainsFunc(cell, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return strconv.Quote(cell) // Stored text must not control the terminal.
	}
	return cell
}
