package promapi

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/spool"
)

var responseTypes = []prompb.ReadRequest_ResponseType{prompb.ReadRequest_SAMPLES, prompb.ReadRequest_STREAMED_XOR_CHUNKS}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func buildRemoteQuery(start, end int64, matchType prompb.LabelMatcher_Type, name, text string) *prompb.Query {
	return &prompb.Query{StartTimestampMs: start, EndTimestampMs: end, Matchers: []*prompb.LabelMatcher{{Type: matchType, Name: name, Value: text}}}
}

func encodeRemoteRead(t testing.TB, responseType prompb.ReadRequest_ResponseType, queries ...*prompb.Query) []byte {
	message, err := (&prompb.ReadRequest{Queries: queries, AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{responseType}}).Marshal()
	requireNoError(t, err)
	return snappy.Encode(nil, message)
}

func executeRemoteRead(service *query.Service, body []byte) (response []byte, err error) {
	ticket, err := service.Admit(context.Background())
	if err != nil {
		return nil, err
	}
	defer ticket.Release()
	read, err := DecodeRemoteRead(bytes.NewReader(body), ticket)
	if err != nil {
		return nil, err
	}
	read.frameLimitBytes = 1 << 20
	err = read.Execute(context.Background(), service, ticket, query.Request{Timeout: time.Minute}, func(data []byte, _ bool) error {
		response = append(response, data...)
		return nil
	})
	return response, err
}

// readRemotely returns the series of each query.
func readRemotely(t *testing.T, service *query.Service, responseType prompb.ReadRequest_ResponseType, queries ...*prompb.Query,
) (results []promql.Matrix, frameCount int) {
	response, err := executeRemoteRead(service, encodeRemoteRead(t, responseType, queries...))
	requireNoError(t, err)
	results = make([]promql.Matrix, len(queries))
	var builder labels.ScratchBuilder
	if responseType == prompb.ReadRequest_SAMPLES {
		message, err := snappy.DecodeStrict(nil, response)
		requireNoError(t, err)
		var decoded prompb.ReadResponse
		requireNoError(t, decoded.Unmarshal(message))
		for index := range queries {
			for _, series := range decoded.Results[index].Timeseries {
				converted := promql.Series{Metric: series.ToLabels(&builder, nil)}
				for _, sample := range series.Samples {
					converted.Floats = append(converted.Floats, promql.FPoint{T: sample.Timestamp, F: sample.Value})
				}
				results[index] = append(results[index], converted)
			}
		}
		return results, 0
	}
	for ; len(response) > 0; frameCount++ {
		sizeBytes, prefixBytes := binary.Uvarint(response)
		checksum, message := binary.BigEndian.Uint32(response[prefixBytes:]), response[prefixBytes+4:][:sizeBytes]
		response = response[prefixBytes+4+len(message):]
		var frame prompb.ChunkedReadResponse
		requireNoError(t, frame.Unmarshal(message))
		if len(frame.ChunkedSeries) != 1 || checksum != crc32.Checksum(message, crc32.MakeTable(crc32.Castagnoli)) {
			t.Fatalf("the frame has %d series and the checksum %x, expected 1 and its CRC-32C", len(frame.ChunkedSeries), checksum)
		}
		result, metric := &results[frame.QueryIndex], frame.ChunkedSeries[0].ToLabels(&builder, nil)
		if len(*result) == 0 || !labels.Equal((*result)[len(*result)-1].Metric, metric) {
			*result = append(*result, promql.Series{Metric: metric})
		}
		points := &(*result)[len(*result)-1].Floats
		for _, encoded := range frame.ChunkedSeries[0].Chunks {
			chunk, err := chunkenc.FromData(chunkenc.Encoding(encoded.Type), encoded.Data)
			requireNoError(t, err)
			first := len(*points)
			for iterator := chunk.Iterator(nil); iterator.Next() != chunkenc.ValNone; {
				millisecond, number := iterator.At()
				*points = append(*points, promql.FPoint{T: millisecond, F: number})
			}
			if (*points)[first].T != encoded.MinTimeMs || (*points)[len(*points)-1].T != encoded.MaxTimeMs {
				t.Fatalf("the chunk of %d to %d ms has the points %v", encoded.MinTimeMs, encoded.MaxTimeMs, (*points)[first:])
			}
		}
	}
	return results, frameCount
}

func areIdentical(a, b promql.Series) bool {
	return labels.Equal(a.Metric, b.Metric) &&
		slices.EqualFunc(a.Floats, b.Floats, func(a, b promql.FPoint) bool {
			return a.T == b.T && math.Float64bits(a.F) == math.Float64bits(b.F)
		})
}

func TestRemoteReadMatchesModel(t *testing.T) {
	f := newFixture(t, 1)
	f.writeCorrections()
	f.buildModel()
	drawTime := func() int64 { return f.origin.Add(time.Duration(f.random.IntN(4*144)) * 10 * time.Minute).UnixMilli() }
	pointCount := 0
	for range 60 {
		var queries []*prompb.Query
		for range 1 + f.random.IntN(3) {
			queries = append(queries, buildRemoteQuery(pickItem(f.random, math.MinInt64, drawTime(), drawTime()+1), pickItem(f.random, math.MaxInt64, drawTime(), drawTime()-1),
				prompb.LabelMatcher_Type(f.random.IntN(4)), "turbine", pickItem(f.random, "t0", "t1|t3", "none")))
		}
		results, _ := readRemotely(t, pickItem(f.random, f.cluster.Services...), pickItem(f.random, responseTypes...), queries...)
		for index, selected := range queries {
			matcher := labels.MustNewMatcher(labels.MatchType(selected.Matchers[0].Type), "turbine", selected.Matchers[0].Value)
			var expected promql.Matrix
			for _, series := range f.model {
				series.Floats = slices.DeleteFunc(slices.Clone(series.Floats), func(point promql.FPoint) bool {
					return point.T < selected.StartTimestampMs || point.T > selected.EndTimestampMs
				})
				if len(series.Floats) > 0 && matcher.Matches(series.Metric.Get("turbine")) {
					expected = append(expected, series)
				}
			}
			if !slices.EqualFunc(results[index], convertResult(&promql.Result{Value: expected}), areIdentical) {
				t.Fatalf("%v: %d series with %d points differ from the expected %d with %d", selected,
					len(results[index]), results[index].TotalSamples(), len(expected), expected.TotalSamples())
			}
			pointCount += expected.TotalSamples()
		}
	}
	if pointCount < 100_000 {
		t.Errorf("the answers have %d points, too few to show anything", pointCount)
	}
}

