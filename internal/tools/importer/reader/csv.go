package reader

import (
	"bytes"
	"errors"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var errQuote = errors.New("a quoted cell has no closing quote before a separator or the end of the line")

// csvScanner splits CSV records. Unlike encoding/csv it keeps CRLF inside quotes, which an
// exact round trip needs, accepts CR line ends and spaces around quotes, and resumes at
// the next line after an unclosed quote.
type csvScanner struct {
	separator byte
	cells     []row.Value // The strings of the last record.
	hasQuotes bool        // If false, the last record is one line.
	// quotedCodeColumns holds the indexes of the last record's quoted cells that satisfy isCode.
	quotedCodeColumns []int
	quotedColumns     []int // The indexes of all its quoted cells.
}

// scanRecord reads the first record of the non-empty text, and returns its size with the terminator.
func (s *csvScanner) scanRecord(text []byte) (sizeBytes int, err error) {
	s.cells = s.cells[:0]
	s.hasQuotes = false
	s.quotedCodeColumns = s.quotedCodeColumns[:0]
	s.quotedColumns = s.quotedColumns[:0]
	for position, separator := 0, s.separator; ; position++ {
		start := position
		for position < len(text) && text[position] == ' ' && separator != ' ' {
			position++
		}
		var cell []byte
		if position < len(text) && text[position] == '"' {
			s.hasQuotes = true
			cell, position = s.cutQuotedCell(text, position+1)
			if position < 0 {
				return splitAtLine(text, start), errQuote
			}
			s.quotedColumns = append(s.quotedColumns, len(s.cells))
			if isCode(cell) {
				s.quotedCodeColumns = append(s.quotedCodeColumns, len(s.cells))
			}
		} else {
			for position < len(text) && !isCellEnd(text[position], separator) {
				position++
			}
			cell = text[start:position]
		}
		s.cells = append(s.cells, row.StringValue(cell))
		if position == len(text) || text[position] != separator {
			return skipTerminator(text, position), nil
		}
	}
}

func isCellEnd(character, separator byte) bool {
	return character == separator || character == '\n' || character == '\r'
}

// cutQuotedCell returns the content from start on, and the position of the cell's end, or -1.
func (s *csvScanner) cutQuotedCell(text []byte, start int) (cell []byte, end int) {
	limit := min(len(text), start+2*row.MaxStringBytes+2) // Doubled quotes, a guard and the closing quote.
	hasDoubledQuotes := false
	for end = start; ; end++ {
		index := bytes.IndexByte(text[min(end, limit):limit], '"')
		if index < 0 {
			return nil, -1
		}
		end += index + 1
		if end == len(text) || text[end] != '"' {
			break
		}
		hasDoubledQuotes = true
	}
	cell = text[start : end-1]
	if hasDoubledQuotes {
		cell = bytes.ReplaceAll(cell, []byte(`""`), []byte(`"`))
	}
	for end < len(text) && text[end] == ' ' && s.separator != ' ' {
		end++
	}
	if end < len(text) && !isCellEnd(text[end], s.separator) {
		return nil, -1
	}
	return cell, end
}

// visitRecords calls visit with the scanner positioned on each record of part, until it returns false.
func (s *csvScanner) visitRecords(part chunk, visit func(line int64, err error) bool) {
	for line, text := part.firstLine, part.text; len(text) > 0; {
		sizeBytes, err := s.scanRecord(text)
		if !visit(line, err) {
			return
		}
		if s.hasQuotes {
			line += countLines(text[:sizeBytes])
		} else {
			line++
		}
		text = text[sizeBytes:]
	}
}

// csvSource reads a CSV file.
type csvSource struct {
	input         *input
	encoding      string
	separator     byte
	firstDataLine int64
	table         *table
}

func splitAtCSVRecord(separator byte) splitFunc {
	splitter := csvScanner{separator: separator}
	return splitAtRecord(func(text []byte) int {
		sizeBytes, _ := splitter.scanRecord(text) // The parser reports the error.
		return sizeBytes
	})
}

func (s *csvSource) visitTasks(yield func(task) bool) error {
	newParser := func(chunk) (chunkParser, error) { return s.parseChunk, nil }
	return s.input.visitChunkTasks(s.encoding, splitAtCSVRecord(s.separator), newParser, yield)
}

// visitRecords calls visit for each well-formed record below the header, until it returns false.
func (s *csvSource) visitRecords(visit recordVisitor) error {
	scanner := csvScanner{separator: s.separator}
	for part, err := range s.input.readChunks(s.encoding, splitAtCSVRecord(s.separator)) {
		shouldContinue := err == nil
		scanner.visitRecords(part, func(line int64, err error) bool {
			if line >= s.firstDataLine && err == nil {
				shouldContinue = visit(line, scanner.cells, scanner.quotedColumns)
			}
			return shouldContinue
		})
		if !shouldContinue {
			return err
		}
	}
	return nil
}

func (s *csvSource) parseChunk(part chunk, sink *rowSink) (fatal error) {
	scanner, converter := csvScanner{separator: s.separator}, s.table.newConverter(sink)
	scanner.visitRecords(part, func(line int64, err error) bool {
		switch {
		case line < s.firstDataLine:
		case err != nil:
			fatal = sink.rejectRow(line, err)
		case line == s.table.cutLine:
			fatal = sink.rejectRow(line, s.table.cutErr)
		default:
			converter.quotedCodeColumns = scanner.quotedCodeColumns
			fatal = converter.convertRecord(line, scanner.cells)
		}
		return fatal == nil
	})
	return fatal
}

// openCSV plans the table that follows start.
func openCSV(in *input, options *Options, start *csvStart) (_ *File, err error) {
	source := &csvSource{input: in, encoding: options.Encoding, separator: start.separator, firstDataLine: start.firstDataLine}
	start.visitRecords = source.visitRecords
	source.table, err = planTable(in, &start.sample, options)
	if err != nil {
		return nil, err
	}
	if !start.isExport {
		source.table.schema.Separator = string(start.separator)
	}
	return &File{schema: source.table.schema, input: in, source: source, layout: append([]string{start.describe()}, source.table.description...), table: source.table}, nil
}
