package httpapi

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
)

func sendRawRequest(t *testing.T, baseURL, request string) (status int) {
	connection, err := net.Dial("tcp", strings.Split(baseURL, "/")[2])
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if _, err := io.WriteString(connection, request); err != nil {
		t.Fatal(err)
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestWriteWithAnUnframedBodyIsRefused(t *testing.T) {
	server := httptest.NewServer(newWriteMux(&ingesttest.Engine{}))
	defer server.Close()
	for request, expected := range map[string]int{
		"/write HTTP/1.1\r\nHost: a\r\n\r\nm v=1\n":                                                     400,
		"/write HTTP/1.0\r\n\r\nm v=1\n":                                                                400,
		"/api/v2/write HTTP/1.1\r\nHost: a\r\n\r\n":                                                     400, // Its body may still arrive.
		"/write HTTP/1.1\r\nHost: a\r\nUser-Agent: curl/8.5.0\r\nContent-Type: text/plain\r\n\r\nm v=1": 400,
		"/write HTTP/1.1\r\nHost: a\r\nUser-Agent: curl/8.5.0\r\n\r\n":                                  204,
		"/write HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n":                                       204,
		"/write HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n":                     204,
	} {
		if status := sendRawRequest(t, server.URL, "POST "+request); status != expected {
			t.Errorf("%q = %d, expected %d", request, status, expected)
		}
	}
}

func TestUnframedFormIsRefused(t *testing.T) {
	_, baseURL := startReadServer(t)
	const form = "Content-Type: application/x-www-form-urlencoded\r\n"
	for rest, expected := range map[string]int{form + "\r\nstart=1": 400, form + "Content-Length: 0\r\n\r\n": 200, "\r\n": 200} {
		if status := sendRawRequest(t, baseURL, "POST /api/v1/readings?match[]=v HTTP/1.1\r\nHost: a\r\n"+rest); status != expected {
			t.Errorf("%q = %d, expected %d", rest, status, expected)
		}
	}
}
