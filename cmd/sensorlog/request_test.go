package main

import (
	"encoding/pem"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
)

// The server behaves as haproxy 2.6 does after its node has failed: only HTTP/1.1 shows that the answer is incomplete.
func TestTruncatedAnswerFailsBehindAProxyWithHTTP2(t *testing.T) {
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(response, "first row\n")
		_ = http.NewResponseController(response).Flush()
		if request.ProtoMajor == 1 {
			panic(http.ErrAbortHandler)
		}
	}))
	proxy.EnableHTTP2 = true
	proxy.StartTLS()
	defer proxy.Close()
	flags := clientFlags{URL: []string{proxy.URL}, CAFile: filepath.Join(t.TempDir(), "ca.pem")}
	if err := os.WriteFile(flags.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	body, err := flags.sendRequest(t.Context(), http.MethodGet, "/api/v1/readings", nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	if _, err := io.ReadAll(body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the read of the body gave the error %v, expected io.ErrUnexpectedEOF", err)
	}
}
