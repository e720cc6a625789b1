package http1

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const (
	// contentLengthBits bounds the body of a scannedRequest to 128 MiB.
	contentLengthBits = 27
	// maxScannedFields exceeds the header fields of collectors and of browsers.
	maxScannedFields = 24
	// maxKnownTargetBytes bounds what an idle connection retains.
	maxKnownTargetBytes = 256
)

var lineEnd = []byte("\r\n")

// byteRange locates a part of a request's header.
type byteRange struct{ start, end int }

// scannedRequest describes an ordinary request. Scanning it and building its http.Request take a quarter of the time of http.ReadRequest.
type scannedRequest struct {
	header     []byte // From the method through the empty line.
	method     string
	target     byteRange
	fields     [maxScannedFields]struct{ name, value byteRange }
	fieldCount int
	bodyBytes  int

	// The parts of the http.Request. New memory is not in the processor's cache, so a connection reuses them.
	valuesByName http.Header
	values       [maxScannedFields]string
	url          url.URL
	body         declaredBody
	// knownURL is the parsed form of knownTarget. A writer repeats its target.
	knownTarget string
	knownURL    url.URL
}

func (s *scannedRequest) slice(part byteRange) []byte { return s.header[part.start:part.end] }

func (s *scannedRequest) findPath() []byte {
	path, _, _ := bytes.Cut(s.slice(s.target), []byte("?"))
	return path
}

// scan describes the first request in received, without allocating. It reports false if the header is incomplete, the body
// is large or chunked, or net/http could refuse the request, rewrite its header, find another end, or close the connection.
func (s *scannedRequest) scan(received []byte) (isOrdinary bool) {
	line, rest, _ := bytes.Cut(received, lineEnd)
	method, target, _ := bytes.Cut(line, []byte(" "))
	target, protocol, _ := bytes.Cut(target, []byte(" "))
	switch string(method) {
	case http.MethodGet:
		s.method = http.MethodGet
	case http.MethodPost:
		s.method = http.MethodPost
	default:
		return false
	}
	if string(protocol) != "HTTP/1.1" || !bytes.HasPrefix(target, []byte("/")) || bytes.IndexByte(target, '\n') >= 0 {
		return false
	}
	s.header = received
	s.target = byteRange{len(method) + 1, len(method) + 1 + len(target)}
	s.fieldCount = 0
	s.bodyBytes = -1
	position := len(received) - len(rest)
	for !bytes.HasPrefix(received[position:], lineEnd) {
		var isValid bool
		position, isValid = s.scanField(position)
		if !isValid {
			return false
		}
	}
	s.header = received[:position+len(lineEnd)]
	s.bodyBytes = max(s.bodyBytes, 0)
	return true
}

// scanField adds the header field at start, and returns the position after its line.
func (s *scannedRequest) scanField(start int) (end int, isOrdinary bool) {
	text := s.header
	colon := start
	for colon < len(text) && httpguts.IsTokenRune(rune(text[colon])) {
		colon++
	}
	if colon == start || colon == len(text) || text[colon] != ':' || s.fieldCount == len(s.fields) {
		return 0, false
	}
	end = colon + 1
	for end < len(text) && text[end] >= ' ' && text[end] != 0x7f {
		end++
	}
	if !bytes.HasPrefix(text[end:], lineEnd) {
		return 0, false
	}
	value := byteRange{colon + 1, end}
	for value.start < value.end && text[value.start] == ' ' {
		value.start++
	}
	for value.start < value.end && text[value.end-1] == ' ' {
		value.end--
	}
	field := &s.fields[s.fieldCount]
	field.name = byteRange{start, colon}
	field.value = value
	s.fieldCount++
	switch name := text[start:colon]; {
	case isEqualFold(name, "Content-Length"):
		size, err := strconv.ParseUint(string(s.slice(value)), 10, contentLengthBits)
		if err != nil || s.bodyBytes >= 0 {
			return 0, false
		}
		s.bodyBytes = int(size)
	case isEqualFold(name, "Connection") && !isEqualFold(s.slice(value), "keep-alive"),
		isEqualFold(name, "Transfer-Encoding"), isEqualFold(name, "Expect"), isEqualFold(name, "Upgrade"), isEqualFold(name, "Pragma"):
		return 0, false
	}
	return end + len(lineEnd), true
}

func isEqualFold(text []byte, expected string) bool {
	return len(text) == len(expected) && bytes.EqualFold(text, []byte(expected))
}

// readRequest sets request as http.ReadRequest would, and consumes the header from reader, whose buffer was scanned.
// It consumes nothing and reports false unless the target and the Host are valid. request is valid until releaseRequest.
func (s *scannedRequest) readRequest(reader *bufio.Reader, request *http.Request) (isValid bool) {
	text := string(s.header)
	if s.valuesByName == nil {
		s.valuesByName = http.Header{}
	}
	*request = http.Request{
		Method: s.method, RequestURI: text[s.target.start:s.target.end], Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: s.valuesByName, URL: &s.url, ContentLength: int64(s.bodyBytes), Body: http.NoBody,
	}
	values := &s.values
	hostCount := 0
	for index, field := range s.fields[:s.fieldCount] {
		name := http.CanonicalHeaderKey(text[field.name.start:field.name.end])
		values[index] = text[field.value.start:field.value.end]
		switch earlier := request.Header[name]; {
		case name == "Host":
			request.Host = values[index]
			hostCount++
		case earlier != nil:
			request.Header[name] = append(earlier, values[index])
		default:
			request.Header[name] = values[index : index+1 : index+1]
		}
	}
	err := s.parseTarget(request.RequestURI)
	if err != nil || hostCount != 1 || request.Host == "" || !httpguts.ValidHostHeader(request.Host) {
		return false
	}
	if s.bodyBytes > 0 {
		s.body = declaredBody{reader: reader, remainingBytes: s.bodyBytes}
		request.Body = &s.body
	}
	_, _ = reader.Discard(len(text)) // It is buffered.
	return true
}

// parseTarget sets s.url.
func (s *scannedRequest) parseTarget(target string) error {
	if target == s.knownTarget {
		s.url = s.knownURL
		return nil
	}
	isKept := s.method == http.MethodPost && len(target) <= maxKnownTargetBytes
	if isKept {
		target = strings.Clone(target) // It must not retain the whole header.
	}
	parsed, err := url.ParseRequestURI(target)
	if err != nil {
		return err
	}
	s.url = *parsed
	if isKept {
		s.knownTarget = target
		s.knownURL = *parsed
	}
	return nil
}

// releaseRequest follows readRequest, once the handler has returned.
func (s *scannedRequest) releaseRequest() {
	clear(s.valuesByName)
	clear(s.values[:s.fieldCount])
	s.url = url.URL{}
}

// declaredBody is a request body with a Content-Length.
type declaredBody struct {
	reader         *bufio.Reader
	remainingBytes int
}

func (b *declaredBody) Read(dst []byte) (count int, err error) {
	if b.remainingBytes > 0 {
		count, err = b.reader.Read(dst[:min(len(dst), b.remainingBytes)])
		b.remainingBytes -= count
	}
	switch {
	case b.remainingBytes == 0:
		return count, io.EOF
	case err == io.EOF:
		return count, io.ErrUnexpectedEOF
	}
	return count, err
}

func (b *declaredBody) Close() error { return nil }
