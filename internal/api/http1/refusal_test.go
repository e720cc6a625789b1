package http1

import (
	"net"
	"strings"
	"testing"
)

func startRefusingServer(t *testing.T, isLast bool) net.Listener {
	listener := listen(t)
	refusal := NewRefusal([]byte("{}"), isLast)
	startServer(t, listener, newStandardServer(serveTestRoutes)).SetRefuser(func(path []byte, _ int) *Refusal {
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
