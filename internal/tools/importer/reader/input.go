package reader

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxRecordBytes bounds a CSV record or a line of line protocol.
	maxRecordBytes = 4 << 20
	// chunkBytes is the amount of text that one task parses.
	chunkBytes = 1 << 20
	// maxZstdWindowBytes is the window of `zstd --long`.
	maxZstdWindowBytes = 128 << 20
)

// input is a file that can be read several times.
type input struct {
	path      string // As the user gave it.
	file      *os.File
	sizeBytes int64
	isPipe    bool
	// modifiedAt is that of the opened file. isCopy means that file is a temporary copy of it.
	modifiedAt time.Time
	isCopy     bool
	pageHashes sync.Map // By offset; see pageReader.
	// isGrowing omits a last line that has no line break.
	isGrowing bool
	// unterminatedLine is the number of such a line, or 0. readChunks sets it before it yields the last chunk.
	unterminatedLine atomic.Int64
}

// openInput opens path, or standard input for "-". A pipe is copied to a temporary file.
func openInput(path string) (*input, error) {
	in := &input{path: path, file: os.Stdin}
	var err error
	if path != "-" {
		in.file, err = os.Open(path)
		if err != nil {
			return nil, err
		}
	}
	info, err := in.file.Stat()
	if err == nil && info.Mode().IsRegular() {
		in.sizeBytes, in.modifiedAt = info.Size(), info.ModTime()
	} else if err == nil {
		in.isPipe, err = true, in.replaceWithCopy(in.file)
	}
	if err != nil {
		in.file.Close()
		return nil, err
	}
	return in, nil
}

// CreateUnlinkedFile returns a temporary file that disappears when it is closed.
func CreateUnlinkedFile() (*os.File, error) {
	temporary, err := os.CreateTemp("", "sensorlog-import-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(temporary.Name()); err != nil {
		return nil, errors.Join(err, temporary.Close())
	}
	return temporary, nil
}

// replaceWithCopy makes a temporary file with the given content the input's file.
func (in *input) replaceWithCopy(content io.Reader) error {
	temporary, err := CreateUnlinkedFile()
	if err != nil {
		return err
	}
	in.sizeBytes, err = io.Copy(temporary, content)
	in.file.Close()
	in.file, in.isCopy = temporary, true
	in.pageHashes.Clear()
	return err
}

// stem returns the file name without its format and compression extensions.
func (in *input) stem() string {
	if strings.HasPrefix(in.path, "/dev/") || in.path == "-" {
		return "import"
	}
	name := filepath.Base(in.path)
	switch extension := filepath.Ext(name); strings.ToLower(extension) {
	case ".gz", ".zst", ".zstd", ".bz2":
		name = strings.TrimSuffix(name, extension)
	}
	return cmp.Or(strings.ToValidUTF8(strings.TrimSuffix(name, filepath.Ext(name)), "_"), "import")
}

// stream is the decompressed content of an input.
type stream struct {
	io.Reader
	stored       *pageReader
	isCompressed bool
	close        func()
}

func (in *input) openStream() (*stream, error) {
	s := &stream{stored: &pageReader{input: in}, isCompressed: true, close: func() {}}
	buffered := bufio.NewReader(s.stored)
	magic, _ := buffered.Peek(10) // A read error recurs on the first Read.
	var err error
	switch start := string(magic); {
	case strings.HasPrefix(start, "\x1f\x8b"):
		s.Reader, err = gzip.NewReader(buffered)
	case strings.HasPrefix(start, "\x28\xb5\x2f\xfd"):
		var decoder *zstd.Decoder
		decoder, err = zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))
		s.Reader, s.close = decoder, decoder.Close
	case strings.HasPrefix(start, "BZh") && strings.HasSuffix(start, "1AY&SY"):
		s.Reader = bzip2.NewReader(buffered)
	case strings.HasPrefix(start, "PK\x03\x04"), strings.HasPrefix(start, "\xfd7zXZ"), strings.HasPrefix(start, "\xd0\xcf\x11\xe0"):
		err = errors.New("this is a zip or xz archive or a spreadsheet workbook; unpack it, or save it as CSV")
	default:
		s.Reader, s.isCompressed = buffered, false
	}
	return s, err
}

// chunk is a sequence of whole records.
type chunk struct {
	text      []byte
	firstLine int64 // 1-based.
	endOffset int64 // The approximate position in the stored file, for progress.
}

// splitFunc returns the first record boundary from target on, or len(text).
type splitFunc func(text []byte, target int) int

