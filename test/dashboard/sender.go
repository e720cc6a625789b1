package dashboard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/prometheus/prometheus/prompb"
)

// sender is one write protocol.
type sender interface {
	// sendBatches sends one to maxCount results of buildBatch, and returns when they are acknowledged.
	sendBatches(ctx context.Context, f *farm, buildBatch func() []row, maxCount int) error
	close() error
}

// lineSender sends line protocol with batch IDs.
type lineSender struct {
	batchCount  int
	lastRequest apiclient.WriteRequest
}

func (s *lineSender) close() error { return nil }

func (s *lineSender) sendBatches(ctx context.Context, f *farm, buildBatch func() []row, _ int) error {
	s.batchCount++
	request := apiclient.WriteRequest{BatchID: fmt.Sprintf("%s-%d-%d", f.turbines[0].farmName, f.options.Seed, s.batchCount)}
	for _, current := range buildBatch() {
		line, tags := []byte("live"), f.buildTags(current.turbine)
		for _, name := range slices.Sorted(maps.Keys(tags)) {
			line = fmt.Appendf(line, ",%s=%s", name, tags[name])
		}
		separator := ' '
		for field, value := range current.values {
			if !math.IsNaN(value) {
				line = fmt.Appendf(line, "%c%s=%s", separator, fieldNames[field], strconv.FormatFloat(value, 'f', -1, 64))
				separator = ','
				if field == integerField {
					line = append(line, 'i')
				}
			}
		}
		request.Body = fmt.Appendf(request.Body, "%s %d\n", line, current.time*1e6)
	}
	s.lastRequest = request
	return f.sendLines(ctx, "write_line", request)
}

func (f *farm) sendLines(ctx context.Context, kind string, request apiclient.WriteRequest) error {
	_, err := f.repeatRequest(ctx, kind, http.StatusNoContent, func(baseURL string) apiclient.WriteResult { return f.client.Write(baseURL, request) })
	return err
}

// remoteSender sends Prometheus remote write, without batch IDs as Prometheus does.
type remoteSender struct{}

func (*remoteSender) close() error { return nil }

func (*remoteSender) sendBatches(ctx context.Context, f *farm, buildBatch func() []row, _ int) error {
	var request prompb.WriteRequest
	rows := buildBatch()
	for _, t := range f.turbines {
		for field, name := range fieldNames {
			var series prompb.TimeSeries
			for _, current := range rows {
				if current.turbine == t && !math.IsNaN(current.values[field]) {
					series.Samples = append(series.Samples, prompb.Sample{Timestamp: current.time, Value: current.values[field]})
				}
			}
			labels := f.buildTags(t)
			labels["__name__"] = name
			for _, name := range slices.Sorted(maps.Keys(labels)) {
				series.Labels = append(series.Labels, prompb.Label{Name: name, Value: labels[name]})
			}
			if len(series.Samples) > 0 {
				request.Timeseries = append(request.Timeseries, series)
			}
		}
	}
	body, err := request.Marshal()
	if err != nil {
		return err
	}
	isAmbiguous, err := f.repeatRequest(ctx, "write_remote", http.StatusNoContent, func(baseURL string) apiclient.WriteResult { return f.client.WriteRemote(baseURL, body) })
	if isAmbiguous {
		for _, current := range rows {
			f.frozenRanges[current.turbine] = append(f.frozenRanges[current.turbine], timeRange{current.time, current.time + 1})
		}
	}
	return err
}

// spoolSender sends several batches at once through the Go client. It often closes the client
// before they are acknowledged, and leaves them to a new one on the same spool.
type spoolSender struct{ client *client.Client }

func (s *spoolSender) close() error {
	if s.client == nil {
		return nil
	}
	return s.client.Close()
}

func (s *spoolSender) reopen(options Options) (err error) {
	if err := s.close(); err != nil {
		return err
	}
	s.client, err = client.New(client.Config{
		URLs: options.URLs, Token: options.Credentials.Token, TLS: options.Credentials.TLS.Clone(), SpoolDirectory: options.SpoolDirectory,
	})
	return err
}

func (s *spoolSender) sendBatches(ctx context.Context, f *farm, buildBatch func() []row, maxCount int) error {
	if s.client == nil {
		if err := s.reopen(f.options); err != nil {
			return err
		}
	}
	for range maxCount {
		batch, err := encodeBatch(f, buildBatch())
		if err == nil {
			_, err = s.client.Send(ctx, batch)
		}
		if err != nil {
			return err
		}
		f.increment("write_spooled")
	}
	for {
		flushCtx, cancel := context.WithTimeout(ctx, []time.Duration{time.Millisecond, 20 * time.Millisecond, time.Second, time.Minute}[f.random.IntN(4)])
		err := s.client.Flush(flushCtx)
		cancel()
		if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		f.increment("spool_reopened")
		if err := s.reopen(f.options); err != nil {
			return err
		}
	}
}

func encodeBatch(f *farm, rows []row) (*client.Batch, error) {
	var batch client.Batch
	for _, current := range rows {
		var fields []client.Field
		for field, value := range current.values {
			switch {
			case math.IsNaN(value):
			case field == integerField:
				fields = append(fields, client.Int(fieldNames[field], int64(value)))
			default:
				fields = append(fields, client.Float(fieldNames[field], value))
			}
		}
		source, err := client.NewSource("", "live", f.buildTags(current.turbine))
		if err == nil {
			err = batch.Add(source, time.UnixMilli(current.time), fields...)
		}
		if err != nil {
			return nil, err
		}
	}
	return &batch, nil
}
