package httpapi

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
)

func TestAnswersAreCompressedForRemoteClients(t *testing.T) {
	service := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1}).Services[0]
	const remote = "192.0.2.1:1234" // Nothing is sent: the handler writes to a recorder.
	piece := bytes.Repeat([]byte("0123456789"), minCompressedBytes)
	for _, test := range []struct {
		address, accepted, protocol, contentType string
		pieces                                   [][]byte
		isCompressed                             bool
	}{
		{remote, "gzip", "HTTP/1.1", "text/csv", [][]byte{piece}, true},
		{remote, "br;q=1.0, GZIP ; q=0.5", "HTTP/1.1", "text/csv", [][]byte{piece, piece, nil}, true},
		{remote, "gzip", "HTTP/1.0", "text/csv", [][]byte{piece, piece}, true},
		{remote, "gzip;q=0, br", "HTTP/1.1", "text/csv", [][]byte{piece}, false},
		{remote, "", "HTTP/1.1", "text/csv", [][]byte{piece}, false},
		{remote, "gzip", "HTTP/1.1", "text/csv", [][]byte{piece[:100]}, false},
		{remote, "gzip", "HTTP/1.1", format.ParquetContentType, [][]byte{piece}, false},
		{"127.0.0.1:1234", "gzip, identity;q=0", "HTTP/1.1", "text/csv", [][]byte{bytes.Repeat(piece, 3), piece, piece}, true},
		{"127.0.0.1:1234", "gzip", "HTTP/1.1", "text/csv", [][]byte{piece}, false},
	} {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.RemoteAddr = test.address
		request.Header.Set("Accept-Encoding", test.accepted)
		request.ProtoMajor, request.ProtoMinor, _ = http.ParseHTTPVersion(test.protocol)
		response := httptest.NewRecorder()
		serveAnswer(response, request, service, test.contentType, func(sink format.Sink, _ *gzipstream.Encoder) (err error) {
			for index, data := range test.pieces {
				err = errors.Join(err, sink(data, index == len(test.pieces)-1))
			}
			return err
		})
		name := fmt.Sprint(test.address, test.accepted, test.protocol, test.contentType, len(test.pieces))
		if length := response.Header().Get("Content-Length"); length != "" && length != strconv.Itoa(response.Body.Len()) {
			t.Errorf("%s: Content-Length is %s for %d bytes", name, length, response.Body.Len())
		}
		var body io.Reader = response.Body
		var err error
		isCompressed := response.Header().Get("Content-Encoding") == "gzip"
		if isCompressed {
			body, err = gzip.NewReader(body)
			if err != nil {
				t.Fatal(err)
			}
		}
		actual, err := io.ReadAll(body)
		if err != nil || isCompressed != test.isCompressed || !bytes.Equal(actual, bytes.Join(test.pieces, nil)) {
			t.Errorf("%s: %d bytes, compressed = %v, error %v; expected compressed = %v", name, len(actual), isCompressed, err, test.isCompressed)
		}
	}
}
