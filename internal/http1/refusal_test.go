package http1

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
)

func startRefusingServer(t *testing.T, isLast bool) net.Listener {
	listener := listen(t)
	refusal := NewRefusal([]byte("{}"), isLast)
	startServer(t, listener, newStandardServer(serveTestRoutes)).SetRefuser(func(path []byte) *Refusal {
		if string(path) == "/refused" {
			return refusal
		}
		return nil
	})
	return listener
}

func TestLastRefusalDoesNotWaitForTheBody(t *testing.T) {
	socket := dial(t, startRefusingServer(t, true), "POST /refused HTTP/1.1\r\nHost: a\r\nContent-Length: 3000000\r\n\r\n"+plainRequest)
	if actual, expected := describeResponses(socket), "503 \"application/json\" 2 \"{}\" true\ntimeout: false"; actual != expected {
		t.Errorf("the responses are\n%s\nexpected\n%s", actual, expected)
	}
}

func TestRefusalKeepsTheConnectionAndSkipsTheHandler(t *testing.T) {
	listener := startRefusingServer(t, false)
	const header = " HTTP/1.1\r\nHost: a\r\n"
	socket := dial(t, listener, "GET /refused?a=b"+header+"\r\n"+"POST /refused"+header+"content-length: 4\r\n\r\nGET \r\n"+
		"POST /refused"+header+"Content-Length: 3000000\r\n\r\n"+strings.Repeat("x", 3000000)+"GET /unread"+header+"\r\n"+
		"POST /refused"+header+"Content-Length: 3000000\r\n\r\ntruncated")
	if err := socket.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	expected := strings.Repeat("503 \"application/json\" 2 \"{}\" true\n", 3) + "204 \"\" 0 \"\" true\ntimeout: false"
	if actual := describeResponses(socket); actual != expected {
		t.Errorf("the responses are\n%s\nexpected\n%s", actual, expected)
	}
}

// FuzzScanRequestAgreesWithNetHTTP requires that a refusal consumes exactly the bytes of the request that net/http would read.
func FuzzScanRequestAgreesWithNetHTTP(f *testing.F) {
	const start = "POST /a?b HTTP/1.1\r\nHost: a\r\n"
	for _, header := range []string{
		"", "Content-Length: 3\r\n", "content-length:3 \r\nConnection: Keep-Alive\r\n", "Content-Length: 300\r\n", "Content-Length: 1\r\nContent-Length: 1\r\n",
		"Content-Length: +3\r\n", "Content-Length : 3\r\n", "A: b\nContent-Length: 3\r\n", "A: b\r\n Content-Length: 3\r\n", "A: b\n\n", "\n",
		"Transfer-Encoding: chunked\r\n", "Connection: close\r\n", "Content-Length: 3\r\n 0\r\n",
	} {
		f.Add(start + header + "\r\n0\r\n\r\nGET / HTTP/1.1\r\n\r\n")
		f.Add(start + header)
	}
	f.Fuzz(func(t *testing.T, input string) {
		_, requestBytes := scanRequest([]byte(input))
		reader := bufio.NewReader(strings.NewReader(input))
		request, err := http.ReadRequest(reader)
		if requestBytes == 0 || requestBytes > len(input) || err != nil {
			return
		}
		_, err = io.Copy(io.Discard, request.Body)
		rest, _ := io.ReadAll(reader)
		if err != nil || request.Close || requestBytes != len(input)-len(rest) {
			t.Errorf("the request has %d bytes, expected %d, with the error %v and Close = %v", requestBytes, len(input)-len(rest), err, request.Close)
		}
	})
}

func TestScanRequestDoesNotAllocate(t *testing.T) {
	request := []byte("POST /api/v1/query HTTP/1.1\r\nHost: a\r\nContent-Length: 3\r\nConnection: keep-alive\r\n\r\na=b")
	allocationCount := testing.AllocsPerRun(100, func() {
		if path, requestBytes := scanRequest(request); string(path) != "/api/v1/query" || requestBytes != len(request) {
			t.Errorf("the path is %q and the size %d, expected %d", path, requestBytes, len(request))
		}
	})
	if allocationCount > 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}
