package http1

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

const sampleRequest = "POST /write?db=a%20b HTTP/1.1\r\nhost: a:1\r\nUser-Agent:  Go 1 \r\nContent-Length: 3\r\nidempotency-key: é\r\nA:\r\na: 2\r\nConnection: Keep-Alive\r\n\r\nabcGET"

func describeRequest(request *http.Request, reader io.Reader) string {
	body, err := io.ReadAll(iotest.HalfReader(request.Body))
	rest, _ := io.ReadAll(reader)
	return fmt.Sprintf("%s %q %#v %s %d.%d %q %q %d %v %t %v; body %q, %v; rest %q", request.Method, request.RequestURI, *request.URL, request.Proto,
		request.ProtoMajor, request.ProtoMinor, request.Host, request.Header, request.ContentLength, request.TransferEncoding, request.Close, request.Trailer, body, err, rest)
}

// requireStandardRequest reports whether input was scanned.
func requireStandardRequest(t *testing.T, scanned *scannedRequest, input string) bool {
	defer scanned.releaseRequest()
	var request http.Request
	reader := bufio.NewReader(strings.NewReader(input))
	received, _ := reader.Peek(min(len(input), reader.Size()))
	isScanned := scanned.scan(received) && scanned.readRequest(reader, &request)
	if !isScanned {
		return false
	}
	standardReader := bufio.NewReader(strings.NewReader(input))
	standard, err := http.ReadRequest(standardReader)
	if err != nil || !isPlainRequest(standard) {
		t.Fatalf("%q was scanned, but net/http gives %+v, %v", input, standard, err)
	}
	actual := describeRequest(&request, reader)
	expected := describeRequest(standard, standardReader)
	if actual != expected {
		t.Fatalf("%q gives\n%s, expected\n%s", input, actual, expected)
	}
	return true
}

func TestScannedRequestsEqualThoseOfNetHTTP(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	insertions := []string{
		" ", "\t", "\r", "\n", "\r\n", ":", "\x00", "\x7f", "\xff", "/", "%", "#", "+", "0", "9", "\r\n ", "\r\nHost: b", "\r\nContent-Length: 3",
		"\r\nTransfer-Encoding: chunked", "\r\nPragma: no-cache", "\r\nTrailer: a", ", close", strings.Repeat("\r\nB: 1", maxScannedFields-7),
	}
	const caseCount = 50000
	scannedCount := 0
	var scanned scannedRequest // As on one connection.
	for range caseCount {
		input := []byte(sampleRequest)
		for range random.IntN(3) {
			position := random.IntN(len(input))
			if random.IntN(2) == 0 {
				input = slices.Insert(input, position, []byte(insertions[random.IntN(len(insertions))])...)
			} else {
				input = slices.Delete(input, position, min(len(input), position+1+random.IntN(8)))
			}
		}
		isScanned := requireStandardRequest(t, &scanned, string(input))
		if isScanned {
			scannedCount++
		}
	}
	if scannedCount < caseCount/3 || scannedCount > caseCount*9/10 {
		t.Fatalf("%d of %d requests were scanned, expected a mix", scannedCount, caseCount)
	}
}

func FuzzScanRequest(f *testing.F) {
	f.Add(sampleRequest)
	const start = "POST /a?b HTTP/1.1\r\nHost: a\r\n"
	for _, header := range []string{
		"", "Content-Length: 3\r\n", "content-length:3 \r\nConnection: Keep-Alive\r\n", "Content-Length: 300\r\n", "Content-Length: 1\r\nContent-Length: 1\r\n",
		"Content-Length: +3\r\n", "Content-Length : 3\r\n", "A: b\nContent-Length: 3\r\n", "A: b\r\n Content-Length: 3\r\n", "A: b\n\n", "\n",
		"Transfer-Encoding: chunked\r\n", "Connection: close\r\n", "Content-Length: 3\r\n 0\r\n",
	} {
		f.Add(start + header + "\r\n0\r\n\r\nGET / HTTP/1.1\r\n\r\n")
		f.Add(start + header)
	}
	f.Fuzz(func(t *testing.T, input string) { requireStandardRequest(t, &scannedRequest{}, input) })
}

func TestScanRequestDoesNotAllocate(t *testing.T) {
	request := []byte("POST /api/v1/query HTTP/1.1\r\nHost: a\r\nContent-Length: 3\r\nConnection: keep-alive\r\n\r\na=b")
	var scanned scannedRequest
	allocationCount := testing.AllocsPerRun(100, func() {
		isOrdinary := scanned.scan(request)
		path := scanned.findPath()
		requestBytes := len(scanned.header) + scanned.bodyBytes
		if !isOrdinary || string(path) != "/api/v1/query" || requestBytes != len(request) {
			t.Errorf("the path is %q and the size %d, expected %d", path, requestBytes, len(request))
		}
	})
	if allocationCount > 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}

func BenchmarkReadRequest(b *testing.B) {
	const input = "POST /write?precision=ns HTTP/1.1\r\nHost: 127.0.0.1:8086\r\nUser-Agent: Go-http-client/1.1\r\nContent-Length: 31000\r\n" +
		"Content-Type: text/plain; charset=utf-8\r\nIdempotency-Key: f003-1700000000\r\nAccept-Encoding: gzip\r\n\r\n"
	var source strings.Reader
	var scanned scannedRequest
	reader := bufio.NewReader(&source)
	for name, read := range map[string]func() bool{
		"standard": func() bool {
			request, err := http.ReadRequest(reader)
			return err == nil && isPlainRequest(request)
		},
		"scanned": func() bool {
			defer scanned.releaseRequest()
			received, _ := reader.Peek(len(input))
			return scanned.scan(received) && scanned.readRequest(reader, &http.Request{})
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				source.Reset(input)
				isValid := read()
				if !isValid {
					b.Fatal("the request was refused")
				}
			}
		})
	}
}
