package http1

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/juniper-grid/sensorlog/internal/replication/transport"
)

// A stock client obeys the server's announced limit itself, so this one writes frames.
func TestHTTP2HeaderIsLimited(t *testing.T) {
	certificates := httptest.NewUnstartedServer(nil)
	certificates.EnableHTTP2 = true
	certificates.StartTLS()
	defer certificates.Close()
	listener := listen(t)
	var servedCount atomic.Int64
	startServer(t, transport.NewTLSListener(listener, certificates.TLS), newStandardServer(func(http.ResponseWriter, *http.Request) { servedCount.Add(1) }))
	config := certificates.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.NextProtos = []string{"h2"}
	for headerBytes, isAccepted := range map[int]bool{MaxHTTP2HeaderBytes - 4096: true, MaxHTTP2HeaderBytes + 4096: false, 900 << 10: false} {
		socket, err := tls.Dial("tcp", listener.Addr().String(), config)
		if err != nil {
			t.Fatal(err)
		}
		_ = socket.SetDeadline(time.Now().Add(20 * time.Second))
		status := sendHTTP2Header(socket, headerBytes)
		socket.Close()
		if (status == "200") != isAccepted || (servedCount.Swap(0) == 1) != isAccepted {
			t.Errorf("a header of %d bytes got the status %q, expected acceptance = %v", headerBytes, status, isAccepted)
		}
	}
}

// sendHTTP2Header returns the status of a request with about headerBytes of fields, or "" if the connection ends first.
func sendHTTP2Header(socket io.ReadWriter, headerBytes int) (status string) {
	const fieldBytes = 2048
	var block strings.Builder
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":authority", "a"}, {":path", "/"}} {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}) // A strings.Builder never fails.
	}
	// The response shows a failed write.
	_, _ = io.WriteString(socket, http2.ClientPreface)
	framer := http2.NewFramer(socket, socket)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	_ = framer.WriteSettings()
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte(block.String()), EndStream: true})
	fieldCount := headerBytes / fieldBytes
	for index := range fieldCount {
		block.Reset()
		_ = encoder.WriteField(hpack.HeaderField{Name: "x" + strconv.Itoa(index), Value: strings.Repeat("v", fieldBytes)})
		_ = framer.WriteContinuation(1, index == fieldCount-1, []byte(block.String()))
	}
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			return ""
		}
		if headers, ok := frame.(*http2.MetaHeadersFrame); ok {
			return headers.PseudoValue("status")
		}
	}
}
