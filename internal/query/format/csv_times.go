package format

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
)

// rawReader splits this package's CSV into cells that keep their quotes and guards.
// encoding/csv would change a carriage return in a string.
type rawReader struct {
	source *bufio.Reader
	record []byte
	cells  [][]byte
}

// readRecord returns cells that are valid until the next call, or io.EOF.
func (r *rawReader) readRecord() ([][]byte, error) {
	r.record = r.record[:0]
	for quoteCount, isComplete := 0, false; !isComplete; {
		part, err := r.source.ReadSlice('\n')
		r.record = append(r.record, part...)
		if errors.Is(err, io.EOF) && len(r.record) > 0 {
			err = io.ErrUnexpectedEOF
		}
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return nil, err
		}
		quoteCount += bytes.Count(part, []byte{'"'})
		isComplete = err == nil && quoteCount%2 == 0
	}
	r.cells = r.cells[:0]
	start := 0
	isQuoted := false
	for index, character := range r.record {
		if character == '"' {
			isQuoted = !isQuoted
		} else if !isQuoted && (character == ',' || character == '\n') {
			r.cells = append(r.cells, r.record[start:index])
			start = index + 1
		}
	}
	return r.cells, nil
}

// visitRecords calls visit for each remaining record, which has cellCount cells.
func (r *rawReader) visitRecords(cellCount int, visit func(cells [][]byte) error) error {
	for {
		cells, err := r.readRecord()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case len(cells) != cellCount:
			return fmt.Errorf("a row has %d cells, expected %d", len(cells), cellCount)
		}
		if err := visit(cells); err != nil {
			return err
		}
	}
}

// ConvertCSVTimes copies a CSV result, and replaces its nanosecond timestamps with RFC 3339 in location.
// If hasEnds, the values are timestamps too, as those of gaps are.
func ConvertCSVTimes(destination io.Writer, source io.Reader, location *time.Location, hasEnds bool) error {
	reader := &rawReader{source: bufio.NewReaderSize(source, 64<<10)}
	cells, err := reader.readRecord()
	if err != nil {
		return fmt.Errorf("reading the result's header: %w", err)
	}
	header := make([]string, len(cells))
	for index, cell := range cells {
		header[index] = string(cell)
	}
	timeIndex := slices.Index(header, "timestamp")
	if timeIndex < 0 {
		return fmt.Errorf("the result's header %.200q has no column timestamp", header)
	}
	output := bufio.NewWriterSize(destination, 64<<10) // Flush returns the first error of a write.
	fmt.Fprintln(output, strings.Join(header, ","))
	err = reader.visitRecords(len(header), func(cells [][]byte) error {
		line := output.AvailableBuffer()
		for index, cell := range cells {
			if index == timeIndex || index > timeIndex && hasEnds {
				line = appendTimeCell(line, cell, location)
			} else {
				line = append(line, cell...)
			}
			line = append(line, ',')
		}
		line[len(line)-1] = '\n'
		_, err := output.Write(line)
		return err
	})
	return errors.Join(err, output.Flush())
}

func appendTimeCell(dst, cell []byte, location *time.Location) []byte {
	timestamp, err := strconv.ParseInt(string(cell), 10, 64)
	if err != nil {
		return append(dst, cell...)
	}
	moment := time.Unix(0, timestamp).In(location)
	if _, offsetSeconds := moment.Zone(); offsetSeconds%60 != 0 { // RFC 3339 cannot express a local mean time.
		moment = moment.UTC()
	}
	return moment.AppendFormat(dst, time.RFC3339Nano)
}
