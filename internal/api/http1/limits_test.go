package http1

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

const plainRequest = "GET / HTTP/1.1\r\nHost: h\r\n\r\n"

func startLimitedServer(t *testing.T, limitBytes int64, handler http.HandlerFunc) (net.Listener, *memory.Budget) {
	budget := memory.NewBudget(0)
	budget.SetLimitBytes(memory.Connections, limitBytes)
	listener := listen(t)
	server := NewServer(listener, newStandardServer(handler), budget)
	go func() { _ = server.Serve() }()
	t.Cleanup(func() {
		server.Shutdown(context.Background())
		waitUntil(t, "all memory is released", func() bool { return budget.UsedBytes(memory.Connections) == 0 })
	})
	return listener, budget
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !isDone(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out before %s", description)
		}
	}
}

// sendText opens a connection. The server may close it before text is sent.
func sendText(t *testing.T, listener net.Listener, text string) net.Conn {
	socket := dial(t, listener, "")
	_, _ = io.WriteString(socket, text)
	return socket
}

// readStatus returns 0 for a closed connection.
func readStatus(socket net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func TestWaitingConnectionsMakeRoomForNewOnes(t *testing.T) {
	for name, text := range map[string]string{
		"silent":               "",
		"idle":                 plainRequest,
		"unfinished header":    "GET / HTTP/1.1\r\nHost: h\r\nX: " + strings.Repeat("x", 200<<10),
		"unfinished body":      "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 100\r\n\r\nx",
		"unfinished HTTP/1.0 ": "POST / HTTP/1.0\r\nContent-Length: 100\r\n\r\nx",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const limitBytes = 64 * plainConnectionBytes
			listener, budget := startLimitedServer(t, limitBytes, serveTestRoutes)
			sockets := make([]net.Conn, 100)
			for index := range sockets {
				sockets[index] = sendText(t, listener, text)
				defer sockets[index].Close()
			}
			waitUntil(t, "a new client is served", func() bool {
				socket := sendText(t, listener, plainRequest)
				defer socket.Close()
				return readStatus(socket) == http.StatusOK
			})
			closedCount := 0
			deadline := time.Now().Add(time.Second)
			results := make(chan bool)
			for _, socket := range sockets {
				go func() {
					_ = socket.SetReadDeadline(deadline)
					_, _ = io.Copy(io.Discard, socket)
					results <- time.Now().Before(deadline)
				}()
			}
			for range sockets {
				if <-results {
					closedCount++
				}
			}
			if closedCount < 100-64 {
				t.Errorf("%d of 100 connections were closed, with %d bytes charged; the limit allows 64", closedCount, budget.UsedBytes(memory.Connections))
			}
		})
	}
}

func TestRunningRequestsAreNeverEvicted(t *testing.T) {
	entered := make(chan struct{})
	unblock := make(chan struct{})
	listener, _ := startLimitedServer(t, 4*plainConnectionBytes, func(http.ResponseWriter, *http.Request) {
		entered <- struct{}{}
		<-unblock
	})
	var running []net.Conn
	for _, text := range []string{plainRequest, plainRequest, "GET / HTTP/1.0\r\n\r\n", "GET / HTTP/1.0\r\n\r\n"} {
		running = append(running, sendText(t, listener, text))
		<-entered
	}
	time.Sleep(minEvictedWait)
	answer, _ := io.ReadAll(dial(t, listener, ""))
	if !strings.HasPrefix(string(answer), "HTTP/1.1 503") || !strings.Contains(string(answer), "--memory-limit") {
		t.Errorf("a connection past the limit got %q, expected a 503 that names the limit", answer)
	}
	if header, body, _ := strings.Cut(string(answer), "\r\n\r\n"); !strings.Contains(header, fmt.Sprintf("Content-Length: %d\r\n", len(body))) {
		t.Errorf("the refusal %q lacks the length of its body, so the reset that follows it would fail the client's read", answer)
	}
	close(unblock)
	for index, socket := range running {
		if status := readStatus(socket); status != http.StatusOK {
			t.Errorf("request %d got the status %d", index, status)
		}
	}
}

