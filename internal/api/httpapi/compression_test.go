package httpapi

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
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

// The printers give their hints by offset, so this covers how each endpoint passes its pieces on.
func TestCompressedAnswersEqualPlainOnes(t *testing.T) {
	cluster, baseURL := startReadServer(t)
	for turbine := range 150 {
		var fields []row.NamedField
		for index := range 60 {
			fields = append(fields, row.NamedField{Name: fmt.Sprint("temperature_", index), Value: row.FloatValue(float64(turbine*index%997) / 10)})
		}
		cluster.Write(querytest.MakeKey("farm", "f1", "turbine", fmt.Sprint("t", turbine)), 1.7e18, fields...)
	}
	for call, minRatio := range map[string]float64{
		`latest?match[]={farm="f1"}`: 10, `latest?match[]={farm="f1"}&format=compact`: 2, `latest?match[]={farm="f1"}&format=csv`: 5,
		`query?query={farm="f1"}&time=1700000001`: 10, `readings?match[]={farm="f1"}`: 5, `aggregate?match[]={farm="f1"}&functions=mean`: 5,
	} {
		var bodies [2][]byte
		for index, accepted := range []string{"identity", "gzip, identity;q=0"} {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, baseURL+call, nil)
			request.Header.Set("Accept-Encoding", accepted)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			bodies[index], err = io.ReadAll(response.Body)
			if err = errors.Join(err, response.Body.Close()); err != nil {
				t.Fatal(err)
			}
		}
		reader, err := gzip.NewReader(bytes.NewReader(bodies[1]))
		if err != nil {
			t.Fatalf("%s: %v in %.200s", call, err, bodies[1])
		}
		actual, err := io.ReadAll(reader)
		// The order of the shards may differ between two answers, so only their bytes are compared.
		slices.Sort(actual)
		slices.Sort(bodies[0])
		if err != nil || !bytes.Equal(actual, bodies[0]) || float64(len(actual)) < minRatio*float64(len(bodies[1])) {
			t.Errorf("%s: %d bytes give %d and the error %v, expected the %d plain ones and a ratio of %g", call, len(bodies[1]), len(actual), err, len(bodies[0]), minRatio)
		}
	}
}