func TestOnlyChunksMayExceedTheMemoryLimit(t *testing.T) {
	const seriesCount, pointCount, memoryBytes = 8, 100_000, 8 << 20
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 2, MemoryBytes: memoryBytes})
	var expected promql.Matrix
	for turbine := range seriesCount {
		series := promql.Series{Metric: labels.FromStrings("__name__", "power", "turbine", fmt.Sprint(turbine))}
		for millisecond := range int64(pointCount * (1 + turbine/7)) { // The last series needs two frames.
			series.Floats = append(series.Floats, promql.FPoint{T: millisecond, F: math.Sin(float64(millisecond))})
			if turbine == 0 { // Only the last reading of a millisecond counts, also across the shards' chunks.
				writeReading(cluster, series.Metric, millisecond*1e6, row.IntValue(7))
				writeReading(cluster, series.Metric, millisecond*1e6+1, row.IntValue(7))
			}
			writeReading(cluster, series.Metric, millisecond*1e6+2, row.FloatValue(series.Floats[millisecond].F))
		}
		expected = append(expected, series)
	}
	cluster.Compact()
	all := buildRemoteQuery(0, math.MaxInt64, prompb.LabelMatcher_EQ, "__name__", "power")
	results, frameCount := readRemotely(t, cluster.Services[0], prompb.ReadRequest_STREAMED_XOR_CHUNKS, all)
	if !slices.EqualFunc(results[0], expected, areIdentical) || frameCount != seriesCount+1 {
		t.Errorf("%d points in %d frames, expected the %d written ones in %d", results[0].TotalSamples(), frameCount, expected.TotalSamples(), seriesCount+1)
	}
	if response, err := executeRemoteRead(cluster.Services[0], encodeRemoteRead(t, prompb.ReadRequest_SAMPLES, all)); !errors.Is(err, query.ErrLimit) || len(response) > 0 {
		t.Errorf("samples gave %d bytes and the error %v, expected only %v", len(response), err, query.ErrLimit)
	}

	// Replicas fail once a part of the response is in a temporary file, so at the latest in the second query.
	refuseRead := func(_ topology.NodeID, _ topology.ShardID) error {
		if spool.TotalBytes.Load() > 0 {
			return errors.New("the replica has failed")
		}
		return nil
	}
	cluster.SetRefusal(refuseRead)
	if response, err := executeRemoteRead(cluster.Services[0], encodeRemoteRead(t, prompb.ReadRequest_STREAMED_XOR_CHUNKS, all, all)); err == nil || len(response) > 0 {
		t.Errorf("failed replicas gave %d bytes and the error %v, expected only an error", len(response), err)
	}
	if sizeBytes := spool.TotalBytes.Load(); sizeBytes != 0 {
		t.Errorf("temporary files have %d bytes after the responses, expected 0", sizeBytes)
	}
}

func TestRemoteReadRefusesInvalidRequests(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	writeCounters(cluster, 10)
	cluster.ApplyEverywhere(store.EncodeRetention(int64(day), math.MinInt64))
	encodeMatcher := func(matchType prompb.LabelMatcher_Type, text string) []byte {
		return encodeRemoteRead(t, prompb.ReadRequest_STREAMED_XOR_CHUNKS, buildRemoteQuery(0, math.MaxInt64, matchType, "__name__", text))
	}
	for expected, body := range map[string][]byte{
		"not a snappy block":         []byte("query=power"),
		"at least 2097152 bytes":     snappy.Encode(nil, make([]byte, 2*maxRemoteReadBytes)),
		"not a prometheus.Read":      snappy.Encode(nil, []byte{0xff}),
		"neither SAMPLES":            encodeRemoteRead(t, 9),
		"matchers is empty":          encodeRemoteRead(t, 0, &prompb.Query{}),
		"1001 queries":               encodeRemoteRead(t, 0, slices.Repeat([]*prompb.Query{{}}, maxRemoteQueries+1)...),
		"5001 matchers":              encodeRemoteRead(t, 0, &prompb.Query{Matchers: slices.Repeat([]*prompb.LabelMatcher{{}}, maxRemoteMatchers+1)}),
		"unknown type 9":             encodeMatcher(9, "energy"),
		"missing closing )":          encodeMatcher(prompb.LabelMatcher_RE, "(energy"),
		"regular expressions exceed": encodeMatcher(prompb.LabelMatcher_RE, strings.Repeat("a{1000}", 3000)),
		"only rollups are retained":  encodeMatcher(prompb.LabelMatcher_EQ, "energy"),
	} {
		if response, err := executeRemoteRead(cluster.Services[0], body); !errors.Is(err, query.ErrInvalid) || !strings.Contains(err.Error(), expected) || len(response) > 0 {
			t.Errorf("%d bytes and the error %v, expected only an error with %q", len(response), err, expected)
		}
	}
}
