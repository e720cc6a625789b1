package http1

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/poller"
)

func serveTestRoutes(response http.ResponseWriter, request *http.Request) {
	size, _ := strconv.Atoi(request.URL.Query().Get("size"))
	text := strings.Repeat("x", max(min(size, 1<<20), 0))
	switch request.URL.Path {
	case "/declared":
		response.Header().Set("Content-Length", strconv.Itoa(len(text)))
		_, _ = io.WriteString(response, text)
	case "/short":
		response.Header().Set("Content-Length", "10")
		_, _ = io.WriteString(response, "12345")
	case "/stream":
		for range 3 {
			_, _ = io.WriteString(response, text)
			response.(http.Flusher).Flush()
		}
	case "/marked":
		_, _ = io.WriteString(response, text)
		MarkLastWrite(response)
		_, _ = io.WriteString(response, text)
	case "/abort":
		_, _ = io.WriteString(response, text)
		response.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	case "/unread":
		response.WriteHeader(http.StatusNoContent)
	default:
		body, err := io.ReadAll(request.Body)
		if err != nil {
			response.WriteHeader(http.StatusBadRequest)
			return
		}
		_, _ = fmt.Fprintf(response, "%s %s %s %v %t %s", request.Method, request.Host, request.URL, request.Header, request.TLS != nil, body)
	}
}

func newStandardServer(handler http.HandlerFunc) *http.Server {
	return &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute, IdleTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0)}
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return poller.NewListener(listener, poller.Deferrable)
}

func startServer(t testing.TB, listener net.Listener, standard *http.Server) *Server {
	server := NewServer(listener, standard, nil)
	go func() { _ = server.Serve() }()
	t.Cleanup(func() { server.Shutdown(context.Background()) })
	return server
}

func dial(t testing.TB, listener net.Listener, input string) net.Conn {
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(20 * time.Second))
	_, _ = io.WriteString(socket, input) // The responses show a failure.
	return socket
}

// describeResponses reads responses until the server closes the connection.
func describeResponses(socket net.Conn) (description string) {
	for reader := bufio.NewReader(socket); ; {
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return description + fmt.Sprint("timeout: ", errors.Is(err, os.ErrDeadlineExceeded))
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		description += fmt.Sprintf("%d %q %d %.200q %t\n", response.StatusCode, response.Header.Get("Content-Type"), len(body), body, err == nil)
	}
}

// FuzzResponsesEqualThoseOfNetHTTP sends the same bytes to both servers.
func FuzzResponsesEqualThoseOfNetHTTP(f *testing.F) {
	const host = " HTTP/1.1\r\nHost: a\r\n"
	for _, input := range []string{
		"GET /" + host + "A: b\r\nA: c\r\n\r\n", "GET /declared?size=100000" + host + "\r\n", "GET /declared" + host + "\r\n",
		"GET /short" + host + "\r\n", "GET /stream?size=20000" + host + "\r\n", "GET /stream" + host + "\r\n", "GET /abort?size=9" + host + "\r\n",
		"GET /marked?size=20000" + host + "\r\n", "GET /marked?size=9" + host + "\r\n",
		"POST /" + host + "Content-Length: 100000\r\n\r\n" + strings.Repeat("y", 100000), "POST /" + host + "Content-Length: 100000\r\n\r\nshort",
		"POST /" + host + "Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\nTrailer: 1\r\n\r\n", "POST /" + host + "Transfer-Encoding: chunked\r\n\r\nz\r\n",
		"POST /" + host + "Transfer-Encoding: chunked\r\nContent-Length: 3\r\n\r\n0\r\n\r\n", "POST /" + host + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab",
		"POST /unread" + host + "Content-Length: 28\r\n\r\nGET /x HTTP/1.1\r\nHost: a\r\n\r\n", "POST /unread" + host + "Content-Length: 300000\r\n\r\n" + strings.Repeat("y", 300000),
		"POST /" + host + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\na", "POST /" + host + "Content-Length: 1\r\n\r\na\r\n",
		"GET / HTTP/1.0\r\n\r\n", "GET / HTTP/1.1\r\n\r\n", "GET / HTTP/1.1\nHost: a\n\n", "GET /" + host + "Host: b\r\n\r\n", "GET /" + host + "A b: c\r\n\r\n",
		"GET /" + host + "Connection: close\r\n\r\n", "GET /" + host + "A: " + strings.Repeat("z", 5000) + "\r\n\r\n", "OPTIONS *" + host + "\r\n", "nonsense\r\n\r\n",
	} {
		f.Add(input)
	}
	actualListener := listen(f)
	expectedListener := listen(f)
	startServer(f, actualListener, newStandardServer(serveTestRoutes))
	go func() { _ = newStandardServer(serveTestRoutes).Serve(expectedListener) }()
	f.Fuzz(func(t *testing.T, input string) {
		exchange := func(listener net.Listener) string {
			socket := dial(t, listener, "GET /first"+host+"\r\n"+input+"GET /last"+host+"\r\n")
			_ = socket.(*net.TCPConn).CloseWrite()
			return describeResponses(socket)
		}
		if actual, expected := exchange(actualListener), exchange(expectedListener); actual != expected {
			t.Fatalf("responses:\n%s\nexpected:\n%s", actual, expected)
		}
	})
}