func TestHeaderIsChargedOnlyUntilItsAnswer(t *testing.T) {
	listener, _ := startLimitedServer(t, 4<<20, func(http.ResponseWriter, *http.Request) {})
	socket := dial(t, listener, "")
	for index := range 10 {
		_, err := io.WriteString(socket, "GET / HTTP/1.1\r\nHost: h\r\nX: "+strings.Repeat("x", 900<<10)+"\r\n\r\n")
		if status := readStatus(socket); err != nil || status != http.StatusOK {
			t.Fatalf("request %d got the status %d and the error %v", index, status, err)
		}
	}
}

func TestRequestHasTheLocalAddressOfItsConnection(t *testing.T) {
	addresses := make(chan any, 1)
	listener, _ := startLimitedServer(t, 1<<20, func(_ http.ResponseWriter, request *http.Request) {
		addresses <- request.Context().Value(http.LocalAddrContextKey)
	})
	socket := sendText(t, listener, plainRequest)
	if actual, _ := (<-addresses).(net.Addr); actual == nil || actual.String() != socket.RemoteAddr().String() {
		t.Errorf("the local address is %v, expected %v", actual, socket.RemoteAddr())
	}
}

func TestQueuedRequestsWithUnreadBodiesAreNotEvicted(t *testing.T) {
	const header = "\r\nHost: h\r\nContent-Length: 4\r\n\r\n"
	entered, unblock := make(chan struct{}), make(chan struct{})
	listener, _ := startLimitedServer(t, 3*plainConnectionBytes, func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			_, _ = request.Body.Read(make([]byte, 1))
			entered <- struct{}{}
			<-unblock
			_, _ = io.Copy(io.Discard, request.Body)
		}
	})
	var queued []net.Conn
	for _, text := range []string{"POST / HTTP/1.1" + header + "body", "POST / HTTP/1.0" + header + "body", "POST / HTTP/1.1" + header + "bo"} {
		queued = append(queued, sendText(t, listener, text))
		<-entered
	}
	isNewClientServed := func() bool {
		socket := sendText(t, listener, plainRequest)
		defer socket.Close()
		return readStatus(socket) == http.StatusOK
	}
	time.Sleep(minEvictedWait)
	if isNewClientServed() {
		t.Error("a new connection has replaced that of a queued request")
	}
	close(unblock)
	for index, socket := range queued[:2] {
		if status := readStatus(socket); status != http.StatusOK {
			t.Errorf("request %d got the status %d", index, status)
		}
	}
	waitUntil(t, "the client with the unfinished body is evicted", func() bool {
		sendText(t, listener, "") // It fills the limit again.
		_ = queued[2].SetReadDeadline(time.Now().Add(10 * time.Millisecond))
		_, err := queued[2].Read(make([]byte, 1))
		return !errors.Is(err, os.ErrDeadlineExceeded)
	})
}

func TestConnectionWhoseRequestIsNotReadYetIsNotEvicted(t *testing.T) {
	budget := memory.NewBudget(0)
	budget.SetLimitBytes(memory.Connections, plainConnectionBytes)
	listener := listen(t)
	server := NewServer(listener, newStandardServer(serveTestRoutes), budget)
	defer listener.Close()
	sendText(t, listener, plainRequest)
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	waiting := newConnection(server, socket) // Its goroutine has not been scheduled.
	waiting.usage.waitStart.Store(0)
	if err := waiting.charge(plainConnectionBytes, false); err != nil {
		t.Fatal(err)
	}
	server.connections[waiting] = struct{}{}
	waitUntil(t, "the request has arrived", waiting.findTCPSocket().HasUnreadInput)
	if server.evictConnections(); waiting.usage.readSizeBytes() == 0 {
		t.Error("the connection was evicted")
	}
	if _, err := waiting.reader.Peek(len(plainRequest)); err != nil {
		t.Fatal(err)
	}
	server.nextEviction = time.Time{}
	if server.evictConnections(); waiting.usage.readSizeBytes() == 0 {
		t.Error("the connection was evicted with its request in its buffer")
	}
}
