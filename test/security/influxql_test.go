package security

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	influxdb "github.com/influxdata/influxdb1-client/v2"

	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestInfluxDBClientReadsWithAReadToken(t *testing.T) {
	f := startSecureCluster(t, harness.Options{Nodes: 1})
	node := f.Nodes[0]
	readToken, writeToken := f.createToken(node, "read"), f.createToken(node, "write")
	connect := func(token string) influxdb.Client {
		client, err := influxdb.NewHTTPClient(influxdb.HTTPConfig{
			Addr: node.URL, Username: "grafana", Password: token, TLSConfig: f.client.Transport.(*http.Transport).TLSClientConfig,
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		return client
	}
	reader, writer := connect(readToken), connect(writeToken)
	runQuery := func(client influxdb.Client, call influxdb.Query) (string, error) {
		response, err := client.Query(call)
		if err != nil {
			return "", err
		}
		var rows [][]any
		for _, result := range response.Results {
			for _, series := range result.Series {
				rows = append(rows, series.Values...)
			}
		}
		text, _ := json.Marshal(rows) // They were decoded from JSON.
		return string(text), response.Error()
	}

	if _, err := runQuery(writer, influxdb.NewQuery("CREATE DATABASE wind", "", "")); err != nil {
		t.Fatal(err)
	}
	batch, _ := influxdb.NewBatchPoints(influxdb.BatchPointsConfig{Database: "wind", RetentionPolicy: "raw"}) // The precision is valid.
	for second := range int64(4) {
		point, err := influxdb.NewPoint("turbine", map[string]string{"turbine": fmt.Sprint("t", second%2)}, map[string]any{"power": 1.5 * float64(second)}, time.Unix(second, 0))
		if err != nil {
			t.Fatal(err)
		}
		batch.AddPoint(point)
	}
	if err := writer.Write(batch); err != nil {
		t.Fatal(err)
	}

	for _, command := range []string{"DELETE FROM turbine", "DROP DATABASE wind", "DROP MEASUREMENT turbine", "DROP SERIES FROM turbine", "SELECT power INTO other FROM turbine"} {
		_, err := runQuery(reader, influxdb.NewQueryWithRP(command, "wind", "raw", ""))
		requireError(t, err, "is not supported")
	}
	const all = `[[0,0],[1,1.5],[2,3],[3,4.5]]`
	for _, test := range []struct {
		call     influxdb.Query
		expected string
	}{
		{influxdb.Query{Command: "SELECT power FROM turbine", Database: "wind", RetentionPolicy: "raw", Precision: "s"}, all},
		{influxdb.Query{Command: "SELECT power FROM wind.raw.turbine", Precision: "s", Chunked: true, ChunkSize: 3}, all},
		{influxdb.Query{Command: "SELECT power FROM turbine", Database: "wind"}, "null"},
		{influxdb.NewQueryWithParameters("SELECT sum(power) FROM raw.turbine WHERE turbine = $name; SHOW DATABASES", "wind", "", map[string]any{"name": "t1"}),
			`[["1970-01-01T00:00:00Z",6],["wind"]]`},
	} {
		if actual, err := runQuery(reader, test.call); err != nil || actual != test.expected {
			t.Errorf("%+v returned %s, %v, expected %s", test.call, actual, err, test.expected)
		}
		_, err := runQuery(writer, test.call)
		requireError(t, err, "expected read")
		_, err = runQuery(connect("wrong"), test.call)
		requireError(t, err, "token")
	}
	f.requireStatus(node, "GET /query?q=SHOW+DATABASES", readToken, http.StatusOK)
	f.requireStatus(node, "GET /query?q=SHOW+DATABASES&u=grafana&p="+readToken, "", http.StatusOK)
	f.requireStatus(node, "GET /query?q=SHOW+DATABASES", "", http.StatusUnauthorized)
	f.requireStatus(node, "GET /query?q="+url.QueryEscape("CREATE DATABASE a; SHOW DATABASES"), writeToken, http.StatusForbidden)
}