// readChunks yields the input as UTF-8 text. The boundaries depend on the content
// alone. A chunk is valid until the iteration continues.
func (in *input) readChunks(encodingName string, split splitFunc) iter.Seq2[chunk, error] {
	return func(yield func(chunk, error) bool) {
		content, err := in.openStream()
		if err != nil {
			yield(chunk{}, err)
			return
		}
		defer content.close()
		var decoder transform.Transformer = transform.Nop
		if encoding, err := htmlindex.Get(encodingName); err == nil && encoding != unicode.UTF8 {
			decoder = encoding.NewDecoder()
		}
		window := textWindow{reader: transform.NewReader(content, unicode.BOMOverride(decoder))}
		for line := int64(1); ; {
			text, err := window.peek(chunkBytes + maxRecordBytes)
			if err != nil && !errors.Is(err, io.EOF) {
				yield(chunk{}, fmt.Errorf("reading after line %d: %w", line-1, err))
				return
			}
			if len(text) == 0 {
				return
			}
			end := split(text, min(chunkBytes, len(text)))
			if end == len(text) && err == nil {
				yield(chunk{}, fmt.Errorf("a record from line %d on exceeds the limit of %d bytes", line, maxRecordBytes))
				return
			}
			if end == len(text) && text[end-1] != '\n' && text[end-1] != '\r' {
				in.unterminatedLine.Store(line + countLines(text))
				if in.isGrowing {
					end = bytes.LastIndexAny(text, "\r\n") + 1
					window.unread = text[:end]
				}
			}
			next := chunk{text: text[:end:end], firstLine: line, endOffset: content.stored.offset}
			line += countLines(next.text)
			window.unread = window.unread[end:]
			if !yield(next, nil) {
				return
			}
		}
	}
}

// textWindow is a read buffer that grows with the file, and seldom moves its content.
type textWindow struct {
	reader         io.Reader
	buffer, unread []byte
	err            error
}

// peek returns the next size bytes, or fewer and an error. They are valid until the next call.
func (w *textWindow) peek(size int) ([]byte, error) {
	for len(w.unread) < size && w.err == nil {
		if len(w.unread) == cap(w.unread) {
			if len(w.buffer) < 4*size {
				w.buffer = make([]byte, min(4*size, max(64<<10, 8*len(w.buffer))))
			}
			w.unread = w.buffer[:copy(w.buffer, w.unread)]
		}
		var count int
		count, w.err = w.reader.Read(w.unread[len(w.unread):cap(w.unread)])
		w.unread = w.unread[:len(w.unread)+count]
	}
	if len(w.unread) >= size {
		return w.unread[:size], nil
	}
	return w.unread, w.err
}

var chunkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// chunkParser adds the rows of a chunk to a sink. Its error ends the import.
type chunkParser func(chunk, *rowSink) error

// visitChunkTasks yields one task for each chunk of the input. It calls newParser in the order of the chunks.
func (in *input) visitChunkTasks(encodingName string, split splitFunc, newParser func(chunk) (chunkParser, error), yield func(task) bool) error {
	for part, err := range in.readChunks(encodingName, split) {
		if err != nil {
			return err
		}
		parse, err := newParser(part)
		if err != nil {
			return err
		}
		buffer := chunkBuffers.Get().(*[]byte)
		*buffer = append((*buffer)[:0], part.text...)
		part.text = *buffer
		if !yield(task{endOffset: part.endOffset, run: func(sink *rowSink) error {
			defer chunkBuffers.Put(buffer)
			return parse(part, sink)
		}}) {
			break
		}
	}
	return nil
}

// countLines counts the line terminators: LF, CRLF and CR.
func countLines(text []byte) int64 {
	count := bytes.Count(text, []byte{'\n'})
	if returnCount := bytes.Count(text, []byte{'\r'}); returnCount > 0 {
		count += returnCount - bytes.Count(text, []byte("\r\n"))
	}
	return int64(count)
}

// skipTerminator returns the position after the line terminator at position, if there is one.
func skipTerminator(text []byte, position int) int {
	if position < len(text) && text[position] == '\r' {
		position++
	}
	if position < len(text) && text[position] == '\n' {
		position++
	}
	return position
}

// splitAtLine is the splitFunc of text in which every line is a record.
func splitAtLine(text []byte, target int) int {
	if index := bytes.IndexAny(text[target:], "\r\n"); index >= 0 {
		return skipTerminator(text, target+index)
	}
	return len(text)
}

// splitAtRecord returns a splitFunc that calls measure for each record if the text has a quote.
func splitAtRecord(measure func(text []byte) (sizeBytes int)) splitFunc {
	return func(text []byte, target int) int {
		if end := splitAtLine(text, target); bytes.IndexByte(text[:end], '"') < 0 {
			return end
		}
		position := 0
		for position < target {
			position += measure(text[position:])
		}
		return position
	}
}

// readFirstChunk returns the text from which the layout is detected.
func (in *input) readFirstChunk(encodingName string) (text []byte, err error) {
	for first, err := range in.readChunks(encodingName, splitAtLine) {
		return first.text, err
	}
	return nil, nil
}