func TestTLSStateSurvivesTheHandover(t *testing.T) {
	content := strings.Repeat("body", 200000)
	for _, usesHTTP2 := range []bool{false, true} {
		certificates := httptest.NewUnstartedServer(nil)
		certificates.EnableHTTP2 = usesHTTP2
		certificates.StartTLS()
		defer certificates.Close()
		listener := listen(t)
		startServer(t, transport.NewTLSListener(listener, certificates.TLS), newStandardServer(serveTestRoutes))
		for _, method := range []string{http.MethodPost, http.MethodPut, http.MethodPost} {
			request, _ := http.NewRequestWithContext(t.Context(), method, "https://"+listener.Addr().String(), strings.NewReader(content))
			response, err := certificates.Client().Do(request)
			if err != nil {
				t.Fatal(err)
			}
			body, _ := io.ReadAll(response.Body)
			response.Body.Close()
			if !bytes.HasSuffix(body, []byte("true "+content)) || (response.ProtoMajor == 2) != usesHTTP2 {
				t.Fatalf("%s response = %.100q", response.Proto, body)
			}
		}
		if actual := describeResponses(dial(t, listener, "GET / HTTP/1.1\r\n\r\n")); !strings.Contains(actual, "HTTPS server") {
			t.Fatalf("response without TLS = %s", actual)
		}
	}
}

func TestOnlyADisconnectCancelsARequest(t *testing.T) {
	listener := listen(t)
	results := make(chan error, 3)
	startServer(t, listener, newStandardServer(func(_ http.ResponseWriter, request *http.Request) {
		duration, _ := time.ParseDuration(request.URL.RawQuery)
		select {
		case <-request.Context().Done():
		case <-time.After(duration):
		}
		results <- request.Context().Err()
	}))
	socket := dial(t, listener, "GET /?1s HTTP/1.1\r\nHost: a\r\n\r\n")
	if err := <-results; err != nil {
		t.Fatal(err)
	}
	if _, err := socket.Read(make([]byte, 1000)); err != nil {
		t.Fatal(err)
	}
	_, _ = io.WriteString(socket, "GET /?20s HTTP/1.1\r\nHost: a\r\n\r\n")
	socket.Close()
	if err := <-results; !errors.Is(err, context.Canceled) {
		t.Fatalf("context error = %v after a disconnect", err)
	}
}

func TestDeadlinesExpireOnlyWithoutProgress(t *testing.T) {
	const timeout, byteCount = time.Second, 25
	listener := listen(t)
	results := make(chan string, 1)
	standard := newStandardServer(func(response http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(response)
		receivedBytes := 0
		var readErr, writeErr error
		for readErr == nil {
			_ = controller.SetReadDeadline(time.Now().Add(timeout))
			count, err := request.Body.Read(make([]byte, 1<<16))
			receivedBytes += count
			readErr = err
		}
		for _ = controller.SetWriteDeadline(time.Now().Add(timeout)); writeErr == nil; {
			_, writeErr = response.Write(make([]byte, 1<<20))
		}
		results <- fmt.Sprint(receivedBytes, errors.Is(readErr, os.ErrDeadlineExceeded), errors.Is(writeErr, os.ErrDeadlineExceeded))
	})
	standard.ReadHeaderTimeout = timeout
	startServer(t, listener, standard)
	silent := dial(t, listener, "")
	slow := dial(t, listener, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 100000\r\n\r\n")
	for range byteCount {
		time.Sleep(timeout / 10)
		_, _ = io.WriteString(slow, "x")
	}
	if actual, expected := <-results, fmt.Sprint(byteCount, true, true); actual != expected {
		t.Errorf("received bytes, read timeout and write timeout = %s, expected %s", actual, expected)
	}
	if actual := describeResponses(silent); actual != "timeout: false" {
		t.Errorf("a silent connection got %s, expected its end", actual)
	}
}

// A large body raises the socket's wake-up threshold, which must not delay what follows it.
func TestSmallRequestsFollowLargeOnes(t *testing.T) {
	listener := listen(t)
	startServer(t, listener, newStandardServer(serveTestRoutes))
	socket := dial(t, listener, "")
	reader := bufio.NewReader(socket)
	for index, size := range []int{1000000, 1, 50000, 0, 50000, 1, 1} {
		_, _ = fmt.Fprintf(socket, "%s / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n", [...]string{"POST", "PUT"}[index/5], size)
		for _, pieceBytes := range []int{size / 2, size - size/2 - min(size, 1), min(size, 1)} {
			time.Sleep(5 * time.Millisecond)
			_, _ = socket.Write(make([]byte, pieceBytes))
		}
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			t.Fatalf("request %d: %v", index, err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if bytes.Count(body, []byte{0}) != size {
			t.Fatalf("request %d: the response has %d bytes, expected over %d", index, len(body), size)
		}
	}
}

func TestShutdownFinishesRunningRequests(t *testing.T) {
	listener := listen(t)
	started := make(chan struct{})
	server := startServer(t, listener, newStandardServer(func(response http.ResponseWriter, request *http.Request) {
		started <- struct{}{}
		if request.URL.Path == "/endless" {
			<-request.Context().Done()
			panic(http.ErrAbortHandler)
		}
		time.Sleep(100 * time.Millisecond)
		response.WriteHeader(http.StatusNoContent)
	}))
	idle := dial(t, listener, "")
	running := dial(t, listener, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	endless := dial(t, listener, "GET /endless HTTP/1.1\r\nHost: a\r\n\r\n")
	<-started
	<-started
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	server.Shutdown(ctx)
	actual := describeResponses(running) + describeResponses(idle) + describeResponses(endless)
	if expected := "204 \"\" 0 \"\" true\n" + strings.Repeat("timeout: false", 3); actual != expected {
		t.Fatalf("responses = %q, expected %q", actual, expected)
	}
}
