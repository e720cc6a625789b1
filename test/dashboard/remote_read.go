package dashboard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

const remoteReadEndpoint = "read"

// translateToRemoteRead replaces the request for the readings of one field with one of the same meaning.
func (w *Workload) translateToRemoteRead(random *rand.Rand, q *query) {
	matchers := []*prompb.LabelMatcher{{Name: "dashboard", Value: w.name}, {Name: "_bucket"}, {Name: "__name__", Value: fieldNames[q.fields[0]]}}
	if len(q.turbines) == 1 {
		matchers = append(matchers, &prompb.LabelMatcher{Name: "turbine", Value: q.turbines[0].name})
	} else if len(q.turbines) < len(w.turbines) {
		matchers = append(matchers, &prompb.LabelMatcher{Name: "farm", Value: q.turbines[0].farmName})
	}
	responseType := pickRandom(random, prompb.ReadRequest_SAMPLES, prompb.ReadRequest_STREAMED_XOR_CHUNKS)
	if len(q.turbines) >= churnTurbinesPerFarm { // Their samples may exceed the memory of a query on the smallest test nodes.
		responseType = prompb.ReadRequest_STREAMED_XOR_CHUNKS
	}
	q.remoteRead = &prompb.ReadRequest{
		Queries:               []*prompb.Query{{StartTimestampMs: q.windows[0].start, EndTimestampMs: q.windows[0].end - 1, Matchers: matchers}},
		AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{responseType},
	}
	q.endpoint = remoteReadEndpoint
	q.parameters = url.Values{}
}

func convertLabels(pairs []prompb.Label) map[string]string {
	labels := map[string]string{}
	for _, pair := range pairs {
		labels[pair.Name] = pair.Value
	}
	return labels
}

func (q *query) decodeRemoteRead(body []byte) (answer, error) {
	if q.remoteRead.AcceptedResponseTypes[0] == prompb.ReadRequest_STREAMED_XOR_CHUNKS {
		return q.decodeChunks(body)
	}
	var response prompb.ReadResponse
	message, err := snappy.Decode(nil, body)
	if err = errors.Join(err, response.Unmarshal(message)); err != nil || len(response.Results) != 1 {
		return nil, errors.Join(fmt.Errorf("the response has %d results, expected 1", len(response.Results)), err)
	}
	result := answer{}
	for _, series := range response.Results[0].Timeseries {
		var samples []sample
		for _, current := range series.Samples {
			samples = append(samples, sample{current.Timestamp, current.Value})
		}
		if err := q.addSeries(result, convertLabels(series.Labels), samples); err != nil {
			return nil, err
		}
	}
	return result, nil
}

func (q *query) decodeChunks(body []byte) (answer, error) {
	const checksumBytes = 4
	result := answer{}
	for len(body) > 0 {
		sizeBytes, prefixBytes := binary.Uvarint(body)
		if prefixBytes <= 0 || sizeBytes+checksumBytes > uint64(len(body)-prefixBytes) {
			return nil, fmt.Errorf("a frame has %d bytes, but the response only %d more", sizeBytes, len(body))
		}
		body = body[prefixBytes+checksumBytes:]
		var frame prompb.ChunkedReadResponse
		if err := frame.Unmarshal(body[:sizeBytes]); err != nil {
			return nil, err
		}
		body = body[sizeBytes:]
		for _, series := range frame.ChunkedSeries {
			samples, err := decodeSamples(series.Chunks)
			if err = errors.Join(err, q.addSeries(result, convertLabels(series.Labels), samples)); err != nil {
				return nil, err
			}
		}
	}
	return result, nil
}

func decodeSamples(chunks []prompb.Chunk) (samples []sample, err error) {
	for _, encoded := range chunks {
		chunk, err := chunkenc.FromData(chunkenc.EncXOR, encoded.Data)
		if err != nil {
			return nil, err
		}
		iterator := chunk.Iterator(nil)
		for iterator.Next() == chunkenc.ValFloat {
			time, value := iterator.At()
			samples = append(samples, sample{time, value})
		}
		if err := iterator.Err(); err != nil {
			return nil, err
		}
	}
	return samples, nil
}
